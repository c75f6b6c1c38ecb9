#include "simulation/neighbor_log.h"

#include "keeper/testing/cluster_fixture.h"

namespace baton::simulation {
namespace {

constexpr Duration kProgressTimeout = 1s;
constexpr Duration kReadTimeout = 500ms;
/// The bytes of a term depend on its number, so distinct terms reveal WAL that went to the wrong log.
constexpr uint64_t kTermsPerLog = 10000;

}  // namespace

NeighborLog::NeighborLog(World& world, TimelineId timeline)
    : world_(world), timeline_(timeline), reader_(world, World::kKeeperCount) {
  const size_t first_index = world.pick_index(World::kKeeperCount);
  const std::vector<size_t> indexes{first_index, (first_index + 1) % World::kKeeperCount,
                                    (first_index + 2) % World::kKeeperCount};
  proto::CreateLogRequest request;
  request.set_timeline(timeline.value);
  request.set_start_lsn(kStartLsn.value);
  request.set_is_new(true);
  *request.mutable_configuration() = keeper::ClusterFixture::make_configuration(1, indexes);
  for (const size_t index : indexes) {
    BATON_CHECK(world.call(index, &Keeper::handle_create_log, request).ok());
    members_.push_back({&world.hosts[index]});
  }
  proto::TenantRecord& tenant = world.catalog[timeline];
  tenant.set_timeline(timeline.value);
  tenant.set_state(proto::TenantRecord::ACTIVE);
  tenant.set_start_lsn(kStartLsn.value);
  *tenant.mutable_keepers() = request.configuration();
  replace_writer();
  run_round();
}

bool NeighborLog::check_repair() {
  if (!repair_lsn_) {
    repair_lsn_ = checker_.get_commit_lsn();
    for (Member& member : members_) member.read_lsn = kStartLsn;
  }
  return std::ranges::all_of(members_, [&](const Member& member) { return member.read_lsn > repair_lsn_; });
}

void NeighborLog::run_round() {
  world_.schedule(world_.pick_duration(1ms, 200ms), [this] { run_round(); });
  update_checker();
  keeper::SimulatedWriter& writer = writers_.back();
  if (writer.is_committed()) progress_time_ = world_.get_time();
  if (writer.is_elected()) writer.write(1 + world_.pick_index(world_.pick_event(24) ? 16 * kKiB : 400));
  if (world_.get_time() >= progress_time_ + kProgressTimeout || (!repair_lsn_ && world_.pick_event(32)))
    replace_writer();
  read_wal(members_[world_.pick_index(members_.size())]);
}

void NeighborLog::replace_writer() {
  if (!writers_.empty()) writers_.back().stop();
  writers_.emplace_back(world_, timeline_, world_.catalog[timeline_].keepers(),
                        Term(timeline_.value * kTermsPerLog));
  progress_time_ = world_.get_time();
  is_election_recorded_ = false;
}

void NeighborLog::update_checker() {
  if (keeper::SimulatedWriter& writer = writers_.back(); writer.is_elected()) {
    if (!std::exchange(is_election_recorded_, true)) {
      world_.record_event("neighbor_term", timeline_.value);
      checker_.record_election(writer.get_history());
    }
    checker_.record_commit(writer.get_proposer().get_term(), writer.get_proposer().get_commit_lsn());
  }
  if (!checker_.get_violation().empty())
    world_.checker.report_violation(fmt::format("timeline {}: {}", timeline_, checker_.get_violation()));
}

void NeighborLog::read_wal(Member& member) {
  if (std::exchange(member.is_reading, true)) return;
  proto::ReadWalRequest request;
  request.set_timeline(timeline_.value);
  request.set_start_lsn(member.read_lsn.value);
  member.host->call_from<proto::ReadWalReply>(
      reader_, kReadTimeout,
      [this, &member, lsn = member.read_lsn](const auto&, std::string_view wal) {
        member.is_reading = false;
        update_checker();
        checker_.check_wal(member.host->get_id(), lsn, wal);
        if (member.read_lsn == lsn && checker_.get_violation().empty()) member.read_lsn = lsn + wal.size();
        if (!wal.empty()) read_wal(member);
      },
      [request](Keeper& keeper, const auto& send_reply) { keeper.handle_read_wal(request, send_reply); });
}

}  // namespace baton::simulation
