#pragma once

#include <functional>
#include <string>
#include <variant>
#include <vector>

#include "keeper/store/log_store.h"

namespace baton::keeper {

/// Reads a log's durable WAL from the cache or, off the keeper's thread, from the journal.
class WalReader {
 public:
  using ReadHandler = std::function<void(StatusOr<std::string>)>;

  /// `handle_damage` runs when committed WAL has failed its checksum and has left the log's index.
  WalReader(Environment& environment, LogStore& store, std::function<void(Log&)> handle_damage)
      : environment_(environment), store_(store), handle_damage_(std::move(handle_damage)) {}

  /// Returns the end of the local WAL that is contiguous from `range.start_lsn`: `range.end_lsn`, or the
  /// frame end before a gap, or the first frame end at which `max_bytes` are reached.
  [[nodiscard]] static Lsn find_read_end(const Log& log, LsnRange range, uint64_t max_bytes);

  /// Returns a view of the range if the cache has it in one piece.
  [[nodiscard]] std::optional<SharedBytes> find_cached(const Log& log, LsnRange range) const;

  /// Reads a range that find_read_end has confirmed, as it is at the time of the call. The result is
  /// Unavailable if it was moved or trimmed meanwhile, and DataLoss if it is damaged. The WAL is
  /// appended to `buffer`.
  void read(Log& log, LsnRange range, ReadHandler handler, std::string buffer = {});

 private:
  /// A snapshot of where a range of WAL is, from which any thread can assemble it.
  struct ReadPlan {
    TimelineId timeline;
    LsnRange range;
    /// Consecutive parts of the range, in memory or in the journal.
    std::vector<std::variant<SharedBytes, WalRun>> pieces;
  };
  struct ReadResult {
    StatusOr<std::string> wal;
    /// The run that could not be read.
    WalRun failed_run;
  };

  [[nodiscard]] ReadPlan make_plan(const Log& log, LsnRange range) const;
  static ReadResult execute_plan(const ReadPlan& plan, JournalStorage& storage, std::string wal);
  void drop_damaged_run(Log& log, const WalRun& piece, const Status& error);

  Environment& environment_;
  LogStore& store_;
  std::function<void(Log&)> handle_damage_;
};

}  // namespace baton::keeper
