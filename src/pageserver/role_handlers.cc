#include <boost/asio/use_future.hpp>

#include "common/crypto.h"
#include "node/shard_call.h"
#include "pageserver/read_handlers.h"
#include "pageserver/remote/branch.h"
#include "pageserver/timeline_handlers.h"
#include "roles/role_catalog.h"

namespace baton::pageserver {
namespace {

/// Clients without a password can cause these reads.
constexpr size_t kMaxReadsPerTimeline = 64;

class RoleHandlers {
 public:
  RoleHandlers(node::Node& node, Context& context, Registry& registry)
      : node_(node), context_(context), registry_(registry) {}

  Task<StatusOr<proto::RoleCatalog>> read_roles(proto::ReadRolesRequest request) {
    CO_ASSIGN_OR_RETURN(const ShardKey key, parse_shard(request.timeline(), request.shard()));
    if (key.shard.index != 0) co_return absl::InvalidArgumentError("only shard 0 reads roles");
    if (read_counts_[key.timeline] == kMaxReadsPerTimeline)
      co_return absl::ResourceExhaustedError("too many reads of roles are waiting");
    ++read_counts_[key.timeline];
    auto catalog = co_await read_ingested_roles(key, Lsn(request.min_lsn()), request.selection());
    if (--read_counts_[key.timeline] == 0) read_counts_.erase(key.timeline);
    co_return catalog;
  }

  Task<StatusOr<proto::RoleCatalog>> read_stored_roles(proto::ReadStoredRolesRequest request) {
    const auto tenant = std::make_shared<proto::TenantRecord>(request.tenant());
    const auto shard_count = static_cast<uint32_t>(tenant->shards_size());
    if (shard_count == 0) co_return absl::InvalidArgumentError("the tenant has no shard");
    const BranchPoint point{.lsn = Lsn(request.committed_lsn()) + request.tail_wal().size(),
                            .tail_lsn = Lsn(request.committed_lsn()),
                            .tail_wal = request.tail_wal(),
                            .sealed_position = request.sealed_position()};
    // Two reads can have different tails, so they must not share cached pages.
    const TimelineId view_timeline(generate_random_id());
    const auto build_view = [&](uint32_t index) {
      return build_branch_view(&context_, node_.client.get(), {view_timeline, {index, shard_count}}, tenant,
                               point, roles::is_role_catalog_key);
    };
    CO_ASSIGN_OR_RETURN(const BranchView first, co_await build_view(0));
    std::map<uint32_t, BranchView> views = {{0, first}};
    const auto read_pages = [&](const PageKey& key, uint32_t count) -> StatusOr<std::string> {
      const uint32_t index = get_shard_index(key, shard_count);
      if (!views.contains(index)) {
        ASSIGN_OR_RETURN(views[index], run_on_main_loop(build_view(index)));
      }
      return read_local_pages(make_view_access(views[index].view), first.lsn, key, count);
    };
    const roles::PageSource source{
        read_pages, std::bind_front(read_block_count, make_view_access(first.view), first.lsn)};
    co_return co_await pool_.run(TimelineId(tenant->timeline()), [&] {
      return roles::read_role_catalog(*first.state, source, request.selection());
    });
  }

 private:
  using Read = std::function<Status(ViewReader&)>;
  /// Runs a read on one shard. Blocks.
  using ShardAccess = std::function<Status(const Read&)>;

  template <class Result>
  Result run_on_main_loop(Task<Result> task) {
    return asio::co_spawn(node_.executor, std::move(task), asio::use_future).get();
  }

  ShardAccess make_view_access(const ViewPtr& view) {
    return [this, view](const Read& read) { return run_on_main_loop(read_with_io(&context_, view, read)); };
  }

  static StatusOr<std::string> read_local_pages(const ShardAccess& access, Lsn lsn, PageKey key,
                                                uint32_t count) {
    std::vector<PageKey> keys;
    for (; keys.size() < count; ++key.block) keys.push_back(key);
    std::string pages(count * kPageSize, '\0');
    RETURN_IF_ERROR(access([&](ViewReader& reader) { return reader.read_pages(keys, lsn, pages.data()); }));
    return pages;
  }

