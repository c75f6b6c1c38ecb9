#include "log_client/log_watcher.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include "consensus/watch_table.h"
#include "rpc/async_channel_set.h"

namespace baton::log_client {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kReceiveTimeout = 3s;

}  // namespace

struct LogWatcher::Implementation final : std::enable_shared_from_this<Implementation>,
                                          rpc::ChannelSet::Listener {
  Implementation(Executor loop, rpc::Credential credential, ChangeHandler change_handler)
      : executor(std::move(loop)),
        handle_change(std::move(change_handler)),
        channels(rpc::AsyncChannelSet::start(executor, this, std::move(credential), kReceiveTimeout)) {}

  void send_request(const std::string& keeper_id, const proto::WatchLogsRequest& request) {
    const auto [entry, is_new] = indexes.try_emplace(keeper_id, keeper_ids.size());
    if (is_new) keeper_ids.push_back(keeper_id);
    const size_t index = entry->second;
    if (rpc::Channel* channel = channels->find_channel(index)) channel->queue_notification(request);
    // Posted, because the table is being modified.
    asio::post(executor, [self = shared_from_this(), index] { self->update_node(index); });
  }

  /// Keeps a connection for as long as a watched log includes the keeper.
  void update_node(size_t index) const {
    proto::NodeAddress node;
    node.set_id(keeper_ids[index]);
    if (const auto* keeper = table.find_keeper(node.id())) node.set_address(keeper->address);
    channels->set_node(index, &node);
  }

  static Task<> probe_keepers(std::shared_ptr<Implementation> self) {
    for (; !self->is_stopped; co_await sleep_for(kProbeInterval)) {
      for (size_t index = 0; index < self->keeper_ids.size(); ++index) {
        self->update_node(index);
        if (rpc::Channel* channel = self->channels->find_channel(index))
          channel->queue_notification(proto::Ping());
      }
    }
  }

  void handle_connect(size_t index) override {
    if (const auto* keeper = table.find_keeper(keeper_ids[index]))
      channels->find_channel(index)->queue_notification(keeper->make_initial_request());
  }

  void handle_disconnect(size_t index) override {
    for (const TimelineId timeline : table.clear_states(keeper_ids[index])) report_change(timeline);
  }

  Status handle_frame(size_t index, const rpc::Frame& frame, TimePoint /*now*/) override {
    if (!frame.holds<proto::LogState>()) return OkStatus();
    proto::LogState state;
    RETURN_IF_ERROR(frame.parse(state));
    if (table.update_state(keeper_ids[index], state)) report_change(TimelineId(state.timeline()));
    return OkStatus();
  }

  void report_reachability(const proto::NodeAddress& keeper, const Status& status) override {
    spdlog::debug("the watch stream to {}: {}", keeper.id(), status);
  }

  void report_change(TimelineId timeline) const {
    if (!is_stopped && table.find_view(timeline) != nullptr) handle_change(timeline);
  }

  Executor executor;
  ChangeHandler handle_change;
  consensus::WatchTable table{
      [this](const auto& keeper_id, const auto& request) { send_request(keeper_id, request); }};
  std::shared_ptr<rpc::AsyncChannelSet> channels;
  /// By the index in `channels`.
  std::vector<std::string> keeper_ids;
  absl::flat_hash_map<std::string, size_t> indexes;
  bool is_stopped = false;
};

LogWatcher::LogWatcher(Executor executor, rpc::Credential credential, ChangeHandler handle_change)
    : implementation_(std::make_shared<Implementation>(std::move(executor), std::move(credential),
                                                       std::move(handle_change))) {
  spawn(implementation_->executor, Implementation::probe_keepers(implementation_));
}

LogWatcher::~LogWatcher() {
  implementation_->is_stopped = true;
  implementation_->channels->stop();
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

}  // namespace baton::log_client
