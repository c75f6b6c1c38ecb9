#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/common.pb.h"
#include "rpc/channel.h"

namespace baton::rpc {

/// Keeps one connection open to each of a set of nodes, for a process with its own event loop. The
/// loop calls connect_nodes, queues frames, then calls flush_all and poll.
class ChannelSet {
 public:
  class Listener {
   public:
    /// Frames can be queued from now on; the connection need not be established yet.
    virtual void handle_connect(size_t index) = 0;
    virtual void handle_disconnect(size_t index) = 0;
    /// An error closes the connection.
    virtual Status handle_frame(size_t index, const Frame& frame, TimePoint now) = 0;
    /// Called at the first failure of an outage, and with OK at the first frame after it.
    virtual void report_reachability(const proto::NodeAddress& node, const Status& status) = 0;

   protected:
    ~Listener() = default;
  };

  /// A connection on which nothing arrives for `receive_timeout` is replaced. A pause of this process does
  /// not count.
  ChannelSet(Listener* listener, std::function<Credential()> get_credential, Duration receive_timeout);

  /// Assigns `node` to `index`, or nothing if it is null. A changed address closes the connection.
  void set_node(size_t index, const proto::NodeAddress* node);
  /// Makes poll return whenever `descriptor` is signaled. The descriptor is never read.
  void add_wake_source(int descriptor);

  [[nodiscard]] size_t get_node_count() const { return peers_.size(); }
  /// Returns null without a connection.
  [[nodiscard]] Channel* find_channel(size_t index);
  /// Also returns null if the channel's output buffer is full.
  [[nodiscard]] Channel* find_writable_channel(size_t index);
  /// Is readable whenever poll has work.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

  /// Starts the connection attempts that are due. Returns the time of the next one.
  TimePoint connect_nodes(TimePoint now);
  /// Returns false if that closed a connection.
  bool flush_all();
  /// Waits up to `timeout` for an event and passes received frames to the listener.
  void poll(Duration timeout);

 private:
  struct Peer {
    proto::NodeAddress node;
    std::optional<Channel> channel;
    bool is_watching_output = false;
    bool is_failure_reported = false;
    size_t address_index = 0;
    TimePoint connect_time;
    Duration silence_time{};
  };

  void open_connection(size_t index, TimePoint now);
  void close_connection(size_t index, const Status& reason);
  Status receive_frames(size_t index, TimePoint now);
  Status watch_descriptor(int operation, int descriptor, uint32_t events, uint64_t tag);

  Listener* listener_;
  std::function<Credential()> get_credential_;
  Duration receive_timeout_;
  TimePoint poll_time_ = Clock::now();
  FileDescriptor epoll_;
  std::vector<Peer> peers_;
};

}  // namespace baton::rpc
