#pragma once

#include <optional>
#include <string_view>

namespace baton::compute::gateway {

/// Returns how many bytes of a client's `input` PostgreSQL consumes up to ReadyForQuery if the first message
/// is canceled. Returns nullopt if that request is incomplete or has a message that only a backend can
/// handle.
std::optional<size_t> find_cancelable_request_size(std::string_view input);

/// Returns whether `input` starts with a complete request that only parses, describes or closes statements.
bool starts_with_definition_request(std::string_view input);

/// Returns whether the complete `request` starts with a Query or with a Parse of the unnamed statement.
bool drops_unnamed_statement(std::string_view request);

/// Returns whether a message of the complete `request` may be a BEGIN or its Bind.
bool may_request_start_transaction(std::string_view request);

}  // namespace baton::compute::gateway
