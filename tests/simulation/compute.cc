#include "simulation/compute.h"

#include "keeper/testing/simulated_writer.h"
#include "simulation/quorum_invariants.h"

namespace baton::simulation {

ProposerDriver::ProposerDriver(Process& process, consensus::Proposer& proposer, bool is_agent,
                               std::function<void()> handle_event)
    : KeeperStreams(process),
      world_(process.get_world()),
      proposer_(proposer),
      is_agent_(is_agent),
      handle_event_(std::move(handle_event)) {}

void ProposerDriver::send_messages() {
  const TimePoint now = world_.get_time();
  for (size_t index = 0; index < proposer_.get_keeper_count(); ++index) {
    if (!proposer_.is_in_configuration(index)) continue;
    Stream* stream = request_stream(proposer_.get_keeper(index).id());
    if (stream == nullptr) continue;
    if (const auto* request = proposer_.take_attach_request(index, now))
      send_attach(index, *stream, *request);
    while (const auto append = proposer_.take_append(index, now)) {
      stream->send_request(
          [message = *append->message,
           wal = keeper::make_wal(proposer_.get_term(), {append->start_lsn, append->end_lsn})](
              Keeper& keeper, keeper::ConnectionId id) { keeper.handle_append(id, message, wal); });
    }
  }
}

bool ProposerDriver::is_keeper_needed(const std::string& keeper_id) {
  return proposer_.is_in_configuration(find_index(keeper_id));
}

void ProposerDriver::handle_connect(const std::string& keeper_id) {
  proposer_.handle_connect(find_index(keeper_id));
  finish_event();
}

void ProposerDriver::handle_message(const std::string& keeper_id, const Message& message) {
  if (const auto* ack = dynamic_cast<const proto::AppendAck*>(&message)) {
    proposer_.handle_ack(find_index(keeper_id), *ack, world_.get_time());
  } else {
    proposer_.handle_state_notification(find_index(keeper_id), dynamic_cast<const proto::LogState&>(message));
  }
  finish_event();
}

void ProposerDriver::handle_disconnect(const std::string& keeper_id) {
  proposer_.handle_disconnect(find_index(keeper_id));
  finish_event();
}

void ProposerDriver::send_attach(size_t index, Stream& stream, const proto::AttachRequest& request) {
  const auto handle_reply = [this, index,
                             stream = stream.shared_from_this()](const StatusOr<proto::LogState>& state) {
    stream->send_response([this, index, state] {
      state.ok() ? proposer_.handle_attach_reply(index, *state, world_.get_time())
                 : proposer_.handle_attach_error(index, world_.get_time());
      finish_event();
    });
  };
  stream.send_request([request, handle_reply, is_agent = is_agent_](Keeper& keeper, keeper::ConnectionId id) {
    keeper.handle_attach(id, is_agent, request, handle_reply);
  });
}

void ProposerDriver::finish_event() {
  const bool is_new_commit = proposer_.get_commit_lsn() > world_.checker.get_commit_lsn();
  world_.checker.record_commit(proposer_.get_term(), proposer_.get_commit_lsn());
  if (is_new_commit) {
    world_.record_event("commit", proposer_.get_term().value, proposer_.get_commit_lsn().value);
    check_quorums(world_);
  }
  handle_event_();
}

size_t ProposerDriver::find_index(const std::string& keeper_id) const {
  size_t index = 0;
  while (proposer_.get_keeper(index).id() != keeper_id) ++index;
  return index;
}

Compute::Compute(World& world, size_t machine_index, const proto::AttachRequest& attach, Lsn start_lsn,
                 std::function<void()> handle_exit)
    : Process(world, machine_index),
      proposer_(attach, start_lsn, start_lsn,
                {.frame_size_bytes = 4 * kKiB, .window_size_bytes = 64 * kKiB, .zone = ""}),
      driver_(*this, proposer_, false, [this] { poll_proposer(); }),
      timer_(*this, [this] { poll_proposer(); }),
      handle_exit_(std::move(handle_exit)),
      retained_bytes_(world.pick_index(2) * 64 * kKiB) {
  proposer_.set_commit_awaited(attach.writer().term() % 2 == 0);
  schedule({}, [this] { run_workload(); });
}

void Compute::write_frame() {
  if (!is_running()) return;
  schedule({}, [this] { append_wal(1 + world_.pick_index(world_.pick_event(24) ? 24 * kKiB : 400)); });
}

Lsn Compute::append_wal(uint64_t size_bytes) {
  frame_ends_.push_back(proposer_.get_end_lsn() + size_bytes);
  proposer_.extend_log(frame_ends_.back(), proposer_.get_term().value % 3 == 0 && !world_.pick_event(4));
  if (world_.pick_event(16)) proposer_.request_acks();
  timer_.set_deadline(world_.get_time());
  return proposer_.get_end_lsn();
}

void Compute::update_configuration(const proto::Configuration& configuration) {
  if (!is_running()) return;
  schedule({}, [this, configuration] {
    proposer_.update_configuration(configuration);
    poll_proposer();
  });
}

void Compute::crash() {
  if (!is_running()) return;
  kill();
  handle_exit_();
}

void Compute::run_workload() {
  write_frame();
  schedule(world_.pick_duration(200us, 1s), [this] { run_workload(); });
}

void Compute::poll_proposer() {
  if (proposer_.is_fenced()) return crash();
  while (!frame_ends_.empty() && frame_ends_.front() + retained_bytes_ <= proposer_.get_commit_lsn()) {
    proposer_.set_retained_lsn(frame_ends_.front());
    frame_ends_.pop_front();
  }
  driver_.send_messages();
  timer_.set_deadline(proposer_.get_next_deadline());
}

}  // namespace baton::simulation
