#include "proxy/session/request_queue.h"

#include <algorithm>

#include "common/transaction_start.h"
#include "proxy/pg_protocol.h"

namespace baton::proxy {
namespace {

using namespace std::string_view_literals;

constexpr size_t kIdleBufferBytes = 16 * kKiB;

bool is_extended_message(char type) {
  return type == frontend::kParse || type == frontend::kBind || type == frontend::kDescribe ||
         type == frontend::kExecute || type == frontend::kClose;
}

}  // namespace

void RequestQueue::append_bytes(std::string_view bytes) {
  if (has_terminate_message_ || has_invalid_message_) return;
  buffer_.append(bytes);
  while (scan_message()) {
  }
  if (sent_offset_ >= get_end_offset()) trim_buffer();
}

bool RequestQueue::scan_message() {
  if (scan_offset_ + kMessageHeaderBytes > get_end_offset()) return false;
  const std::string_view message = std::string_view(buffer_).substr(scan_offset_ - buffer_offset_);
  const uint32_t length = load_uint32(&message[1]);
  has_terminate_message_ = message[0] == frontend::kTerminate;
  has_invalid_message_ = length < kLengthBytes;
  const bool has_name = message[0] == frontend::kParse && length > kLengthBytes;
  if (has_terminate_message_ || has_invalid_message_ || (has_name && message.size() == kMessageHeaderBytes))
    return false;
  const uint64_t start_offset = std::exchange(scan_offset_, scan_offset_ + 1 + length);
  add_message(message[0], start_offset, message.substr(kMessageHeaderBytes, length - kLengthBytes));
  return true;
}

void RequestQueue::add_message(char type, uint64_t start_offset, std::string_view body_prefix) {
  if (type == frontend::kFlush) {
    if (get_unanswered_count() > 0) requests_.back().has_flush = true;
    return;
  }
  if (type == frontend::kCopyData || type == frontend::kCopyDone || type == frontend::kCopyFail) {
    has_copy_end_ = type != frontend::kCopyData;
    if (get_unanswered_count() == 0) return;
    if (has_copy_end_) ++requests_.back().copy_end_count;
    if (requests_.back().terminator == frontend::kSync) ignore_last_sync();
    return;
  }
  if (get_unanswered_count() == 0 || requests_.back().terminator != 0)
    requests_.push_back({.start_offset = start_offset});
  Request& request = requests_.back();
  request.end_offset = scan_offset_;
  if (is_extended_message(type)) {
    ++request.extended_message_count;
    request.trailing_close_count = type == frontend::kClose ? request.trailing_close_count + 1 : 0;
  }
  track_statement(request, type, body_prefix);
  const bool is_simple_statement = type == frontend::kQuery || type == frontend::kFunctionCall;
  if (is_simple_statement || type == frontend::kSync) request.terminator = type;
  if (is_simple_statement || type == frontend::kExecute) {
    ++request.statement_count;
    has_copy_end_ = false;
  }
}

void RequestQueue::track_statement(Request& request, char type, std::string_view body_prefix) {
  if (type == frontend::kParse && !body_prefix.empty() && body_prefix[0] != '\0') {
    request.has_named_parse = true;
  } else if (type == frontend::kParse) {
    request.replaces_unnamed_statement = true;
    may_statement_begin_ = may_start_transaction(type, body_prefix);
  } else if (type == frontend::kBind) {
    // An earlier request's Parse may have been skipped after an error.
    const bool is_known = request.replaces_unnamed_statement && body_prefix.starts_with("\0\0"sv);
    may_portal_begin_ = is_known ? may_statement_begin_ : may_start_transaction(type, body_prefix);
  } else if (type == frontend::kExecute && may_portal_begin_) {
    request.begin_message_count = request.extended_message_count;
  } else if (type == frontend::kQuery) {
    request.replaces_unnamed_statement = true;
    if (may_start_transaction(type, body_prefix))
      request.begin_message_count = request.extended_message_count + 1;
  }
}

/// PostgreSQL ignores a Sync between the Execute of a COPY FROM and the end of its data.
void RequestQueue::ignore_last_sync() {
  requests_.back().terminator = 0;
  requests_.back().has_ignored_sync = true;
}

bool RequestQueue::has_unanswered_sync() const {
  return std::any_of(requests_.begin() + static_cast<ptrdiff_t>(answered_count_), requests_.end(),
                     [](const Request& request) {
                       return request.terminator == frontend::kSync || request.has_ignored_sync;
                     });
}

std::string_view RequestQueue::get_unsent_bytes() const {
  const uint64_t end_offset = std::min(get_end_offset(), scan_offset_);
  if (sent_offset_ >= end_offset) return {};
  return {buffer_.data() + (sent_offset_ - buffer_offset_), end_offset - sent_offset_};
}

void RequestQueue::mark_sent(size_t size_bytes, Lsn start_lsn) {
  sent_offset_ += size_bytes;
  for (; sent_count_ < requests_.size() && requests_[sent_count_].start_offset < sent_offset_;
       ++sent_count_) {
    Request& request = requests_[sent_count_];
    request.start_lsn = start_lsn;
    request.was_sent = true;
    request.was_complete_when_sent = request.terminator != 0;
  }
}

void RequestQueue::set_uncredited_bytes(size_t size_bytes) {
  uncredited_bytes_ = size_bytes;
  trim_buffer();
}

size_t RequestQueue::count_repeated_requests() const {
  return std::ranges::count_if(requests_, &Request::was_sent);
}

void RequestQueue::mark_answered(uint64_t consumed_offset) {
  while (answered_count_ < sent_count_ && requests_[answered_count_].end_offset <= consumed_offset)
    ++answered_count_;
  // A COPY that fails before it reads its data answers the Sync that add_message took as ignored.
  if (answered_count_ < sent_count_ && requests_[answered_count_].start_offset < consumed_offset) {
    requests_[answered_count_].start_offset = std::min(consumed_offset, sent_offset_);
  }
}

void RequestQueue::remove_answered_requests() {
  sent_count_ -= answered_count_;
  for (; answered_count_ > 0; --answered_count_) requests_.pop_front();
  trim_buffer();
  if (requests_.empty() && buffer_.empty() && buffer_.capacity() > kIdleBufferBytes) buffer_.shrink_to_fit();
}

void RequestQueue::remove_requests_below(uint64_t offset) {
  while (!requests_.empty() && requests_.front().end_offset <= offset) requests_.pop_front();
  rewind();
}

void RequestQueue::rewind() {
  BATON_CHECK(can_rewind());
  sent_offset_ = requests_.empty() ? scan_offset_ : requests_.front().start_offset;
  answered_count_ = sent_count_ = 0;
  trim_buffer();
}

bool RequestQueue::discard_first_request() {
  answered_count_ = sent_count_ = 0;
  if (requests_.front().terminator != 0) {
    requests_.pop_front();
    return true;
  }
  sent_offset_ = retained_offset_ = scan_offset_;
  trim_buffer();
  return false;
}

bool RequestQueue::skip_first_messages(uint32_t message_count) {
  Request& request = requests_.front();
  if (request.terminator == 0 && message_count == request.extended_message_count) {
    requests_.pop_front();
    return true;
  }
  if (!can_rewind()) return false;
  request.extended_message_count -= message_count;
  request.begin_message_count -= std::min(request.begin_message_count, message_count);
  while (message_count > 0) {
    const char* message = &buffer_[request.start_offset - buffer_offset_];
    if (is_extended_message(message[0])) --message_count;
    request.start_offset += uint64_t{1} + load_uint32(&message[1]);
  }
  return true;
}

void RequestQueue::trim_buffer() {
  const uint64_t max_distance = uncredited_bytes_ + kMaxRetainedBytes - 1;
  const uint64_t min_offset = std::max(retained_offset_, sent_offset_ - std::min(sent_offset_, max_distance));
  const auto request = std::ranges::lower_bound(requests_, min_offset, {}, &Request::start_offset);
  retained_offset_ =
      request == requests_.end() ? sent_offset_ : std::min(sent_offset_, request->start_offset);
  const size_t unused_bytes = std::min<uint64_t>(retained_offset_ - buffer_offset_, buffer_.size());
  // Waiting for half of the buffer keeps the cost linear in the input.
  if (unused_bytes * 2 < buffer_.size()) return;
  buffer_.erase(0, unused_bytes);
  buffer_offset_ += unused_bytes;
}

}  // namespace baton::proxy
