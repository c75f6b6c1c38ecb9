#include "compute/gateway/request_boundary.h"

#include <arpa/inet.h>

#include "common/bytes.h"
#include "common/transaction_start.h"

namespace baton::compute::gateway {
namespace {

using namespace std::string_view_literals;

constexpr size_t kHeaderBytes = 5;

/// Returns nullopt unless the first message has one of `allowed_types`, and each further one of
/// `later_types`.
std::optional<size_t> find_request_size(std::string_view input, std::string_view allowed_types,
                                        std::string_view later_types) {
  for (size_t offset = 0; input.size() - offset >= kHeaderBytes;) {
    const char type = input[offset];
    const size_t message_bytes = size_t{1} + ntohl(load_value<uint32_t>(input.data() + offset + 1));
    if (allowed_types.find(type) == std::string_view::npos || message_bytes < kHeaderBytes ||
        message_bytes > input.size() - offset) {
      break;
    }
    offset += message_bytes;
    if (type == 'Q' || type == 'F' || type == 'S') return offset;
    allowed_types = later_types;
  }
  return std::nullopt;
}

}  // namespace

std::optional<size_t> find_cancelable_request_size(std::string_view input) {
  // Query, FunctionCall, Parse or Bind. Then the messages that PostgreSQL skips after an error, and Sync.
  return find_request_size(input, "QFPB", "PBDECHS");
}

bool starts_with_definition_request(std::string_view input) {
  return find_request_size(input, "PDC", "PDCS").has_value();
}

bool drops_unnamed_statement(std::string_view request) {
  return request[0] == 'Q' || (request[0] == 'P' && request[kHeaderBytes] == '\0');
}

bool may_request_start_transaction(std::string_view request) {
  bool has_unnamed_parse = false;
  while (!request.empty()) {
    const size_t message_bytes = size_t{1} + ntohl(load_value<uint32_t>(request.data() + 1));
    const std::string_view body = request.substr(kHeaderBytes, message_bytes - kHeaderBytes);
    const bool binds_checked_statement = request[0] == 'B' && has_unnamed_parse && body.starts_with("\0\0"sv);
    if (!binds_checked_statement && may_start_transaction(request[0], body)) return true;
    has_unnamed_parse |= request[0] == 'P' && body.starts_with('\0');
    request.remove_prefix(message_bytes);
  }
  return false;
}

}  // namespace baton::compute::gateway
