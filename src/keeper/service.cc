#include "keeper/service.h"

#include "keeper/cold/cold_logs.h"
#include "keeper/keeper.h"
#include "keeper/node_environment.h"
#include "keeper/recovery/bucket_witness.h"
#include "keeper/serving/tenant_metrics.h"
#include "node/catalog_peers.h"
#include "node/catalog_proof.h"
#include "node/disk_monitor.h"
#include "node/object_storage.h"
#include "node/tenant_exchange.h"
#include "protocol/journal_space.pb.h"
#include "runtime/metrics.h"

namespace baton::keeper {
namespace {

using rpc::Access;
using rpc::Responder;

constexpr Duration kMetricsInterval = 1s;
constexpr Duration kCatalogPollInterval = 500ms;
constexpr Duration kBucketCheckInterval = 5s;
constexpr Duration kBucketRetryInterval = 500ms;
constexpr size_t kWriteProbeBytes = 64 * kKiB;
/// How long a request for a new log waits for a keeper that has just started.
constexpr Duration kCreationWait = 3s;
/// `baton down` stops etcd too, and the next start does not depend on the clean-shutdown marker.
constexpr Duration kShutdownTimeout = 1s;

void set_counter(const std::string& name, const std::string& help, uint64_t value) {
  prometheus::Counter& counter = metrics::get_counter("baton_keeper_" + name + "_total", help);
  counter.Increment(static_cast<double>(value) - counter.Value());
}

void set_gauge(const std::string& name, const std::string& help, auto value) {
  metrics::get_gauge("baton_keeper_" + name, help).Set(static_cast<double>(value));
}

void publish_metrics(const Keeper::Statistics& statistics) {
  set_gauge("logs", "Logs on this keeper.", statistics.log_count);
  set_gauge("recovering_logs", "Logs that are not active yet or lack WAL.", statistics.incomplete_log_count);
  set_gauge("unuploaded_bytes", "WAL that is not in object storage.", statistics.unuploaded_bytes);
  set_gauge("max_quota_usage", "The highest used fraction of a log's quota.", statistics.max_quota_usage);
  set_gauge("journal_bytes", "Size of the journal's files.", statistics.journal_bytes);
  set_gauge("cache_bytes", "Memory that holds recent WAL.", statistics.cache_bytes);
  set_gauge("background_rate_bytes", "Bytes per second that commits leave for uploads and catch-up.",
            statistics.background_rate_bytes);
  set_counter("appended_bytes", "WAL accepted from writers.", statistics.appended_bytes);
  set_counter("dropped_appends", "Appends dropped for lack of space.", statistics.dropped_append_count);
  set_counter("fetched_bytes", "WAL copied from peers.", statistics.fetched_bytes);
  set_counter("journal_syncs", "Journal batches written and synced.", statistics.journal.batch_count);
  set_counter("journal_written_bytes", "Bytes written to the journal.", statistics.journal.written_bytes);
  set_counter("uploaded_bytes", "WAL uploaded by this keeper.", statistics.uploads.uploaded_bytes);
  set_counter("upload_failures", "Uploads that failed.", statistics.uploads.failure_count);
}

template <class Reply>
ReplyHandler<Reply> make_reply_handler(const Responder& responder) {
  return [responder](const StatusOr<Reply>& reply) { responder.reply(reply); };
}

/// Connects a Keeper to the node's RPC router, catalog and timers, all on the main event loop.
class KeeperService : public node::Service {
 public:
  explicit KeeperService(Options options) : options_(std::move(options)) {}

