#include "console/tenant_history.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/file.h"
#include "consensus/quorum.h"

namespace baton::console {
namespace {

using cluster_status::LogSelection;
using cluster_status::NodeReports;

constexpr Duration kObservationInterval = 1s;
constexpr std::chrono::microseconds kSampleRetention = 5min;
/// One observation may have coincided with a swap of a few milliseconds.
constexpr int kMinOutageObservationCount = 2;
/// With more suspected outages, each keeper lists all of its logs.
constexpr size_t kMaxSingleQueryCount = 50;
constexpr const char* kOutageFile = "outages";
/// After a longer time without observations, an outage counts as a new one.
constexpr Duration kMaxInterruption = 5min;
/// After a partition, connections return one by one.
constexpr Duration kReconnectionTime = 3s;

/// Every controller observes, and the first live one records. Unlike the leader, it exists without etcd.
bool is_first_live_controller(const NodeReports& reports, const std::string& node_id) {
  return std::ranges::none_of(reports.node_statuses, [&](const auto& entry) {
    return entry.second.role() == "controller" && entry.first < node_id;
  });
}

}  // namespace

Task<> TenantHistory::observe_tenants() {
  load_outages();
  while (true) {
    co_await sleep_for(kObservationInterval);
    NodeReports reports = co_await query_nodes(LogSelection::kBusy);
    // A log can be busy on one keeper and idle on the others, so only the states of all keepers prove an
    // outage.
    CausesByTimeline causes = find_unavailable_tenants(reports);
    if (!causes.empty()) {
      if (causes.size() > kMaxSingleQueryCount) {
        reports = co_await query_nodes(LogSelection::kAll);
      } else {
        co_await replace_log_states(&causes, &reports);
      }
      causes = find_unavailable_tenants(reports);
    }
    metrics::get_gauge("baton_controller_unavailable_tenants",
                       "Tenants that are not suspended and whose requests fail")
        .Set(static_cast<double>(causes.size()));
    update_isolation(reports, causes);
    metrics::get_gauge("baton_controller_is_isolated",
                       "1 while it reaches neither etcd nor a majority of the nodes")
        .Set(is_isolated() ? 1 : 0);
    if (!is_isolated()) update_outages(causes, is_first_live_controller(reports, node_.get_id()));
    is_observing_ = !is_isolated();
    update_samples(reports);
  }
}

TenantHistory::SamplesByTerm TenantHistory::get_samples(TimelineId timeline) const {
  const auto entry = samples_.find(timeline);
  return entry == samples_.end() ? SamplesByTerm() : entry->second;
}

std::optional<Duration> TenantHistory::find_outage_duration(TimelineId timeline) const {
  const auto entry = outages_.find(timeline);
  if (entry == outages_.end()) return std::nullopt;
  return Clock::now() - entry->second.start_time;
}

Task<NodeReports> TenantHistory::query_nodes(LogSelection selection) {
  NodeReports reports;
  std::vector<Task<Status>> requests;
  for (const char* role : {"keeper", "agent", "pageserver", "proxy", "controller"}) {
    for (const catalog::NodePtr& record : node_.catalog->list_nodes(role))
      requests.push_back(cluster_status::query_node(&client_, *record, &reports, TimelineId(), selection));
  }
  co_await await_all(std::move(requests));
  co_return reports;
}

Task<> TenantHistory::replace_log_states(const CausesByTimeline* causes, NodeReports* reports) {
  NodeReports keeper_reports;
  std::vector<Task<Status>> requests;
  for (const auto& [timeline, cause] : *causes) {
    reports->log_states.erase(timeline.value);
    const catalog::TenantPtr tenant = node_.catalog->find_tenant(timeline);
    if (!tenant) continue;
    for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant->keepers())) {
      if (const catalog::NodePtr record = node_.catalog->find_node(keeper.id()))
        requests.push_back(cluster_status::query_node(&client_, *record, &keeper_reports, timeline));
    }
  }
  co_await await_all(std::move(requests));
  reports->log_states.merge(keeper_reports.log_states);
}

TenantHistory::CausesByTimeline TenantHistory::find_unavailable_tenants(const NodeReports& reports) const {
  std::set<TimelineId> timelines;
  for (const auto& entry : reports.log_health) timelines.emplace(entry.first);
  for (const auto& entry : reports.computes) timelines.emplace(entry.first);
  for (const auto& entry : reports.start_errors) timelines.emplace(entry.first);
  for (const auto& entry : outages_) timelines.insert(entry.first);
  CausesByTimeline causes;
  for (const TimelineId timeline : timelines) {
    const catalog::TenantPtr record = node_.catalog->find_tenant(timeline);
    if (!record || record->state() != proto::TenantRecord::ACTIVE) continue;
    const cluster_status::Json tenant = cluster_status::describe_tenant(*record, reports);
    if (tenant["health"] == "unavailable") {
      causes[timeline] = tenant["problems"].front().get<std::string>();
    } else if (tenant["state"] == "starting" && outages_.contains(timeline)) {
      causes[timeline] = "the primary is starting";
    }
  }
  return causes;
}

