#include "keeper/testing/cluster_fixture.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "consensus/quorum.h"

namespace baton::keeper {

ClusterFixture::ClusterFixture(uint64_t seed) : cluster(5, seed) {
  spdlog::set_level(std::getenv("BATON_TEST_VERBOSE") != nullptr ? spdlog::level::debug : spdlog::level::off);
  for (SimulatedHost& host : hosts) host.start();
  cluster.run_for(100ms);
  create_log(kTimeline);
}

proto::Configuration ClusterFixture::make_configuration(uint64_t generation,
                                                        const std::vector<size_t>& members,
                                                        const std::vector<size_t>& new_members,
                                                        const std::vector<size_t>& learners) {
  proto::Configuration configuration;
  configuration.set_generation(generation);
  for (const size_t index : members) configuration.add_members()->set_id(fmt::format("keeper-{}", index));
  for (const size_t index : new_members)
    configuration.add_new_members()->set_id(fmt::format("keeper-{}", index));
  for (const size_t index : learners) configuration.add_learners()->set_id(fmt::format("keeper-{}", index));
  return configuration;
}

void ClusterFixture::create_log(TimelineId timeline, uint64_t quota_bytes) {
  proto::CreateLogRequest request;
  request.set_timeline(timeline.value);
  request.set_start_lsn(kStartLsn.value);
  *request.mutable_configuration() = make_configuration(1, {0, 1, 2});
  request.set_is_new(true);
  proto::TenantRecord tenant;
  tenant.set_timeline(timeline.value);
  tenant.set_state(proto::TenantRecord::ACTIVE);
  tenant.set_start_lsn(kStartLsn.value);
  tenant.set_log_quota_bytes(quota_bytes);
  *tenant.mutable_keepers() = request.configuration();
  for (size_t index = 0; index < 3; ++index) {
    if (!hosts[index].is_reachable()) continue;
    BATON_CHECK(cluster.call(index, &Keeper::handle_create_log, request).value().status() ==
                proto::LogState::ACTIVE);
    hosts[index].get_keeper().handle_tenant(tenant);
  }
  cluster.catalog[timeline] = tenant;
}

void ClusterFixture::set_configuration(const proto::Configuration& configuration,
                                       const std::vector<size_t>& indexes) {
  *cluster.catalog[kTimeline].mutable_keepers() = configuration;
  proto::SetConfigurationRequest request;
  request.set_timeline(kTimeline.value);
  *request.mutable_configuration() = configuration;
  for (const size_t index : indexes)
    EXPECT_OK(cluster.call(index, &Keeper::handle_set_configuration, request));
}

void ClusterFixture::change_options(const std::function<void(Options&)>& change) {
  for (SimulatedHost& host : hosts) {
    host.stop_cleanly();
    change(host.options);
    host.start();
  }
  cluster.run_for(100ms);
  BATON_CHECK(cluster.run_until([this] {
    return std::ranges::none_of(hosts, [](SimulatedHost& host) { return host.get_keeper().is_recovering(); });
  }));
}

SimulatedWriter& ClusterFixture::start_election(TimelineId timeline, Term known_term) {
  return writers.emplace_back(cluster, timeline, cluster.catalog.at(timeline).keepers(), known_term);
}

SimulatedWriter& ClusterFixture::elect_writer(TimelineId timeline, Term known_term) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    SimulatedWriter& writer = start_election(timeline, known_term);
    if (cluster.run_until([&] { return writer.is_committed(); }, 1s)) return writer;
    writer.stop();
  }
  for (size_t index = 0; index < 3; ++index) {
    if (hosts[index].is_reachable()) ADD_FAILURE() << get_state(index, timeline).ShortDebugString();
  }
  abort_on_failed_check("a writer is elected within 10 s", __FILE__, __LINE__);
}

bool ClusterFixture::commit_frames(SimulatedWriter& writer, size_t frame_count, uint64_t frame_bytes,
                                   Duration timeout) {
  for (size_t index = 0; index < frame_count; ++index) {
    writer.write(frame_bytes);
    if (!cluster.run_until([&] { return writer.is_committed(); }, timeout)) return false;
  }
  return true;
}

proto::LogState ClusterFixture::get_state(size_t index, TimelineId timeline) {
  proto::GetLogStateRequest request;
  request.set_timeline(timeline.value);
  return cluster.call(index, &Keeper::handle_get_log_state, request).value();
}

bool ClusterFixture::wait_until_active(size_t index, Duration timeout) {
  return cluster.run_until(
      [&] {
        const Log* log = hosts[index].get_keeper().find_log(kTimeline);
        return log != nullptr && log->is_active();
      },
      timeout);
}

