#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "wal/record/record.h"

namespace baton::wal {

/// Names the client request that wrote a WAL record, so that a proxy can learn the request's outcome after
/// its compute is lost. docs/formats/request-record.md specifies the encoding.
struct RequestRecord {
  /// The limit on `reply`, and on the `state_changes` that 0.2.0 can read.
  static constexpr size_t kMaxFieldBytes = 4096;
  static constexpr size_t kMaxStateChangeBytes = size_t{16} << 20;

  uint64_t session_key = 0;
  uint64_t request_number = 0;
  /// The request's messages before its ReadyForQuery. Absent if the request may have had work left.
  std::optional<std::string_view> reply;
  /// The output of append_state_change. Absent if the session's changes could not be described.
  std::optional<std::string_view> state_changes;

  bool operator==(const RequestRecord&) const = default;
};

/// Keys and their new values. An absent value erases the key.
using StateChanges = std::vector<std::pair<std::string, std::optional<std::string>>>;

void append_request_record(const RequestRecord& record, std::string& output);
/// Returns false and appends nothing if `output` would exceed RequestRecord::kMaxStateChangeBytes.
bool append_state_change(std::string_view key, std::optional<std::string_view> value, std::string& output);

/// Returns the session key of the request record that ends the main data of `record`, if there is one.
std::optional<uint64_t> find_session_key(const Record& record);
bool is_commit_record(const Record& record);

/// These return DataLoss for an unknown version or inconsistent sizes. The views point into `main_data`.
StatusOr<RequestRecord> parse_request_record(std::string_view main_data);
StatusOr<StateChanges> parse_state_changes(std::string_view bytes);

}  // namespace baton::wal
