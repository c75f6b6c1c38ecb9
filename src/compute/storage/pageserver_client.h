#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/compute.pb.h"
#include "protocol/pageserver.pb.h"
#include "rpc/channel.h"

namespace baton::compute {

/// What the processes of a compute have learned about page servers. Zeroed memory is the initial state.
struct RoutePreferences {
  struct Shard {
    /// The address hash of the server that last won against the preferred one.
    std::atomic<uint64_t> server_hash;
    std::atomic<int64_t> next_probe_time_ms;
  };
  /// Indexed by shard index modulo the size.
  std::array<Shard, 256> shards;
  std::atomic<uint64_t> failover_count;
};

/// One process's connections to page servers. Calls no PostgreSQL function.
///
/// A call goes to the shard's preferred server. If that fails, or is silent for 100 ms while the call is
/// awaited, the call also goes to the next server, and the first reply wins. The winner becomes the preferred
/// server of all processes, so a frozen or lagging server delays only the calls that are already waiting.
/// Every few seconds one call probes a server that ranks higher in the route.
///
/// A server has one thread per connection, which rebuilds pages more slowly than a scan consumes them. Large
/// prefetches therefore alternate between two connections.
class PageServerClient {
 public:
  using Clock = std::chrono::steady_clock;
  /// Never reused, so the reply to an abandoned call cannot answer a later one.
  using CallId = uint64_t;
  using Request =
      std::variant<proto::GetPagesRequest, proto::GetRelationSizeRequest, proto::GetDatabaseSizeRequest>;

  enum class CallState {
    kPending,
    kSucceeded,
    /// Every server returned an error that a retry does not resolve.
    kFailed,
    /// The call was erased.
    kUnknown,
  };

  struct Reply {
    std::string message;
    std::string_view payload;
  };

  explicit PageServerClient(RoutePreferences& preferences) : preferences_(preferences) {}

  /// Adopts the timeline, credential and routes of `spec`. Erases all calls and closes all connections.
  void configure(const proto::ComputeSpec& spec);
  [[nodiscard]] uint32_t get_shard_count() const { return routes_.size(); }

  /// Sends `request`, completed with the timeline and shard, without blocking.
  CallId start_call(uint32_t shard_index, Request request);
  /// Receives replies, retries and hedges the call `id`. Blocks for at most 50 ms; a signal ends the wait.
  CallState advance_call(CallId id);
  void erase_call(CallId id) { calls_.erase(id); }

  /// Requires kSucceeded. The payload of a GetPagesRequest has the right size, and is valid until the next
  /// call of a non-const function.
  [[nodiscard]] const Reply& get_reply(CallId id) const { return *calls_.at(id).reply; }
  /// Whether the call `id` exists, and a server has refused it because its LSN is below the retained history.
  [[nodiscard]] bool is_history_expired(CallId id) const;
  /// Returns the state of each server that the existing call `id` has tried.
  [[nodiscard]] std::string describe_attempts(CallId id) const;

 private:
  struct Server {
    std::string name;
    std::string address;
    uint64_t address_hash = 0;
    /// See Channel::connect.
    size_t address_index = 0;
    std::array<std::optional<rpc::Channel>, 2> channels;
  };
  using Route = std::vector<Server*>;

  /// A call's latest request to one server.
  struct Attempt {
    Server* server = nullptr;
    bool is_outstanding = false;
    bool is_error_permanent = false;
    Status error;
  };

  struct Call {
    uint32_t shard_index = 0;
    uint32_t channel_index = 0;
    Request request;
    absl::InlinedVector<Attempt, 2> attempts;
    /// Unset until the call is awaited.
    std::optional<Clock::time_point> next_attempt_time;
    Clock::duration hedge_delay{};
    bool is_probe = false;
    std::optional<Reply> reply;
    /// The channel whose input buffer holds the reply's payload, or null once that is in `payload_copy`.
    const rpc::Channel* payload_channel = nullptr;
    std::string payload_copy;

    Attempt* find_attempt(const Server* server);
    [[nodiscard]] bool has_outstanding_attempt() const;
  };

  RoutePreferences::Shard& get_preference(uint32_t shard_index);
  size_t get_preferred_rank(uint32_t shard_index);
  Server* claim_probe(uint32_t shard_index);
  CallState get_state(const Call& call) const;

  void send_due_attempts(CallId id, Call& call, Clock::time_point now);
  void send_attempt(CallId id, Call& call, Server& server, const Request& request);
  Status send_request(CallId id, Server& server, uint32_t channel_index, const Request& request);
  void poll_servers(const Call& call, Clock::duration timeout);
  void copy_payloads(const rpc::Channel& channel);
  Status receive_replies(Server& server, rpc::Channel& channel);
  void handle_reply(Server& server, const rpc::Channel& channel, Call& call, const rpc::Frame& frame);
  void close_connection(Server& server, const Status& error);

  RoutePreferences& preferences_;
  rpc::Credential credential_;
  /// Keyed by address.
  std::map<std::string, Server> servers_;
  std::vector<Route> routes_;
  std::map<CallId, Call> calls_;
  CallId next_call_id_ = 1;
  uint32_t large_prefetch_count_ = 0;
};

}  // namespace baton::compute
