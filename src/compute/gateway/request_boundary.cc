#include "compute/gateway/request_boundary.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <arpa/inet.h>

#include <algorithm>
#include <utility>

#include "common/bytes.h"
#include "common/transaction_start.h"

namespace baton::compute::gateway {
namespace {

using namespace std::string_view_literals;

constexpr size_t kHeaderBytes = 5;

constexpr size_t kIncompleteRequest = SIZE_MAX;

/// Returns nullopt unless the first message has one of `allowed_types`, and each further one of
/// `later_types`. Returns kIncompleteRequest if `input` ends first.
std::optional<size_t> find_request_size(std::string_view input, std::string_view allowed_types,
                                        std::string_view later_types) {
  for (size_t offset = 0; input.size() - offset >= kHeaderBytes;) {
    const char type = input[offset];
    const size_t message_bytes = size_t{1} + ntohl(load_value<uint32_t>(input.data() + offset + 1));
    if (allowed_types.find(type) == std::string_view::npos || message_bytes < kHeaderBytes)
      return std::nullopt;
    if (message_bytes > input.size() - offset) break;
    offset += message_bytes;
    if (type == 'Q' || type == 'F' || type == 'S') return offset;
    allowed_types = later_types;
  }
  return kIncompleteRequest;
}

std::optional<size_t> scan_cancelable_request(std::string_view input) {
  // Query, FunctionCall, Parse or Bind. Then the messages that PostgreSQL skips after an error, and Sync.
  return find_request_size(input, "QFPB", "PBDECHS");
}

bool consume_keyword(absl::string_view& sql, absl::string_view keyword) {
  sql = absl::StripLeadingAsciiWhitespace(sql);
  if (!absl::StartsWithIgnoreCase(sql, keyword)) return false;
  sql.remove_prefix(keyword.size());
  return true;
}

}  // namespace

std::optional<size_t> find_cancelable_request_size(std::string_view input) {
  const std::optional<size_t> size_bytes = scan_cancelable_request(input);
  return size_bytes == kIncompleteRequest ? std::nullopt : size_bytes;
}

bool is_incomplete_cancelable_request(std::string_view input) {
  return input.size() > kHeaderBytes && scan_cancelable_request(input) == kIncompleteRequest;
}

size_t RequestSkipper::skip_bytes(std::string_view bytes) {
  size_t offset = 0;
  while (offset < bytes.size() && !is_finished()) {
    const size_t body_bytes = std::min(remaining_body_bytes_, bytes.size() - offset);
    remaining_body_bytes_ -= body_bytes;
    offset += body_bytes;
    if (body_bytes > 0) continue;
    header_.push_back(bytes[offset++]);
    if (header_.size() < kHeaderBytes) continue;
    const size_t message_bytes = size_t{1} + ntohl(load_value<uint32_t>(header_.data() + 1));
    remaining_body_bytes_ = std::max(message_bytes, kHeaderBytes) - kHeaderBytes;
    const bool is_simple =
        std::exchange(is_first_message_, false) && (header_[0] == 'Q' || header_[0] == 'F');
    is_last_message_ = is_simple || header_[0] == 'S';
    header_.clear();
  }
  return offset;
}

bool starts_with_definition_request(std::string_view input) {
  return find_request_size(input, "PDC", "PDCS").value_or(kIncompleteRequest) != kIncompleteRequest;
}

bool starts_with_two_phase_end(std::string_view input) {
  if (find_request_size(input, "QP", "BDES").value_or(kIncompleteRequest) == kIncompleteRequest) return false;
  absl::string_view sql(input.data() + kHeaderBytes, input.size() - kHeaderBytes);
  if (input[0] == 'P') sql.remove_prefix(sql.find('\0') + 1);
  return (consume_keyword(sql, "commit") || consume_keyword(sql, "rollback")) &&
         consume_keyword(sql, "prepared");
}

bool drops_unnamed_statement(std::string_view request) {
  return request[0] == 'Q' || (request[0] == 'P' && request[kHeaderBytes] == '\0');
}

bool may_request_start_transaction(std::string_view request) {
  bool has_unnamed_parse = false;
  while (request.size() >= kHeaderBytes) {
    const size_t message_bytes = size_t{1} + ntohl(load_value<uint32_t>(request.data() + 1));
    const std::string_view body = request.substr(kHeaderBytes, message_bytes - kHeaderBytes);
    const bool binds_checked_statement = request[0] == 'B' && has_unnamed_parse && body.starts_with("\0\0"sv);
    if (!binds_checked_statement && may_start_transaction(request[0], body)) return true;
    has_unnamed_parse |= request[0] == 'P' && body.starts_with('\0');
    request.remove_prefix(std::min(message_bytes, request.size()));
  }
  return false;
}

}  // namespace baton::compute::gateway
