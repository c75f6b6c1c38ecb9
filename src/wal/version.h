#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/bytes.h"
#include "common/ids.h"
#include "common/page_key.h"

namespace baton::wal {

/// Stored in layer files.
enum class VersionKind : uint8_t {
  /// The value itself: kPageSize bytes, no bytes for a page of zeros, or an encoded relation size.
  kImage = 0,
  /// An opaque record that applies to a page of zeros, so earlier versions are irrelevant.
  kInitialRecord = 1,
  /// An opaque record that applies to the previous version.
  kRecord = 2,
};

/// One change of one key. A key has at most one version per LSN.
struct Version {
  /// The end of the WAL record that caused it.
  Lsn lsn;
  VersionKind kind = VersionKind::kRecord;
  std::string_view bytes;
};

/// Receives versions in LSN order. `version.bytes` is valid only during the call.
/// Whenever a fork grows, each new block gets a kImage or kInitialRecord version, or the fork gets a version
/// of get_sparse_growth_key. So a reader never needs to know about earlier truncations or drops, and the
/// first version of every chain is not a kRecord.
class VersionSink {
 public:
  virtual ~VersionSink() = default;
  virtual void add_version(const PageKey& key, const Version& version) = 0;
};

/// Returns the kRelationSize key of the fork that contains `page`.
inline PageKey get_size_key(const PageKey& page) {
  return {KeyKind::kRelationSize, page.tablespace, page.database, page.relation,
          static_cast<uint32_t>(page.kind)};
}

inline constexpr uint32_t kSparseGrowthFlag = 0x100;

/// Returns the key whose versions replace the pages of zeros of a large extension. Its image is the fork's
/// previous size: all earlier versions of the blocks from there on are obsolete.
inline PageKey get_sparse_growth_key(const PageKey& page) {
  PageKey key = get_size_key(page);
  key.block |= kSparseGrowthFlag;
  return key;
}

inline bool is_sparse_growth_key(const PageKey& key) {
  return key.kind == KeyKind::kRelationSize && (key.block & kSparseGrowthFlag) != 0;
}

/// Decodes the image of a kRelationSize key: a little-endian block count, or no bytes for a dropped fork.
inline std::optional<uint32_t> decode_relation_size(std::string_view image) {
  if (image.size() != sizeof(uint32_t)) return std::nullopt;
  return load_value<uint32_t>(image.data());
}

}  // namespace baton::wal
