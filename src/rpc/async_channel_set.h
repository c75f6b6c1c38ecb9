#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>
#include <vector>

#include "rpc/channel_set.h"
#include "runtime/async.h"

namespace baton::rpc {

/// Runs a ChannelSet on an Asio event loop, and resolves host names for it without blocking. The listener is
/// never called from inside one of these methods, and may call all of them.
class AsyncChannelSet final : public std::enable_shared_from_this<AsyncChannelSet>,
                              private ChannelSet::Listener {
 public:
  /// `listener` must be valid until stop().
  static std::shared_ptr<AsyncChannelSet> start(const Executor& executor, ChannelSet::Listener* listener,
                                                Credential credential, Duration receive_timeout);
  /// Ends the calls of the listener, and closes the connections after `close_delay`.
  void stop(Duration close_delay = {});

  /// As in ChannelSet, but takes effect in a later iteration of the event loop.
  void set_node(size_t index, const proto::NodeAddress* node);
  /// Returns null without a connection. Frames that the caller queues are sent in a later iteration.
  [[nodiscard]] Channel* find_channel(size_t index);

  AsyncChannelSet(const Executor& executor, ChannelSet::Listener* listener, Credential credential,
                  Duration receive_timeout);

 private:
  struct Peer {
    proto::NodeAddress node;
    /// Whether `node` has changed since channels_ got its numeric address.
    bool has_changed = false;
    /// When the address is resolved again if the node is unreachable; TimePoint::max() during a resolution.
    TimePoint resolve_time;
  };

  static Task<> run_loop(std::shared_ptr<AsyncChannelSet> self);
  static Task<> resolve_peer(std::shared_ptr<AsyncChannelSet> self, size_t index);
  void update_peers(TimePoint now);
  void watch_descriptor();
  void schedule_iteration();

  void handle_connect(size_t index) override;
  void handle_disconnect(size_t index) override;
  Status handle_frame(size_t index, const Frame& frame, TimePoint now) override;
  void report_reachability(const proto::NodeAddress& node, const Status& status) override;

  /// Null after stop().
  ChannelSet::Listener* listener_;
  ChannelSet channels_;
  /// A duplicate of the descriptor of channels_.
  asio::posix::stream_descriptor descriptor_;
  AsyncCondition scheduled_;
  std::vector<Peer> peers_;
  bool is_scheduled_ = false;
  bool is_descriptor_watched_ = false;
  TimePoint close_time_ = TimePoint::max();
};

}  // namespace baton::rpc
