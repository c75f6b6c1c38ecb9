#include "compute/gateway/request_boundary.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>

#include <algorithm>
#include <utility>

#include "common/bytes.h"
#include "common/lost_transaction.h"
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

void skip_whitespace_and_comments(absl::string_view& sql) {
  for (size_t comment_depth = 0; !sql.empty();) {
    if (absl::ConsumePrefix(&sql, "/*")) {
      ++comment_depth;
    } else if (comment_depth > 0 && absl::ConsumePrefix(&sql, "*/")) {
      --comment_depth;
    } else if (comment_depth > 0 || absl::ascii_isspace(sql[0])) {
      sql.remove_prefix(1);
    } else if (absl::StartsWith(sql, "--")) {
      sql.remove_prefix(std::min(sql.find_first_of("\r\n"), sql.size()));
    } else {
      return;
    }
  }
}

bool consume_keyword(absl::string_view& sql, absl::string_view keyword) {
  skip_whitespace_and_comments(sql);
  if (!absl::StartsWithIgnoreCase(sql, keyword)) return false;
  sql.remove_prefix(keyword.size());
  return true;
}

bool is_two_phase_end(std::string_view text) {
  absl::string_view sql(text.data(), text.size());
  return (consume_keyword(sql, "commit") || consume_keyword(sql, "rollback")) &&
         consume_keyword(sql, "prepared");
}

/// Removes the first zero-terminated string from `body`, and returns it.
std::string_view consume_string(std::string_view& body) {
  const std::string_view text = body.substr(0, body.find('\0'));
  body.remove_prefix(std::min(text.size() + 1, body.size()));
  return text;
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

bool starts_with_two_phase_end(std::string_view input, StatementFinder find_statement_text) {
  // Drivers close unused statements at the start of their next request.
  while (input.size() >= kHeaderBytes && input[0] == 'C')
    input.remove_prefix(std::min(size_t{1} + ntohl(load_value<uint32_t>(input.data() + 1)), input.size()));
  const std::string_view later_types = input.starts_with('B') ? "DEHS" : "BDEHS";
  if (find_request_size(input, "QPB", later_types).value_or(kIncompleteRequest) == kIncompleteRequest)
    return false;
  std::string_view body = input.substr(kHeaderBytes);
  // The name of a Parse's statement or a Bind's portal comes first.
  if (input[0] != 'Q') consume_string(body);
  const std::string_view field = consume_string(body);
  return is_two_phase_end(input[0] == 'B' ? find_statement_text(field) : field);
}

bool starts_with_lost_transaction(std::string_view input) {
  if (input.size() < kHeaderBytes || input[0] != 'Q') return false;
  input.remove_prefix(kHeaderBytes);
  const std::string_view text = consume_string(input);
  return text == kLostTransactionQuery || text == kReportedLossQuery || text == kFailedTransactionQuery;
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