  Status start(node::Node& node) override {
    if (node.object_store == nullptr)
      return make_error(StatusCode::kInvalidArgument, "a keeper needs object storage");
    node_ = &node;
    options_.keeper_id = node.get_id();
    environment_ = std::make_unique<NodeEnvironment>(
        node, [this](TimelineId timeline) { return cold_logs_->is_cold(timeline); });
    keeper_ = std::make_unique<Keeper>(options_, *environment_);
    cold_logs_ = std::make_unique<ColdLogs>(node, *keeper_);
    RETURN_IF_ERROR(
        add_context(keeper_->start(), "cannot open the journal in " + node.data_directory.string()));
    RETURN_IF_ERROR(cold_logs_->start());
    ASSIGN_OR_RETURN(const uint64_t free_bytes, environment_->get_storage().get_free_bytes());
    node.record.set_capacity_bytes(options_.disk_quota_bytes != 0
                                       ? options_.disk_quota_bytes
                                       : free_bytes + keeper_->get_statistics().journal_bytes);
    add_request_handlers();
    add_stream_handlers(*node.router);
    node.catalog->add_tenant_listener([this](catalog::TenantPtr previous, catalog::TenantPtr current) {
      asio::post(node_->executor, [this, previous, current] { apply_tenant_change(previous, current); });
    });
    node::add_tenant_exchange_handler(node);
    node::add_corroboration_handler(node);
    disk_monitor_.emplace(node);
    spawn(node.executor, run_ticks());
    spawn(node.executor, poll_peer_catalogs());
    spawn(node.executor, monitor_bucket());
    return OkStatus();
  }

  [[nodiscard]] bool is_recovering() const override { return keeper_->is_recovering(); }
  [[nodiscard]] Status check_health() const override {
    RETURN_IF_ERROR(keeper_->check_health());
    return disk_monitor_->check_health();
  }

  void collect_metrics(metrics::Snapshot& snapshot) const override {
    collect_tenant_metrics(*keeper_, *node_->catalog, snapshot);
  }

  void collect_waits(std::vector<Wait>& waits) const override {
    keeper_->collect_waits(waits);
    cold_logs_->collect_waits(waits);
  }

  Task<> stop() override {
    auto stopped = std::make_shared<AsyncCondition>(node_->executor);
    keeper_->stop([this, stopped] {
      is_stopped_ = true;
      stopped->notify_all();
    });
    co_await stopped->wait_until([this] { return is_stopped_; }, Clock::now() + kShutdownTimeout);
    if (!is_stopped_) spdlog::warn("cannot record a clean shutdown within {} s", kShutdownTimeout / 1s);
  }

 private:
  /// Returns the error with which a cold log refuses `request`.
  Status check_admission(const auto& /*request*/) { return OkStatus(); }
  Status check_admission(const proto::VoteRequest& request) {
    return cold_logs_->check_warm(TimelineId(request.timeline()));
  }
  Status check_admission(const proto::ReadWalRequest& request) { return cold_logs_->check_readable(request); }
  Status check_admission(const proto::UploadLogRequest& request) {
    return cold_logs_->check_compared(TimelineId(request.timeline()));
  }

  template <Access kAccess = Access::kCluster, class Request, class Reply>
  void add_handler(void (Keeper::*method)(const Request&, ReplyHandler<Reply>)) {
    node_->router->add_handler<Request, kAccess>(
        [this, method](const Responder& responder, Request&& request, std::string_view) {
          if (const Status status = check_admission(request); !status.ok()) return responder.fail(status);
          (*keeper_.*method)(request, make_reply_handler<Reply>(responder));
        });
  }

  template <Access kAccess = Access::kCluster, class Request, class Reply>
  void add_handler(void (Keeper::*method)(const Request&, PayloadReplyHandler<Reply>)) {
    node_->router->add_handler<Request, kAccess>(
        [this, method](const Responder& responder, Request&& request, std::string_view) {
          if (const Status status = check_admission(request); !status.ok()) return responder.fail(status);
          (*keeper_.*method)(request, [responder](const StatusOr<Reply>& reply, std::string_view payload) {
            reply.ok() ? responder.reply(*reply, {payload}) : responder.fail(reply.status());
          });
        });
  }

  template <Access kAccess = Access::kCluster, class Message>
  void add_handler(void (Keeper::*method)(const Message&)) {
    node_->router->add_handler<Message, kAccess>(
        [this, method](const Responder&, Message&& message, std::string_view) {
          (*keeper_.*method)(message);
        });
  }

