#include "proxy/outcome/outcome_resolver.h"

#include "consensus/term_history.h"
#include "log_client/log_reader.h"
#include "proxy/outcome/outcome_scanner.h"

namespace baton::proxy {
namespace {

/// A request that was outstanding while the tenant wrote more than this stays unresolved.
constexpr uint64_t kMaxScanBytes = 4 * kGiB;
constexpr Duration kStateTimeout = 1s;
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 50ms;
/// After this long without WAL, the next keeper is asked.
constexpr Duration kReadWait = 50ms;

/// Also updates `query->configuration`.
Task<StatusOr<consensus::TermExtent>> wait_for_term_extent(rpc::Client* client, OutcomeQuery* query) {
  const TimePoint start_time = Clock::now();
  while (true) {
    const auto states =
        co_await log_client::read_quorum_states(client, query->timeline, query->configuration,
                                                std::min(kStateTimeout, query->deadline - Clock::now()));
    for (const proto::LogState& state : states.value_or(std::vector<proto::LogState>())) {
      query->configuration = state.configuration();
      CO_ASSIGN_OR_RETURN(const auto extent, consensus::find_final_extent(
                                                 state.history(), Lsn(state.commit_lsn()), query->term));
      if (extent) co_return *extent;
    }
    const TimePoint now = Clock::now();
    const Duration delay = std::clamp((now - start_time) / 8, kMinPollInterval, kMaxPollInterval);
    if (now + delay >= query->deadline) {
      co_return make_error(
          StatusCode::kDeadlineExceeded, "cannot find the end of term {}: {}", query->term,
          states.ok() ? "no later term has committed its history" : std::string(states.status().message()));
    }
    co_await sleep_for(delay);
  }
}

}  // namespace

Task<StatusOr<TermOutcome>> resolve_term_outcome(rpc::Client* client, OutcomeQuery query) {
  consensus::TermExtent extent{query.start_lsn, query.end_lsn.value_or(Lsn())};
  if (!query.end_lsn) {
    CO_ASSIGN_OR_RETURN(extent, co_await wait_for_term_extent(client, &query));
  }
  const Lsn start_lsn = std::max(query.start_lsn, extent.start_lsn);
  if (extent.end_lsn > start_lsn + kMaxScanBytes) {
    co_return make_error(StatusCode::kOutOfRange, "the WAL from {} to {} exceeds the limit of {} bytes",
                         start_lsn, extent.end_lsn, kMaxScanBytes);
  }
  OutcomeScanner scanner(start_lsn, extent.end_lsn, std::move(query.session_keys));
  log_client::LogReader reader(client, std::nullopt, client->get_executor(), query.timeline,
                               query.configuration, query.zone);
  Status read_status;
  while (!scanner.is_finished()) {
    if (Clock::now() >= query.deadline) {
      co_return make_error(StatusCode::kDeadlineExceeded,
                           "cannot read the WAL from {} to {} in time; last read: {}", scanner.get_next_lsn(),
                           extent.end_lsn, read_status);
    }
    const auto chunk = co_await reader.read(scanner.get_next_lsn(), kReadWait);
    read_status = chunk.status();
    if (chunk.ok()) {
      CO_RETURN_IF_ERROR(scanner.scan_wal(chunk->wal));
    } else {
      co_await sleep_for(kReadWait);
    }
  }
  co_return scanner.get_outcome();
}

}  // namespace baton::proxy
