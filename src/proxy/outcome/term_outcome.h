#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/ids.h"

namespace baton::proxy {

struct RequestId {
  uint64_t session_key = 0;
  uint64_t request_number = 0;

  auto operator<=>(const RequestId&) const = default;
};

/// What the surviving WAL of a term records about one request. Such a request must never be repeated.
struct RequestOutcome {
  /// At least one commit or PREPARE of the request survived. Otherwise the request may have had an effect
  /// outside the database.
  bool has_commit = false;
  /// The request changed the session's state in a way that `state_changes` does not describe.
  bool has_lost_state = false;
  /// The StateUpdates that precede the ReadyForQuery of `reply`. An absent value erases the key.
  std::vector<std::pair<std::string, std::optional<std::string>>> state_changes;
  /// The request's reply, from its first byte through ReadyForQuery. Absent if a message had work left after
  /// the last surviving commit, or if the reply was too long to be logged.
  std::optional<std::string> reply;
  /// `reply` instead ends with the Execute message that has committed. The later messages had no effect.
  bool is_unfinished = false;

  bool operator==(const RequestOutcome&) const = default;
};

/// The final history of a term that a later one has replaced. No election can change it.
struct TermOutcome {
  /// A reply's dependency or own commit survived if and only if it is at or below this position.
  Lsn end_lsn;
  /// A request of a queried session without an entry committed nothing in this term and had no outside
  /// effect.
  std::map<RequestId, RequestOutcome> requests;
  /// The term's agent has reported that the compute failed by itself.
  bool has_crashed = false;
  /// The term continues, and the backends of these sessions have not ended. The outcome does not cover them.
  std::set<uint64_t> remaining_session_keys;
};

}  // namespace baton::proxy
