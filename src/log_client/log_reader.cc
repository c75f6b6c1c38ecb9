#include "log_client/log_reader.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <atomic>

#include "consensus/election.h"
#include "consensus/quorum.h"

namespace baton::log_client {
namespace {

constexpr uint32_t kMaxReadBytes = 4 * kMiB;
constexpr int kMaxSizeHalvingCount = 4;
/// Added to a read's own wait. A frozen keeper delays page reads by this much.
constexpr Duration kReplyTimeout = 700ms;
/// How long the rotation after empty reads skips a keeper that has timed out.
constexpr Duration kUnresponsiveKeeperDelay = 30s;
constexpr Duration kProbeTimeout = 3s;
/// While object storage has not answered, the keepers are asked again at this interval.
constexpr Duration kKeeperRetryDelay = 200ms;

struct ArchiveRead {
  explicit ArchiveRead(Executor executor) : finished(std::move(executor)) {}

  AsyncCondition finished;
  std::optional<StatusOr<std::string>> wal;
  std::atomic<bool> is_abandoned = false;
};

Task<> read_archive(Executor blocking_executor, WalArchive archive, Lsn lsn,
                    std::shared_ptr<ArchiveRead> read) {
  read->wal = co_await run_blocking(std::move(blocking_executor), [&]() -> StatusOr<std::string> {
    if (read->is_abandoned) return absl::CancelledError("a keeper has answered");
    return archive.read_from(lsn);
  });
  read->finished.notify_all();
}

Task<> probe_keeper(rpc::Client* client, std::string address, TimelineId timeline,
                    std::shared_ptr<bool> has_answered) {
  proto::GetLogStateRequest request;
  request.set_timeline(timeline.value);
  if ((co_await client->call<proto::LogState>(std::move(address), request, kProbeTimeout)).ok())
    *has_answered = true;
}

/// Repeats `request` with wait_ms=0, which makes a keeper with an idle log poll its peers.
Task<> request_peer_poll(rpc::Client* client, std::string address, proto::ReadWalRequest request) {
  request.set_wait_ms(0);
  request.set_max_bytes(1);
  (co_await client->call_with_payload<proto::ReadWalReply>(std::move(address), request, kProbeTimeout))
      .IgnoreError();
}

struct StateQuery {
  consensus::QuorumView view;
  AsyncCondition changed;
  absl::btree_set<std::string> asked_keepers;
  size_t pending_count = 0;
};

Task<> query_keeper(rpc::Client* client, std::shared_ptr<StateQuery> query, proto::NodeAddress keeper,
                    TimelineId timeline, Duration timeout) {
  proto::GetLogStateRequest request;
  request.set_timeline(timeline.value);
  const auto state = co_await client->call<proto::LogState>(keeper.address(), request, timeout);
  if (state.ok()) query->view.update_state(*state);
  --query->pending_count;
  query->changed.notify_all();
}

Task<> send_progress(rpc::Client* client, std::string address, proto::ReaderProgress progress) {
  const auto connection = co_await client->get_connection(std::move(address), kReplyTimeout);
  if (connection.ok() && (*connection)->get_pending_output_bytes() < kMiB) (*connection)->send(progress);
}

}  // namespace

Task<StatusOr<std::vector<proto::LogState>>> read_quorum_states(rpc::Client* client, TimelineId timeline,
                                                                proto::Configuration configuration,
                                                                Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const auto query = std::make_shared<StateQuery>(consensus::QuorumView(std::move(configuration)),
                                                  AsyncCondition(client->get_executor()));
  while (!query->view.has_quorum([](const proto::LogState&) { return true; })) {
    for (const auto& keeper : consensus::list_keepers(query->view.get_configuration())) {
      if (!query->asked_keepers.insert(keeper.id()).second) continue;
      ++query->pending_count;
      spawn(client->get_executor(), query_keeper(client, query, keeper, timeline, deadline - Clock::now()));
    }
    if (query->pending_count == 0 || !co_await query->changed.wait(deadline))
      co_return absl::UnavailableError(describe_missing_quorum(query->view));
  }
  std::vector<proto::LogState> states;
  for (const auto& [keeper_id, state] : query->view.get_states()) {
    if (query->view.find_eligible_state(keeper_id) != nullptr) states.push_back(state);
  }
  co_return states;
}

Task<StatusOr<Lsn>> find_current_commit_lsn(rpc::Client* client, TimelineId timeline,
                                            proto::Configuration configuration, Duration timeout,
                                            bool refuses_sealed_log) {
  const TimePoint deadline = Clock::now() + timeout;
  // Every acknowledged commit is on a member of every quorum, so any quorum's greatest flush_lsn bounds it.
  // The bound can fall, because an election may discard an uncommitted tail.
  uint64_t bound = UINT64_MAX;
  while (true) {
    const auto states = co_await read_quorum_states(client, timeline, configuration, deadline - Clock::now());
    Status status = states.status();
    if (states.ok() && refuses_sealed_log && std::ranges::any_of(*states, consensus::is_sealed))
      co_return make_error(StatusCode::kUnavailable, "timeline {} has been deleted or replaced", timeline);
    if (states.ok()) {
      uint64_t flush_lsn = 0;
      uint64_t commit_lsn = 0;
      for (const auto& state : *states) {
        flush_lsn = std::max(flush_lsn, state.flush_lsn());
        commit_lsn = std::max(commit_lsn, state.commit_lsn());
      }
      bound = std::min(bound, flush_lsn);
      if (commit_lsn >= bound) co_return Lsn(commit_lsn);
      status = make_error(StatusCode::kUnavailable, "no writer has committed the WAL from {} to {}",
                          Lsn(commit_lsn), Lsn(bound));
    }
    const Duration delay = states.ok() ? 5ms : 100ms;
    if (Clock::now() + 2 * delay >= deadline) co_return status;
    co_await sleep_for(delay);
  }
}

LogReader::LogReader(rpc::Client* client, std::optional<WalArchive> archive, Executor blocking_executor,
                     TimelineId timeline, const proto::Configuration& configuration, std::string zone)
    : client_(client),
      archive_(std::move(archive)),
      blocking_executor_(std::move(blocking_executor)),
      timeline_(timeline),
      zone_(std::move(zone)),
      reply_timeout_(kReplyTimeout) {
  set_configuration(configuration);
}

void LogReader::set_configuration(const proto::Configuration& configuration) {
  keepers_ = consensus::list_keepers(configuration);
  std::ranges::stable_partition(keepers_, [&](const auto& keeper) { return keeper.zone() == zone_; });
}

void LogReader::select_next_keeper() {
  std::erase_if(unresponsive_keepers_, [](const auto& entry) {
    return *entry.second.has_probe_answer || Clock::now() >= entry.second.expiry_time;
  });
  for (size_t step = 1; step < keepers_.size(); ++step) {
    if (unresponsive_keepers_.contains(keepers_[(keeper_index_ + step) % keepers_.size()].address()))
      continue;
    keeper_index_ += step;
    return;
  }
  // The only responsive keeper may lag. Unlike a read, a probe of the others delays no WAL.
  if (Clock::now() < next_probe_time_) return;
  next_probe_time_ = Clock::now() + kReplyTimeout;
  for (const auto& [address, keeper] : unresponsive_keepers_)
    spawn(client_->get_executor(), probe_keeper(client_, address, timeline_, keeper.has_probe_answer));
}

Task<StatusOr<LogReader::Chunk>> LogReader::read(Lsn lsn, Duration wait) {
  std::shared_ptr<ArchiveRead> archive_read;
  Status error;
  do {
    StatusOr<Chunk> chunk = co_await read_from_keepers(lsn, archive_read ? 0ms : wait);
    error = chunk.status();
    if (chunk.ok() || absl::IsAborted(error) || !archive_) {
      if (archive_read) archive_read->is_abandoned = true;
      // Beyond a fork, object storage can have WAL of either history.
      if (absl::IsAborted(error)) co_return absl::UnavailableError(error.message());
      co_return chunk;
    }
    if (!archive_read) {
      archive_read = std::make_shared<ArchiveRead>(client_->get_executor());
      spawn(client_->get_executor(), read_archive(blocking_executor_, *archive_, lsn, archive_read));
    }
  } while (!co_await archive_read->finished.wait_until(
      [&] { return archive_read->wal.has_value(); },
      absl::IsOutOfRange(error) ? TimePoint::max() : Clock::now() + kKeeperRetryDelay));

  StatusOr<std::string>& wal = *archive_read->wal;
  if (absl::IsNotFound(wal.status())) {
    co_return make_error(absl::IsOutOfRange(error) ? StatusCode::kOutOfRange : StatusCode::kUnavailable,
                         "{}; {}", error, wal.status());
  }
  CO_RETURN_IF_ERROR(wal.status());
  commit_lsn_ = std::max(commit_lsn_, lsn + wal->size());
  co_return Chunk{*std::move(wal), commit_lsn_};
}

Task<StatusOr<LogReader::Chunk>> LogReader::read_from_keepers(Lsn lsn, Duration wait) {
  proto::ReadWalRequest request;
  request.set_timeline(timeline_.value);
  request.set_start_lsn(lsn.value);
  request.set_wait_ms(to_milliseconds(wait));
  if (lsn == end_lsn_) request.set_previous_term(end_term_);
  request.set_requests_history(!has_read_history_);
  request.set_is_local_only(archive_.has_value());

  Status error = make_error(StatusCode::kUnavailable, "timeline {} has no keepers", timeline_);
  bool is_trimmed_everywhere = !keepers_.empty();
  bool is_trimmed_anywhere = false;
  for (size_t attempt = 0; attempt < keepers_.size(); ++attempt, ++keeper_index_) {
    const std::string address = keepers_[keeper_index_ % keepers_.size()].address();
    request.set_max_bytes(kMaxReadBytes >> size_halving_count_);
    const TimePoint start_time = Clock::now();
    auto response =
        co_await client_->call_with_payload<proto::ReadWalReply>(address, request, wait + reply_timeout_);
    if (response.ok()) {
      handle_access_(true);
      has_probe_answer_.reset();
      unresponsive_keepers_.erase(address);
      if (size_halving_count_ > 0 && Clock::now() < start_time + kReplyTimeout / 2) --size_halving_count_;
      reply_timeout_ = std::max<Duration>(kReplyTimeout, reply_timeout_ * 15 / 16);
      commit_lsn_ = std::max(commit_lsn_, Lsn(response->message.commit_lsn()));
      if (response->payload.empty()) {
        // Only a majority is certain to include a keeper that has heard the latest writer.
        const size_t max_unreachable_count = attempt + unresponsive_keepers_.size();
        if (archive_ && wait > 0ms && 2 * max_unreachable_count > keepers_.size())
          spawn(client_->get_executor(), request_peer_poll(client_, address, request));
        select_next_keeper();
      } else {
        end_lsn_ = lsn + response->payload.size();
        end_term_ = response->message.end_term();
        has_read_history_ = true;
      }
      co_return Chunk{std::move(response->payload),
                      commit_lsn_,
                      response->message.background_rate_bytes(),
                      Term(response->message.end_term()),
                      response->message.end_nonce(),
                      response->message.history()};
    }
    error = response.status();
    if (absl::IsAborted(error)) co_return error;
    is_trimmed_everywhere &= absl::IsOutOfRange(error);
    is_trimmed_anywhere |= absl::IsOutOfRange(error);
    if (absl::IsDeadlineExceeded(error)) {
      size_halving_count_ = kMaxSizeHalvingCount;
      unresponsive_keepers_[address] = {.expiry_time = Clock::now() + kUnresponsiveKeeperDelay};
    }
  }
  handle_access_(is_trimmed_anywhere);
  if (absl::IsDeadlineExceeded(error)) adapt_reply_timeout();
  if (archive_ && absl::IsOutOfRange(error) && !is_trimmed_everywhere)
    co_return absl::UnavailableError(error.message());
  co_return error;
}

void LogReader::adapt_reply_timeout() {
  // On a slow network every keeper can exceed the timeout, but answers a small request. After an outage, a
  // long timeout would be spent on a keeper that has not returned.
  if (has_probe_answer_ && *has_probe_answer_)
    reply_timeout_ = std::min<Duration>(2 * reply_timeout_ + kReplyTimeout, 20s);
  has_probe_answer_ = std::make_shared<bool>(false);
  for (const auto& keeper : keepers_)
    spawn(client_->get_executor(), probe_keeper(client_, keeper.address(), timeline_, has_probe_answer_));
}

void LogReader::report_progress(const proto::ReaderProgress& progress) {
  for (const auto& keeper : keepers_)
    spawn(client_->get_executor(), send_progress(client_, keeper.address(), progress));
}

}  // namespace baton::log_client
