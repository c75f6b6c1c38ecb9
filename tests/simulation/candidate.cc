#include "simulation/candidate.h"

#include "simulation/quorum_invariants.h"

namespace baton::simulation {

Candidate::Candidate(World& world, Plan plan)
    : Process(world, world.pick_index(World::kKeeperCount)),
      plan_(std::move(plan)),
      election_({.timeline = kTimeline,
                 .configuration = world.get_tenant().keepers(),
                 .nonce = world.random() | 1,
                 .replaces_term = world.checker.get_latest_term()}),
      timer_(*this, [this] { run_election(); }) {
  schedule(plan_.lifetime, [this] { kill(); });
  run_election();
}

void Candidate::run_election() {
  if (election_.get_phase() == consensus::Election::Phase::kWon) return finish_election();
  for (const auto& request : election_.take_requests(world_.get_time())) {
    if (request.message.is_pre_vote() || plan_.voter_ids.contains(request.keeper.id())) {
      send_vote(request);
    } else {
      schedule(world_.pick_duration(plan_.lifetime / 32, plan_.lifetime / 2),
               [this, request] { send_vote(request); });
    }
  }
  timer_.set_deadline(election_.get_next_deadline());
}

void Candidate::send_vote(const consensus::Election::Request& request) {
  world_.find_host(request.keeper.id())
      .call_from<proto::VoteReply>(
          *this, plan_.lifetime,
          [this, request](const StatusOr<proto::VoteReply>& reply, std::string_view) {
            reply.ok() ? election_.handle_reply(request, *reply, world_.get_time())
                       : election_.handle_error(request, world_.get_time());
            run_election();
          },
          [message = request.message](Keeper& keeper, const auto& send_reply) {
            keeper.handle_vote(message, [send_reply](const auto& reply) { send_reply(reply, {}); });
          });
}

void Candidate::finish_election() {
  const proto::AttachRequest request = election_.make_attach_request("candidate");
  world_.record_event("candidate_term", request.writer().term());
  world_.checker.record_election(request.history());
  check_quorums(world_);
  if (!plan_.attached_keeper_id.empty()) {
    SimulatedHost& host = world_.find_host(plan_.attached_keeper_id);
    const keeper::ConnectionId connection = host.connect([](const auto&) {});
    host.deliver(
        [=](Keeper& keeper) { keeper.handle_attach(connection, true, request, [](const auto&) {}); });
    host.disconnect(connection);
  }
  kill();
}

}  // namespace baton::simulation
