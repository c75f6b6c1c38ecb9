#include "compute/gateway/request_boundary.h"

#include <arpa/inet.h>

#include "common/bytes.h"

namespace baton::compute::gateway {
namespace {

constexpr size_t kHeaderBytes = 5;

}  // namespace

std::optional<size_t> find_cancelable_request_size(std::string_view input) {
  // Query, FunctionCall, Parse and Bind.
  std::string_view allowed_types = "QFPB";
  for (size_t offset = 0; input.size() - offset >= kHeaderBytes;) {
    const char type = input[offset];
    const size_t message_bytes = size_t{1} + ntohl(load_value<uint32_t>(input.data() + offset + 1));
    if (allowed_types.find(type) == std::string_view::npos || message_bytes < kHeaderBytes ||
        message_bytes > input.size() - offset) {
      break;
    }
    offset += message_bytes;
    if (type == 'Q' || type == 'F' || type == 'S') return offset;
    // The extended protocol's messages, which PostgreSQL skips after an error, and Sync.
    allowed_types = "PBDECHS";
  }
  return std::nullopt;
}

bool drops_unnamed_statement(std::string_view request) {
  return request[0] == 'Q' || (request[0] == 'P' && request[kHeaderBytes] == '\0');
}

}  // namespace baton::compute::gateway
