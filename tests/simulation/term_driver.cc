#include "simulation/term_driver.h"

#include "simulation/quorum_invariants.h"

namespace baton::simulation {
namespace {

constexpr Duration kVoteTimeout = 3s;
constexpr Duration kArchivePollInterval = 10ms;
constexpr uint64_t kTermStartBytes = 200;

}  // namespace

TermDriver::TermDriver(Process& agent, consensus::TermSequence sequence,
                       std::function<void()> handle_phase_change)
    : world_(agent.get_world()),
      agent_(agent),
      sequence_(std::move(sequence)),
      handle_phase_change_(std::move(handle_phase_change)),
      timer_(agent, [this] { poll_sequence(); }) {
  timer_.set_deadline(world_.get_time());
}

void TermDriver::abandon(Status cause) {
  sequence_.abandon(std::move(cause));
  poll_sequence();
}

void TermDriver::suspend() {
  if (!is_serving() || find_compute() == nullptr) return;
  compute_->kill();
  sequence_.suspend(compute_->get_proposer().get_commit_lsn(), {}, world_.get_time());
  poll_sequence();
}

std::optional<Term> TermDriver::get_term() const {
  return sequence_.is_elected() ? std::optional(sequence_.get_term()) : std::nullopt;
}

void TermDriver::poll_sequence() {
  const TimePoint now = world_.get_time();
  do {
    if (entered_phase_ != sequence_.get_phase()) enter_phase();
    if (sequence_.get_phase() == Phase::kElecting) {
      for (const auto& request : sequence_.get_election().take_requests(now)) send_vote(request);
    } else if (sequence_.is_replicating()) {
      drivers_.back().send_messages();
      for (const auto& fetch : sequence_.take_tail_fetches(now)) relay_tail(fetch);
    }
  } while (sequence_.advance(now));
  timer_.set_deadline(sequence_.get_next_deadline());
}

void TermDriver::send_vote(const consensus::Election::Request& request) {
  world_.find_host(request.keeper.id())
      .call_from<proto::VoteReply>(
          agent_, kVoteTimeout,
          [this, request](const StatusOr<proto::VoteReply>& reply, std::string_view) {
            reply.ok() ? sequence_.get_election().handle_reply(request, *reply, world_.get_time())
                       : sequence_.get_election().handle_error(request, world_.get_time());
            poll_sequence();
          },
          [message = request.message](Keeper& keeper, const auto& send_reply) {
            keeper.handle_vote(message, [send_reply](const auto& reply) { send_reply(reply, {}); });
          });
}

void TermDriver::relay_tail(const consensus::TermSequence::TailFetch& fetch) {
  const auto handle_reply = [this, fetch](const StatusOr<proto::FetchWalReply>& reply,
                                          std::string_view payload) {
    const auto append = reply.ok() ? sequence_.make_tail_append(fetch, *reply, payload.size()) : std::nullopt;
    if (!append || !sequence_.get_proposer().is_in_configuration(fetch.target_index)) return;
    Stream* stream =
        drivers_.back().request_stream(sequence_.get_proposer().get_keeper(fetch.target_index).id());
    if (stream == nullptr) return;
    world_.record_event("tail_relay", append->term(), append->start_lsn());
    stream->send_request([append, wal = std::string(payload)](Keeper& keeper, keeper::ConnectionId id) {
      keeper.handle_append(id, *append, wal);
    });
  };
  world_.find_host(fetch.donor.id())
      .call_from<proto::FetchWalReply>(agent_, kVoteTimeout, handle_reply,
                                       [request = fetch.request](Keeper& keeper, const auto& send_reply) {
                                         keeper.handle_fetch_wal(request, send_reply);
                                       });
}

void TermDriver::enter_phase() {
  entered_phase_ = sequence_.get_phase();
  world_.record_event(consensus::get_phase_name(entered_phase_), get_term().value_or(Term()).value,
                      agent_.get_machine_index());
  if (!sequence_.is_replicating() && !drivers_.empty()) drivers_.back().close_streams();
  if (entered_phase_ == Phase::kCommittingTail) {
    world_.record_event("term_start_lsn", sequence_.get_term().value, sequence_.get_term_start_lsn().value);
    world_.checker.record_election(sequence_.get_attach_request().history());
    check_quorums(world_);
    world_.handle_election_event();
  }
  if (entered_phase_ == Phase::kCommittingTail || entered_phase_ == Phase::kSendingFinalCommit) {
    drivers_.emplace_back(agent_, sequence_.get_proposer(), true, [this] { poll_sequence(); });
  }
  if (entered_phase_ == Phase::kFetchingArchive) agent_.schedule({}, [this] { wait_for_archive(); });
  if (entered_phase_ == Phase::kStartingCompute) start_compute();
  if (entered_phase_ == Phase::kAbandoned && compute_) compute_->kill();
  was_ready_ |= is_serving();
  handle_phase_change_();
}

void TermDriver::wait_for_archive() {
  if (sequence_.is_finished()) return;
  if (world_.ingested_lsn < sequence_.get_term_start_lsn()) {
    return agent_.schedule(kArchivePollInterval, [this] { wait_for_archive(); });
  }
  sequence_.append_term_start(kTermStartBytes);
  poll_sequence();
}

void TermDriver::start_compute() {
  compute_.emplace(world_, agent_.get_machine_index(), sequence_.get_attach_request(),
                   sequence_.get_term_start_lsn() + kTermStartBytes, [this] {
                     agent_.schedule(1ms, [this] { abandon(absl::InternalError("the compute has exited")); });
                   });
  agent_.schedule(world_.pick_duration(1ms, 200ms), [this] {
    if (sequence_.is_finished()) return;
    sequence_.publish_compute({});
    poll_sequence();
  });
}

}  // namespace baton::simulation