AwaitedNodes ClusterFixture::list_awaited_nodes(size_t index) {
  std::vector<Wait> waits;
  hosts[index].get_keeper().collect_waits(waits);
  AwaitedNodes awaited_nodes;
  for (Wait& wait : waits) awaited_nodes.merge(wait.awaited_nodes);
  return awaited_nodes;
}

StatusOr<proto::ConfirmDiskReply> ClusterFixture::confirm_disk(size_t index) {
  proto::ConfirmDiskRequest request;
  request.set_keeper_id(hosts[index].get_id());
  return cluster.call(index, &Keeper::handle_confirm_disk, request);
}

StatusOr<std::string> ClusterFixture::read_wal(size_t index, Lsn start_lsn, bool is_local_only,
                                               TimelineId timeline) {
  proto::ReadWalRequest request;
  request.set_timeline(timeline.value);
  request.set_start_lsn(start_lsn.value);
  request.set_max_bytes(kMiB);
  request.set_wait_ms(5000);
  request.set_is_local_only(is_local_only);
  auto result = std::make_shared<std::optional<StatusOr<std::string>>>();
  hosts[index].deliver([=](Keeper& keeper) {
    keeper.handle_read_wal(request, [=](const StatusOr<proto::ReadWalReply>& reply, std::string_view wal) {
      *result = reply.ok() ? StatusOr<std::string>(std::string(wal)) : reply.status();
    });
  });
  if (cluster.run_until([&] { return result->has_value(); })) return **result;
  return make_error(StatusCode::kDeadlineExceeded, "keeper {} did not answer", index);
}

testing::AssertionResult ClusterFixture::has_committed_wal(size_t index, SimulatedWriter& writer) {
  const TimelineId timeline(writer.get_proposer().get_attach_request().timeline());
  const Lsn commit_lsn = writer.get_proposer().get_commit_lsn();
  for (Lsn lsn = kStartLsn; lsn < commit_lsn;) {
    const StatusOr<std::string> wal = read_wal(index, lsn, false, timeline);
    if (!wal.ok() || wal->empty()) {
      return testing::AssertionFailure()
             << fmt::format("keeper {} has no WAL at {}: {}", index, lsn, wal.status());
    }
    const LsnRange range{lsn, std::min(lsn + wal->size(), commit_lsn)};
    if (!wal->starts_with(make_wal(writer.get_history(), range))) {
      return testing::AssertionFailure() << fmt::format("keeper {} has wrong WAL after {}", index, lsn);
    }
    lsn = range.end_lsn;
  }
  return testing::AssertionSuccess();
}

proto::VoteRequest ClusterFixture::make_vote(uint64_t term, uint64_t nonce) {
  proto::VoteRequest request;
  request.set_timeline(kTimeline.value);
  *request.mutable_configuration() = make_configuration(1, {0, 1, 2});
  request.set_term(term);
  request.set_nonce(nonce);
  request.set_replaces_term(UINT64_MAX);
  return request;
}

proto::AttachRequest ClusterFixture::make_attach(const std::vector<std::pair<uint64_t, uint64_t>>& history) {
  proto::AttachRequest request;
  request.set_timeline(kTimeline.value);
  *request.mutable_configuration() = make_configuration(1, {0, 1, 2});
  for (const auto& [term, offset] : history) {
    proto::TermStart& entry = *request.add_history();
    entry.set_term(term);
    entry.set_start_lsn(kStartLsn.value + offset);
  }
  request.set_nonce(history.back().first);
  request.mutable_writer()->set_term(history.back().first);
  request.mutable_writer()->set_phase(proto::Writer::STARTING);
  return request;
}

StatusOr<proto::LogState> ClusterFixture::attach(size_t index, ConnectionId connection,
                                                 const proto::AttachRequest& request) {
  auto result = std::make_shared<std::optional<StatusOr<proto::LogState>>>();
  hosts[index].deliver([=](Keeper& keeper) {
    keeper.handle_attach(connection, true, request, [=](const auto& state) { *result = state; });
  });
  if (cluster.run_until([&] { return result->has_value(); })) return **result;
  return make_error(StatusCode::kDeadlineExceeded, "keeper {} did not answer", index);
}

void ClusterFixture::send_append(size_t index, ConnectionId connection, uint64_t term, uint64_t start_offset,
                                 uint64_t end_offset, uint64_t commit_offset) {
  proto::Append append;
  append.set_timeline(kTimeline.value);
  append.set_term(term);
  append.set_generation(1);
  append.set_start_lsn(kStartLsn.value + start_offset);
  append.set_commit_lsn(kStartLsn.value + commit_offset);
  hosts[index].deliver([=](Keeper& keeper) {
    keeper.handle_append(connection, append,
                         make_wal(Term(term), {kStartLsn + start_offset, kStartLsn + end_offset}));
  });
}

}  // namespace baton::keeper
