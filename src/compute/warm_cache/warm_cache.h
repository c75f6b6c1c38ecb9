#pragma once

#include <deque>
#include <optional>

#include "compute/storage/pageserver_client.h"
#include "compute/warm_cache/buffer_replay.h"
#include "compute/warm_cache/wal_poller.h"
#include "wal/record/decoder.h"

namespace baton::compute {

/// While a spare postmaster waits at its start gate, this loads the primary's hot pages into its shared
/// buffers and applies the committed WAL to them. The agent provides the list as a WarmCachePlan; without
/// one, this opens no connection. Committed WAL is a prefix of every later term's log, so the spare needs no
/// term.
class WarmCache {
 public:
  /// Does a few milliseconds of work. Returns how long the caller should wait before the next call.
  Duration advance();
  /// Afterwards the buffers are either current at `start_lsn` or empty. Blocks for a fraction of a second.
  void finish(Lsn start_lsn);
  /// An upper bound on the buffers in use after the next call of `advance`.
  [[nodiscard]] size_t get_required_buffer_count() const;

 private:
  struct Fetch {
    PageKey fork;
    uint32_t shard_index = 0;
    std::vector<uint32_t> blocks;
    PageServerClient::CallId call_id = 0;
  };

  void load_plan();
  void queue_missing_pages(std::string_view hot_pages);
  void apply_wal(std::string_view wal);
  void start_fetches();
  void receive_fetch();
  void cancel_fetches();
  void discard_pages();

  BufferReplay buffers_;
  std::optional<wal::Decoder> decoder_;
  WalPoller wal_poller_;
  RoutePreferences route_preferences_{};
  PageServerClient pageservers_{route_preferences_};
  uint64_t spec_version_ = 0;
  std::string hot_pages_;
  TimePoint plan_check_time_;
  std::deque<Fetch> queued_fetches_;
  /// These read at the decoder's position, which therefore stays while there are any.
  std::deque<Fetch> running_fetches_;
  TimePoint fetch_deadline_;
};

}  // namespace baton::compute
