#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log_client/wal_archive.h"
#include "protocol/keeper.pb.h"
#include "rpc/client.h"

namespace baton::log_client {

/// Returns the states of the keepers of a log, as soon as the eligible ones form a quorum in the newest
/// configuration that any of them reports; Unavailable, naming the missing keepers, after `timeout`.
/// `client` must outlive `timeout`.
Task<StatusOr<std::vector<proto::LogState>>> read_quorum_states(rpc::Client* client, TimelineId timeline,
                                                                proto::Configuration configuration,
                                                                Duration timeout);

/// Returns a committed position at or above every commit that was acknowledged before the call. Waits up
/// to `timeout` for the keepers to learn one. With `refuses_sealed_log`, that includes the commits of a
/// timeline that has replaced this one.
Task<StatusOr<Lsn>> find_current_commit_lsn(rpc::Client* client, TimelineId timeline,
                                            proto::Configuration configuration, Duration timeout,
                                            bool refuses_sealed_log = false);

/// Reads one timeline's committed WAL from whichever keeper has it, or from object storage once the
/// keepers have trimmed it. It belongs to the event loop of `client`. One read runs at a time.
class LogReader {
 public:
  struct Chunk {
    /// Starts at the requested position and may end anywhere. Empty if there is no new WAL.
    std::string wal;
    /// The highest commit position seen so far.
    Lsn commit_lsn;
    /// The keeper's limit on background work in bytes per second; 0 is no limit.
    uint64_t background_rate_bytes = 0;
    /// The term that wrote the last byte of `wal`; 0 if it is not known, as for WAL from object storage.
    Term end_term{};
    uint64_t end_nonce = 0;
    /// The terms up to end_term. Empty if an earlier chunk had them.
    google::protobuf::RepeatedPtrField<proto::TermStart> history{};
  };

  /// Object storage is read on `blocking_executor`. Keepers in `zone` are tried first. Without `archive`
  /// the keepers read object storage for the caller.
  LogReader(rpc::Client* client, std::optional<WalArchive> archive, Executor blocking_executor,
            TimelineId timeline, const proto::Configuration& configuration, std::string zone);

  void set_configuration(const proto::Configuration& configuration);
  /// Continues the WAL that another reader has read up to `lsn`, so that the keepers can detect a fork.
  void set_previous_end(Lsn lsn, Term term) {
    end_lsn_ = lsn;
    end_term_ = term.value;
  }
  [[nodiscard]] const Executor& get_executor() const { return client_->get_executor(); }

  /// `handler` is told after each round of requests whether any keeper answered it, also during a read that
  /// object storage then serves.
  void set_access_handler(std::function<void(bool)> handler) { handle_access_ = std::move(handler); }

  /// Waits up to `wait` for WAL at `lsn`. After an empty result or an error, the next read uses
  /// another keeper, because this one may be cut off from the writer. Returns OutOfRange if neither
  /// any keeper nor object storage has the WAL, and Unavailable beyond a fork. A keeper that returns while
  /// object storage is being read ends the wait for it.
  Task<StatusOr<Chunk>> read(Lsn lsn, Duration wait);

  /// Sends `progress` to every keeper, without waiting.
  void report_progress(const proto::ReaderProgress& progress);

 private:
  struct UnresponsiveKeeper {
    TimePoint expiry_time;
    std::shared_ptr<bool> has_probe_answer = std::make_shared<bool>(false);
  };

  /// Asks each keeper once. Returns Aborted beyond a fork, and with an archive OutOfRange only if all have
  /// trimmed `lsn`.
  Task<StatusOr<Chunk>> read_from_keepers(Lsn lsn, Duration wait);
  void select_next_keeper();
  void adapt_reply_timeout();

  rpc::Client* client_;
  std::optional<WalArchive> archive_;
  Executor blocking_executor_;
  TimelineId timeline_;
  std::string zone_;
  std::vector<proto::NodeAddress> keepers_;
  std::function<void(bool)> handle_access_ = [](bool) {};
  size_t keeper_index_ = 0;
  /// By address, the keepers whose last read has timed out.
  std::map<std::string, UnresponsiveKeeper> unresponsive_keepers_;
  TimePoint next_probe_time_;
  Duration reply_timeout_;
  /// How often the size of a read is halved, so that a slow reader gets its replies within the timeout.
  int size_halving_count_ = 0;
  /// Whether a keeper has answered the probe that followed the last round of timeouts.
  std::shared_ptr<bool> has_probe_answer_;
  Lsn commit_lsn_;
  /// The end of the last WAL from a keeper, and the term that wrote it.
  Lsn end_lsn_;
  uint64_t end_term_ = 0;
  bool has_read_history_ = false;
};

}  // namespace baton::log_client
