#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/page_key.h"
#include "common/status.h"
#include "common/units.h"
#include "protocol/manifest.pb.h"
#include "wal/version.h"

/// The layer file format, specified in docs/formats/layer.md. Entries are sorted by key, then by
/// descending LSN.
namespace baton::pageserver {

using wal::Version;
using wal::VersionKind;

/// The wal::Ingester snapshot, with one image at the end of each sealed memtable.
inline constexpr PageKey kSnapshotKey{.kind = KeyKind{100}, .block = 0};
/// The greatest commit timestamp (8 bytes), at the same positions as kSnapshotKey.
inline constexpr PageKey kCommitTimeKey{.kind = KeyKind{100}, .block = 1};

/// Returns whether the values of `key` have kPageSize bytes and can be built by redo.
inline bool is_page_key(const PageKey& key) {
  return key.kind != KeyKind::kRelationSize && key.kind != kSnapshotKey.kind;
}
inline bool is_relation_page_key(const PageKey& key) { return key.kind <= KeyKind::kInitFork; }
/// Returns the first page of the fork whose sparse growth `growth_key` names.
inline PageKey get_grown_fork(PageKey growth_key) {
  growth_key.kind = static_cast<KeyKind>(std::exchange(growth_key.block, 0) & ~wal::kSparseGrowthFlag);
  return growth_key;
}
inline bool is_stored_by_shard(const PageKey& key, ShardId shard) {
  return shard.count == 1 || key.kind == kSnapshotKey.kind || shard.stores_key(key);
}

/// Returns the end of the copy. With libstdc++ 12, std::ranges::copy would not call memmove.
inline char* copy_bytes(char* output, std::string_view bytes) {
  return std::copy_n(bytes.data(), bytes.size(), output);
}

/// Stable across releases: key filters store its bits.
uint64_t hash_key(const PageKey& key);

struct BlockEntry {
  PageKey last_key;
  uint32_t end_offset = 0;
  uint64_t last_lsn = 0;
  uint32_t raw_bytes = 0;
  uint32_t crc = 0;
};
static_assert(sizeof(BlockEntry) == 40);

inline constexpr size_t kLayerFooterBytes = 16;

/// The checksum of a block or an index, which differs between files.
uint32_t compute_layer_crc(uint64_t layer_id, std::string_view bytes);

/// A part of a file that has a checksum: a block, the index, or a segment of the index.
struct LayerRange {
  [[nodiscard]] bool matches_bytes(uint64_t layer_id, std::string_view bytes) const {
    return compute_layer_crc(layer_id, bytes) == crc;
  }

  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  uint32_t crc = 0;
};

inline LayerRange get_index_range(const proto::LayerInfo& info) {
  return {info.index_offset(), info.size_bytes() - info.index_offset(), info.index_crc()};
}

/// The in-memory form of a file's block index and key filter. A summary has one entry per segment of the
/// block index, and readers fetch the segment that they need from the file. Immutable.
class LayerIndex {
 public:
  /// `bytes` is the file from `info.index_offset` on. Returns DataLoss if it is damaged.
  static StatusOr<LayerIndex> decode(const proto::LayerInfo& info, std::string_view bytes);
  static std::string encode(std::span<const BlockEntry> blocks, std::span<const uint64_t> key_hashes);
  /// Returns the size of the index that ends with `footer`, which has kLayerFooterBytes.
  static uint64_t get_encoded_bytes(std::string_view footer);

  [[nodiscard]] LayerIndex make_summary(uint64_t layer_id) const;
  [[nodiscard]] bool is_summary() const { return is_summary_; }
  /// Only for a summary, whose find_block and get_block_count refer to segments.
  [[nodiscard]] LayerRange get_segment_range(const proto::LayerInfo& info, size_t segment) const;
  /// Returns an index of the segment's blocks, without a key filter. `bytes` have passed their checksum.
  [[nodiscard]] LayerIndex decode_segment(size_t segment, std::string_view bytes) const;

