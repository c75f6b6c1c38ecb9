#include "agent/term/term_driver.h"

#include "rpc/reconnection.h"

namespace baton::agent {
namespace {

/// The state machines retransmit sooner; a late reply is still useful to them.
constexpr Duration kVoteTimeout = 3s;
constexpr Duration kAttachTimeout = 10s;
constexpr Duration kFetchTimeout = 3s;
/// Lets the last request reach the keepers that the quorum did not wait for.
constexpr Duration kCloseDelay = 100ms;

Task<> close_connection_later(rpc::ConnectionPtr connection) {
  co_await sleep_for(kCloseDelay);
  connection->close(absl::CancelledError("the agent has finished replicating"));
}

}  // namespace

TermDriver::TermDriver(node::Node& node, consensus::TermSequence sequence, PhaseHandler handle_phase_change)
    : node_(node),
      sequence_(std::move(sequence)),
      handle_phase_change_(std::move(handle_phase_change)),
      phase_changed_(node.executor),
      timer_(node.executor),
      router_(std::make_shared<rpc::Router>()) {}

void TermDriver::start() {
  const auto make_handler = [weak_self = weak_from_this()](auto handle_message) {
    return
        [weak_self, handle_message](const rpc::Responder& responder, const auto& message, std::string_view) {
          const auto self = weak_self.lock();
          if (const auto index = self ? self->find_link(responder.get_connection()) : std::nullopt) {
            handle_message(self->sequence_.get_proposer(), *index, message);
            self->poll_sequence();
          }
        };
  };
  router_->add_handler<proto::LogState>(
      make_handler([](consensus::Proposer& proposer, size_t index, const proto::LogState& state) {
        proposer.handle_state_notification(index, state);
      }));
  router_->add_handler<proto::AppendAck>(
      make_handler([](consensus::Proposer& proposer, size_t index, const proto::AppendAck& ack) {
        proposer.handle_ack(index, ack, Clock::now());
      }));
  poll_sequence();
}

Task<Status> TermDriver::wait_for_phase(Phase phase) {
  co_await phase_changed_.wait_until([&] { return sequence_.get_phase() >= phase; });
  co_return get_error();
}

Status TermDriver::get_error() const {
  const Status& error = sequence_.get_error();
  if (!absl::IsDeadlineExceeded(error) || sequence_.is_elected() || vote_error_.ok()) return error;
  return make_error(error.code(), "{}: {}", error, vote_error_);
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
  if (!sequence_.is_replicating()) close_links();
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
    while (links_.size() < sequence_.get_proposer().get_keeper_count())
      links_.push_back(std::make_shared<Link>());
    for (size_t index = 0; index < links_.size(); ++index) send_to_keeper(index, now);
    for (auto& fetch : sequence_.take_tail_fetches(now))
      spawn(node_.executor, relay_tail(shared_from_this(), std::move(fetch)));
  }
}

void TermDriver::send_to_keeper(size_t index, TimePoint now) {
  consensus::Proposer& proposer = sequence_.get_proposer();
  Link& link = *links_[index];
  if (!proposer.is_in_configuration(index)) return;
  if (!link.connection) {
    if (!std::exchange(link.is_in_use, true)) {
      auto find_address = [link = links_[index], address = proposer.get_keeper(index).address()] {
        return link->is_in_use ? std::optional(address) : std::nullopt;
      };
      spawn(node_.executor,
            rpc::maintain_connection(std::move(find_address), node_.client->get_credential(), router_,
                                     std::bind_front(use_link, shared_from_this(), index, links_[index])));
    }
    return;
  }
  if (const proto::AttachRequest* request = proposer.take_attach_request(index, now)) {
    spawn(node_.executor, request_attach(shared_from_this(), link.connection, *request));
  }
  while (const auto append = proposer.take_append(index, now)) {
    std::string_view wal;
    if (append->end_lsn > append->start_lsn) {
      wal = std::string_view(term_start_wal_).substr(append->start_lsn - sequence_.get_term_start_lsn());
    }
    link.connection->send(*append->message, {wal});
  }
}

void TermDriver::close_links() {
  for (const LinkPtr& link : std::exchange(links_, {})) {
    link->is_in_use = false;
    if (link->connection) spawn(node_.executor, close_connection_later(std::move(link->connection)));
  }
}

