#include "simulation/proxy.h"

namespace baton::simulation {
namespace {

constexpr Duration kDiscoveryInterval = 500ms;
constexpr int kSessionCount = 4;

}  // namespace

Proxy::Proxy(World& world, size_t machine_index, const std::vector<Agent*>& agents,
             proto::Configuration configuration)
    : Process(world, machine_index),
      KeeperStreams(static_cast<Process&>(*this)),
      agents_(agents),
      configuration_(std::move(configuration)),
      term_check_(static_cast<Output&>(*this)),
      timer_(*this, [this] { poll_term_check(); }) {
  for (int index = 0; index < kSessionCount; ++index)
    sessions_.emplace_back(*this, term_check_, /*waits_for_swaps=*/index == 0, [this] { poll_term_check(); });
  schedule({}, [this] {
    run_reads();
    run_discovery();
  });
}

bool Proxy::is_keeper_needed(const std::string& keeper_id) {
  return term_check_.get_watch_table().find_keeper(keeper_id) != nullptr;
}

void Proxy::handle_connect(const std::string& keeper_id) { term_check_.handle_connect(keeper_id); }

void Proxy::handle_message(const std::string& keeper_id, const Message& message) {
  if (const auto* pong = dynamic_cast<const proto::Pong*>(&message)) {
    term_check_.handle_pong(keeper_id, pong->id(), world_.get_time());
  } else if (const auto* position = dynamic_cast<const proto::AppendAck*>(&message)) {
    term_check_.handle_position(keeper_id, *position);
  } else {
    term_check_.handle_state(keeper_id, dynamic_cast<const proto::LogState&>(message));
  }
  poll_term_check();
}

void Proxy::handle_disconnect(const std::string& keeper_id) {
  term_check_.handle_disconnect(keeper_id);
  poll_term_check();
}

void Proxy::send_watch(const std::string& keeper_id, const proto::WatchLogsRequest& request) {
  if (Stream* stream = request_stream(keeper_id)) stream->send_watch(request);
}

void Proxy::send_ping(const std::string& keeper_id, const proto::Ping& ping) {
  request_stream(keeper_id)->send_ping(ping);
}

void Proxy::report_progress(const consensus::TermCheck::Primary& primary) {
  std::deque<Read>& reads = links_.at(primary.get_term()).held_reads;
  for (; !reads.empty() && primary.is_confirmed(reads.front().ticket); reads.pop_front()) {
    world_.record_event("released_read", primary.get_term().value, get_machine_index());
    world_.checker.check_read(primary.get_term(), reads.front().start_term);
    released_read_time_ = std::max(released_read_time_, reads.front().start_time);
  }
}

void Proxy::poll_term_check() {
  std::vector<Link*> open_links;
  for (auto& [term, link] : links_) {
    world_.checker.record_commit(term, link.primary->get_commit_lsn());
    // The end of a compute is noticed after a random delay. One proxy uses a fenced compute until then.
    const bool is_fencing_handled = link.primary->is_fenced() && get_machine_index() % 2 == 0;
    link.is_lost |= is_fencing_handled || (!link.compute->is_running() && world_.pick_event(8));
    if (!link.is_lost) {
      open_links.push_back(&link);
      continue;
    }
    for (SessionDriver& session : sessions_) session.handle_compute_loss(*link.primary);
  }
  for (SessionDriver& session : sessions_) {
    session.advance();
    if (!session.needs_compute() || open_links.empty()) continue;
    const Link& link = *open_links[world_.pick_index(open_links.size())];
    session.attach(*link.compute, *link.primary);
  }
  timer_.set_deadline(term_check_.poll(world_.get_time()));
}

void Proxy::run_reads() {
  update_links();
  const Term latest_term = world_.checker.get_latest_term();
  for (auto& [term, link] : links_) {
    if (term < latest_term) world_.record_event("stale_read_attempt", term.value, get_machine_index());
    link.held_reads.push_back({term_check_.request_ticket(*link.primary), latest_term, world_.get_time()});
  }
  poll_term_check();
  schedule(world_.pick_duration(2ms, 400ms), [this] { run_reads(); });
}

void Proxy::run_discovery() {
  probe_streams();
  const consensus::QuorumView* view = term_check_.get_watch_table().find_view(kTimeline);
  if (view == nullptr || consensus::find_ready_writer(*view) == nullptr) {
    agents_[world_.pick_index(agents_.size())]->request_primary(Term());
  }
  schedule(kDiscoveryInterval, [this] { run_discovery(); });
}

void Proxy::update_links() {
  std::erase_if(links_, [&](const auto& entry) {
    if (!entry.second.is_lost || !entry.second.primary->is_fenced()) return false;
    term_check_.remove_primary(*entry.second.primary);
    return true;
  });
  for (Agent* agent : agents_) {
    Compute* compute = agent->find_primary();
    if (compute == nullptr) continue;
    const Term term = compute->get_proposer().get_term();
    links_[term].compute = compute;
    links_[term].primary = &term_check_.add_primary(kTimeline, term, configuration_);
  }
}

}  // namespace baton::simulation
