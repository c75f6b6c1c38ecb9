#include "proxy/routing/primary_locator.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "consensus/term_check.h"

namespace baton::proxy {
namespace {

/// A frozen agent delays a resume by this much. A slow one continues, and the next agent then yields to it.
constexpr Duration kStartRequestTimeout = 2s;
constexpr Duration kStartRetryDelay = 100ms;
constexpr Duration kProbeTimeout = 500ms;
/// Longer than the keepers' silence timeout, so that the agents handle crashes and freezes themselves.
constexpr Duration kUnreachableTimeout = 4s;
/// A firewall's ICMP error also reads as a refusal, but is rate-limited: Linux sends bursts of at most 6.
constexpr int kRequiredRefusalCount = 16;

/// Returns whether packets pass to and from the port, whether or not a process listens there.
Task<bool> is_port_reachable(std::string address) {
  const std::string refusal_message = make_error_code(asio::error::connection_refused).message();
  for (int refusal_count = 0; refusal_count < kRequiredRefusalCount; ++refusal_count) {
    const auto socket = co_await rpc::connect_socket(address, kProbeTimeout);
    if (!absl::EndsWith(socket.status().message(), refusal_message)) co_return socket.ok();
  }
  co_return true;
}

}  // namespace

PrimaryLocator::PrimaryLocator(node::Node& node)
    : node_(node),
      watcher_(node.executor, node.secret.get_cluster_credential(),
               std::bind_front(&PrimaryLocator::handle_view_change, this)) {}

void PrimaryLocator::handle_view_change(TimelineId timeline) {
  const auto state = get_state(timeline);
  const consensus::QuorumView* view = watcher_.find_view(timeline);
  if (const proto::Writer* writer = view == nullptr ? nullptr : consensus::find_latest_writer(*view))
    state->swap_limiter.record_writer(writer->agent_id(), writer->term());
  state->changed.notify_all();
}

std::shared_ptr<PrimaryLocator::TenantState> PrimaryLocator::get_state(TimelineId timeline) {
  auto& state = states_[timeline];
  if (state == nullptr) state = std::make_shared<TenantState>(node_.executor);
  return state;
}

PrimaryLocator::Location PrimaryLocator::locate_primary(const proto::TenantRecord& tenant) {
  const TimelineId timeline(tenant.timeline());
  watcher_.watch(timeline, tenant.keepers());
  const consensus::QuorumView& view = *watcher_.find_view(timeline);
  if (!view.has_quorum([](const proto::LogState&) { return true; }))
    return {.unavailable_reason = describe_missing_quorum(view)};

  Location location{.writer = *consensus::find_latest_writer(view)};
  const proto::Writer& writer = location.writer;
  if (consensus::is_term_fenced(view, Term(writer.term()))) {
    location.unavailable_reason =
        fmt::format("the election of a successor to term {} has not finished", writer.term());
  } else if (writer.phase() == proto::Writer::STARTING) {
    location.unavailable_reason =
        fmt::format("the compute of term {} is still starting on {}", writer.term(), writer.agent_id());
  } else if (writer.phase() != proto::Writer::READY) {
    location.is_stopped = true;
    for (const auto& [keeper_id, state] : view.get_states())
      location.commit_lsn = std::max(location.commit_lsn, Lsn(state.commit_lsn()));
    location.unavailable_reason = "no agent has started a compute";
  } else if (view.has_quorum([](const proto::LogState& state) { return state.is_writer_silent(); })) {
    location.unavailable_reason =
        fmt::format("the compute of term {} on {} is silent, and no agent has replaced it", writer.term(),
                    writer.agent_id());
  }
  Status& request_error = get_state(timeline)->request_error;
  if (location.unavailable_reason.empty()) request_error = OkStatus();
  if (!request_error.ok()) location.unavailable_reason += fmt::format(" ({})", request_error);
  return location;
}

Task<> PrimaryLocator::wait_for_change(TimelineId timeline, TimePoint deadline) {
  const auto state = get_state(timeline);
  co_await state->changed.wait(deadline);
}

bool PrimaryLocator::is_replaced(TimelineId timeline, Term term) const {
  const consensus::QuorumView* view = watcher_.find_view(timeline);
  return view == nullptr || consensus::is_term_fenced(*view, term);
}

void PrimaryLocator::forget_timeline(TimelineId timeline) {
  watcher_.unwatch(timeline);
  states_.erase(timeline);
}

void PrimaryLocator::request_start(const catalog::TenantPtr& tenant) {
  const auto state = get_state(TimelineId(tenant->timeline()));
  if (std::exchange(state->is_request_running, true)) return;
  proto::StartPrimaryRequest request;
  request.set_timeline(tenant->timeline());
  request.set_reason(fmt::format("a client connected to {}", node_.get_id()));
  spawn(node_.executor,
        send_start_request(state, {tenant->agents().begin(), tenant->agents().end()}, request));
}

void PrimaryLocator::report_response(TimelineId timeline, std::string_view agent_id) {
  const auto state = get_state(timeline);
  state->last_response_time = Clock::now();
  state->swap_limiter.record_response(agent_id);
}

void PrimaryLocator::report_failure(const catalog::TenantPtr& tenant, const proto::Writer& writer,
                                    TimePoint start_time) {
  const auto state = get_state(TimelineId(tenant->timeline()));
  const TimePoint now = Clock::now();
  if (state->failing_term != writer.term() || start_time > state->last_failure_time + kUnreachableTimeout) {
    state->failing_term = writer.term();
    // Not start_time: one attempt can span a pause of this process.
    state->first_failure_time = now;
    spawn(node_.executor, record_if_silent(state, writer));
  }
  state->last_failure_time = now;
  if (now < std::max(state->first_failure_time, state->last_response_time) + kUnreachableTimeout ||
      state->is_request_running) {
    return;
  }
  std::vector<std::string> agent_ids = state->swap_limiter.select_successors(
      {tenant->agents().begin(), tenant->agents().end()}, writer.agent_id(), writer.term(), now);
  if (agent_ids.empty()) {
    if (!std::exchange(state->is_recovery_check_running, true))
      spawn(node_.executor, detect_recoveries(state, writer));
    return;
  }
  state->is_request_running = true;
  proto::StartPrimaryRequest request;
  request.set_timeline(tenant->timeline());
  request.set_replaces_term(writer.term());
  request.set_reason(fmt::format("{} cannot reach the compute at {}", node_.get_id(), writer.address()));
  spdlog::warn("requesting a swap of tenant {} in term {}: {}", tenant->name(), writer.term(),
               request.reason());
  spawn(node_.executor, send_start_request(state, std::move(agent_ids), request));
}

Task<> PrimaryLocator::record_if_silent(std::shared_ptr<TenantState> state, proto::Writer writer) {
  if (co_await is_port_reachable(writer.address())) {
    state->silent_addresses.erase(writer.agent_id());
  } else {
    state->silent_addresses[writer.agent_id()] = writer.address();
  }
}

Task<> PrimaryLocator::detect_recoveries(std::shared_ptr<TenantState> state, proto::Writer writer) {
  for (const auto& [agent_id, address] : std::map(state->silent_addresses)) {
    if (agent_id == writer.agent_id() || !co_await is_port_reachable(address)) continue;
    state->silent_addresses.erase(agent_id);
    // If this proxy's whole network has returned, the primary can stay.
    if (state->silent_addresses.contains(writer.agent_id()) && co_await is_port_reachable(writer.address())) {
      state->silent_addresses.erase(writer.agent_id());
      state->last_response_time = Clock::now();
    }
    state->swap_limiter.record_recovery(agent_id);
  }
  co_await sleep_for(kStartRetryDelay);
  state->is_recovery_check_running = false;
}

Task<> PrimaryLocator::probe_primary(std::string tenant_name) {
  const catalog::TenantPtr tenant = node_.catalog->find_tenant(tenant_name);
  if (tenant == nullptr) co_return;
  const TimelineId timeline(tenant->timeline());
  const auto state = get_state(timeline);
  const Location location = locate_primary(*tenant);
  if (!location.unavailable_reason.empty() || std::exchange(state->is_probe_running, true)) co_return;
  while (!is_replaced(timeline, Term(location.writer.term())) && !locate_primary(*tenant).is_stopped) {
    const TimePoint start_time = Clock::now();
    if ((co_await rpc::connect_socket(location.writer.address(), kProbeTimeout)).ok()) {
      report_response(timeline, location.writer.agent_id());
      break;
    }
    report_failure(tenant, location.writer, start_time);
    co_await sleep_for(kStartRetryDelay);
  }
  state->is_probe_running = false;
}

Task<> PrimaryLocator::send_start_request(std::shared_ptr<TenantState> state,
                                          std::vector<std::string> agent_ids,
                                          proto::StartPrimaryRequest request) {
  if (agent_ids.empty()) state->request_error = absl::UnavailableError("the tenant has no candidate agent");
  for (const std::string& agent_id : agent_ids) {
    const catalog::NodePtr agent = node_.catalog->find_node(agent_id);
    if (agent == nullptr) continue;
    const auto writer =
        co_await node_.client->call<proto::Writer>(agent->node().address(), request, kStartRequestTimeout);
    // A timeout says less than an earlier refusal.
    if (!absl::IsDeadlineExceeded(writer.status()) || state->request_error.ok()) {
      state->request_error = add_context(writer.status(), agent_id);
    }
    if (writer.ok()) break;
  }
  co_await sleep_for(kStartRetryDelay);
  state->is_request_running = false;
}

}  // namespace baton::proxy
