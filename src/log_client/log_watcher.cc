#include "log_client/log_watcher.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "consensus/watch_table.h"
#include "rpc/reconnection.h"
#include "rpc/router.h"

namespace baton::log_client {
namespace {

constexpr Duration kProbeInterval = 500ms;
/// Counted in probes and not in time, so that a pause of this process closes no stream.
constexpr int kMaxUnansweredProbeCount = 6;

}  // namespace

struct LogWatcher::Implementation : std::enable_shared_from_this<Implementation> {
  Implementation(Executor loop, rpc::Credential keeper_credential, ChangeHandler change_handler)
      : executor(std::move(loop)),
        credential(std::move(keeper_credential)),
        handle_change(std::move(change_handler)) {}

  void send_request(const std::string& keeper_id, const proto::WatchLogsRequest& request) {
    const auto [stream, is_new] = streams.try_emplace(keeper_id);
    if (is_new) {
      // Posted, because spawn may start the task inline while the table is being modified.
      asio::post(executor, [self = shared_from_this(), keeper_id] {
        spawn(self->executor, maintain_stream(self, keeper_id));
      });
    } else if (stream->second != nullptr) {
      stream->second->send(request);
    }
  }

  bool is_needed(const std::string& keeper_id) const {
    return !is_stopped && table.find_keeper(keeper_id) != nullptr;
  }

  static std::shared_ptr<rpc::Router> make_router(const std::shared_ptr<Implementation>& self,
                                                  const std::string& keeper_id) {
    auto router = std::make_shared<rpc::Router>();
    router->add_handler<proto::LogState>(
        [self, keeper_id](const rpc::Responder& responder, proto::LogState&& state, std::string_view) {
          // The next stream uses the address of the latest configuration.
          if (state.keeper_id() != keeper_id) {
            return responder.get_connection()->close(
                make_error(StatusCode::kUnavailable, "its address belongs to {}", state.keeper_id()));
          }
          if (self->table.update_state(keeper_id, state)) self->report_change(TimelineId(state.timeline()));
        });
    router->add_handler<proto::Pong>(
        [self, keeper_id](const rpc::Responder&, proto::Pong&& pong, std::string_view) {
          self->confirmation_times[keeper_id] = TimePoint(TimePoint::duration(pong.id()));
        });
    return router;
  }

  void report_change(TimelineId timeline) const {
    if (!is_stopped && table.find_view(timeline) != nullptr) {
      handle_change(timeline);
    }
  }

  /// Reconnects for as long as a watched log includes the keeper.
  static Task<> maintain_stream(std::shared_ptr<Implementation> self, std::string keeper_id) {
    const auto find_address = [&] {
      return self->is_needed(keeper_id) ? std::optional(self->table.find_keeper(keeper_id)->address)
                                        : std::nullopt;
    };
    co_await rpc::maintain_connection(find_address, self->credential, make_router(self, keeper_id),
                                      std::bind_front(&Implementation::run_stream, self, keeper_id));
    self->streams.erase(keeper_id);
  }

  Task<> run_stream(std::string keeper_id, rpc::ConnectionPtr connection) {
    const auto closed = std::make_shared<AsyncCondition>(executor);
    connection->add_close_handler([closed, keeper_id](const Status& reason) {
      if (!absl::IsCancelled(reason)) spdlog::debug("the watch stream to {} closed: {}", keeper_id, reason);
      closed->notify_all();
    });
    streams[keeper_id] = connection;
    connection->send(table.find_keeper(keeper_id)->make_initial_request());

    int unanswered_probe_count = 0;
    while (connection->is_open() && is_needed(keeper_id)) {
      const uint64_t frame_count = connection->get_received_frame_count();
      proto::Ping ping;
      ping.set_id(Clock::now().time_since_epoch().count());
      connection->send(ping);
      co_await closed->wait(Clock::now() + kProbeInterval);
      unanswered_probe_count =
          connection->get_received_frame_count() == frame_count ? unanswered_probe_count + 1 : 0;
      if (unanswered_probe_count == kMaxUnansweredProbeCount) {
        connection->close(absl::DeadlineExceededError("the keeper does not answer pings"));
      }
    }
    if (connection->is_open()) connection->close(absl::CancelledError("no watched log includes the keeper"));
    streams[keeper_id] = nullptr;
    for (const TimelineId timeline : table.clear_states(keeper_id)) report_change(timeline);
  }

  Executor executor;
  rpc::Credential credential;
  ChangeHandler handle_change;
  consensus::WatchTable table{
      [this](const auto& keeper_id, const auto& request) { send_request(keeper_id, request); }};
  /// Has an entry while maintain_stream runs for the keeper; the entry is null between connections.
  absl::flat_hash_map<std::string, rpc::ConnectionPtr> streams;
  absl::flat_hash_map<std::string, TimePoint> confirmation_times;
  bool is_stopped = false;
};

LogWatcher::LogWatcher(Executor executor, rpc::Credential credential, ChangeHandler handle_change)
    : implementation_(std::make_shared<Implementation>(std::move(executor), std::move(credential),
                                                       std::move(handle_change))) {}

LogWatcher::~LogWatcher() {
  implementation_->is_stopped = true;
  // Each connection's router refers to the implementation.
  implementation_->streams.clear();
}

void LogWatcher::watch(TimelineId timeline, const proto::Configuration& configuration) {
  if (!implementation_->table.watch(timeline, configuration)) return;
  asio::post(implementation_->executor,
             [self = implementation_, timeline] { self->report_change(timeline); });
}

void LogWatcher::unwatch(TimelineId timeline) { implementation_->table.unwatch(timeline); }

const consensus::QuorumView* LogWatcher::find_view(TimelineId timeline) const {
  return implementation_->table.find_view(timeline);
}

TimePoint LogWatcher::get_confirmation_time(const std::string& keeper_id) const {
  const auto time = implementation_->confirmation_times.find(keeper_id);
  return time == implementation_->confirmation_times.end() ? TimePoint() : time->second;
}

}  // namespace baton::log_client
