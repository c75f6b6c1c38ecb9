#pragma once

#include <optional>
#include <vector>

#include "protocol/common.pb.h"
#include "rpc/channel.h"

namespace baton::compute {

/// Keeps one connection open to each of a set of keepers, for a process with its own event loop. The
/// loop calls connect_keepers, queues frames, then calls flush_all and poll.
class KeeperConnections {
 public:
  class Listener {
   public:
    /// Frames can be queued from now on; the connection need not be established yet.
    virtual void handle_connect(size_t index) = 0;
    virtual void handle_disconnect(size_t index) = 0;
    /// An error closes the connection.
    virtual Status handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) = 0;

   protected:
    ~Listener() = default;
  };

  /// A connection on which nothing arrives for `receive_timeout` is replaced.
  KeeperConnections(Listener* listener, Duration receive_timeout);

  /// Assigns `node` to `index`, or nothing if it is null. A changed address closes the connection.
  void set_keeper(size_t index, const proto::NodeAddress* node);
  /// Makes poll return whenever `descriptor` is signaled. The descriptor is never read.
  void add_wake_source(int descriptor);

  [[nodiscard]] size_t get_keeper_count() const { return keepers_.size(); }
  /// Returns the keeper's channel, or null if there is none or its output buffer is full.
  [[nodiscard]] rpc::Channel* find_writable_channel(size_t index);
  /// Is readable whenever poll has work.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }

  /// Starts the connection attempts that are due. Returns the time of the next one.
  TimePoint connect_keepers(TimePoint now);
  void flush_all();
  /// Waits up to `timeout` for an event and passes received frames to the listener.
  void poll(Duration timeout);

 private:
  struct Keeper {
    proto::NodeAddress node;
    std::optional<rpc::Channel> channel;
    bool is_watching_output = false;
    bool is_failure_logged = false;
    TimePoint connect_time;
    TimePoint receive_time;
  };

  void open_connection(size_t index, TimePoint now);
  void close_connection(size_t index, const Status& reason);
  Status receive_frames(size_t index, TimePoint now);
  void watch_descriptor(int operation, int descriptor, uint32_t events, uint64_t tag);

  Listener* listener_;
  Duration receive_timeout_;
  FileDescriptor epoll_;
  std::vector<Keeper> keepers_;
};

}  // namespace baton::compute