void TenantHistory::update_isolation(const NodeReports& reports, const CausesByTimeline& causes) {
  const TimePoint now = Clock::now();
  if (2 * reports.node_statuses.size() > reports.zone_by_node.size()) {
    minority_start_time_.reset();
  } else if (!minority_start_time_) {
    minority_start_time_ = now;
  }
  if (minority_start_time_ && !node_.catalog->is_current()) {
    if (!isolation_) {
      isolation_ = {.start_time = *minority_start_time_};
      // An observation just before the partition may have lacked some answers already.
      const TimePoint end_time =
          std::exchange(interruption_time_, std::nullopt).value_or(isolation_->start_time);
      for (auto& [timeline, outage] : std::exchange(outages_, {})) {
        outage.is_partial = true;
        if (outage.start_time + kReconnectionTime < end_time) record_outage(timeline, outage, end_time, now);
        isolation_->timelines.insert(timeline);
      }
      save_outages();
    }
    isolation_->last_observation_time = now;
    for (const auto& [timeline, cause] : causes) isolation_->timelines.insert(timeline);
  } else if (isolation_ && now >= isolation_->last_observation_time + kReconnectionTime) {
    const std::string description =
        fmt::format("availability unknown for {:.0f} s: {} reached neither etcd nor a majority of the nodes",
                    to_seconds(isolation_->last_observation_time - isolation_->start_time), node_.get_id());
    asio::post(node_.executor, [&node = node_, timelines = std::move(isolation_->timelines), description] {
      for (const TimelineId timeline : timelines)
        node.events->record_event(timeline, "isolation", description);
    });
    isolation_.reset();
  }
}

void TenantHistory::update_outages(const CausesByTimeline& causes, bool should_record_events) {
  if (outages_.empty() && causes.empty()) return;
  const TimePoint now = Clock::now();
  const TimePoint end_time = std::exchange(interruption_time_, std::nullopt).value_or(now);
  std::erase_if(outages_, [&](const auto& entry) {
    if (causes.contains(entry.first) && now < end_time + kMaxInterruption) return false;
    Outage outage = entry.second;
    outage.is_partial |= !is_observing_;
    if (should_record_events) record_outage(entry.first, outage, end_time, now);
    return true;
  });
  for (const auto& [timeline, cause] : causes)
    ++outages_.try_emplace(timeline, Outage{.start_time = now, .is_partial = !is_observing_})
          .first->second.cause_counts[cause];
  save_outages();
}

void TenantHistory::load_outages() {
  proto::OpenOutages stored;
  if (!read_message_file(node_.data_directory / kOutageFile, stored).ok()) return;
  const auto convert_time = [](int64_t time_us) {
    return Clock::now() - std::chrono::microseconds(std::max<int64_t>(get_unix_time_us() - time_us, 0));
  };
  for (const proto::OpenOutages::Outage& outage : stored.outages()) {
    outages_[TimelineId(outage.timeline())] = {convert_time(outage.start_time_us()),
                                               {outage.cause_counts().begin(), outage.cause_counts().end()}};
    interruption_time_ = convert_time(stored.observation_time_us());
  }
}

void TenantHistory::save_outages() const {
  proto::OpenOutages stored;
  stored.set_observation_time_us(get_unix_time_us());
  for (const auto& [timeline, outage] : outages_) {
    proto::OpenOutages::Outage& entry = *stored.add_outages();
    entry.set_timeline(timeline.value);
    entry.set_start_time_us(stored.observation_time_us() - (Clock::now() - outage.start_time) / 1us);
    entry.mutable_cause_counts()->insert(outage.cause_counts.begin(), outage.cause_counts.end());
  }
  const Status status = write_message_file(node_.data_directory / kOutageFile, stored, Durability::kUnsynced);
  if (!status.ok()) spdlog::warn("cannot save the open outages: {}", status);
}

void TenantHistory::record_outage(TimelineId timeline, const Outage& outage, TimePoint end_time,
                                  TimePoint now) {
  const auto main_cause =
      std::ranges::max_element(outage.cause_counts, {}, [](const auto& entry) { return entry.second; });
  if (main_cause->second < kMinOutageObservationCount && outage.cause_counts.size() == 1) return;
  const auto seconds = static_cast<float>(to_seconds(end_time - outage.start_time));
  const std::string description = fmt::format("unavailable for {:.0f} s{}: {}", seconds,
                                              outage.is_partial ? " or more" : "", main_cause->first);
  asio::post(node_.executor, [&node = node_, timeline, seconds, description, age = now - end_time] {
    proto::Event& event = node.events->record_event(timeline, "outage", description);
    event.set_time_us(event.time_us() - age / 1us);
    proto::Event::Step& step = *event.add_steps();
    step.set_name("outage");
    step.set_seconds(seconds);
  });
}

void TenantHistory::update_samples(const NodeReports& reports) {
  for (const auto& [timeline, load] : reports.primary_loads) {
    auto& samples = samples_[TimelineId(timeline)][load.term()];
    if (samples.empty() || samples.back().time_us() < load.latest_sample().time_us())
      samples.push_back(load.latest_sample());
  }
  const int64_t min_time_us = get_unix_time_us() - kSampleRetention.count();
  for (auto& [timeline, samples_by_term] : samples_) {
    for (auto& [term, samples] : samples_by_term) {
      while (!samples.empty() && samples.front().time_us() < min_time_us) samples.pop_front();
    }
    std::erase_if(samples_by_term, [](const auto& entry) { return entry.second.empty(); });
  }
  std::erase_if(samples_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace baton::console