  static StatusOr<std::optional<uint32_t>> read_block_count(const ShardAccess& access, Lsn lsn,
                                                            const PageKey& fork) {
    StatusOr<std::optional<uint32_t>> count;
    RETURN_IF_ERROR(
        access([&](ViewReader& reader) { return (count = reader.read_relation_size(fork, lsn)).status(); }));
    return count;
  }

  StatusOr<std::string> read_remote_pages(const catalog::TenantPtr& tenant, Lsn lsn, PageKey key,
                                          uint32_t count) {
    proto::GetPagesRequest request;
    request.mutable_position()->set_request_lsn(lsn.value);
    request.mutable_position()->set_not_modified_since(lsn.value);
    request.mutable_fork()->set_tablespace(key.tablespace);
    request.mutable_fork()->set_relation(key.relation);
    for (uint32_t index = 0; index < count; ++index) request.add_blocks(key.block + index);
    ASSIGN_OR_RETURN(auto response,
                     run_on_main_loop(node::call_shard<proto::GetPagesReply>(
                         &node_, tenant, static_cast<int>(get_shard_index(key, tenant->shards_size())),
                         request, Clock::now() + context_.options.read_wait_timeout)));
    return std::move(response.payload);
  }

  Task<StatusOr<proto::RoleCatalog>> read_ingested_roles(ShardKey key, Lsn min_lsn,
                                                         proto::RoleSelection selection) {
    CO_ASSIGN_OR_RETURN(const TimelineSnapshot snapshot,
                        co_await wait_for_lsn(&context_, &registry_, key, min_lsn));
    const auto accept_record = [](const proto::TenantRecord&) { return true; };
    CO_ASSIGN_OR_RETURN(const catalog::TenantPtr tenant,
                        co_await registry_.get_tenant(key.timeline, accept_record));
    std::shared_ptr<const wal::StartupState> state;
    Lsn lsn;
    const auto copy_state = [&]() -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await wait_for_ingester(snapshot.timeline, snapshot.ingested_lsn));
      state = snapshot.timeline->ingester->get_primary_state();
      lsn = snapshot.timeline->ingester->get_record_end_lsn();
      co_return OkStatus();
    };
    CO_RETURN_IF_ERROR(co_await run_on(snapshot.timeline->executor, copy_state()));
    const ShardAccess access = [&](const Read& read) {
      return run_on_main_loop(read_when_ingested(&context_, &registry_, key, lsn,
                                                 [&](ViewReader& reader, Lsn) { return read(reader); }));
    };
    const auto read_pages = [&](const PageKey& page, uint32_t count) {
      return key.shard.stores_key(page) ? read_local_pages(access, lsn, page, count)
                                        : read_remote_pages(tenant, lsn, page, count);
    };
    const roles::PageSource source{read_pages, std::bind_front(read_block_count, access, lsn)};
    co_return co_await pool_.run(key.timeline,
                                 [&] { return roles::read_role_catalog(*state, source, selection); });
  }

  node::Node& node_;
  Context& context_;
  Registry& registry_;
  absl::flat_hash_map<TimelineId, size_t> read_counts_;
  /// Separate from the pool of start-up archives, so that failed logins delay no swap.
  FairPool pool_{"ps-roles", 8};
};

}  // namespace

void add_role_handlers(node::Node& node, Context& context, Registry& registry) {
  const auto handlers = std::make_shared<RoleHandlers>(node, context, registry);
  node.router->add_async_handler<proto::ReadRolesRequest>([&node, handlers](proto::ReadRolesRequest request) {
    return run_on(node.executor, handlers->read_roles(std::move(request)));
  });
  node.router->add_async_handler<proto::ReadStoredRolesRequest>(
      [&node, handlers](proto::ReadStoredRolesRequest request) {
        return run_on(node.executor, handlers->read_stored_roles(std::move(request)));
      });
}

}  // namespace baton::pageserver