  void add_request_handlers() {
    add_handler(&Keeper::handle_set_configuration);
    add_handler(&Keeper::handle_delete_log);
    add_handler<Access::kTimeline>(&Keeper::handle_get_log_state);
    add_handler(&Keeper::handle_list_logs);
    add_handler(&Keeper::handle_upload_log);
    add_handler(&Keeper::handle_vote);
    add_handler(&Keeper::handle_waive_clean_stop);
    add_handler<Access::kTimeline>(&Keeper::handle_read_wal);
    add_handler<Access::kTimeline>(&Keeper::handle_reader_progress);
    add_handler(&Keeper::handle_poll_peer);
    add_handler(&Keeper::handle_fetch_wal);
    add_handler(&Keeper::handle_upload_progress);
    node_->router->add_handler<proto::ConfirmDiskRequest>(
        [this](const Responder& responder, proto::ConfirmDiskRequest&& request, std::string_view) {
          keeper_->handle_confirm_disk(request,
                                       [this, responder](const StatusOr<proto::ConfirmDiskReply>& reply) {
                                         if (reply.ok()) cold_logs_->confirm_disk();
                                         responder.reply(reply);
                                       });
        });
    node_->router->add_handler<proto::ListLogHealthRequest>(
        [this](const Responder& responder, proto::ListLogHealthRequest&& request, std::string_view) {
          responder.reply(list_log_health(*keeper_, TimelineId(request.timeline()), bucket_error_));
        });
    node_->router->add_async_handler<proto::GetJournalSpaceRequest>(
        [this](const proto::GetJournalSpaceRequest& request) {
          return measure_journal_space(request.checks_bucket());
        });
    node_->router->add_handler<proto::ListWarmLogsRequest>(
        [this](const Responder& responder, proto::ListWarmLogsRequest&& request, std::string_view) {
          responder.reply(cold_logs_->list_warm_logs(request));
        });
    node_->router->add_async_handler<proto::ReleaseColdWalRequest>(
        [this](const proto::ReleaseColdWalRequest& request) {
          return release_wal(TimelineId(request.timeline()));
        });
    node_->router->add_handler<proto::CreateLogRequest>(
        [this](const Responder& responder, proto::CreateLogRequest&& request, std::string_view) {
          spawn(node_->executor, create_log(responder, std::move(request)));
        });
  }

  void add_stream_handlers(rpc::Router& router) {
    router.add_handler<proto::WatchLogsRequest>(
        [this](const Responder& responder, proto::WatchLogsRequest&& request, std::string_view) {
          keeper_->handle_watch_logs(get_connection_id(responder), request);
        });
    router.add_handler<proto::Ping>([this](const Responder& responder, proto::Ping&& ping, std::string_view) {
      keeper_->handle_ping(get_connection_id(responder), ping);
    });
    router.add_handler<proto::AttachRequest, Access::kTimeline>(
        [this](const Responder& responder, proto::AttachRequest&& request, std::string_view) {
          const bool is_cluster_node = responder.get_connection()->get_peer_timeline() == TimelineId();
          keeper_->handle_attach(get_connection_id(responder), is_cluster_node, request,
                                 make_reply_handler<proto::LogState>(responder));
          apply_catalog_record(request.timeline());
        });
    router.add_handler<proto::Append, Access::kTimeline>(
        [this](const Responder& responder, proto::Append&& append, std::string_view wal) {
          keeper_->handle_append(get_connection_id(responder), append, wal);
        });
  }

  ConnectionId get_connection_id(const Responder& responder) {
    return environment_->register_connection(responder.get_connection(),
                                             [this](ConnectionId id) { keeper_->handle_disconnect(id); });
  }

  Task<> create_log(Responder responder, proto::CreateLogRequest request) {
    const TimePoint deadline = Clock::now() + kCreationWait;
    while (request.is_new() && !keeper_->can_create_logs() && Clock::now() < deadline)
      co_await sleep_for(10ms);
    keeper_->handle_create_log(
        request, [this, responder, is_new = request.is_new()](const StatusOr<proto::LogState>& state) {
          if (is_new && state.ok() && state->term() == 0)
            cold_logs_->add_new_log(TimelineId(state->timeline()));
          responder.reply(state);
        });
  }

