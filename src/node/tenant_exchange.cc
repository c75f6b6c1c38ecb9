#include "node/tenant_exchange.h"

#include "protocol/tenant_exchange.pb.h"

namespace baton::node {
namespace {

constexpr Duration kSaveTimeout = 10s;
constexpr Duration kSavePollInterval = 2ms;

struct Exchange {
  AsyncCondition changed;
  proto::TenantRecord newest_record;
  int running_count = 0;
  int success_count = 0;
  Status error = absl::UnavailableError("the tenant has no keeper");
};

Task<> call_keeper(rpc::Client* client, std::string address, proto::ExchangeTenantRequest request,
                   Duration timeout, std::shared_ptr<Exchange> exchange) {
  auto record = co_await client->call<proto::TenantRecord>(std::move(address), std::move(request), timeout);
  --exchange->running_count;
  exchange->success_count += record.ok() ? 1 : 0;
  if (!record.ok()) {
    exchange->error = record.status();
  } else if (record->options_version() > exchange->newest_record.options_version()) {
    exchange->newest_record = *std::move(record);
  }
  exchange->changed.notify_all();
}

Task<StatusOr<proto::TenantRecord>> answer_exchange(Node* node, proto::ExchangeTenantRequest request) {
  if (request.requires_adoption()) {
    node->catalog->adopt_tenant(request.tenant());
    CO_RETURN_IF_ERROR(co_await save_catalog(node));
  }
  const catalog::TenantPtr known = node->catalog->find_tenant(TimelineId(request.tenant().timeline()));
  if (request.requires_adoption() &&
      (!known || known->options_version() < request.tenant().options_version()))
    co_return absl::UnavailableError("the keeper's catalog lacks the tenant");
  const bool is_newer = known && known->options_version() > request.tenant().options_version();
  co_return is_newer ? *known : proto::TenantRecord();
}

}  // namespace

Task<Status> save_catalog(Node* node) {
  const uint64_t update_count = node->catalog->request_save();
  for (const TimePoint deadline = Clock::now() + kSaveTimeout; Clock::now() < deadline;
       co_await sleep_for(kSavePollInterval)) {
    const std::optional<Status> status = node->catalog->get_save_result(update_count);
    if (!status) continue;
    if (status->ok()) co_return OkStatus();
    co_return make_error(StatusCode::kUnavailable, "{} cannot save the catalog: {}", node->get_id(), *status);
  }
  co_return make_error(StatusCode::kUnavailable, "{} has not saved the catalog within {} s", node->get_id(),
                       kSaveTimeout / 1s);
}

void add_tenant_exchange_handler(Node& node) {
  node.router->add_async_handler<proto::ExchangeTenantRequest>(
      [&node](proto::ExchangeTenantRequest request) { return answer_exchange(&node, std::move(request)); });
}

Task<StatusOr<proto::TenantRecord>> exchange_tenant(Node* node, proto::TenantRecord tenant,
                                                    bool requires_adoption, Duration timeout) {
  proto::ExchangeTenantRequest request;
  *request.mutable_tenant() = tenant;
  request.set_requires_adoption(requires_adoption);
  const auto& keepers = tenant.keepers().members();
  const auto exchange = std::make_shared<Exchange>(AsyncCondition(node->executor), tenant, keepers.size());
  for (const proto::NodeAddress& keeper : keepers)
    spawn(node->executor, call_keeper(node->client.get(), keeper.address(), request, timeout, exchange));
  const auto has_majority = [&] { return exchange->success_count > keepers.size() / 2; };
  co_await exchange->changed.wait_until([&] { return has_majority() || exchange->running_count == 0; });
  if (has_majority()) co_return exchange->newest_record;
  co_return make_error(StatusCode::kUnavailable, "no majority of the keepers has the tenant's record: {}",
                       exchange->error);
}

}  // namespace baton::node
