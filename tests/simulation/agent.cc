#include "simulation/agent.h"

namespace baton::simulation {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kRequestLifetime = 1s;

std::string make_agent_id(size_t index) { return fmt::format("agent-{}", index); }

}  // namespace

Agent::Agent(World& world, size_t index, const proto::Configuration& configuration)
    : Process(world, World::kKeeperCount + index),
      KeeperStreams(static_cast<Process&>(*this)),
      id_(make_agent_id(index)),
      table_([this](const std::string& keeper_id, const proto::WatchLogsRequest& request) {
        if (Stream* stream = request_stream(keeper_id)) stream->send_watch(request);
      }),
      // Without a delay between the ranks, all agents compete in every election.
      policy_(id_, static_cast<uint32_t>(world.random()), {.rank_delay = world.pick_index(2) * 200ms}),
      timer_(*this, [this] { reconcile(); }) {
  std::vector<std::string> candidates(kCount);
  for (size_t rank = 0; rank < kCount; ++rank) candidates[rank] = make_agent_id(rank);
  policy_.set_candidates(std::move(candidates));
  table_.watch(kTimeline, configuration);
  run_probes();
}

void Agent::request_primary(Term replaces_term) {
  if (!is_running()) return;
  schedule(world_.pick_duration(100us, 1ms), [this, replaces_term] {
    policy_.request_primary(replaces_term, "requested", world_.get_time() + kRequestLifetime);
    reconcile();
  });
}

void Agent::request_suspension() {
  if (!is_running()) return;
  schedule({}, [this] {
    if (running_ != nullptr) running_->suspend();
  });
}

void Agent::update_configuration(const proto::Configuration& configuration) {
  if (!is_running()) return;
  schedule({}, [this, configuration] {
    table_.watch(kTimeline, configuration);
    for (Compute* compute : list_computes()) compute->update_configuration(configuration);
    reconcile();
  });
}

void Agent::crash() {
  for (Compute* compute : list_computes()) compute->kill();
  kill();
}

std::vector<Compute*> Agent::list_computes() {
  std::vector<Compute*> computes;
  for (TermDriver* term : {running_, starting_}) {
    if (term != nullptr && term->find_compute() != nullptr) computes.push_back(term->find_compute());
  }
  return computes;
}

Compute* Agent::find_primary() {
  return running_ != nullptr && running_->is_serving() ? running_->find_compute() : nullptr;
}

bool Agent::is_keeper_needed(const std::string& keeper_id) {
  return table_.find_keeper(keeper_id) != nullptr;
}

void Agent::handle_connect(const std::string& keeper_id) {
  request_stream(keeper_id)->send_watch(table_.find_keeper(keeper_id)->make_initial_request());
}

void Agent::handle_message(const std::string& keeper_id, const Message& message) {
  const auto* state = dynamic_cast<const proto::LogState*>(&message);
  if (state != nullptr && table_.update_state(keeper_id, *state)) schedule_reconcile();
}

void Agent::handle_disconnect(const std::string& keeper_id) {
  table_.clear_states(keeper_id);
  schedule_reconcile();
}

void Agent::run_probes() {
  probe_streams();
  schedule(kProbeInterval, [this] { run_probes(); });
}

void Agent::reconcile() {
  if (starting_ != nullptr) collect_starting_term();
  if (running_ != nullptr) collect_running_term();
  const TimePoint now = world_.get_time();
  if (const auto decision = policy_.evaluate(get_view(), now)) {
    world_.record_event("election", get_machine_index(), decision->replaces_term.value);
    consensus::TermSequence sequence({.timeline = kTimeline,
                                      .configuration = get_view().get_configuration(),
                                      .nonce = world_.random() | 1,
                                      .known_term = consensus::get_highest_term(get_view()),
                                      .replaces_term = decision->replaces_term,
                                      .retained_term_count = decision->replaces_term.value % 4 == 3 ? 32 : 1},
                                     id_, decision->start_timeout, now);
    starting_ = &terms_.emplace_back(*this, std::move(sequence), [this] { schedule_reconcile(); });
    world_.handle_election_event();
  }
  timer_.set_deadline(policy_.get_next_deadline());
}

void Agent::collect_starting_term() {
  const std::optional<Term> term = starting_->get_term();
  if (term && running_ != nullptr) {
    running_->abandon(absl::AbortedError("replaced by a later term"));
    collect_running_term();
  }
  if (starting_->was_ready()) {
    policy_.handle_start_success(*term);
    running_ = std::exchange(starting_, nullptr);
  } else if (starting_->get_sequence().is_finished()) {
    policy_.handle_start_failure(term, starting_->get_sequence().get_error(), world_.get_time());
    starting_ = nullptr;
  }
}

void Agent::collect_running_term() {
  const Term term = *running_->get_term();
  if (consensus::is_term_fenced(get_view(), term)) running_->abandon(absl::AbortedError("fenced"));
  if (!running_->get_sequence().is_finished()) return;
  policy_.handle_writer_end(term, running_->get_sequence().get_error());
  running_ = nullptr;
}

}  // namespace baton::simulation
