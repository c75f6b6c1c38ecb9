#include "agent/term/term_driver.h"

#include "log_client/proposer_frames.h"

namespace baton::agent {
namespace {

/// The state machines retransmit sooner; a late reply is still useful to them.
constexpr Duration kVoteTimeout = 3s;
/// Lets the last request reach the keepers that the quorum did not wait for.
constexpr Duration kCloseDelay = 100ms;

}  // namespace

TermDriver::TermDriver(node::Node& node, consensus::TermSequence sequence, PhaseHandler handle_phase_change)
    : node_(node),
      sequence_(std::move(sequence)),
      handle_phase_change_(std::move(handle_phase_change)),
      phase_changed_(node.executor),
      timer_(node.executor) {}

Task<Status> TermDriver::wait_for_phase(Phase phase) {
  co_await phase_changed_.wait_until([&] { return sequence_.get_phase() >= phase; });
  co_return sequence_.get_error();
}

void TermDriver::append_term_start(std::string wal) {
  if (sequence_.is_finished()) return;
  term_start_wal_ = std::move(wal);
  sequence_.append_term_start(term_start_wal_.size());
  poll_sequence();
}

void TermDriver::publish_compute(const proto::Writer& writer) {
  if (sequence_.is_finished()) return;
  sequence_.publish_compute(writer);
  poll_sequence();
}

void TermDriver::suspend(Lsn commit_lsn, const proto::Writer& writer) {
  if (sequence_.is_finished()) return;
  sequence_.suspend(commit_lsn, writer, Clock::now());
  poll_sequence();
}

void TermDriver::abandon(Status cause) {
  sequence_.abandon(std::move(cause));
  poll_sequence();
}

void TermDriver::poll_sequence() {
  const TimePoint now = Clock::now();
  do {
    report_phase();
    send_messages(now);
  } while (sequence_.advance(now));
  if (!sequence_.is_replicating()) close_connections();
  timer_.expires_at(sequence_.get_next_deadline());
  timer_.async_wait([weak_self = weak_from_this()](const boost::system::error_code& error) {
    if (const auto self = weak_self.lock(); self && !error) self->poll_sequence();
  });
}

void TermDriver::report_phase() {
  if (reported_phase_ == sequence_.get_phase()) return;
  phase_changed_.notify_all();
  handle_phase_change_(std::exchange(reported_phase_, sequence_.get_phase()));
}

void TermDriver::send_messages(TimePoint now) {
  if (sequence_.get_phase() == Phase::kElecting) {
    for (auto& request : sequence_.get_election().take_requests(now)) {
      spawn(node_.executor, request_vote(shared_from_this(), std::move(request)));
    }
  } else if (sequence_.is_replicating()) {
    if (!channels_) {
      channels_ = rpc::AsyncChannelSet::start(node_.executor, this, node_.client->get_credential(),
                                              log_client::kProposerReceiveTimeout);
    }
    for (size_t index = 0; index < sequence_.get_proposer().get_keeper_count(); ++index)
      send_to_keeper(index, now);
  }
}

void TermDriver::send_to_keeper(size_t index, TimePoint now) {
  consensus::Proposer& proposer = sequence_.get_proposer();
  if (!proposer.is_in_configuration(index)) return;
  channels_->set_node(index, &proposer.get_keeper(index));
  rpc::Channel* channel = channels_->find_channel(index);
  if (channel == nullptr) return;
  if (const proto::AttachRequest* request = proposer.take_attach_request(index, now)) {
    channel->queue_request(log_client::kAttachRequestId, *request);
  }
  while (const auto append = proposer.take_append(index, now)) {
    std::string_view wal;
    if (append->end_lsn > append->start_lsn) {
      wal = std::string_view(term_start_wal_).substr(append->start_lsn - sequence_.get_term_start_lsn());
    }
    channel->queue_notification(*append->message, {wal});
  }
}

void TermDriver::close_connections() {
  if (channels_) std::exchange(channels_, nullptr)->stop(kCloseDelay);
}

Task<> TermDriver::request_vote(std::shared_ptr<TermDriver> self, consensus::Election::Request request) {
  const auto reply = co_await self->node_.client->call<proto::VoteReply>(request.keeper.address(),
                                                                         request.message, kVoteTimeout);
  if (reply.ok()) {
    self->sequence_.get_election().handle_reply(request, *reply, Clock::now());
  } else {
    self->sequence_.get_election().handle_error(request, Clock::now());
  }
  self->poll_sequence();
}

void TermDriver::handle_connect(size_t index) {
  sequence_.get_proposer().handle_connect(index);
  // The phase handler can release the last other reference to this driver.
  shared_from_this()->poll_sequence();
}

Status TermDriver::handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) {
  RETURN_IF_ERROR(log_client::dispatch_keeper_frame(sequence_.get_proposer(), index, frame, now));
  shared_from_this()->poll_sequence();
  return OkStatus();
}

}  // namespace baton::agent
