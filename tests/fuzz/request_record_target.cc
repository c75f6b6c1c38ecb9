// Request records, which a tenant's superuser can forge and a proxy parses.

#include "proxy/outcome/outcome_scanner.h"
#include "targets.h"

namespace baton::fuzz {
namespace {

bool parse_request_record(std::string_view input) {
  // The same bytes also serve as WAL that starts at a page boundary, and as WAL that starts at a record.
  for (const Lsn start_lsn : {Lsn(wal::kWalPageSize), Lsn(2 * wal::kWalPageSize - 64)})
    proxy::OutcomeScanner(start_lsn, start_lsn + input.size(), {1}).scan_wal(input).IgnoreError();

  const StatusOr<wal::RequestRecord> record = wal::parse_request_record(input);
  if (!record.ok()) return false;
  check_bounds(record->reply.value_or(input), input);
  check_bounds(record->state_changes.value_or(input), input);
  proxy::TermOutcome outcome;
  return proxy::add_request_record(*record, /*is_commit=*/true, outcome).ok();
}

std::vector<std::string> make_request_records() {
  std::string changes;
  wal::append_state_change("setting", "value", changes);
  wal::append_state_change("statement", std::nullopt, changes);
  std::vector<std::string> seeds(2, "main data");
  wal::append_request_record({.session_key = 1}, seeds[0]);
  wal::append_request_record({.session_key = 1, .reply = "reply", .state_changes = changes}, seeds[1]);
  return seeds;
}

}  // namespace

const Target kRequestRecordTarget = {parse_request_record, make_request_records};

}  // namespace baton::fuzz
