#pragma once

#include <string_view>

namespace baton {

/// Returns false only if the client's Query, Parse or Bind message with this `type` is certain not to lead
/// with BEGIN or START TRANSACTION. `body_prefix` may be any prefix of the message's body.
///
/// An error in place of such a statement would leave the statements behind it in autocommit mode.
bool may_start_transaction(char type, std::string_view body_prefix);

}  // namespace baton
