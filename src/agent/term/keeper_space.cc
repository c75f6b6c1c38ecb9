#include "agent/term/keeper_space.h"

#include "node/catalog_peers.h"
#include "protocol/journal_space.pb.h"

namespace baton::agent {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kBucketCheckTimeout = 5s;

Task<std::vector<StatusOr<proto::JournalSpace>>> query_keepers(Context* context,
                                                               std::vector<proto::NodeAddress> keepers,
                                                               bool checks_bucket) {
  proto::GetJournalSpaceRequest request;
  request.set_checks_bucket(checks_bucket);
  std::vector<Task<StatusOr<proto::JournalSpace>>> calls;
  calls.reserve(keepers.size());
  for (const proto::NodeAddress& keeper : keepers) {
    calls.push_back(context->node.client->call<proto::JournalSpace>(
        node::find_current_address(context->node, keeper), request,
        checks_bucket ? kBucketCheckTimeout : kRequestTimeout));
  }
  co_return co_await await_all(std::move(calls));
}

}  // namespace

Task<consensus::QuorumView> read_keeper_view(node::Node* node, TimelineId timeline,
                                             proto::Configuration configuration) {
  proto::GetLogStateRequest request;
  request.set_timeline(timeline.value);
  std::vector<Task<StatusOr<proto::LogState>>> calls;
  for (const proto::NodeAddress& keeper : consensus::list_keepers(configuration))
    calls.push_back(node->client->call<proto::LogState>(keeper.address(), request, kRequestTimeout));
  consensus::QuorumView view(std::move(configuration));
  for (const auto& state : co_await await_all(std::move(calls))) {
    if (state.ok()) view.update_state(*state);
  }
  co_return view;
}

Task<Status> check_keeper_space(Context* context, TimelineId timeline, uint64_t unlogged_bytes) {
  const consensus::QuorumView* view = context->watcher.find_view(timeline);
  if (view == nullptr) co_return OkStatus();
  const proto::Configuration configuration = view->get_configuration();
  const auto keepers = consensus::list_keepers(configuration);
  const auto replies = co_await query_keepers(context, keepers, /*checks_bucket=*/false);

  bool are_uploads_stalled = false;
  std::set<std::string> sufficient_ids;
  std::vector<std::string> full_ids;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok()) continue;
    are_uploads_stalled |= replies[index]->are_uploads_stalled();
    if (replies[index]->available_bytes() >= unlogged_bytes) {
      sufficient_ids.insert(keepers[index].id());
    } else {
      full_ids.push_back(keepers[index].id());
    }
  }
  if (full_ids.empty() || consensus::has_quorum(configuration, [&](const std::string& id) {
        return sufficient_ids.contains(id);
      }))
    co_return OkStatus();
  // An outage can precede the first failure of an upload.
  if (!are_uploads_stalled) {
    const auto checks = co_await query_keepers(context, keepers, /*checks_bucket=*/true);
    if (std::ranges::any_of(checks, [](const auto& reply) { return reply.ok(); })) co_return OkStatus();
  }
  co_return make_error(StatusCode::kDataLoss,
                       "the unlogged tables of the agent's stopping primaries need {} MiB of WAL, for which "
                       "{} have no space while uploads to object storage are stalled",
                       (unlogged_bytes + kMiB - 1) / kMiB, fmt::join(full_ids, ", "));
}

}  // namespace baton::agent
