#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "consensus/term_check.h"
#include "proxy/poller.h"
#include "rpc/channel.h"
#include "runtime/metrics.h"

namespace baton::proxy {

/// Drives one relay loop's TermCheck over that loop's own connections to the keepers, so that no reply
/// waits for another thread.
class KeeperStreams final : private consensus::TermCheck::Output {
 public:
  using ProgressHandler = std::function<void(const consensus::TermCheck::Primary&)>;

  /// `now` is the loop's clock reading for the current iteration.
  KeeperStreams(Poller& poller, const TimePoint& now, rpc::Credential credential,
                ProgressHandler handle_progress);

  [[nodiscard]] consensus::TermCheck& get_term_check() { return term_check_; }

  /// Opens new streams and sends the pings that are due. Returns when to call it again.
  TimePoint flush();
  /// Pings every keeper, reconnects failed streams and closes unused ones. Call it periodically, and not
  /// from a Poller::Listener.
  void probe_keepers();

 private:
  struct Stream final : Poller::Listener {
    void handle_events(uint32_t ready_events) override { owner->handle_stream_events(*this, ready_events); }

    KeeperStreams* owner = nullptr;
    std::string keeper_id;
    std::optional<rpc::Channel> channel;
    /// Counted in probes and not in time, so that a pause of this process closes no stream.
    int unanswered_probe_count = 0;
    int unused_probe_count = 0;
    /// Level-triggered, because Channel does not tell whether a read drained the socket.
    uint32_t events = 0;
  };

  void send_watch(const std::string& keeper_id, const proto::WatchLogsRequest& request) override;
  void send_ping(const std::string& keeper_id, const proto::Ping& ping) override;
  void report_progress(const consensus::TermCheck::Primary& primary) override { handle_progress_(primary); }

  void open_stream(Stream& stream);
  void close_stream(Stream& stream, const Status& reason);
  void handle_stream_events(Stream& stream, uint32_t events);
  Status flush_stream(Stream& stream);
  Status receive_frames(Stream& stream);

  Poller& poller_;
  const TimePoint& now_;
  rpc::Credential credential_;
  ProgressHandler handle_progress_;
  consensus::TermCheck term_check_{*this};
  std::map<std::string, Stream> streams_;
  std::vector<Stream*> new_streams_;
  std::vector<Stream*> unflushed_streams_;
  uint64_t unreported_ping_count_ = 0;
  uint64_t unreported_position_count_ = 0;
  prometheus::Counter& ping_counter_ =
      metrics::get_counter("baton_proxy_pings_total", "Pings sent to keepers.");
  prometheus::Counter& position_counter_ = metrics::get_counter(
      "baton_proxy_keeper_positions_total", "Synced WAL positions that keepers reported.");
};

}  // namespace baton::proxy
