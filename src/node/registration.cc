#include "node/registration.h"

#include <unistd.h>

#include <array>
#include <thread>

#include "catalog/feature_level.h"
#include "common/version.h"
#include "node/data_directory.h"

namespace baton::node {
namespace {

constexpr std::array kRoles = {"agent", "blob", "controller", "keeper", "pageserver", "proxy"};
constexpr Duration kLevelCheckInterval = 1s;
/// Earlier failures are usual, because etcd starts at the same time.
constexpr int kReportedAttempt = 10;

Duration get_retry_delay(int attempt) { return attempt < 40 ? 50ms : 1s; }

void wait_for_etcd_upgrade(const Node& node) {
  for (int attempt = 1;; ++attempt) {
    const Status status = catalog::read_feature_level(*node.etcd).status();
    if (!may_be_version_mismatch(status)) return;
    if (attempt == 1) {
      spdlog::warn("data_dir {} is of Baton 0.1.0, and stays unchanged while that version runs etcd: {}",
                   node.data_directory.string(), status);
    }
    std::this_thread::sleep_for(get_retry_delay(attempt));
  }
}

Status adopt_level(const Node& node, const StatusOr<uint32_t>& stored_level) {
  RETURN_IF_ERROR(stored_level.status());
  if (const Status status = check_feature_level_is_known(*stored_level, "etcd"); !status.ok()) {
    spdlog::critical("{}", status);
    _exit(1);
  }
  if (*stored_level <= get_cluster_feature_level()) return OkStatus();
  RETURN_IF_ERROR(write_directory_level(node, *stored_level));
  advance_cluster_feature_level(*stored_level);
  spdlog::info("cluster_feature_level={}", *stored_level);
  return OkStatus();
}

Status synchronize_level(const Node& node) {
  return adopt_level(node, catalog::restore_feature_level(*node.etcd, get_cluster_feature_level()));
}

/// Returns the revision of the node's record.
StatusOr<int64_t> try_register(const Node& node) {
  // A program that is refused leaves no record.
  RETURN_IF_ERROR(synchronize_level(node));
  RETURN_IF_ERROR(catalog::register_node(*node.etcd, node.record));
  RETURN_IF_ERROR(synchronize_level(node));
  ASSIGN_OR_RETURN(const auto entry, node.etcd->get(catalog::get_node_key(node.get_id())));
  return entry ? entry->revision : 0;
}

/// Registers again if etcd has returned to a copy from before `revision`. A later record is that of a
/// successor with this id, and stays.
Status restore_registration(const Node& node, int64_t& revision) {
  ASSIGN_OR_RETURN(const auto entry, node.etcd->get(catalog::get_node_key(node.get_id())));
  if (entry && entry->revision >= revision) return OkStatus();
  ASSIGN_OR_RETURN(revision, try_register(node));
  return OkStatus();
}

/// Returns the lowest and the highest level of the nodes in the cached catalog, including this one.
std::pair<uint32_t, uint32_t> get_level_range(const Node& node) {
  std::pair range(get_program_feature_level(), get_program_feature_level());
  for (const char* role : kRoles) {
    for (const catalog::NodePtr& peer : node.catalog->list_nodes(role))
      range = {std::min(range.first, peer->feature_level()), std::max(range.second, peer->feature_level())};
  }
  return range;
}

}  // namespace

Status claim_data_directory(const Node& node) {
  ASSIGN_OR_RETURN(const std::optional<uint32_t> level, read_directory_level(node));
  if (level && *level >= kMinFeatureLevel) {
    advance_cluster_feature_level(*level);
    return OkStatus();
  }
  if (level) wait_for_etcd_upgrade(node);
  return write_directory_level(node, kMinFeatureLevel);
}

StatusOr<bool> check_dialed_address(const Node& node, const std::string& address) {
  if (address == node.record.node().address()) return true;
  for (const char* role : kRoles) {
    for (const catalog::NodePtr& peer : node.catalog->list_nodes(role)) {
      if (peer->node().address() != address || peer->node().id() == node.get_id()) continue;
      return make_error(StatusCode::kUnavailable, "{} is the address of {}, but resolves to {}", address,
                        peer->node().id(), node.get_id());
    }
  }
  return false;
}

Task<> maintain_registration(Node* node) {
  int64_t revision = INT64_MAX;
  uint64_t checked_session = 0;
  const auto check_registration = [&]() -> Task<Status> {
    const uint64_t session = node->catalog->get_session();
    CO_RETURN_IF_ERROR(co_await run_blocking(node->blocking_executor,
                                             [&] { return restore_registration(*node, revision); }));
    checked_session = session;
    co_return OkStatus();
  };
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await check_registration();
    if (status.ok()) break;
    if (attempt == kReportedAttempt) spdlog::warn("not registered in the catalog yet: {}", status);
    co_await sleep_for(get_retry_delay(attempt));
  }
  // etcd gets requests only during an upgrade, and after an outage in which it may have lost the level.
  for (bool may_be_lost = false;; co_await sleep_for(kLevelCheckInterval)) {
    if (!node->catalog->is_current()) {
      may_be_lost = true;
      continue;
    }
    if (node->catalog->get_session() != checked_session) (co_await check_registration()).IgnoreError();
    const auto [min_level, max_level] = get_level_range(*node);
    if (!may_be_lost && max_level <= get_cluster_feature_level()) continue;
    const bool should_raise = node->record.role() == "controller" && min_level > get_cluster_feature_level();
    const Status status = co_await run_blocking(node->blocking_executor, [&] {
      return should_raise ? adopt_level(*node, catalog::raise_feature_level(*node->etcd))
                          : synchronize_level(*node);
    });
    if (status.ok()) may_be_lost = false;
  }
}

}  // namespace baton::node
