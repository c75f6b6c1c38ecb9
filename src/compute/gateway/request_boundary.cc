#include "compute/gateway/request_boundary.h"

#include <arpa/inet.h>

#include "common/bytes.h"

namespace baton::compute::gateway {
namespace {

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

}  // namespace baton::compute::gateway