std::optional<size_t> TermDriver::find_link(const rpc::ConnectionPtr& connection) const {
  const auto link = std::ranges::find(links_, connection, &Link::connection);
  return link == links_.end() ? std::nullopt : std::optional<size_t>(link - links_.begin());
}

Task<> TermDriver::request_vote(std::shared_ptr<TermDriver> self, consensus::Election::Request request) {
  const auto reply = co_await self->node_.client->call<proto::VoteReply>(request.keeper.address(),
                                                                         request.message, kVoteTimeout);
  if (reply.ok()) {
    self->sequence_.get_election().handle_reply(request, *reply, Clock::now());
  } else {
    self->vote_error_ = reply.status();
    self->sequence_.get_election().handle_error(request, Clock::now());
  }
  self->poll_sequence();
}

Task<> TermDriver::relay_tail(std::shared_ptr<TermDriver> self, consensus::TermSequence::TailFetch fetch) {
  const auto response = co_await self->node_.client->call_with_payload<proto::FetchWalReply>(
      fetch.donor.address(), fetch.request, kFetchTimeout);
  if (absl::IsOutOfRange(response.status())) co_await skip_trimmed_tail(self, fetch);
  if (!response.ok()) co_return;
  const auto append = self->sequence_.make_tail_append(fetch, response->message, response->payload.size());
  if (append && self->links_[fetch.target_index]->connection)
    self->links_[fetch.target_index]->connection->send(*append, {response->payload});
}

/// The donor has trimmed WAL that the target lacks, so the target must learn that it is in object storage.
Task<> TermDriver::skip_trimmed_tail(std::shared_ptr<TermDriver> self,
                                     consensus::TermSequence::TailFetch fetch) {
  proto::GetLogStateRequest request;
  request.set_timeline(fetch.request.timeline());
  const auto state =
      co_await self->node_.client->call<proto::LogState>(fetch.donor.address(), request, kFetchTimeout);
  if (!state.ok() || state->keeper_id() != fetch.donor.id()) co_return;
  const uint64_t skip_lsn = std::min(state->uploaded_lsn(), state->commit_lsn());
  if (skip_lsn <= fetch.request.start_lsn()) co_return;
  proto::FetchWalReply reply;
  reply.set_history_term(state->last_log_term());
  auto append = self->sequence_.make_tail_append(fetch, reply, skip_lsn - fetch.request.start_lsn());
  if (!append || !self->links_[fetch.target_index]->connection) co_return;
  proto::UploadProgress progress;
  progress.set_timeline(request.timeline());
  progress.set_keeper_id(state->keeper_id());
  progress.set_uploaded_lsn(skip_lsn);
  append->set_commit_lsn(skip_lsn);
  append->set_retained_lsn(skip_lsn);
  const rpc::ConnectionPtr connection = self->links_[fetch.target_index]->connection;
  connection->send(progress);
  connection->send(*append);
}

Task<> TermDriver::use_link(std::shared_ptr<TermDriver> self, size_t index, LinkPtr link,
                            rpc::ConnectionPtr connection) {
  link->connection = connection;
  self->sequence_.get_proposer().handle_connect(index);
  self->poll_sequence();
  const auto closed = std::make_shared<AsyncCondition>(self->node_.executor);
  connection->add_close_handler([closed](const Status&) { closed->notify_all(); });
  co_await closed->wait_until([&] { return !connection->is_open(); });
  link->connection.reset();
  if (link->is_in_use) self->sequence_.get_proposer().handle_disconnect(index);
}

Task<> TermDriver::request_attach(std::shared_ptr<TermDriver> self, rpc::ConnectionPtr connection,
                                  proto::AttachRequest request) {
  const auto state = co_await connection->call<proto::LogState>(std::move(request), kAttachTimeout);
  const std::optional<size_t> index = self->find_link(connection);
  if (!index) co_return;
  if (state.ok()) {
    self->sequence_.get_proposer().handle_attach_reply(*index, *state, Clock::now());
  } else {
    self->sequence_.get_proposer().handle_attach_error(*index, Clock::now());
  }
  self->poll_sequence();
}

}  // namespace baton::agent
