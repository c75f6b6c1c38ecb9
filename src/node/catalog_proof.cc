#include "node/catalog_proof.h"

#include "node/catalog_backup_object.h"
#include "protocol/tenant_exchange.pb.h"

namespace baton::node {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kComparisonTimeout = 3s;
constexpr Duration kExchangeInterval = 1s;

struct Comparison {
  Verdict verdict = Verdict::make_unknown({kAwaitedObjectStorage});
  Status error;
};

Comparison compare_etcd_with_backup(const Node& node) {
  const StatusOr<CatalogBackup> backup = read_backup(node);
  if (absl::IsNotFound(backup.status())) return {Verdict::make_current(), OkStatus()};
  if (!backup.ok()) return {Verdict::make_unknown({kAwaitedObjectStorage}), backup.status()};
  // The comparison requires that etcd is read after the backup.
  if (const Status status = node.catalog->refresh(); !status.ok())
    return {Verdict::make_unknown({kAwaitedEtcd}), status};
  const proto::CatalogSnapshot header = node.catalog->get_header();
  if (header.catalog_id() != backup->snapshot.catalog_id()) {
    return {
        Verdict::make_unknown({kAwaitedObjectStorage}),
        make_error(StatusCode::kFailedPrecondition, "object {} holds another catalog", kCatalogBackupKey)};
  }
  const Status status =
      catalog::reject_older_catalog(*node.etcd, header, backup->snapshot, "the catalog's backup");
  if (status.ok()) return {Verdict::make_current(), status};
  return {absl::IsFailedPrecondition(status) ? Verdict::make_behind() : Verdict::make_unknown({kAwaitedEtcd}),
          status};
}

}  // namespace

CatalogProof::CatalogProof(Node& node) : node_(node) {
  spawn(node.executor, run_comparisons());
  if (node.record.role() == "controller") spawn(node.executor, run_exchanges());
}

Task<Status> CatalogProof::check_not_behind() {
  if (!first_deadline_) first_deadline_ = Clock::now() + kComparisonTimeout;
  co_await wait_for_comparison(*first_deadline_);
  co_return get_verdict().get_kind() == Verdict::kBehind ? error_ : OkStatus();
}

Task<Status> CatalogProof::check_current() {
  co_await wait_for_comparison(Clock::now() + kComparisonTimeout);
  const Verdict verdict = get_verdict();
  if (verdict.get_kind() != Verdict::kUnknown) co_return error_;
  co_return make_error(StatusCode::kUnavailable, "etcd may be an older copy, until {} has answered",
                       fmt::join(verdict.get_awaited_nodes(), ", "));
}

Task<Status> CatalogProof::check_corroborated() {
  // `catalog restore` cannot prefer a backup that is damaged or of another catalog either.
  const auto is_accepted = [this] {
    return is_corroborated_ || (get_verdict().get_kind() == Verdict::kUnknown &&
                                (absl::IsDataLoss(error_) || absl::IsFailedPrecondition(error_)));
  };
  co_await compared_.wait_until(is_accepted, Clock::now() + kComparisonTimeout);
  if (get_verdict().get_kind() == Verdict::kBehind) co_return error_;
  if (is_accepted()) co_return OkStatus();
  co_return absl::UnavailableError(
      "all controllers and keepers have restarted, so etcd may be an older copy until object storage has "
      "answered");
}

void CatalogProof::collect_waits(std::vector<Wait>& waits) const {
  if (error_.ok()) return;
  waits.push_back(
      {.awaited_nodes = get_verdict().get_awaited_nodes(),
       .purpose = fmt::format("prove that etcd is no older copy, before it deletes data ({})", error_)});
}

Verdict CatalogProof::get_verdict() const {
  const uint64_t session = node_.catalog->get_session();
  if (session == 0) return Verdict::make_unknown({kAwaitedEtcd});
  return session == session_ ? verdict_ : Verdict::make_unknown({kAwaitedObjectStorage});
}

Task<> CatalogProof::wait_for_comparison(TimePoint deadline) {
  const auto is_compared = [this] { return node_.catalog->get_session() <= session_; };
  if (is_compared() || Clock::now() >= deadline) co_return;
  requested_.notify_all();
  co_await compared_.wait_until(is_compared, deadline);
}

Task<> CatalogProof::run_comparisons() {
  for (;; co_await requested_.wait(Clock::now() + kRetryDelay)) {
    const uint64_t session = node_.catalog->get_session();
    if (session == 0 || get_verdict().get_kind() != Verdict::kUnknown) continue;
    const Comparison comparison =
        co_await run_blocking(node_.blocking_executor, [this] { return compare_etcd_with_backup(node_); });
    session_ = session;
    verdict_ = comparison.verdict;
    error_ = comparison.error;
    if (verdict_.get_kind() == Verdict::kCurrent && !std::exchange(is_corroborated_, true) &&
        node_.record.role() == "controller")
      spawn(node_.executor, exchange_corroboration());
    if (verdict_.get_kind() == Verdict::kBehind) spdlog::error("cannot open the catalog: {}", error_);
    compared_.notify_all();
  }
}

Task<> CatalogProof::exchange_corroboration() {
  if (!node_.catalog->is_current()) co_return;
  proto::CatalogCorroboration request;
  request.set_is_corroborated(is_corroborated_);
  std::vector<Task<StatusOr<proto::CatalogCorroboration>>> calls;
  for (const catalog::NodePtr& keeper : node_.catalog->list_nodes("keeper")) {
    calls.push_back(node_.client->call<proto::CatalogCorroboration>(keeper->node().address(), request,
                                                                    kExchangeInterval));
  }
  for (const auto& reply : co_await await_all(std::move(calls))) {
    if (reply.ok() && reply->is_corroborated() && !std::exchange(is_corroborated_, true))
      compared_.notify_all();
  }
}

Task<> CatalogProof::run_exchanges() {
  for (;; co_await sleep_for(is_corroborated_ ? kExchangeInterval : kRetryDelay))
    co_await exchange_corroboration();
}

void add_corroboration_handler(Node& node) {
  node.router->add_handler<proto::CatalogCorroboration>(
      [&node, is_corroborated = std::make_shared<std::atomic<bool>>(false)](
          const rpc::Responder& responder, proto::CatalogCorroboration&& request, std::string_view) {
        // A node that has not accepted this etcd may be about to reject it.
        proto::CatalogCorroboration reply;
        if (node.catalog->is_current()) {
          if (request.is_corroborated()) *is_corroborated = true;
          reply.set_is_corroborated(*is_corroborated);
        }
        responder.reply(reply);
      });
}

}  // namespace baton::node
