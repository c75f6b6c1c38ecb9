#include "proxy/session.h"

namespace baton::proxy {
namespace {

/// The compute is not read while this much is buffered for the client.
constexpr size_t kReplyBufferLimitBytes = 256 * kKiB;
static_assert(kReplyBufferLimitBytes > ProtocolTracker::kMaxWholeMessageBytes);
constexpr size_t kIdleBufferBytes = 16 * kKiB;
constexpr size_t kMaxHeldReplyCount = 64;

}  // namespace

Session::Session(SessionSetup setup, consensus::TermCheck& term_check, consensus::TermCheck::Primary* primary,
                 SessionRegistry& registry)
    : setup_(std::move(setup)),
      term_check_(term_check),
      primary_(primary),
      registry_(registry),
      tracker_(/*can_write=*/primary != nullptr) {
  if (primary_ != nullptr) last_ticket_ = term_check_.request_ticket(*primary_);
  queue_reply(std::exchange(setup_.first_reply, {}));
}

Session::~Session() {
  if (is_cancel_key_registered_) registry_.remove_cancel_key(*tracker_.get_cancel_key());
}

bool Session::relay(std::span<char> scratch) {
  // Replies come first: those that are already here cannot depend on requests that are not yet sent.
  if (can_read_replies()) queue_reply({scratch.data(), setup_.compute->read(scratch)});
  if (!is_terminating()) release_replies();
  if (!is_terminating() && primary_ != nullptr && primary_->is_fenced()) {
    terminate(
        fmt::format("the primary of tenant \"{}\" in term {} was replaced", setup_.tenant_name, setup_.term));
  }
  if (!is_terminating() && setup_.compute->has_input_ended() && !has_held_replies()) {
    terminate(fmt::format("the connection to the {} of tenant \"{}\" was lost",
                          primary_ != nullptr ? "primary" : "replica", setup_.tenant_name));
  }
  write_replies();
  if (!is_terminating()) {
    forward_requests(scratch);
  } else {
    // Closing a socket with unread input would reset the connection and could destroy the error.
    setup_.client->read(scratch);
  }
  return is_terminating() ? setup_.client->can_read() : can_read_requests() || can_read_replies();
}

bool Session::can_read_requests() const {
  return setup_.client->can_read() && unsent_requests_.empty() && !setup_.compute->has_input_ended() &&
         !setup_.compute->has_failed();
}

bool Session::can_read_replies() const {
  return !is_terminating() && setup_.compute->can_read() && replies_.size() < kReplyBufferLimitBytes;
}

void Session::forward_requests(std::span<char> scratch) {
  Transport& compute = *setup_.compute;
  if (!unsent_requests_.empty()) unsent_requests_.erase(0, compute.write(unsent_requests_));
  if (can_read_requests()) {
    const std::string_view bytes(scratch.data(), setup_.client->read(scratch));
    if (!bytes.empty()) {
      tracker_.scan_requests(bytes);
      if (primary_ != nullptr) last_ticket_ = term_check_.request_ticket(*primary_);
      unsent_requests_.append(bytes.substr(compute.write(bytes)));
    }
  }
  if (setup_.client->has_input_ended() && unsent_requests_.empty() &&
      !std::exchange(is_compute_output_closed_, true)) {
    compute.shutdown_output();
  }
}

void Session::queue_reply(std::string_view bytes) {
  if (bytes.empty()) return;
  replies_.append(bytes);
  if (held_replies_.empty() ||
      (held_replies_.back().ticket != last_ticket_ && held_replies_.size() < kMaxHeldReplyCount)) {
    held_replies_.emplace_back();
  }
  held_replies_.back().size_bytes += bytes.size();
  held_replies_.back().ticket = last_ticket_;
}

void Session::release_replies() {
  auto reply = held_replies_.begin();
  for (; reply != held_replies_.end() && (primary_ == nullptr || primary_->is_confirmed(reply->ticket));
       ++reply) {
    confirmed_end_ += reply->size_bytes;
  }
  if (reply == held_replies_.begin()) return;
  held_replies_.erase(held_replies_.begin(), reply);

  const auto result =
      tracker_.scan_replies({replies_.data() + released_end_, confirmed_end_ - released_end_});
  released_end_ += result.forwarded_bytes;
  if (!is_cancel_key_registered_ && tracker_.get_cancel_key()) {
    registry_.add_cancel_key(*tracker_.get_cancel_key(), {setup_.compute_address, setup_.timeline});
    is_cancel_key_registered_ = true;
  }
  if (result.is_final) terminate(fmt::format("the compute of tenant \"{}\" stopped", setup_.tenant_name));
}

void Session::write_replies() {
  if (released_end_ > 0) {
    const size_t written_bytes = setup_.client->write({replies_.data(), released_end_});
    replies_.erase(0, written_bytes);
    released_end_ -= written_bytes;
    confirmed_end_ -= written_bytes;
  }
  if (is_terminating() && replies_.empty() && !std::exchange(is_client_output_closed_, true)) {
    setup_.client->shutdown_output();
  }
}

void Session::terminate(std::string_view cause) {
  if (is_terminating()) return;
  setup_.compute = nullptr;
  held_replies_.clear();
  replies_.resize(released_end_);
  const bool has_client_left = tracker_.has_terminate_request() || setup_.client->has_input_ended();
  if (tracker_.can_append_error() && !has_client_left) {
    const std::string_view code = tracker_.get_closing_sqlstate();
    const bool is_unknown = code == sqlstate::kOutcomeUnknown;
    replies_ += encode_error(
        "FATAL", code,
        fmt::format("{}{}", cause, is_unknown ? "; the outcome of the outstanding request is unknown" : ""));
  }
  released_end_ = confirmed_end_ = replies_.size();
}

void Session::shrink_buffers() {
  for (std::string* buffer : {&replies_, &unsent_requests_}) {
    if (buffer->empty() && buffer->capacity() > kIdleBufferBytes) buffer->shrink_to_fit();
  }
}

bool Session::is_finished() const {
  return setup_.client->has_failed() || (is_client_output_closed_ && setup_.client->has_input_ended());
}

}  // namespace baton::proxy
