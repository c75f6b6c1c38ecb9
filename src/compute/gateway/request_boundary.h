#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

namespace baton::compute::gateway {

/// Returns how many bytes of a client's `input` PostgreSQL consumes up to ReadyForQuery if the first message
/// is canceled. Returns nullopt if that request is incomplete or has a message that only a backend can
/// handle.
std::optional<size_t> find_cancelable_request_size(std::string_view input);

/// Returns whether `input` is the start of such a request, without its end.
bool is_incomplete_cancelable_request(std::string_view input);

/// Finds the end of a canceled request whose bytes arrive in pieces.
class RequestSkipper {
 public:
  /// Returns how many of `bytes` belong to the request.
  size_t skip_bytes(std::string_view bytes);
  [[nodiscard]] bool is_finished() const { return is_last_message_ && remaining_body_bytes_ == 0; }

 private:
  std::string header_;
  size_t remaining_body_bytes_ = 0;
  bool is_first_message_ = true;
  bool is_last_message_ = false;
};

/// Returns whether `input` starts with a complete request that only parses, describes or closes statements.
bool starts_with_definition_request(std::string_view input);

/// Returns the text of the session's prepared statement `name`, or an empty string.
using StatementFinder = absl::FunctionRef<std::string_view(std::string_view name)>;

/// Returns whether `input` starts with a complete request whose statement is COMMIT PREPARED or ROLLBACK
/// PREPARED.
bool starts_with_two_phase_end(std::string_view input, StatementFinder find_statement_text);

/// Returns whether `input` starts with a proxy's query that restores a transaction of an earlier compute.
bool starts_with_lost_transaction(std::string_view input);

/// Returns whether `request` starts with a Query or with a Parse of the unnamed statement.
bool drops_unnamed_statement(std::string_view request);

/// Returns whether a message of `request`, which may be incomplete, may be a BEGIN or its Bind.
bool may_request_start_transaction(std::string_view request);

}  // namespace baton::compute::gateway
