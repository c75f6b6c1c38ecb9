#include "proxy/relay/client_connection.h"

#include "common/crypto.h"
#include "common/lost_transaction.h"
#include "proxy/relay/compute_link.h"

namespace baton::proxy {
namespace {

/// How long a closed session waits for its client to read the last bytes, and then to close.
constexpr Duration kFlushTimeout = 60s;
constexpr Duration kCloseTimeout = 1s;
/// A compute that ends its sessions because it is exiting closes its links within this time.
constexpr Duration kInterruptionTimeout = 200ms;
constexpr Duration kSwapTimeout = 3s;
/// A link is in an outage once it has lacked an answer or a quorum for this long.
constexpr Duration kMinOutageTime = 500ms;
/// Time on a healthy link is exempt from the wait limit, because the request may be running. A shorter time
/// than this counts, since the request may as well have been queued or paused by a drain.
constexpr Duration kMinExemptTime = 2s;
/// A request that has had this long on one healthy link is running. Its outages do not add up if
/// kMinRecoveryTime separates them.
constexpr Duration kMinRunningTime = 3s;
constexpr Duration kMinRecoveryTime = 1s;
/// Lets the timeout of a single step, whose error names the cause, expire first.
constexpr Duration kStallMargin = 300ms;
/// Exceeds a tick, so that no further attempt follows a compute's refusal after the whole wait limit.
constexpr Duration kBackendTimeoutMargin = 150ms;
/// A session is charged for what it retains beyond this, so the number of ordinary sessions is irrelevant.
/// Flow control lets a slow client's session retain 2 MiB of replies and 3 MiB of requests.
constexpr size_t kUnchargedSessionBytes = 6 * kMiB;
/// The limit of the sum of a tenant's charges.
constexpr size_t kMaxTenantMemoryBytes = 512 * kMiB;
static_assert(kMaxTenantMemoryBytes > 2 * ClientSession::kMaxMemoryBytes);
static_assert(link::kCreditThresholdBytes < link::kWindowBytes / 4, "see ClientSession::can_accept_input");

}  // namespace

ClientConnection::ClientConnection(std::unique_ptr<Transport> transport, SessionIdentity identity,
                                   SessionRegistry& registry)
    : transport_(std::move(transport)),
      identity_(std::move(identity)),
      registry_(registry),
      id_(registry.add_session()),
      session_(*this, {.cancel_secret = static_cast<uint32_t>(generate_random_id()),
                       .window_bytes = link::kWindowBytes}) {}

ClientConnection::~ClientConnection() {
  if (is_cancel_key_registered_) registry_.remove_location(session_.get_cancel_key());
  set_memory_charge(0);
  registry_.remove_session();
}

void ClientConnection::join_loop(RelayLoop& loop, Poller& poller, RunQueue& run_queue) {
  loop_ = &loop;
  poller_ = &poller;
  run_queue_ = &run_queue;
  is_watching_output_ = false;
  if (is_cancel_key_registered_) registry_.set_location(session_.get_cancel_key(), {loop_, id_});
  const Status status = poller.add_descriptor(transport_->get_descriptor(), kTransportEvents, *this);
  if (!status.ok()) session_.terminate(fmt::format("the proxy cannot relay the connection: {}", status));
  schedule();
}

void ClientConnection::leave_loop() { poller_->remove_descriptor(transport_->get_descriptor()); }

void ClientConnection::handle_events(uint32_t events) {
  transport_->handle_events(events);
  schedule();
}

std::string_view ClientConnection::read_input(std::span<char> scratch) {
  // A closed session reads too: closing a socket with unread input resets it and can destroy the error.
  return {scratch.data(), has_readable_input() ? transport_->read(scratch) : 0};
}

void ClientConnection::handle_input(std::string_view bytes) {
  if (!bytes.empty()) session_.handle_client_bytes(bytes);
  if (transport_->has_input_ended()) session_.handle_client_end();
}

void ClientConnection::write_output() {
  is_scheduled_ = false;
  inactive_time_ = {};
  if (session_.is_established() && !std::exchange(is_cancel_key_registered_, true))
    registry_.set_location(session_.get_cancel_key(), {loop_, id_});
  if (const std::string_view output = session_.get_client_output(); !output.empty()) {
    // The start of a logged reply is no progress while the rest of its request waits for a compute.
    if (session_.is_established() && !session_.is_resuming_request()) {
      stall_time_ = healthy_time_ = {};
      wait_start_time_.reset();
      stall_cause_.clear();
    }
    // libpq takes a fatal error that it reads together with a reply for a notice, and drops its SQLSTATE.
    const size_t reply_bytes = output.size() - std::min(output.size(), session_.get_fatal_error_bytes());
    size_t written_bytes = reply_bytes > 0 ? transport_->write(output.substr(0, reply_bytes)) : 0;
    if (written_bytes == reply_bytes && reply_bytes < output.size())
      written_bytes += transport_->write(output.substr(reply_bytes));
    session_.consume_client_output(transport_->has_failed() ? output.size() : written_bytes);
  }
  if (transport_->has_failed() && !has_readable_input()) session_.close();
  if (session_.get_phase() == ClientSession::Phase::kClosed && session_.get_client_output().empty() &&
      !std::exchange(is_output_closed_, true)) {
    transport_->shutdown_output();
  }
  if (is_watching_output_ != transport_->is_writable()) return;
  is_watching_output_ = !is_watching_output_;
  const uint32_t events = kTransportEvents | (is_watching_output_ ? uint32_t{EPOLLOUT} : 0);
  is_abandoned_ |= !poller_->modify_descriptor(transport_->get_descriptor(), events, *this).ok();
}

bool ClientConnection::is_finished() const {
  return is_abandoned_ || (is_output_closed_ && (transport_->has_input_ended() || transport_->has_failed()));
}

void ClientConnection::handle_tick(Duration elapsed) {
  inactive_time_ += elapsed;
  enforce_tenant_memory_limit();
  if (session_.get_phase() == ClientSession::Phase::kClosed) {
    closing_time_ += elapsed;
    is_abandoned_ |= closing_time_ > (is_output_closed_ || is_evicted_ ? kCloseTimeout : kFlushTimeout);
    if (is_abandoned_) schedule();
    return;
  }
  if (transport_->detect_vanished_peer(elapsed)) schedule();
  interruption_time_ = session_.is_interrupted() ? interruption_time_ + elapsed : Duration::zero();
  limit_stall_time(elapsed);
}

SessionRegistry::MemoryUsage ClientConnection::set_memory_charge(size_t charged_bytes) {
  if (charged_bytes == 0 && charged_bytes_ == 0) return {};
  return registry_.update_memory_charge(identity_.route.timeline,
                                        std::exchange(charged_bytes_, charged_bytes), charged_bytes);
}

/// A closed session is charged too, because it retains its memory until its client has read the output.
void ClientConnection::enforce_tenant_memory_limit() {
  if (is_evicted_) return;
  const SessionRegistry::MemoryUsage usage = set_memory_charge(
      std::max(session_.get_memory_bytes(), kUnchargedSessionBytes) - kUnchargedSessionBytes);
  if (usage.charged_bytes <= kMaxTenantMemoryBytes ||
      charged_bytes_ * usage.session_count < usage.charged_bytes)
    return;
  is_evicted_ = true;
  set_memory_charge(0);
  terminate(fmt::format(
      "the sessions of tenant \"{}\" exceed the proxy's limit of {} MB per tenant for their state, their "
      "unanswered requests and their undelivered replies",
      identity_.route.tenant_name, kMaxTenantMemoryBytes / kMiB));
}

void ClientConnection::limit_stall_time(Duration elapsed) {
  if (!session_.has_outstanding_request() || session_.is_discarding_request()) return;
  if (!wait_start_time_) wait_start_time_ = Clock::now();
  const Duration outage_time = link_ != nullptr
                                   ? std::max({link_->get_outage_time(), link_->get_unresponsive_time(),
                                               link_->get_commit_stall_time(session_)})
                                   : Duration();
  if (!session_.is_opening() && session_.get_phase() == ClientSession::Phase::kAttached && link_ != nullptr &&
      outage_time < kMinOutageTime) {
    healthy_time_ += elapsed;
    recovery_time_ += elapsed;
    if (healthy_time_ >= kMinRunningTime && recovery_time_ >= kMinRecoveryTime) stall_time_ = {};
    return;
  }
  recovery_time_ = {};
  const Duration wait_time = Clock::now() - *wait_start_time_;
  // The start of an outage counts once it has been recognized.
  stall_time_ = std::max(stall_time_ + elapsed, std::min(outage_time, wait_time));
  if (wait_time - stall_time_ < kMinExemptTime) stall_time_ = wait_time;
  if (stall_time_ < identity_.wait_limit + kStallMargin || is_within_wait_limit()) return;
  if (link_ != nullptr && link_->get_outage_time() >= kMinOutageTime) {
    stall_cause_ = link_->describe_outage();
  } else if (link_ != nullptr && link_->get_commit_stall_time(session_) > Duration::zero()) {
    stall_cause_ = "its keepers answer, but no quorum of them commits its WAL";
  }
  const std::string cause = describe_missing_compute(
      identity_.route, identity_.wait_limit,
      stall_cause_.empty() ? "its compute or its keepers did not answer in time" : stall_cause_);
  // A primary may already execute the requests that were sent behind OpenSession.
  const bool has_no_effect =
      session_.needs_compute() || (session_.is_opening() && identity_.route.is_replica);
  has_no_effect ? session_.refuse_service(cause) : session_.terminate(cause);
  schedule();
}

bool ClientConnection::is_within_wait_limit() const {
  return session_.has_outstanding_request() &&
         (!wait_start_time_ || Clock::now() - *wait_start_time_ < identity_.wait_limit);
}

bool ClientConnection::has_interruption_expired() const {
  return session_.is_interrupted() &&
         interruption_time_ >= (session_.expects_swap() ? kSwapTimeout : kInterruptionTimeout);
}

void ClientConnection::terminate(std::string_view cause) {
  session_.terminate(cause);
  schedule();
}

void ClientConnection::send_open(uint64_t next_request_number, const PortableState::Entries& state) {
  healthy_time_ = {};
  proto::link::OpenSession request;
  const auto fill_entry = [](proto::link::Entry& entry, const std::string& key, const std::string& value) {
    entry.set_key(key);
    entry.set_value(value);
  };
  for (const auto& [key, value] : identity_.packet.parameters)
    fill_entry(*request.add_parameters(), key, value);
  for (const auto& [key, value] : state) {
    if (key == kTransactionModeKey) {
      request.set_transaction_mode(static_cast<uint8_t>(value[0]));
    } else {
      fill_entry(*request.add_state_entries(), key, value);
    }
  }
  request.set_client_host(identity_.client_address.host);
  request.set_client_port(identity_.client_address.port);
  if (const SSL* tls = transport_->get_tls()) {
    request.set_tls_version(SSL_get_version(tls));
    request.set_tls_cipher(SSL_get_cipher_name(tls));
    request.set_tls_key_bits(SSL_get_cipher_bits(tls, nullptr));
  }
  request.set_role_oid(identity_.role_oid);
  request.set_database_oid(identity_.database_oid);
  request.set_next_request_number(next_request_number);
  request.set_has_ordered_cancels(true);
  request.set_shown_reply(std::string(session_.get_shown_reply()));
  request.set_shown_request_number(session_.get_shown_request_number());
  request.set_backend_timeout_ms(to_milliseconds(identity_.wait_limit + kBackendTimeoutMargin));
  const Destination& destination = link_->get_destination();
  request.set_min_replay_lsn(destination.min_replay_lsn.value);
  request.set_replay_timeout_ms(std::max<int64_t>(to_milliseconds(destination.replay_timeout), 1));
  link::append_protobuf(link_->get_batch(), link::MessageType::kOpenSession, session_.get_session_key(),
                        request);
}

void ClientConnection::send_data(std::string_view bytes) {
  link::append_message(link_->get_batch(), link::MessageType::kData, session_.get_session_key(), bytes);
}

void ClientConnection::send_cancel(uint64_t request_number) {
  link::append_number(link_->get_batch(), link::MessageType::kCancel, session_.get_session_key(),
                      request_number);
}

void ClientConnection::send_credit(size_t size_bytes) {
  link::append_number(link_->get_batch(), link::MessageType::kCredit, session_.get_session_key(), size_bytes);
}

void ClientConnection::send_close() {
  link::append_number(link_->get_batch(), link::MessageType::kCloseSession, session_.get_session_key(),
                      session_.get_unreleased_request_number());
}

}  // namespace baton::proxy
