#include "keeper/node_environment.h"

#include <boost/asio/use_future.hpp>
#include <cstdlib>

#include "common/crypto.h"
#include "keeper/store/uploader.h"
#include "node/catalog_peers.h"

namespace baton::keeper {
namespace {

constexpr Duration kConnectTimeout = 1s;
/// The uploads of all logs share a failed check of the bucket for this long.
constexpr Duration kBucketRetryDelay = 400ms;
constexpr Duration kMaxBucketRetryDelay = 10s;

template <class Reply, class Request>
Task<> call_peer(rpc::Client* client, std::string address, Request request, Duration timeout,
                 PayloadReplyHandler<Reply> handler) {
  auto response = co_await client->call_with_payload<Reply>(std::move(address), std::move(request), timeout);
  response.ok() ? handler(std::move(response->message), response->payload) : handler(response.status(), {});
}

Task<> notify_peer(rpc::Client* client, std::string address, proto::UploadProgress progress) {
  const auto connection = co_await client->get_connection(std::move(address), kConnectTimeout);
  if (connection.ok()) (*connection)->send(progress);
}

[[noreturn]] void exit_process(std::string_view reason, const Status& error) {
  spdlog::critical("{}, so this keeper exits: {}", reason, error);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

NodeEnvironment::NodeEnvironment(node::Node& node, std::function<bool(TimelineId)> is_log_cold)
    : node_(node),
      is_log_cold_(std::move(is_log_cold)),
      storage_(node.data_directory),
      local_witness_(node.data_directory),
      control_plane_(node.etcd, node.catalog, node.get_id()),
      marker_watch_(node.etcd, make_witness_key(node.get_id())) {
  thread_pools_.emplace(WorkKind::kJournalWrite, 1);
  thread_pools_.emplace(WorkKind::kSegmentFile, 1);
  thread_pools_.emplace(WorkKind::kJournalRead, 4);
  thread_pools_.emplace(WorkKind::kUpload, Uploader::kMaxConcurrentUploads);
  thread_pools_.emplace(WorkKind::kArchiveRead, 4);
  thread_pools_.emplace(WorkKind::kControlPlane, 1);
  asio::post(thread_pools_.at(WorkKind::kJournalWrite),
             [] { pthread_setname_np(pthread_self(), "keeper-journal"); });
  spawn(node.executor, check_bucket_in_advance());
}

ConnectionId NodeEnvironment::register_connection(const rpc::ConnectionPtr& connection,
                                                  const std::function<void(ConnectionId)>& handle_close) {
  const auto [position, is_new] = connection_ids_.try_emplace(connection.get(), last_connection_id_ + 1);
  if (!is_new) return position->second;
  const ConnectionId id = ++last_connection_id_;
  connections_.emplace(id, connection);
  connection->add_close_handler([this, id, handle_close](const Status&) {
    connection_ids_.erase(connections_.extract(id).mapped().get());
    handle_close(id);
  });
  return id;
}

uint64_t NodeEnvironment::generate_random_id() { return baton::generate_random_id(); }

Status NodeEnvironment::check_bucket(TimelineId timeline, bool is_requested) {
  RETURN_IF_ERROR(check_bucket_has_shards(timeline));
  if (is_bucket_shared_) return OkStatus();
  ASSIGN_OR_RETURN(const node::BucketAgreement agreement, probe_bucket());
  // A recovery needs the WAL of a tenant's last keeper.
  if (agreement != node::BucketAgreement::kPageServer || is_requested) return OkStatus();
  return absl::UnavailableError("no other keeper has confirmed that it has this node's bucket");
}

Status NodeEnvironment::check_bucket_has_shards(TimelineId timeline) {
  if (has_found_shards_) return OkStatus();
  // The shards of any timeline identify the bucket, and a log need not have shards of its own.
  std::vector<TimelineId> timelines = {timeline};
  if (const auto tenants = node_.catalog->list_tenants(); !tenants.empty())
    timelines.emplace_back(tenants[generate_random_id() % tenants.size()]->timeline());
  for (const TimelineId candidate : timelines) {
    ASSIGN_OR_RETURN(const auto objects,
                     node_.object_store->list(fmt::format("{}/shard-", candidate), {}, 1));
    if (objects.empty()) continue;
    has_found_shards_ = true;
    return OkStatus();
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the bucket has no shard of timeline {}: this keeper's object_store settings must name "
                    "the page servers' bucket",
                    timeline);
}

/// A keeper may first have to upload when the page servers are down, and the nodes that start later may have
/// another bucket than those that have answered.
Task<> NodeEnvironment::check_bucket_in_advance() {
  const Executor executor = thread_pools_.at(WorkKind::kUpload).get_executor();
  for (Duration delay = kBucketRetryDelay;; delay = std::min(2 * delay, kMaxBucketRetryDelay)) {
    co_await sleep_for(delay);
    const auto agreement = co_await run_blocking(executor, [this] { return probe_bucket(); });
    if (agreement.ok() && *agreement == node::BucketAgreement::kMajority) co_return;
  }
}

StatusOr<node::BucketAgreement> NodeEnvironment::probe_bucket() {
  const std::lock_guard lock(bucket_mutex_);
  if (has_bucket_majority_) return node::BucketAgreement::kMajority;
  if (Clock::now() < bucket_retry_time_) return bucket_error_;
  auto agreement = asio::co_spawn(node_.executor, node::check_shared_bucket(&node_), asio::use_future).get();
  if (agreement.ok()) {
    has_bucket_majority_ = *agreement == node::BucketAgreement::kMajority;
    if (*agreement != node::BucketAgreement::kPageServer) is_bucket_shared_ = true;
  } else {
    if (absl::IsFailedPrecondition(agreement.status())) is_bucket_shared_ = false;
    bucket_error_ = agreement.status();
    bucket_retry_time_ = Clock::now() + kBucketRetryDelay;
  }
  return agreement;
}

void NodeEnvironment::defer(std::function<void()> action) { asio::post(node_.executor, std::move(action)); }

void NodeEnvironment::start_work(WorkKind kind, std::function<void()> work, std::function<void()> finish) {
  asio::post(thread_pools_.at(kind), [this, work = std::move(work), finish = std::move(finish)]() mutable {
    work();
    asio::post(node_.executor, std::move(finish));
  });
}

void NodeEnvironment::send_notification(ConnectionId connection, const google::protobuf::Message& message) {
  const auto position = connections_.find(connection);
  if (position == connections_.end()) return;
  const uint32_t type = compute_crc32c(message.GetDescriptor()->full_name());
  position->second->queue_frame(rpc::FrameKind::kNotification, type, 0, message, {});
}

void NodeEnvironment::poll_peer(const proto::NodeAddress& peer, proto::PollPeerRequest request,
                                Duration timeout, ReplyHandler<proto::PollPeerReply> handler) {
  auto handle_reply = [handler = std::move(handler)](const auto& reply, std::string_view) { handler(reply); };
  spawn(node_.executor,
        call_peer<proto::PollPeerReply>(node_.client.get(), node::find_current_address(node_, peer),
                                        std::move(request), timeout, std::move(handle_reply)));
}

void NodeEnvironment::fetch_wal(const proto::NodeAddress& peer, proto::FetchWalRequest request,
                                Duration timeout, PayloadReplyHandler<proto::FetchWalReply> handler) {
  spawn(node_.executor,
        call_peer<proto::FetchWalReply>(node_.client.get(), node::find_current_address(node_, peer),
                                        std::move(request), timeout, std::move(handler)));
}

void NodeEnvironment::send_upload_progress(const proto::NodeAddress& peer, proto::UploadProgress progress) {
  spawn(node_.executor,
        notify_peer(node_.client.get(), node::find_current_address(node_, peer), std::move(progress)));
}

void NodeEnvironment::report_fatal_error(const Status& error) {
  exit_process("the journal is unusable", error);
}

void NodeEnvironment::exit_as_superseded(const Status& evidence) {
  exit_process("another process has used this keeper's id", evidence);
}

}  // namespace baton::keeper