  Task<StatusOr<proto::Empty>> release_wal(TimelineId timeline) {
    CO_RETURN_IF_ERROR(co_await cold_logs_->release_wal(timeline));
    co_return proto::Empty();
  }

  /// Sets the quota of a log that was created after its catalog record last changed.
  void apply_catalog_record(uint64_t timeline) {
    if (const auto tenant = node_->catalog->find_tenant(TimelineId(timeline)))
      keeper_->handle_tenant(*tenant);
  }

  void apply_tenant_change(const catalog::TenantPtr& previous, const catalog::TenantPtr& current) {
    if (current != nullptr) return keeper_->handle_tenant(*current);
    // The controller finishes a deletion without a keeper that it cannot reach. A retained history is
    // uploaded first.
    if (previous->state() == proto::TenantRecord::DELETING && !previous->has_history_end() &&
        keeper_->find_log(TimelineId(previous->timeline())) != nullptr) {
      proto::DeleteLogRequest request;
      request.set_timeline(previous->timeline());
      keeper_->handle_delete_log(request, [](const StatusOr<proto::Empty>&) {});
    }
  }

  /// Only the catalog lets this keeper join a log whose creation it missed, also while etcd is unreachable.
  Task<> poll_peer_catalogs() {
    while (true) {
      co_await sleep_for(kCatalogPollInterval);
      co_await node::adopt_later_catalog(node_);
    }
  }

  /// A log with little WAL uploads only once in over a minute, which would delay the report of an outage.
  Task<> monitor_bucket() {
    while (true) {
      co_await sleep_for(bucket_error_.ok() ? kBucketCheckInterval : kBucketRetryInterval);
      if (bucket_error_.ok() && keeper_->get_statistics().unuploaded_bytes == 0) continue;
      bucket_error_ = co_await run_blocking(bucket_thread_.get_executor(), [this] {
        return read_bucket_record(*node_->object_store, options_.keeper_id).status();
      });
    }
  }

  /// A bucket that is full or read-only still serves reads. Concurrent requests share one write.
  Status probe_bucket_writes(TimePoint request_time) {
    if (write_probe_end_time_ < request_time) {
      write_probe_status_ =
          node_->object_store->put(fmt::format("{}writes/{}", node::kCheckKeyPrefix, options_.keeper_id),
                                   std::string(kWriteProbeBytes, 'x'));
      write_probe_end_time_ = Clock::now();
    }
    return write_probe_status_;
  }

  Task<StatusOr<proto::JournalSpace>> measure_journal_space(bool checks_bucket) {
    if (checks_bucket) {
      const TimePoint request_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await run_blocking(bucket_thread_.get_executor(),
                                               [&] { return probe_bucket_writes(request_time); }));
    }
    const Keeper::Statistics statistics = keeper_->get_statistics();
    proto::JournalSpace space;
    space.set_available_bytes(statistics.available_bytes);
    space.set_are_uploads_stalled(statistics.has_upload_error || !bucket_error_.ok());
    co_return space;
  }

  Task<> run_ticks() {
    for (TimePoint next_metrics_time;; co_await sleep_for(kTickInterval)) {
      keeper_->tick();
      if (Clock::now() < next_metrics_time) continue;
      next_metrics_time = Clock::now() + kMetricsInterval;
      publish_metrics(keeper_->get_statistics());
    }
  }

  Options options_;
  node::Node* node_ = nullptr;
  std::unique_ptr<NodeEnvironment> environment_;
  std::unique_ptr<Keeper> keeper_;
  std::optional<node::DiskMonitor> disk_monitor_;
  std::unique_ptr<ColdLogs> cold_logs_;
  /// These two belong to bucket_thread_.
  TimePoint write_probe_end_time_;
  Status write_probe_status_;
  asio::thread_pool bucket_thread_{1};
  Status bucket_error_;
  bool is_stopped_ = false;
};

}  // namespace

std::unique_ptr<node::Service> make_service(Settings& settings) {
  return std::make_unique<KeeperService>(read_options(settings));
}

}  // namespace baton::keeper