  /// False positives: about 1%.
  [[nodiscard]] bool may_contain(uint64_t key_hash) const;
  /// Returns the block with the first entry at or after (`key`, `lsn`), or get_block_count().
  [[nodiscard]] size_t find_block(const PageKey& key, Lsn lsn) const;

  [[nodiscard]] size_t get_block_count() const { return blocks_.size(); }
  [[nodiscard]] const BlockEntry& get_block(size_t index) const { return blocks_[index]; }
  [[nodiscard]] uint64_t get_offset(size_t index) const {
    return index == 0 ? first_offset_ : blocks_[index - 1].end_offset;
  }
  [[nodiscard]] uint64_t get_stored_bytes(size_t index) const {
    return blocks_[index].end_offset - get_offset(index);
  }
  [[nodiscard]] LayerRange get_block_range(size_t index) const {
    return {get_offset(index), get_stored_bytes(index), blocks_[index].crc};
  }
  [[nodiscard]] uint64_t get_memory_bytes() const {
    return blocks_.size() * sizeof(BlockEntry) + filter_.size() * sizeof(uint64_t);
  }

 private:
  std::vector<BlockEntry> blocks_;
  std::vector<uint64_t> filter_;
  uint64_t first_offset_ = 0;
  bool is_summary_ = false;
};

/// Verifies and decompresses a block. The result is a view of `buffer`, which only ever grows.
/// Returns DataLoss if the block is damaged.
StatusOr<std::string_view> decode_block(uint64_t layer_id, const BlockEntry& block, std::string_view stored,
                                        std::string& buffer);

/// An entry starts with a varint: the size of its bytes, shifted by kEntrySizeShift, plus kHasKeyFlag, plus
/// its VersionKind. Then come the key and the LSN or, without the flag, the distance to the previous LSN
/// as a varint; and then the bytes.
inline constexpr uint64_t kHasKeyFlag = 4;
inline constexpr int kEntrySizeShift = 3;
inline constexpr size_t kMaxEntryHeaderBytes = 10 + sizeof(PageKey) + sizeof(Lsn);

/// Iterates over the entries of a decoded block, and never reads outside it.
class BlockCursor {
 public:
  BlockCursor() = default;
  explicit BlockCursor(std::string_view block) : position_(block.data()), end_(block.data() + block.size()) {}

  /// Moves to the next entry, or returns false, after which the caller calls check_end.
  bool advance() {
    if (position_ == end_) return false;
    const uint64_t tag = read_varint();
    if ((tag & kHasKeyFlag) != 0) {
      if (!has_bytes(sizeof(PageKey) + sizeof(Lsn))) return false;
      key_ = load_value<PageKey>(position_);
      version_.lsn = load_value<Lsn>(position_ + sizeof(PageKey));
      position_ += sizeof(PageKey) + sizeof(Lsn);
    } else {
      version_.lsn.value -= read_varint();
    }
    if (!has_bytes(tag >> kEntrySizeShift)) return false;
    version_.kind = static_cast<VersionKind>(tag % kHasKeyFlag);
    version_.bytes = {position_, tag >> kEntrySizeShift};
    position_ += version_.bytes.size();
    return true;
  }

  /// Returns DataLoss if the iteration ended at a malformed entry.
  [[nodiscard]] Status check_end() const {
    return is_malformed_ ? absl::DataLossError("a layer block has a malformed entry") : OkStatus();
  }

  [[nodiscard]] const PageKey& get_key() const { return key_; }
  [[nodiscard]] const Version& get_version() const { return version_; }

 private:
  bool has_bytes(uint64_t size_bytes) {
    is_malformed_ |= size_bytes > static_cast<uint64_t>(end_ - position_);
    return !is_malformed_;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && position_ != end_; shift += 7) {
      const auto byte = static_cast<uint8_t>(*position_++);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    is_malformed_ = true;
    return 0;
  }

  const char* position_ = nullptr;
  const char* end_ = nullptr;
  PageKey key_;
  Version version_;
  bool is_malformed_ = false;
};

}  // namespace baton::pageserver
