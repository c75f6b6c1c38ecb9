#include "console/documents.h"

#include "cluster_status/events.h"
#include "consensus/quorum.h"
#include "protocol/monitoring.pb.h"
#include "protocol/pageserver.pb.h"

namespace baton::console {
namespace {

using cluster_status::kNodeTimeout;

/// Returns the total rate of the replicas in the second that ends at `time_us`.
float sum_replica_transactions(const std::vector<proto::ComputeActivity>& replicas, int64_t time_us) {
  constexpr int64_t kMaxSampleAgeUs = 2'000'000;
  float transactions_per_second = 0;
  for (const proto::ComputeActivity& replica : replicas) {
    const auto& samples = replica.samples();
    const auto next =
        std::ranges::upper_bound(samples, time_us, {}, &proto::ComputeActivity::Sample::time_us);
    if (next != samples.begin() && std::prev(next)->time_us() > time_us - kMaxSampleAgeUs)
      transactions_per_second += std::prev(next)->transactions_per_second();
  }
  return transactions_per_second;
}

/// Returns one array of samples per term.
Json describe_samples(const TenantHistory::SamplesByTerm& samples_by_term,
                      const std::vector<proto::ComputeActivity>& replicas) {
  Json series = Json::array();
  for (const auto& [term, samples] : samples_by_term) {
    series.push_back(Json::array());
    for (const auto& sample : samples) {
      series.back().push_back({{"time_ms", sample.time_us() / 1000},
                               {"transactions", sample.transactions_per_second() +
                                                    sum_replica_transactions(replicas, sample.time_us())},
                               {"commits", sample.commits_per_second()},
                               {"wal_bytes", sample.wal_bytes_per_second()},
                               {"commit_p50", sample.commit_p50_seconds()},
                               {"commit_p99", sample.commit_p99_seconds()},
                               {"page_wait_p99", sample.page_wait_p99_seconds()}});
    }
  }
  return series;
}

/// Collects one tenant's document from concurrent requests.
class TenantDocument {
 public:
  TenantDocument(rpc::Client* client, const catalog::CatalogCache* catalog, catalog::TenantPtr tenant)
      : client_(client), catalog_(catalog), tenant_(std::move(tenant)), timeline_(tenant_->timeline()) {}

  Task<Json> collect_document(const TenantHistory* history) {
    samples_by_term_ = history->get_samples(timeline_);
    std::vector<Task<Status>> requests;
    for (const char* role : {"proxy", "pageserver"}) {
      for (const auto& record : catalog_->list_nodes(role))
        requests.push_back(cluster_status::query_node(client_, *record, &reports_));
    }
    std::vector<proto::NodeRecord> event_sources;
    for (const auto& record : catalog_->list_nodes("controller")) {
      event_sources.push_back(*record);
      requests.push_back(cluster_status::query_node(client_, *record, &reports_, timeline_));
    }
    for (const auto& record : catalog_->list_nodes("keeper")) {
      reports_.add_registration(*record);
      if (consensus::is_listed(tenant_->keepers(), record->node().id()))
        requests.push_back(cluster_status::query_node(client_, *record, &reports_, timeline_));
    }
    for (const auto& record : catalog_->list_nodes("agent")) {
      reports_.add_registration(*record);
      if (!cluster_status::is_tenant_agent(*tenant_, record->node().id())) continue;
      event_sources.push_back(*record);
      requests.push_back(cluster_status::query_node(client_, *record, &reports_, timeline_));
      requests.push_back(fetch_activity(record->node()));
    }
    requests.push_back(fetch_events(std::move(event_sources)));
    co_await await_all(std::move(requests));
    add_keeper_positions();
    co_await add_pageserver_positions();

    Json document = cluster_status::describe_tenant(*tenant_, reports_);
    const std::optional<Duration> outage_duration = history->find_outage_duration(timeline_);
    document.update({{"outage_seconds", outage_duration ? Json(to_seconds(*outage_duration)) : Json()},
                     {"is_controller_isolated", history->is_isolated()},
                     {"time_ms", get_unix_time_us() / 1000},
                     {"positions", std::move(positions_)},
                     {"sample_series", describe_samples(samples_by_term_, replicas_)},
                     {"events", std::move(events_)}});
    co_return document;
  }

 private:
  /// An `lsn` of 0 is unknown. JavaScript's numbers hold positions exactly up to 8 PiB.
  void add_position(const char* stage, const std::string& name, const std::string& remark, uint64_t lsn) {
    positions_.push_back({{"stage", stage},
                          {"name", name},
                          {"remark", remark},
                          {"lsn", lsn == 0 ? Json() : Json(to_string(Lsn(lsn)))},
                          {"offset", lsn}});
  }

  Task<Status> fetch_events(std::vector<proto::NodeRecord> nodes) {
    CO_ASSIGN_OR_RETURN(events_, co_await cluster_status::fetch_events(client_, std::move(nodes), *tenant_));
    co_return OkStatus();
  }

