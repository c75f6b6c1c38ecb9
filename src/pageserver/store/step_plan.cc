#include "pageserver/store/step_plan.h"

#include <algorithm>
#include <map>

#include "pageserver/store/compaction.h"
#include "pageserver/store/kept_layers.h"

namespace baton::pageserver {
namespace {

/// Receives the input layers in the order of their first keys.
class UnitBuilder {
 public:
  UnitBuilder(const StepLimits& limits, uint64_t min_layer_bytes)
      : limits_(limits), min_layer_bytes_(min_layer_bytes), units_{{limits.start_key}} {}

  [[nodiscard]] bool is_complete() const { return units_.back().end_key.has_value(); }

  /// Assigns the samples below `key`, or all of them, to units.
  void advance_to(const std::optional<PageKey>& key) {
    while (!is_complete() && !samples_.empty() && (!key || samples_.begin()->first < *key)) {
      const auto sample = samples_.extract(samples_.begin());
      const std::vector<LayerPtr>& kept_layers = units_.back().kept_layers;
      if (kept_layers.empty() || kept_layers.back()->last_key < sample.key()) {
        end_full_unit(sample.key());
        gap_bytes_ += sample.mapped();
      }
      unit_bytes_ += sample.mapped();
    }
  }

  void add_samples(std::span<const KeySample> samples) {
    for (const KeySample& sample : samples) {
      if (sample.key >= limits_.start_key) samples_[sample.key] += sample.raw_bytes;
    }
  }

  void add_kept_layer(LayerPtr layer) {
    end_full_unit(layer->first_key);
    if (is_complete()) return;
    if (end_gap()) units_.back().cut_keys.push_back(layer->first_key);
    units_.back().kept_layers.push_back(std::move(layer));
  }

  std::vector<CompactionUnit> finish() {
    if (!is_complete()) end_gap();
    return std::move(units_);
  }

 private:
  void end_full_unit(const PageKey& key) {
    if (unit_bytes_ < limits_.unit_bytes || key <= units_.back().start_key) return;
    end_gap();
    unit_bytes_ = 0;
    units_.back().end_key = key;
    if (units_.size() < limits_.unit_count) units_.push_back({key});
  }

  /// Returns whether the keys since the last kept layer are enough for layers of their own.
  bool end_gap() {
    if (std::exchange(gap_bytes_, 0) < min_layer_bytes_) return false;
    if (CompactionUnit& unit = units_.back(); !unit.kept_layers.empty())
      ++unit.cut_keys.emplace_back(unit.kept_layers.back()->last_key).block;
    return true;
  }

  StepLimits limits_;
  uint64_t min_layer_bytes_;
  std::vector<CompactionUnit> units_;
  std::map<PageKey, uint64_t> samples_;
  uint64_t unit_bytes_ = 0;
  uint64_t gap_bytes_ = 0;
};

}  // namespace

StatusOr<std::vector<CompactionUnit>> plan_step(const Storage& storage, const View& view,
                                                std::span<const RunPtr> runs, const StepLimits& limits) {
  const bool is_base = runs.front()->is_base;
  const bool reads_bulk_layers = is_base || !collect_bulk_layers(runs);
  std::vector<std::pair<const Layer*, const Run*>> inputs;
  for (const RunPtr& run : runs) {
    for (const LayerPtr& layer : reads_bulk_layers ? run->layers : run->get_merged_layers()) {
      if (layer->last_key >= limits.start_key) inputs.emplace_back(layer.get(), run.get());
    }
  }
  std::ranges::stable_sort(inputs, {}, [](const auto& input) { return input.first->first_key; });

  KeptLayerSelector selector(storage, view, runs);
  UnitBuilder builder(limits, get_min_kept_bytes(storage));
  for (const auto& [layer, run] : inputs) {
    builder.advance_to(layer->first_key);
    if (builder.is_complete()) break;
    if (is_base && layer->first_key >= limits.start_key) {
      ASSIGN_OR_RETURN(LayerPtr kept_layer, selector.try_keep_layer(*run, *layer));
      if (kept_layer) {
        builder.add_kept_layer(std::move(kept_layer));
        continue;
      }
    }
    ASSIGN_OR_RETURN(const std::vector<KeySample> samples, sample_keys(storage.layers, *layer));
    builder.add_samples(samples);
  }
  return builder.finish();
}

}  // namespace baton::pageserver
