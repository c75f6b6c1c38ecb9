#include "controller/tenant/tombstones.h"

#include <ranges>

#include "catalog/timeline_records.h"
#include "controller/tenant/history_end.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::Tombstone;

constexpr Duration kDeleteTimelineTimeout = 10min;
constexpr Duration kRoundInterval = 2s;
constexpr Duration kMaxSweepInterval = 7 * 24h;
constexpr size_t kMaxSweepsPerRound = 20;

/// Creates the tombstone unless it exists, and sets its family unless it has one.
Task<StatusOr<Tombstone>> store_tombstone(Cluster* cluster, TimelineId timeline, uint64_t family) {
  const auto modify = [&](std::optional<Tombstone>& current) {
    if (!current) current.emplace().set_purged_at_us(get_unix_time_us());
    current->set_timeline(timeline.value);
    if (current->family() == 0) current->set_family(family);
    return OkStatus();
  };
  CO_ASSIGN_OR_RETURN(const auto stored, co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::modify_record<Tombstone>(etcd, catalog::get_tombstone_key(timeline), modify);
  }));
  co_return *stored;
}

/// Prefers the page servers of `tenant`.
Task<Status> delete_objects(Cluster* cluster, Tombstone* tombstone, proto::TenantRecord tenant) {
  const TimelineId timeline(tombstone->timeline());
  proto::DeleteTimelineRequest request;
  request.set_timeline(timeline.value);
  while (true) {
    request.set_family(tombstone->family());
    CO_ASSIGN_OR_RETURN(const auto reply, co_await cluster->call_any_pageserver<proto::DeleteTimelineReply>(
                                              tenant, request, kDeleteTimelineTimeout));
    if (reply.has_deleted_tails()) co_return OkStatus();
    if (reply.unrecorded_family() == 0) co_return co_await delete_tail_objects(cluster, timeline);
    CO_ASSIGN_OR_RETURN(*tombstone, co_await store_tombstone(cluster, timeline, reply.unrecorded_family()));
  }
}

class Sweeper {
 public:
  explicit Sweeper(Cluster& cluster) : cluster_(cluster) {}

  /// Recent tombstones go first, because theirs are the likely late uploads.
  Task<Status> run_round() {
    CO_RETURN_IF_ERROR(co_await read_new_tombstones());
    Status status;
    size_t sweep_count = 0;
    const TimePoint start_time = Clock::now();
    for (auto& [key, entry] : std::views::reverse(entries_)) {
      if (entry.sweep_time > start_time) continue;
      const Status sweep_status = co_await sweep_tombstone(&entry.tombstone);
      const Duration age = std::chrono::microseconds(get_unix_time_us() - entry.tombstone.purged_at_us());
      const Duration interval = std::min(age / 2, kMaxSweepInterval);
      entry.retry_delay = sweep_status.ok() ? Duration() : std::min(2 * entry.retry_delay + 1s, interval);
      entry.sweep_time = Clock::now() + (sweep_status.ok() ? interval : entry.retry_delay);
      status.Update(sweep_status);
      if (++sweep_count == kMaxSweepsPerRound) break;
    }
    co_return status;
  }

 private:
  struct Entry {
    Tombstone tombstone;
    TimePoint sweep_time;
    Duration retry_delay{};
  };

  /// The write that ends a purge follows that of its tombstone, and changes the tenant version.
  Task<Status> read_new_tombstones() {
    const proto::CatalogSnapshot header = cluster_.node.catalog->get_header();
    const std::pair version(header.restore_count(), header.tenant_revision());
    if (version == known_version_) co_return OkStatus();
    // The revisions of a restored catalog start anew.
    const int64_t min_revision = version.first == known_version_.first ? read_revision_ + 1 : 0;
    CO_ASSIGN_OR_RETURN(const catalog::KeyRange range,
                        co_await cluster_.call_etcd([&](catalog::EtcdClient& etcd) {
                          return etcd.get_prefix(catalog::kTombstonePrefix, min_revision);
                        }));
    for (const catalog::KeyValue& stored : range.entries) {
      Tombstone tombstone;
      CO_RETURN_IF_ERROR(add_context(decode_stored_message(stored.value, tombstone), stored.key));
      entries_[{tombstone.purged_at_us(), tombstone.timeline()}].tombstone = tombstone;
    }
    known_version_ = version;
    read_revision_ = range.revision;
    co_return OkStatus();
  }

  Task<Status> sweep_tombstone(Tombstone* tombstone) {
    // An operator may have restored the catalog and the bucket.
    CO_RETURN_IF_ERROR(co_await cluster_.prove_catalog());
    CO_ASSIGN_OR_RETURN(const auto record, co_await cluster_.call_etcd([&](catalog::EtcdClient& etcd) {
      return catalog::read_timeline_record(*cluster_.node.catalog, etcd, TimelineId(tombstone->timeline()));
    }));
    if (record.state != proto::TIMELINE_PURGED) co_return OkStatus();
    co_return co_await delete_objects(&cluster_, tombstone, proto::TenantRecord());
  }

  Cluster& cluster_;
  /// By purged_at_us and timeline.
  std::map<std::pair<int64_t, uint64_t>, Entry> entries_;
  std::pair<uint32_t, int64_t> known_version_;
  int64_t read_revision_ = 0;
};

}  // namespace

Task<Status> purge_objects(Cluster* cluster, proto::TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(Tombstone tombstone,
                      co_await store_tombstone(cluster, TimelineId(tenant.timeline()), 0));
  co_return co_await delete_objects(cluster, &tombstone, std::move(tenant));
}

Task<> sweep_tombstones(Cluster* cluster, const LeaderElection* election) {
  Sweeper sweeper(*cluster);
  for (Status reported_status;; co_await sleep_for(kRoundInterval)) {
    if (!election->is_leader()) continue;
    const Status status = co_await sweeper.run_round();
    if (!status.ok() && std::exchange(reported_status, status) != status)
      spdlog::info("postponed the deletion of late uploads: {}", status);
  }
}

}  // namespace baton::controller