  Task<Status> fetch_activity(proto::NodeAddress agent) {
    proto::GetComputeActivityRequest request;
    request.set_timeline(timeline_.value);
    CO_ASSIGN_OR_RETURN(const auto list, co_await client_->call<proto::ComputeActivityList>(
                                             agent.address(), request, kNodeTimeout));
    for (const proto::ComputeActivity& compute : list.computes()) {
      if (compute.is_running())
        add_position("compute", agent.id(), compute.is_replica() ? "replica" : "primary", compute.lsn());
      if (compute.is_replica()) {
        replicas_.push_back(compute);
      } else {
        samples_by_term_[compute.term()].assign(compute.samples().begin(), compute.samples().end());
      }
    }
    co_return OkStatus();
  }

  void add_keeper_positions() {
    consensus::QuorumView view(tenant_->keepers());
    uint64_t uploaded_lsn = 0;
    for (const auto& [timeline, state] : reports_.log_states) {
      view.update_state(state);
      uploaded_lsn = std::max(uploaded_lsn, state.uploaded_lsn());
    }
    for (const proto::NodeAddress& keeper : consensus::list_keepers(view.get_configuration())) {
      const proto::LogState* state = view.find_state(keeper.id());
      const char* remark = view.find_eligible_state(keeper.id()) != nullptr ? "" : "recovering";
      add_position("keeper", keeper.id(), state ? remark : "unreachable", state ? state->flush_lsn() : 0);
    }
    add_position("object_storage", "WAL", "", uploaded_lsn);
  }

  Task<> add_pageserver_positions() {
    // The request would attach the shards of a suspended tenant.
    if (reports_.computes.empty()) co_return;
    std::vector<Task<Status>> requests;
    for (int index = 0; index < tenant_->shards_size(); ++index) {
      for (const std::string& node_id : tenant_->shards(index).pageservers())
        requests.push_back(add_shard_position(node_id, index));
    }
    co_await await_all(std::move(requests));
  }

  Task<Status> add_shard_position(std::string node_id, int shard_index) {
    proto::GetTimelineStatusRequest request;
    request.set_timeline(timeline_.value);
    request.mutable_shard()->set_index(shard_index);
    request.mutable_shard()->set_count(tenant_->shards_size());
    const catalog::NodePtr record = catalog_->find_node(node_id);
    if (!record) co_return OkStatus();
    const auto status =
        co_await client_->call<proto::TimelineStatus>(record->node().address(), request, kNodeTimeout);
    const std::string suffix = tenant_->shards_size() > 1 ? fmt::format(" #{}", shard_index) : "";
    if (!status.ok()) {
      add_position("pageserver", node_id + suffix, "unreachable", 0);
      co_return status.status();
    }
    add_position("pageserver", node_id + suffix, status->is_owner() ? "owner" : "follower",
                 status->ingested_lsn());
    if (status->is_owner()) add_position("object_storage", "pages" + suffix, "", status->uploaded_lsn());
    co_return OkStatus();
  }

  rpc::Client* client_;
  const catalog::CatalogCache* catalog_;
  catalog::TenantPtr tenant_;
  TimelineId timeline_;
  cluster_status::NodeReports reports_;
  Json positions_ = Json::array();
  /// An agent's samples of a term replace the controller's copy, which may have gaps.
  TenantHistory::SamplesByTerm samples_by_term_;
  std::vector<proto::ComputeActivity> replicas_;
  Json events_ = Json::array();
};

}  // namespace

Task<Json> make_overview(rpc::Client* client, const catalog::CatalogCache* catalog, const EtcdMembers* etcd,
                         const TenantHistory* history) {
  const proto::CatalogSnapshot snapshot = catalog->get_snapshot();
  cluster_status::NodeReports reports;
  std::vector<Task<Status>> requests;
  for (const auto& record : snapshot.nodes())
    requests.push_back(cluster_status::query_node(client, record, &reports));
  for (const auto& record : etcd->records)
    requests.push_back(
        cluster_status::query_etcd(etcd->blocking_executor, record.node(), etcd->tls, &reports));
  co_await await_all(std::move(requests));

  Json nodes = Json::array();
  for (const auto& record : snapshot.nodes()) nodes.push_back(cluster_status::describe_node(record, reports));
  for (const auto& record : etcd->records) nodes.push_back(cluster_status::describe_node(record, reports));
  Json tenants = Json::array();
  for (const auto& record : snapshot.tenants()) {
    if (record.state() == proto::TenantRecord::ACTIVE)
      tenants.push_back(cluster_status::describe_tenant(record, reports));
  }
  co_return Json{{"is_catalog_current", catalog->is_current()},
                 {"is_controller_isolated", history->is_isolated()},
                 {"nodes", std::move(nodes)},
                 {"tenants", std::move(tenants)}};
}

Task<Json> make_tenant_document(rpc::Client* client, const catalog::CatalogCache* catalog,
                                const TenantHistory* history, catalog::TenantPtr tenant) {
  TenantDocument document(client, catalog, std::move(tenant));
  co_return co_await document.collect_document(history);
}

}  // namespace baton::console
