// Simulates one shard of a large tenant up to its next base run, with the real compaction policy and manifest
// edits but without data.
//
//   pageserver_compaction_bench [TENANT_GB [WAL_MB_PER_SECOND]]
//
// Updates are uniform, so each base run rewrites every layer. Nothing is compressed, a merge's output has the
// size of its input, jobs take no time, and replaced runs leave the manifest at once.

#include <bit>

#include "common/crypto.h"
#include "pageserver/remote/manifest.h"
#include "pageserver/remote/manifest_snapshot.h"
#include "pageserver/store/compaction_policy.h"

namespace baton::pageserver {
namespace {

/// These follow the default settings.
constexpr uint64_t kMaxShardBytes = 128 * kGiB;
constexpr uint64_t kMaxShardCount = 256;
constexpr uint64_t kMemtableBytes = 32 * kMiB;
constexpr uint32_t kMaxSealDistanceFactor = 16;
constexpr uint64_t kLayerBytes = 64 * kMiB;
constexpr size_t kMaxEditLayerCount = 128;

class SimulatedShard {
 public:
  explicit SimulatedShard(uint64_t tenant_bytes)
      : tenant_bytes_(tenant_bytes),
        shard_count_(std::min(std::bit_ceil(tenant_bytes / kMaxShardBytes + 1), kMaxShardCount)),
        runs_{make_run(tenant_bytes / shard_count_, Lsn(), Lsn())} {}

  void simulate_cycle(double wal_bytes_per_second) {
    const uint64_t seal_distance_bytes = kMemtableBytes * std::min(shard_count_, kMaxSealDistanceFactor);
    for (Lsn lsn; runs_.front()->end_lsn == Lsn(); lsn = lsn + seal_distance_bytes) {
      runs_.push_back(make_run(seal_distance_bytes / shard_count_, lsn, lsn + seal_distance_bytes));
      commit_run(*runs_.back());
      compact_runs();
    }
    const double seconds = static_cast<double>(runs_.front()->end_lsn.value) / wal_bytes_per_second;
    const auto get_tenant_rate = [&](uint64_t count) {
      return static_cast<double>(count * shard_count_) / seconds;
    };
    fmt::print("{} shards of {} GB, each with at most {} runs, {} layers, {} GB, and a manifest of {} kB\n",
               shard_count_, tenant_bytes_ / shard_count_ / 1'000'000'000, max_run_count_, max_layer_count_,
               max_stored_bytes_ / 1'000'000'000, max_manifest_bytes_ / 1000);
    fmt::print(
        "all shards: {:.1f} PUTs/s, {:.0f} kB/s of manifests, {:.0f} MB/s of layers; a base run every {:.1f} "
        "h\n",
        get_tenant_rate(put_count_), get_tenant_rate(uploaded_manifest_bytes_) / 1e3,
        get_tenant_rate(uploaded_layer_bytes_) / 1e6, seconds / 3600);
  }

 private:
  [[nodiscard]] RunPtr make_run(uint64_t size_bytes, Lsn start_lsn, Lsn end_lsn) const {
    Run run{start_lsn, end_lsn, /*is_base=*/start_lsn == end_lsn, tenant_bytes_, {}};
    const std::string prefix = to_string(ShardKey{TimelineId(UINT64_MAX), {0, shard_count_}});
    for (uint64_t offset = 0; offset < size_bytes; offset += kLayerBytes) {
      proto::LayerInfo info;
      info.set_id(generate_random_id());
      info.set_object_key(make_layer_key(prefix, {end_lsn, 1}, info.id()));
      info.set_first_key(std::string(sizeof(PageKey), 0));
      info.set_last_key(info.first_key());
      info.set_raw_bytes(std::min(kLayerBytes, size_bytes - offset));
      info.set_size_bytes(info.raw_bytes());
      info.set_index_offset(info.raw_bytes());
      info.set_index_crc(UINT32_MAX);
      run.layers.push_back(std::make_shared<Layer>(std::move(info), nullptr));
    }
    return std::make_shared<Run>(std::move(run));
  }

  void compact_runs() {
    if (assess_base_need(runs_, {.shard_count = shard_count_, .min_garbage_bytes = kMemtableBytes}) !=
        BaseNeed::kNone) {
      runs_ = {make_run(tenant_bytes_ / shard_count_, runs_.back()->end_lsn, runs_.back()->end_lsn)};
      commit_run(*runs_.back());
    }
    for (RunList inputs; !(inputs = choose_merge(runs_, {})).empty();) {
      uint64_t size_bytes = 0;
      for (const RunPtr& input : inputs) size_bytes += input->get_raw_bytes();
      const auto first = std::ranges::find(runs_, inputs.front());
      runs_.erase(first + 1, first + std::ssize(inputs));
      *first = make_run(size_bytes, inputs.front()->start_lsn, inputs.back()->end_lsn);
      commit_run(**first);
    }
  }

  void commit_run(const Run& new_run) {
    proto::Manifest manifest;
    uint64_t stored_bytes = 0;
    for (const RunPtr& run : runs_) {
      *manifest.add_runs() = run->encode();
      stored_bytes += run->get_raw_bytes();
    }
    proto::Manifest edit = snapshot_ ? snapshot_->make_edit(manifest) : manifest;
    if (count_listed_layers(edit) > kMaxEditLayerCount) {
      proto::LayerList layers = ManifestSnapshot::list_layers(manifest);
      uploaded_manifest_bytes_ += layers.ByteSizeLong();
      ++put_count_;
      edit = snapshot_.emplace("snapshot", std::move(layers)).make_edit(manifest);
    }
    put_count_ += new_run.layers.size() + 1;
    uploaded_layer_bytes_ += new_run.get_raw_bytes();
    uploaded_manifest_bytes_ += edit.ByteSizeLong();
    max_run_count_ = std::max(max_run_count_, runs_.size());
    max_layer_count_ = std::max(max_layer_count_, count_listed_layers(manifest));
    max_stored_bytes_ = std::max(max_stored_bytes_, stored_bytes);
    max_manifest_bytes_ = std::max(max_manifest_bytes_, manifest.ByteSizeLong());
  }

  uint64_t tenant_bytes_;
  uint32_t shard_count_;
  RunList runs_;
  std::optional<ManifestSnapshot> snapshot_;

  uint64_t put_count_ = 0;
  uint64_t uploaded_layer_bytes_ = 0;
  uint64_t uploaded_manifest_bytes_ = 0;
  size_t max_run_count_ = 0;
  size_t max_layer_count_ = 0;
  uint64_t max_stored_bytes_ = 0;
  size_t max_manifest_bytes_ = 0;
};

}  // namespace
}  // namespace baton::pageserver

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should terminate the benchmark.
int main(int argument_count, char** arguments) {
  const uint64_t tenant_gb = argument_count > 1 ? std::stoull(arguments[1]) : 23'000;
  baton::pageserver::SimulatedShard(tenant_gb * 1'000'000'000)
      .simulate_cycle(1e6 * (argument_count > 2 ? std::stod(arguments[2]) : 40));
}
