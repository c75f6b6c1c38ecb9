#include "pageserver/layer/format.h"

#include <lz4.h>

#include <algorithm>

#include "common/checksum.h"

namespace baton::pageserver {
namespace {

constexpr uint32_t kLayerMagic = 0x594c5442;  // "BTLY"
constexpr uint32_t kLayerFormatVersion = 2;
constexpr size_t kFilterBitsPerKey = 12;
constexpr size_t kMaxLz4Ratio = 255;
constexpr int kFilterProbeCount = 5;
constexpr size_t kSegmentEntryCount = 64;

struct Footer {
  uint32_t block_count = 0;
  uint32_t filter_word_count = 0;
  uint32_t format_version = kLayerFormatVersion;
  uint32_t magic = kLayerMagic;
};
static_assert(sizeof(Footer) == kLayerFooterBytes);

uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  value = (value ^ (value >> 32)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

/// All probes of a key are in one word, so a lookup costs one cache miss.
size_t get_filter_word_index(uint64_t key_hash, size_t word_count) {
  return ((key_hash >> 32) * word_count) >> 32;
}

uint64_t get_filter_mask(uint64_t key_hash) {
  uint64_t mask = 0;
  for (int probe = 0; probe < kFilterProbeCount; ++probe)
    mask |= uint64_t{1} << ((key_hash >> (6 * probe)) & 63);
  return mask;
}

template <class Element>
void append_array(std::string& output, std::span<const Element> elements) {
  output.append(reinterpret_cast<const char*>(elements.data()), elements.size_bytes());
}

template <class Element>
std::vector<Element> consume_array(std::string_view& input, size_t count) {
  std::vector<Element> elements(count);
  std::copy_n(input.data(), count * sizeof(Element), reinterpret_cast<char*>(elements.data()));
  input.remove_prefix(count * sizeof(Element));
  return elements;
}

}  // namespace

uint64_t hash_key(const PageKey& key) {
  const uint64_t directory = (uint64_t{key.tablespace} << 32 | key.database) * 0x9e3779b97f4a7c15;
  const uint64_t page = uint64_t{key.relation} << 32 | key.block;
  return mix_bits(page + directory + static_cast<uint64_t>(key.kind) * 0xc2b2ae3d27d4eb4f);
}

uint32_t compute_layer_crc(uint64_t layer_id, std::string_view bytes) {
  return compute_crc32c(bytes, static_cast<uint32_t>(layer_id));
}

std::string LayerIndex::encode(std::span<const BlockEntry> blocks, std::span<const uint64_t> key_hashes) {
  std::vector<uint64_t> filter(key_hashes.size() * kFilterBitsPerKey / 64 + 1);
  for (const uint64_t hash : key_hashes)
    filter[get_filter_word_index(hash, filter.size())] |= get_filter_mask(hash);
  std::string output;
  append_array(output, blocks);
  append_array<uint64_t>(output, filter);
  append_value(output, Footer{static_cast<uint32_t>(blocks.size()), static_cast<uint32_t>(filter.size())});
  return output;
}

uint64_t LayerIndex::get_encoded_bytes(std::string_view footer) {
  const auto fields = load_value<Footer>(footer.data());
  return fields.block_count * sizeof(BlockEntry) + fields.filter_word_count * sizeof(uint64_t) +
         sizeof(Footer);
}

StatusOr<LayerIndex> LayerIndex::decode(const proto::LayerInfo& info, std::string_view bytes) {
  if (bytes.size() < sizeof(Footer) || compute_layer_crc(info.id(), bytes) != info.index_crc()) {
    return make_error(StatusCode::kDataLoss, "the index of layer {:016x} fails its checksum", info.id());
  }
  const auto footer = load_value<Footer>(bytes.data() + bytes.size() - sizeof(Footer));
  if (footer.magic != kLayerMagic || footer.format_version != kLayerFormatVersion ||
      bytes.size() != get_encoded_bytes(view_bytes(footer))) {
    return make_error(StatusCode::kFailedPrecondition, "layer {:016x} has unsupported format_version={}",
                      info.id(), footer.format_version);
  }
  LayerIndex index;
  index.blocks_ = consume_array<BlockEntry>(bytes, footer.block_count);
  index.filter_ = consume_array<uint64_t>(bytes, footer.filter_word_count);
  if (index.filter_.empty() || !std::ranges::is_sorted(index.blocks_, {}, &BlockEntry::end_offset) ||
      index.get_offset(index.blocks_.size()) > info.index_offset()) {
    return make_error(StatusCode::kDataLoss, "the index of layer {:016x} is malformed", info.id());
  }
  return index;
}

LayerIndex LayerIndex::make_summary(uint64_t layer_id) const {
  LayerIndex summary;
  summary.is_summary_ = true;
  summary.filter_ = filter_;
  for (size_t begin = 0; begin < blocks_.size(); begin += kSegmentEntryCount) {
    const auto segment =
        std::span(blocks_).subspan(begin, std::min(kSegmentEntryCount, blocks_.size() - begin));
    BlockEntry& entry = summary.blocks_.emplace_back(segment.back());
    entry.raw_bytes = segment.size_bytes();
    entry.crc =
        compute_layer_crc(layer_id, {reinterpret_cast<const char*>(segment.data()), segment.size_bytes()});
  }
  return summary;
}

LayerRange LayerIndex::get_segment_range(const proto::LayerInfo& info, size_t segment) const {
  return {info.index_offset() + segment * kSegmentEntryCount * sizeof(BlockEntry), blocks_[segment].raw_bytes,
          blocks_[segment].crc};
}

LayerIndex LayerIndex::decode_segment(size_t segment, std::string_view bytes) const {
  LayerIndex index;
  index.first_offset_ = get_offset(segment);
  index.blocks_ = consume_array<BlockEntry>(bytes, bytes.size() / sizeof(BlockEntry));
  return index;
}

bool LayerIndex::may_contain(uint64_t key_hash) const {
  const uint64_t mask = get_filter_mask(key_hash);
  return (filter_[get_filter_word_index(key_hash, filter_.size())] & mask) == mask;
}

size_t LayerIndex::find_block(const PageKey& key, Lsn lsn) const {
  const auto block = std::ranges::partition_point(blocks_, [&](const BlockEntry& entry) {
    const auto order = entry.last_key <=> key;
    return order < 0 || (order == 0 && entry.last_lsn > lsn.value);
  });
  return block - blocks_.begin();
}

StatusOr<std::string_view> decode_block(uint64_t layer_id, const BlockEntry& block, std::string_view stored,
                                        std::string& buffer) {
  if (compute_layer_crc(layer_id, stored) == block.crc && block.raw_bytes <= stored.size() * kMaxLz4Ratio) {
    if (buffer.size() < block.raw_bytes) buffer.resize(block.raw_bytes);
    const int size_bytes = LZ4_decompress_safe(stored.data(), buffer.data(), static_cast<int>(stored.size()),
                                               static_cast<int>(buffer.size()));
    if (size_bytes == static_cast<int>(block.raw_bytes)) return std::string_view(buffer.data(), size_bytes);
  }
  return make_error(StatusCode::kDataLoss, "the block of layer {:016x} that ends at offset {} is damaged",
                    layer_id, block.end_offset);
}

}  // namespace baton::pageserver
