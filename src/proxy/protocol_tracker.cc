#include "proxy/protocol_tracker.h"

#include <algorithm>
#include <limits>

namespace baton::proxy {

void ProtocolTracker::scan_requests(std::string_view bytes) {
  while (!bytes.empty()) {
    if (remaining_request_bytes_ > 0) {
      const size_t skipped_bytes = std::min<uint64_t>(remaining_request_bytes_, bytes.size());
      remaining_request_bytes_ -= skipped_bytes;
      bytes.remove_prefix(skipped_bytes);
      continue;
    }
    if (request_header_bytes_ == 0) handle_request(bytes.front());
    const size_t copied_bytes = bytes.copy(request_header_.data() + request_header_bytes_,
                                           kMessageHeaderBytes - request_header_bytes_);
    bytes.remove_prefix(copied_bytes);
    request_header_bytes_ += copied_bytes;
    if (request_header_bytes_ < kMessageHeaderBytes) return;
    request_header_bytes_ = 0;
    const uint32_t length = load_uint32(request_header_.data() + 1);
    // The compute rejects an invalid length. Until then the request stays outstanding.
    has_unsynced_request_ |= length < kLengthBytes;
    remaining_request_bytes_ =
        length < kLengthBytes ? std::numeric_limits<uint64_t>::max() : length - kLengthBytes;
  }
}

void ProtocolTracker::handle_request(char type) {
  switch (type) {
    case frontend::kQuery:
    case frontend::kFunctionCall:
    case frontend::kSync:
      sync_count_since_execute_ = type == frontend::kSync ? sync_count_since_execute_ + 1 : 0;
      ++missing_ready_count_;
      has_unsynced_request_ = false;
      break;
    case frontend::kCopyDone:
      // With several in flight it is unknown which COPY the Syncs belong to, so they stay counted.
      ignored_sync_count_ = has_unanswered_copy_done_ ? 0 : sync_count_since_execute_;
      has_unanswered_copy_done_ = true;
      break;
    case frontend::kCopyData:
    case frontend::kCopyFail:
    case frontend::kFlush:
    case frontend::kPassword:
      break;
    case frontend::kTerminate:
      has_terminate_request_ = true;
      break;
    default:
      sync_count_since_execute_ = 0;
      has_unsynced_request_ = true;
  }
}

ProtocolTracker::ScanResult ProtocolTracker::scan_replies(std::span<char> bytes) {
  size_t offset = 0;
  while (true) {
    const size_t skipped_bytes = std::min<uint64_t>(remaining_reply_bytes_, bytes.size() - offset);
    remaining_reply_bytes_ -= skipped_bytes;
    offset += skipped_bytes;
    if (bytes.size() - offset < kMessageHeaderBytes) return {.forwarded_bytes = offset};

    const size_t message_bytes = size_t{1} + load_uint32(&bytes[offset + 1]);
    if (message_bytes < kMessageHeaderBytes) return {.forwarded_bytes = offset, .is_final = true};
    if (message_bytes > kMaxWholeMessageBytes) {
      is_copying_in_ &= bytes[offset] != backend::kError;
      remaining_reply_bytes_ = message_bytes;
      continue;
    }
    if (bytes.size() - offset < message_bytes) return {.forwarded_bytes = offset};
    if (!handle_reply(bytes[offset],
                      bytes.subspan(offset + kMessageHeaderBytes, message_bytes - kMessageHeaderBytes))) {
      return {.forwarded_bytes = offset, .is_final = true};
    }
    offset += message_bytes;
    if (has_fatal_error_) return {.forwarded_bytes = offset, .is_final = true};
  }
}

bool ProtocolTracker::handle_reply(char type, std::span<char> body) {
  switch (type) {
    case backend::kReadyForQuery:
      is_established_ = true;
      is_in_transaction_ = !body.empty() && body[0] != 'I';
      if (missing_ready_count_ > 0) --missing_ready_count_;
      if (missing_ready_count_ == 0) has_unanswered_copy_done_ = false;
      break;
    case backend::kCopyInResponse:
      is_copying_in_ = true;
      break;
    case backend::kCommandComplete:
      if (std::exchange(is_copying_in_, false)) {
        const uint64_t ignored_count = std::min(std::exchange(ignored_sync_count_, 0), missing_ready_count_);
        missing_ready_count_ -= ignored_count;
        // The COPY commits only at the next Sync that is not ignored.
        has_unsynced_request_ |= ignored_count > 0 && missing_ready_count_ == 0;
      }
      break;
    case backend::kBackendKeyData:
      if (body.size() == sizeof(uint64_t)) cancel_key_ = load_uint64(body.data());
      break;
    case backend::kError:
      is_copying_in_ = false;
      handle_error(body);
      break;
    case backend::kNotice:
      return find_error_field({body.data(), body.size()}, error_field::kRoutine) != "quickdie";
    default:
      break;
  }
  return true;
}

void ProtocolTracker::handle_error(std::span<char> body) {
  const std::string_view fields(body.data(), body.size());
  const std::string_view severity = find_error_field(fields, error_field::kSeverity);
  has_fatal_error_ = severity == "FATAL" || severity == "PANIC";
  const std::string_view code = find_error_field(fields, error_field::kSqlState);
  // These can interrupt a backend at any point, also between a commit and its acknowledgement.
  const bool is_interruption = severity == "PANIC" || code == sqlstate::kAdminShutdown ||
                               code == sqlstate::kCrashShutdown || code == sqlstate::kInternalError;
  if (has_fatal_error_ && is_established_ && is_interruption) {
    get_closing_sqlstate().copy(body.data() + (code.empty() ? 0 : code.data() - fields.data()), code.size());
  }
}

std::string_view ProtocolTracker::get_closing_sqlstate() const {
  if (!is_established_) return sqlstate::kCannotConnectNow;
  return can_write_ && has_outstanding_request() ? sqlstate::kOutcomeUnknown : sqlstate::kAdminShutdown;
}

}  // namespace baton::proxy
