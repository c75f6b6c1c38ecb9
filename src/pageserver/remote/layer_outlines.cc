#include "pageserver/remote/layer_outlines.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <future>
#include <set>

#include "common/checksum.h"
#include "common/compression.h"
#include "pageserver/layer/format.h"

namespace baton::pageserver {
namespace {

using object_store::ByteRange;
using object_store::ObjectStore;

constexpr uint64_t kMaxOutlineBytes = 256 * kMiB;
constexpr int kMaxReaderThreadCount = 32;

/// Sets `size_bytes` from listings, so that a missing layer is found before any layer is read.
Status read_layer_sizes(ObjectStore& objects, proto::LayerList& layers, MissingLayers missing_layers) {
  std::set<std::string> prefixes;
  for (const proto::LayerInfo& info : layers.layers())
    prefixes.insert(info.object_key().substr(0, info.object_key().rfind('/') + 1));
  absl::flat_hash_map<std::string, uint64_t> sizes_by_key;
  for (const std::string& prefix : prefixes) {
    ASSIGN_OR_RETURN(const auto listing, objects.list(prefix));
    for (const auto& object : listing) sizes_by_key[object.key] = object.size_bytes;
  }
  for (proto::LayerInfo& info : *layers.mutable_layers()) {
    const auto entry = sizes_by_key.find(info.object_key());
    if (entry != sizes_by_key.end()) info.set_size_bytes(entry->second);
    if (is_outline(info) && missing_layers == MissingLayers::kFail)
      return make_error(StatusCode::kDataLoss, "{} is missing", info.object_key());
  }
  return OkStatus();
}

/// `info` is an outline with `size_bytes`.
Status complete_outline(ObjectStore& objects, proto::LayerInfo& info) {
  const std::string& key = info.object_key();
  Status damage = make_error(StatusCode::kDataLoss, "{} is damaged", key);
  const auto read_bytes = [&](uint64_t offset, uint64_t size_bytes) -> StatusOr<std::string> {
    if (offset >= info.size_bytes() || size_bytes == 0) return damage;
    ASSIGN_OR_RETURN(object_store::Object object, objects.get(key, ByteRange{offset, size_bytes}));
    return std::move(object.content);
  };
  uint64_t id = 0;
  if (!absl::SimpleHexAtoi(key.substr(key.rfind('-') + 1), &id)) return damage;
  info.set_id(id);
  ASSIGN_OR_RETURN(const std::string footer,
                   read_bytes(info.size_bytes() - kLayerFooterBytes, kLayerFooterBytes));
  const uint64_t index_bytes = LayerIndex::get_encoded_bytes(footer);
  info.set_index_offset(info.size_bytes() - index_bytes);
  ASSIGN_OR_RETURN(const std::string encoded_index, read_bytes(info.index_offset(), index_bytes));
  // The outlines of release 0.2.0 have no index_crc.
  if (info.index_crc() == 0) info.set_index_crc(compute_layer_crc(id, encoded_index));
  const StatusOr<LayerIndex> index = LayerIndex::decode(info, encoded_index);
  if (!index.ok() || index->get_block_count() == 0) return damage;
  for (size_t block = 0; block < index->get_block_count(); ++block)
    info.set_raw_bytes(info.raw_bytes() + index->get_block(block).raw_bytes);
  info.set_last_key(std::string(view_bytes(index->get_block(index->get_block_count() - 1).last_key)));

  ASSIGN_OR_RETURN(const std::string stored_block, read_bytes(0, index->get_stored_bytes(0)));
  std::string buffer;
  ASSIGN_OR_RETURN(const std::string_view block, decode_block(id, index->get_block(0), stored_block, buffer));
  BlockCursor cursor(block);
  if (!cursor.advance()) return damage;
  info.set_first_key(std::string(view_bytes(cursor.get_key())));
  return OkStatus();
}

}  // namespace

void set_layer_outlines(proto::LayerList layers, proto::Manifest& edit) {
  edit.set_referenced_layers_crc(compute_crc32c(layers.SerializeAsString()));
  for (proto::LayerInfo& info : *layers.mutable_layers()) {
    info.clear_id();
    info.clear_first_key();
    info.clear_last_key();
    info.clear_size_bytes();
    info.clear_raw_bytes();
    info.clear_index_offset();
  }
  edit.set_layer_outlines(compress_bytes(layers.SerializeAsString()));
}

StatusOr<proto::LayerList> read_outlined_layers(ObjectStore& objects, const proto::Manifest& edit,
                                                MissingLayers missing_layers) {
  std::string content;
  RETURN_IF_ERROR(decompress_bytes(edit.layer_outlines(), kMaxOutlineBytes, content));
  proto::LayerList layers;
  if (!layers.ParseFromString(content)) return absl::DataLossError("layer_outlines is no valid LayerList");
  RETURN_IF_ERROR(read_layer_sizes(objects, layers, missing_layers));
  const auto complete_outlines = [&](int first_index) -> Status {
    for (int index = first_index; index < layers.layers_size(); index += kMaxReaderThreadCount) {
      if (!is_outline(layers.layers(index)))
        RETURN_IF_ERROR(complete_outline(objects, *layers.mutable_layers(index)));
    }
    return OkStatus();
  };
  std::vector<std::future<Status>> results(std::min(kMaxReaderThreadCount, layers.layers_size()));
  for (size_t index = 0; index < results.size(); ++index)
    results[index] = std::async(std::launch::async, complete_outlines, static_cast<int>(index));
  for (std::future<Status>& result : results) RETURN_IF_ERROR(result.get());
  if (std::ranges::none_of(layers.layers(), is_outline) &&
      compute_crc32c(layers.SerializeAsString()) != edit.referenced_layers_crc())
    return absl::DataLossError("the index of a layer is damaged: the layers fail referenced_layers_crc");
  return layers;
}

}  // namespace baton::pageserver
