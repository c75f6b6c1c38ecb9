#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "pageserver/remote/manifest.h"

/// Determines which positions of a shard are readable although some of its objects are missing. A *chain* is
/// a sequence of runs that starts with a base run and has no gap. All functions that use a store block.
namespace baton::pageserver {

/// By object key.
using LayerInfos = std::map<std::string, proto::LayerInfo>;

LayerInfos list_layers(const RunInfoList& runs);

/// Leaves those of `infos` that no listing has.
Status erase_stored_layers(ObjectStore& objects, LayerInfos& infos);

/// Returns the layers of `runs` that cannot be read.
StatusOr<LayerInfos> find_absent_layers(ObjectStore& objects, const RunInfoList& runs);

/// Returns the chains of `runs` whose layers all satisfy `is_intact`. Delta runs bridge a damaged base run.
/// Only branches may use a result with several chains: a read in a gap would return older versions.
RunInfoList select_intact_runs(const RunInfoList& runs,
                               absl::FunctionRef<bool(const proto::LayerInfo&)> is_intact);

/// Both ends are included.
struct LsnRange {
  Lsn start_lsn;
  Lsn end_lsn;
};

/// Returns the positions of each chain.
std::vector<LsnRange> list_chain_ranges(const RunInfoList& runs);

struct RetainedRuns {
  /// Those of the history objects, then those of the manifest.
  RunInfoList runs;
  /// The history objects that are missing or damaged.
  std::vector<proto::HistoryInfo> missing_history;
};

StatusOr<RetainedRuns> read_retained_runs(ObjectStore& objects, const proto::Manifest& manifest);

/// Returns the manifest of `key` with all its intact chains as `runs`, also if its snapshot cannot be
/// rebuilt, or DataLoss if it has none. With `required_shard`, a layer must also have all pages of that
/// shard. The result must not be stored.
StatusOr<proto::Manifest> read_intact_manifest(ObjectStore& objects, const ShardKey& key,
                                               std::optional<ShardId> required_shard = std::nullopt);

/// Returns how far the archived WAL of `timeline` continues from `lsn`.
StatusOr<Lsn> find_archived_wal_end(ObjectStore& objects, TimelineId timeline, Lsn lsn);

/// Returns the first range from `cutoff_lsn` on that `retained` lists, but that neither the runs without
/// `lost_infos` nor the archived WAL after them reach. Its start is the last position before the damage.
StatusOr<std::optional<LsnRange>> find_unreadable_range(ObjectStore& objects, TimelineId timeline,
                                                        const RetainedRuns& retained,
                                                        const LayerInfos& lost_infos, Lsn cutoff_lsn);

}  // namespace baton::pageserver
