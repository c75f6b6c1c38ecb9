#include "agent/term/standby.h"

#include "log_client/log_reader.h"
#include "protocol/echo.pb.h"

namespace baton::agent {
namespace {

constexpr Duration kLifetime = 10s;
constexpr Duration kProbeInterval = 50ms;
/// A machine is lost if its agent misses two probes, and its busy log does not grow during the second.
constexpr Duration kProbeTimeout = 150ms;

}  // namespace

Status Standby::renew(catalog::TenantPtr tenant, const proto::KeepSpareRequest& request) {
  tenant_ = std::move(tenant);
  RETURN_IF_ERROR(spare_.renew(tenant_, std::nullopt, request));
  expiry_ = Clock::now() + kLifetime;
  if (!std::exchange(is_watching_, true)) spawn(context_.node.executor, watch_primary(shared_from_this()));
  return OkStatus();
}

std::shared_ptr<Compute> Standby::take_spare() {
  expiry_ = TimePoint::min();
  return spare_.take();
}

void Standby::return_spare(std::shared_ptr<Compute> compute) {
  spare_.adopt(std::move(compute));
  renew(tenant_, {}).IgnoreError();
}

Task<> Standby::watch_primary(std::shared_ptr<Standby> self) {
  // An agent that is silent while its log grows is frozen or cut off from this one. A later pause of the
  // tenant's writes then proves nothing, so each answer permits only one suspicion.
  bool has_answered = false;
  for (; Clock::now() < self->expiry_; co_await sleep_for(kProbeInterval)) {
    const consensus::QuorumView* view =
        self->context_.watcher.find_view(TimelineId(self->tenant_->timeline()));
    const proto::Writer* writer = view == nullptr ? nullptr : consensus::find_ready_writer(*view);
    const catalog::NodePtr agent =
        writer == nullptr ? nullptr : self->context_.node.catalog->find_node(writer->agent_id());
    if (!agent) continue;
    const Term term(writer->term());
    const bool had_answered =
        std::exchange(has_answered, co_await self->probe_agent(agent->node().address()));
    if (has_answered || !had_answered) continue;

    const std::optional<Lsn> flush_lsn = co_await self->read_flush_lsn();
    const TimePoint verdict_time = Clock::now() + kProbeTimeout;
    has_answered = co_await self->probe_agent(agent->node().address());
    if (has_answered || !flush_lsn) continue;
    co_await sleep_for(verdict_time - Clock::now());
    if (co_await self->read_flush_lsn() == flush_lsn && Clock::now() < self->expiry_)
      self->handle_loss_(term, agent->node().id() + " and its busy primary stopped responding together");
  }
  self->spare_.stop();
  self->is_watching_ = false;
}

Task<bool> Standby::probe_agent(std::string address) {
  const auto connection = co_await context_.node.client->get_connection(std::move(address), kProbeTimeout);
  // Unlike a call through the client, a timeout here leaves the shared connection open.
  const bool has_answered =
      connection.ok() &&
      (co_await (*connection)->call<proto::EchoReply>(proto::EchoRequest(), kProbeTimeout)).ok();
  // A killed agent refuses connections at once, while its compute's last WAL is still being flushed.
  if (!has_answered) co_await sleep_for(kProbeInterval / 2);
  co_return has_answered;
}

Task<std::optional<Lsn>> Standby::read_flush_lsn() {
  const auto states = co_await log_client::read_quorum_states(
      context_.node.client.get(), TimelineId(tenant_->timeline()), tenant_->keepers(), kProbeTimeout);
  if (!states.ok()) co_return std::nullopt;
  co_return Lsn(std::ranges::max(*states, {}, &proto::LogState::flush_lsn).flush_lsn());
}

}  // namespace baton::agent
