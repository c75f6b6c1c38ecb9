#include "pageserver/layer/run.h"

#include <algorithm>

namespace baton::pageserver {
namespace {

PageKey decode_key(const std::string& bytes) {
  BATON_CHECK(bytes.size() == sizeof(PageKey), "a layer's key has {} bytes", bytes.size());
  return load_value<PageKey>(bytes.data());
}

}  // namespace

Layer::Layer(proto::LayerInfo layer_info, FilePtr cached_file)
    : info(std::move(layer_info)),
      first_key(decode_key(info.first_key())),
      last_key(decode_key(info.last_key())),
      file(std::move(cached_file)) {}

RunPtr Run::decode(const proto::RunInfo& info, FileCache& cache) {
  Run run{Lsn(info.start_lsn()), Lsn(info.end_lsn()), info.is_base(), info.logical_bytes()};
  for (const proto::LayerInfo& layer : info.layers()) {
    run.layers.push_back(std::make_shared<Layer>(layer, cache.get_file(layer.id())));
  }
  return std::make_shared<Run>(std::move(run));
}

proto::RunInfo Run::encode() const {
  proto::RunInfo info;
  info.set_start_lsn(start_lsn.value);
  info.set_end_lsn(end_lsn.value);
  info.set_is_base(is_base);
  info.set_logical_bytes(logical_bytes);
  for (const LayerPtr& layer : layers) *info.add_layers() = layer->info;
  return info;
}

std::span<const LayerPtr> Run::find_layers(const PageKey& first_key, const PageKey& last_key) const {
  const auto begin = std::ranges::partition_point(
      layers, [&](const LayerPtr& layer) { return layer->last_key < first_key; });
  return {begin, std::find_if(begin, layers.end(),
                              [&](const LayerPtr& layer) { return layer->first_key > last_key; })};
}

uint64_t Run::get_raw_bytes() const {
  uint64_t raw_bytes = 0;
  for (const LayerPtr& layer : layers) raw_bytes += layer->info.raw_bytes();
  return raw_bytes;
}

void Run::discard_files() const {
  for (const LayerPtr& layer : layers) layer->file->discard_if_unused();
}

RunList decode_runs(const google::protobuf::RepeatedPtrField<proto::RunInfo>& runs, FileCache& cache) {
  RunList decoded_runs;
  for (const proto::RunInfo& run : runs) decoded_runs.push_back(Run::decode(run, cache));
  return decoded_runs;
}

std::span<const RunPtr> get_current_runs(const RunList& runs) {
  const auto base = std::find_if(runs.rbegin(), runs.rend(), [](const RunPtr& run) { return run->is_base; });
  BATON_CHECK(base != runs.rend(), "none of {} runs is a base run", runs.size());
  return {std::prev(base.base()), runs.end()};
}

}  // namespace baton::pageserver
