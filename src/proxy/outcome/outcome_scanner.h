#pragma once

#include <absl/container/flat_hash_set.h>

#include "proxy/outcome/term_outcome.h"
#include "wal/record/decoder.h"
#include "wal/request_record.h"

namespace baton::proxy {

/// Adds a request record to `outcome`. Records are added in the order of the WAL.
Status add_request_record(const wal::RequestRecord& record, bool is_commit, TermOutcome& outcome);

/// Collects the request records of some sessions from a range of WAL. Performs no I/O.
class OutcomeScanner {
 public:
  /// `start_lsn` is a record end or a page boundary. A record that begins below it is ignored, as is one that
  /// ends above `end_lsn`.
  OutcomeScanner(Lsn start_lsn, Lsn end_lsn, absl::flat_hash_set<uint64_t> session_keys)
      : decoder_(start_lsn), session_keys_(std::move(session_keys)), outcome_{.end_lsn = end_lsn} {}

  /// `wal` starts at get_next_lsn and may end anywhere.
  Status scan_wal(std::string_view wal);

  [[nodiscard]] Lsn get_next_lsn() const { return decoder_.get_received_lsn(); }
  [[nodiscard]] bool is_finished() const { return get_next_lsn() >= outcome_.end_lsn; }
  [[nodiscard]] const TermOutcome& get_outcome() const { return outcome_; }

 private:
  wal::Decoder decoder_;
  absl::flat_hash_set<uint64_t> session_keys_;
  TermOutcome outcome_;
};

}  // namespace baton::proxy
