#include "node/wait_list.h"

#include "node/object_storage.h"
#include "protocol/waits.pb.h"

namespace baton::node {
namespace {

Task<StatusOr<proto::WaitList>> list_waits(const Node* node, const Service* service, TimelineId timeline) {
  std::vector<Wait> waits;
  collect_object_store_wait(*node, TimelineId(), waits);
  service->collect_waits(waits);
  proto::WaitList list;
  std::map<std::tuple<AwaitedNodes, std::string, std::string, bool>, proto::WaitGroup*> groups;
  for (const Wait& wait : waits) {
    const bool has_timeline = wait.timeline != TimelineId();
    if (wait.awaited_nodes.empty() || (has_timeline && timeline != TimelineId() && wait.timeline != timeline))
      continue;
    proto::WaitGroup*& group = groups[{wait.awaited_nodes, wait.purpose, wait.remedy, wait.blocks_requests}];
    if (group == nullptr) {
      group = list.add_groups();
      group->mutable_awaited_nodes()->Assign(wait.awaited_nodes.begin(), wait.awaited_nodes.end());
      group->set_purpose(wait.purpose);
      group->set_remedy(wait.remedy);
      group->set_blocks_requests(wait.blocks_requests);
    }
    if (has_timeline) group->add_timelines(wait.timeline.value);
  }
  co_return list;
}

}  // namespace

void add_wait_list_handler(Node& node, const Service& service) {
  node.router->add_async_handler<proto::ListWaitsRequest>([&node, &service](proto::ListWaitsRequest request) {
    return run_on(node.executor, list_waits(&node, &service, TimelineId(request.timeline())));
  });
}

}  // namespace baton::node
