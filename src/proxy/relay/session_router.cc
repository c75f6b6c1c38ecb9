#include "proxy/relay/session_router.h"

#include <algorithm>
#include <bit>
#include <map>

#include "common/crypto.h"
#include "proxy/relay/relay_loop.h"

namespace baton::proxy {
namespace {

using Phase = ClientSession::Phase;

/// Packets to a compute that go unanswered for this long make the proxy probe it.
constexpr Duration kSuspicionTime = 700ms;
/// A link without sessions stays open for a while, because short sessions would keep reopening it.
constexpr Duration kUnusedLinkTimeout = 30s;
/// Idle sessions must not delay the requests that have waited for a new compute.
constexpr size_t kMaxReopenCountPerTick = 200;
/// Requests that started within this much WAL of the latest one are resolved together.
constexpr uint64_t kYoungestGroupBytes = 4 * kMiB;

/// See is_later_attachment.
uint64_t make_next_session_key(const ClientSession& session) {
  return session.get_session_key() != 0 ? session.get_session_key() + 1 : generate_random_id();
}

}  // namespace

void SessionRouter::add_link(LinkPtr handle, link::Connection connection) {
  auto link = std::make_unique<ComputeLink>(handle, std::move(connection), poller_, term_check_, queues_);
  if (!handle->compute.is_replica()) primary_links_[handle->compute.timeline].push_back(link.get());
  links_[handle->id] = std::move(link);
}

ComputeLink* SessionRouter::find_open_link(const LinkHandle& handle) {
  const auto link = links_.find(handle.id);
  return link != links_.end() && handle.is_open ? link->second.get() : nullptr;
}

void SessionRouter::attach_connection(ClientConnection& connection, const Destination& destination,
                                      uint64_t session_key) {
  if (ComputeLink* link = find_open_link(*destination.link))
    link->attach_connection(connection, destination, session_key);
}

void SessionRouter::update_connection(ClientConnection& connection) {
  ClientSession& session = connection.get_session();
  if (session.get_phase() == Phase::kAttached || session.get_phase() == Phase::kHandedOver) return;
  if (ComputeLink* link = connection.get_link()) {
    link->remove_connection(connection);
    if (std::optional<std::string> refusal = session.take_refusal()) {
      connection.set_stall_cause(*refusal);
      Wait& wait = waits_[connection.get_id()];
      wait.cause = *std::move(refusal);
      if (session.has_outstanding_request() && !connection.is_within_wait_limit())
        wait.elapsed = options_.wait_limit;
      finder_.suspect_compute(link->get_handle());
    }
  }
  if (session.needs_compute()) request_compute(connection);
}

void SessionRouter::reopen_session(ClientConnection& connection) {
  if (connection.is_tenant_suspended()) return;
  const auto list = wait_lists_.find(connection.get_identity().route);
  const size_t waiting_count = list == wait_lists_.end() ? 0 : list->second.connections.size();
  if (waits_.contains(connection.get_id()) || waiting_count + reopened_count_ >= kMaxReopenCountPerTick)
    return;
  ++reopened_count_;
  request_compute(connection);
}

void SessionRouter::request_compute(ClientConnection& connection) {
  const ComputeFinder::Route& route = connection.get_identity().route;
  if (const auto links = primary_links_.find(route.timeline);
      !route.is_replica && links != primary_links_.end() && !waits_.contains(connection.get_id())) {
    attach_connection(connection, {links->second.back()->get_handle()},
                      make_next_session_key(connection.get_session()));
    if (!connection.get_session().can_attach()) return;
  }
  if (std::exchange(waits_[connection.get_id()].is_listed, true)) return;
  const auto [list, is_new] = wait_lists_.try_emplace(route);
  list->second.connections.push_back({.id = connection.get_id()});
  if (is_new) start_search(route);
}

void SessionRouter::start_search(const ComputeFinder::Route& route) {
  WaitList& list = wait_lists_.at(route);
  for (WaitingConnection& waiting : list.connections) waiting.is_in_search = true;
  finder_.find_destination(&loop_, route, list.start_time, [this, route](StatusOr<Destination> destination) {
    loop_.post([this, route, destination] { handle_destination(route, destination); });
  });
}

void SessionRouter::handle_destination(const ComputeFinder::Route& route,
                                       const StatusOr<Destination>& destination) {
  std::vector<WaitingConnection>& connections = wait_lists_.at(route).connections;
  const bool is_final_error = get_sqlstate(destination.status()).has_value();
  std::erase_if(connections, [&](const WaitingConnection& waiting) {
    ClientConnection* connection = loop_.find_connection(waiting.id);
    if (connection == nullptr || !connection->get_session().can_attach()) {
      waits_.erase(waiting.id);
      return true;
    }
    Wait& wait = waits_[waiting.id];
    if (is_final_error) {
      connection->terminate(std::string(destination.status().message()));
    } else if (!destination.ok()) {
      wait.cause = std::string(destination.status().message());
    } else if ((waiting.is_in_search || !route.is_replica) && !has_expired(wait, *connection)) {
      attach_connection(*connection, *destination, make_next_session_key(connection->get_session()));
    }
    wait.is_listed = connection->get_session().can_attach();
    return !wait.is_listed;
  });
  if (connections.empty()) {
    wait_lists_.erase(route);
  } else {
    start_search(route);
  }
}

void SessionRouter::enforce_wait_limit(Duration elapsed) {
  absl::erase_if(waits_, [&](auto& entry) {
    ClientConnection* connection = loop_.find_connection(entry.first);
    if (connection == nullptr) return true;
    ClientSession& session = connection->get_session();
    Wait& wait = entry.second;
    const bool is_awaited = session.needs_compute() || session.has_outstanding_request();
    wait.elapsed = is_awaited ? wait.elapsed + elapsed : Duration::zero();
    if (!session.needs_compute()) return !wait.is_listed && !session.is_opening();
    if (!has_expired(wait, *connection)) return false;
    const ComputeFinder::Route& route = connection->get_identity().route;
    session.refuse_service(describe_missing_compute(route, options_.wait_limit, wait.cause));
    connection->schedule();
    return true;
  });
}

void SessionRouter::schedule_links(const consensus::TermCheck::Primary& primary) {
  const auto links = primary_links_.find(primary.get_timeline());
  if (links == primary_links_.end()) return;
  for (ComputeLink* link : links->second) link->schedule();
}

void SessionRouter::serve_links() {
  // A link that has more input schedules itself again, for the next call.
  const auto link_count = std::ssize(queues_.scheduled_links);
  for (ptrdiff_t index = 0; index < link_count; ++index) {
    ComputeLink& link = *queues_.scheduled_links[index];
    link.serve();
    if (!link.get_handle()->is_open) resolve_sessions(link, link.get_handle(), link.take_lost_connections());
  }
  queues_.scheduled_links.erase(queues_.scheduled_links.begin(),
                                queues_.scheduled_links.begin() + link_count);
}

void SessionRouter::flush_links() {
  for (ComputeLink* link : queues_.unflushed_links) link->flush();
  queues_.unflushed_links.clear();
}

void SessionRouter::end_interrupted_session(ClientConnection& connection) {
  ComputeLink& link = *connection.get_link();
  connection.get_session().confirm_interruption();
  link.remove_connection(connection);
  connection.schedule();
  // The backend has already ended. Retiring an unused id yields a position above its records, and leaves the
  // link's other sessions alone.
  const LinkHandle& handle = *link.get_handle();
  resolve_sessions(link,
                   std::make_shared<LinkHandle>(generate_random_id(), &loop_, handle.tenant, handle.compute),
                   {&connection});
}

void SessionRouter::resolve_sessions(const ComputeLink& link, const LinkPtr& handle,
                                     const std::vector<ClientConnection*>& connections) {
  // The requests may already have waited this long for the compute.
  const Duration elapsed = std::max(link.get_unresponsive_time(), link.get_outage_time());
  const TimePoint start_time = Clock::now() - elapsed;
  std::vector<std::pair<Lsn, ClientConnection*>> unresolved;
  Lsn latest_lsn;
  for (ClientConnection* connection : connections) {
    if (connection->get_session().get_phase() != Phase::kUnresolved) continue;
    unresolved.emplace_back(connection->get_session().get_unresolved_start_lsn(), connection);
    latest_lsn = std::max(latest_lsn, unresolved.back().first);
  }
  // An old request's WAL may be too long to scan, or only in object storage. Each group therefore has a scan
  // of its own, and spans four times as much WAL as the next younger one.
  struct Group {
    OutcomeQuery query{.start_lsn = Lsn(UINT64_MAX)};
    std::vector<uint64_t> connection_ids;
  };
  std::map<uint64_t, Group> groups;
  for (const auto& [start_lsn, connection] : unresolved) {
    Group& group =
        groups[(std::bit_width((latest_lsn.value - start_lsn.value) / kYoungestGroupBytes) + 1) / 2];
    group.query.start_lsn = std::min(group.query.start_lsn, start_lsn);
    group.query.session_keys.insert(connection->get_session().get_session_key());
    group.connection_ids.push_back(connection->get_id());
  }
  for (auto& [age, group] : groups) {
    group.query.timeline = handle->compute.timeline;
    group.query.term = handle->compute.term;
    group.query.configuration = link.get_primary()->get_view().get_configuration();
    group.query.deadline = start_time + options_.wait_limit;
    request_outcome({handle, std::move(group.query), std::move(group.connection_ids), start_time});
  }
}

void SessionRouter::request_outcome(const OutcomeRequest& request) {
  finder_.find_outcome(request.link, request.query, [=, this](StatusOr<TermOutcome> outcome) {
    loop_.post([=, this] { handle_outcome(request, outcome); });
  });
}

void SessionRouter::handle_outcome(OutcomeRequest request, const StatusOr<TermOutcome>& outcome) {
  const Duration elapsed = Clock::now() - request.start_time;
  request.query.session_keys.clear();
  for (const uint64_t connection_id : std::exchange(request.connection_ids, {})) {
    ClientConnection* connection = loop_.find_connection(connection_id);
    if (connection == nullptr) continue;
    const uint64_t session_key = connection->get_session().get_session_key();
    if (outcome.ok() && outcome->remaining_session_keys.contains(session_key)) {
      request.query.session_keys.insert(session_key);
      request.connection_ids.push_back(connection_id);
    } else if (outcome.ok()) {
      connection->get_session().handle_outcome(*outcome);
      // The wait for the outcome and that for the next compute share one limit.
      if (connection->get_session().needs_compute()) waits_[connection_id].elapsed = elapsed;
      connection->schedule();
    } else {
      connection->terminate(fmt::format("the connection to the primary of tenant \"{}\" was lost: {}",
                                        connection->get_identity().route.tenant_name, outcome.status()));
    }
  }
  if (!request.connection_ids.empty()) request_outcome(request);
}

void SessionRouter::handle_tick(Duration elapsed) {
  reopened_count_ = 0;
  enforce_wait_limit(elapsed);
  absl::erase_if(links_, [&](auto& entry) {
    ComputeLink& link = *entry.second;
    check_link(link, elapsed);
    if (!link.is_unused() || (link.get_handle()->is_open && link.get_unused_time() < kUnusedLinkTimeout))
      return false;
    remove_link(link);
    return true;
  });
}

void SessionRouter::check_link(ComputeLink& link, Duration elapsed) {
  link.handle_tick(elapsed);
  // The keepers cannot report a compute that only this proxy fails to reach, and TCP retries for minutes.
  if (link.get_handle()->is_open && link.get_unresponsive_time() >= kSuspicionTime) {
    finder_.suspect_compute(link.get_handle());
    if (link.get_unresponsive_time() >= options_.wait_limit / 2)
      link.close(absl::DeadlineExceededError("the proxy cannot reach the compute"));
  }
  // Keepers report a silent writer only after their own timeout, which the remaining 15% allow for.
  if (link.get_outage_time() >= options_.wait_limit * 85 / 100) link.fail_outstanding_requests();
}

void SessionRouter::remove_link(ComputeLink& link) {
  link.get_handle()->is_open = false;
  if (link.get_handle()->is_suspended) finder_.watch_suspension(link.get_handle());
  std::erase(queues_.scheduled_links, &link);
  std::erase(queues_.unflushed_links, &link);
  const consensus::TermCheck::Primary* primary = link.get_primary();
  if (primary == nullptr) return;
  const auto siblings = primary_links_.find(primary->get_timeline());
  std::erase(siblings->second, &link);
  if (std::ranges::count(siblings->second, primary, &ComputeLink::get_primary) == 0)
    term_check_.remove_primary(*primary);
  if (siblings->second.empty()) primary_links_.erase(siblings);
}

}  // namespace baton::proxy
