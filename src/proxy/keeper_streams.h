#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "consensus/term_check.h"
#include "proxy/poller.h"
#include "rpc/channel_set.h"
#include "runtime/metrics.h"

namespace baton::proxy {

/// Drives one relay loop's TermCheck over that loop's own connections to the keepers, so that no reply
/// waits for another thread.
class KeeperStreams final : private consensus::TermCheck::Output,
                            private rpc::ChannelSet::Listener,
                            private Poller::Listener {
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
  struct Stream {
    std::string keeper_id;
    /// When a watched log last included the keeper.
    TimePoint use_time;
  };

  void send_watch(const std::string& keeper_id, const proto::WatchLogsRequest& request) override;
  void send_ping(const std::string& keeper_id, const proto::Ping& ping) override;
  void report_progress(const consensus::TermCheck::Primary& primary) override { handle_progress_(primary); }

  void handle_connect(size_t index) override { term_check_.handle_connect(streams_[index].keeper_id); }
  void handle_disconnect(size_t index) override { term_check_.handle_disconnect(streams_[index].keeper_id); }
  Status handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) override;
  void report_reachability(const proto::NodeAddress& keeper, const Status& status) override;
  void handle_events(uint32_t /*events*/) override { channels_.poll(Duration::zero()); }

  void update_keepers();

  const TimePoint& now_;
  ProgressHandler handle_progress_;
  consensus::TermCheck term_check_{*this};
  rpc::ChannelSet channels_;
  /// By the index in channels_.
  std::deque<Stream> streams_;
  std::map<std::string, size_t> indexes_;
  TimePoint next_probe_time_;
  bool has_new_keeper_ = false;
  uint64_t unreported_ping_count_ = 0;
  uint64_t unreported_position_count_ = 0;
  prometheus::Counter& ping_counter_ =
      metrics::get_counter("baton_proxy_pings_total", "Pings sent to keepers.");
  prometheus::Counter& position_counter_ = metrics::get_counter(
      "baton_proxy_keeper_positions_total", "Synced WAL positions that keepers reported.");
};

}  // namespace baton::proxy
