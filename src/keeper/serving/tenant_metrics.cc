#include "keeper/serving/tenant_metrics.h"

namespace baton::keeper {

void collect_tenant_metrics(Keeper& keeper, const catalog::CatalogCache& catalog,
                            metrics::Snapshot& snapshot) {
  keeper.visit_busy_logs([&](const proto::LogState& state, const proto::LogPressure& pressure) {
    const catalog::TenantPtr tenant = catalog.find_tenant(TimelineId(state.timeline()));
    if (!tenant) return;
    const auto add_gauge = [&](const char* name, const char* help, double value) {
      snapshot.add_gauge(name, help, {{"tenant", tenant->name()}}, value);
    };
    const auto get_lag_bytes = [&](uint64_t lsn) {
      return state.commit_lsn() - std::min(lsn, state.commit_lsn());
    };
    add_gauge("baton_keeper_log_term", "The highest term promised", state.term());
    add_gauge("baton_keeper_log_flush_lsn_bytes", "The end of this keeper's durable WAL", state.flush_lsn());
    add_gauge("baton_keeper_log_is_writer_silent", "1 while the tenant has no live primary",
              state.is_writer_silent());
    add_gauge("baton_keeper_log_is_diverged", "1 if two histories have committed different WAL",
              state.fork_lsn() != 0);
    add_gauge("baton_keeper_log_quota_usage_ratio", "Used fraction of the log quota", pressure.quota_usage());
    add_gauge("baton_keeper_log_upload_lag_bytes", "Committed WAL that is not in object storage",
              get_lag_bytes(state.uploaded_lsn()));
    add_gauge("baton_keeper_log_has_pageserver", "0 while a shard has no page server that ingests",
              pressure.ingested_lsn() != 0);
    if (pressure.ingested_lsn() != 0) {
      add_gauge("baton_keeper_log_ingest_lag_bytes",
                "Committed WAL that no page server of a shard has ingested",
                get_lag_bytes(pressure.ingested_lsn()));
    }
    if (const Lsn replica_lsn = keeper.get_slowest_replay_lsn(TimelineId(state.timeline()));
        replica_lsn != Lsn()) {
      add_gauge("baton_keeper_log_replica_lag_bytes",
                "Committed WAL that the slowest replica has not replayed", get_lag_bytes(replica_lsn.value));
    }
  });
}

proto::LogHealthList list_log_health(Keeper& keeper, TimelineId timeline, const Status& bucket_error) {
  proto::LogHealthList list;
  keeper.visit_busy_logs([&](const proto::LogState& state, const proto::LogPressure& pressure) {
    const TimelineId log_timeline(state.timeline());
    if (timeline != TimelineId() && timeline != log_timeline) return;
    proto::LogHealth& health = *list.add_logs();
    *health.mutable_state() = state;
    health.set_quota_usage(pressure.quota_usage());
    Status upload_error = keeper.get_upload_error(log_timeline);
    if (state.uploaded_lsn() < state.commit_lsn()) upload_error.Update(bucket_error);
    health.set_upload_error(std::string(upload_error.message()));
    health.set_replay_lsn(keeper.get_slowest_replay_lsn(log_timeline).value);
  });
  return list;
}

}  // namespace baton::keeper
