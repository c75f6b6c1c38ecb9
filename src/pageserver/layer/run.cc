#include "pageserver/layer/run.h"

#include <algorithm>
#include <functional>

namespace baton::pageserver {

PageKey decode_key(const std::string& bytes) {
  BATON_CHECK(bytes.size() == sizeof(PageKey), "a layer's key has {} bytes", bytes.size());
  return load_value<PageKey>(bytes.data());
}

Layer::Layer(proto::LayerInfo layer_info, FilePtr cached_file)
    : info(std::move(layer_info)),
      first_key(decode_key(info.first_key())),
      last_key(decode_key(info.last_key())),
      file(std::move(cached_file)) {}

LayerPtr make_bulk_layer(Layer layer, Lsn start_lsn, Lsn end_lsn) {
  layer.info.set_bulk_start_lsn(start_lsn.value);
  layer.info.set_bulk_end_lsn(end_lsn.value);
  return std::make_shared<Layer>(std::move(layer));
}

uint64_t sum_raw_bytes(LayerSpan layers) {
  uint64_t raw_bytes = 0;
  for (const LayerPtr& layer : layers) raw_bytes += layer->info.raw_bytes();
  return raw_bytes;
}

LayerSpan find_layers(LayerSpan layers, const PageKey& first_key, const PageKey& last_key) {
  const auto begin = std::ranges::partition_point(
      layers, [&](const LayerPtr& layer) { return layer->last_key < first_key; });
  return {begin, std::find_if(begin, layers.end(),
                              [&](const LayerPtr& layer) { return layer->first_key > last_key; })};
}

RunPtr Run::decode(const proto::RunInfo& info, DiskCache& cache) {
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

LayerSpan Run::get_bulk_layers() const {
  if (layers.empty() || !layers.back()->is_bulk()) return {};
  return {std::ranges::partition_point(layers, std::not_fn(&Layer::is_bulk)), layers.end()};
}

Run Run::clip(Lsn lsn) const {
  const LayerSpan merged_layers = get_merged_layers();
  Run run{lsn, end_lsn, false, logical_bytes, {merged_layers.begin(), merged_layers.end()}};
  for (const LayerPtr& layer : get_bulk_layers()) {
    const Lsn bulk_start_lsn = std::max(lsn, Lsn(layer->info.bulk_start_lsn()));
    const Lsn bulk_end_lsn = std::min(end_lsn, Lsn(layer->info.bulk_end_lsn()));
    if (bulk_start_lsn < bulk_end_lsn)
      run.layers.push_back(make_bulk_layer(*layer, bulk_start_lsn, bulk_end_lsn));
  }
  return run;
}

void Run::discard_files() const {
  for (const LayerPtr& layer : layers) layer->file->discard_if_unused();
}

RunList decode_runs(const RunInfoList& runs, DiskCache& cache) {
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
