#include "simulation/session_driver.h"

#include "proxy/outcome/outcome_scanner.h"

namespace baton::simulation {
namespace {

using Phase = proxy::ClientSession::Phase;

constexpr Duration kStateTimeout = 200ms;

}  // namespace

SessionDriver::SessionDriver(Process& proxy, consensus::TermCheck& term_check, bool waits_for_swaps,
                             std::function<void()> poll)
    : world_(proxy.get_world()),
      proxy_(proxy),
      term_check_(term_check),
      waits_for_swaps_(waits_for_swaps),
      poll_(std::move(poll)) {
  start_session();
  proxy_.schedule({}, [this] { run_client(); });
}

void SessionDriver::start_session() {
  client_.emplace(world_);
  session_.emplace(static_cast<Output&>(*this), proxy::ClientSession::Parameters{.window_bytes = kGiB});
}

void SessionDriver::run_client() {
  // A busy client would already be waiting for an earlier reply when its primary is replaced.
  if (world_.checker.get_commit_term() > idle_term_) {
    session_->handle_client_bytes(client_->take_requests());
    if (waits_for_swaps_) idle_term_ = world_.checker.get_commit_term();
  }
  poll_();
  proxy_.schedule(world_.pick_duration(5ms, 400ms), [this] { run_client(); });
}

void SessionDriver::advance() {
  session_->release_replies();
  client_->handle_replies(session_->get_client_output());
  session_->consume_client_output(session_->get_client_output().size());
  if (session_->get_phase() == Phase::kClosed) start_session();
}

void SessionDriver::attach(Compute& compute, consensus::TermCheck::Primary& primary) {
  if (primary.get_term() <= ended_term_) return;
  if (session_->is_established()) world_.record_event("session_moved", primary.get_term().value);
  compute_ = &compute;
  primary_ = &primary;
  request_arrival_time_ = {};
  const uint64_t session_key = world_.random();
  auto send_reply = [this, &compute, session_key,
                     arrival_time = TimePoint()](const Backend::Reply& reply) mutable {
    transmit(compute, proxy_, arrival_time,
             [this, session_key, reply, flush_lsn = compute.get_proposer().get_commit_lsn()] {
               handle_reply(session_key, reply, flush_lsn);
             });
  };
  backend_ = std::make_shared<Backend>(compute, session_key, send_reply);
  session_->attach(session_key, &term_check_, &primary);
}

void SessionDriver::send_open(uint64_t next_request_number, const proxy::PortableState::Entries& state) {
  transmit(proxy_, *compute_, request_arrival_time_,
           [backend = backend_, next_request_number, state] { backend->open(next_request_number, state); });
}

void SessionDriver::send_data(std::string_view bytes) {
  transmit(proxy_, *compute_, request_arrival_time_,
           [backend = backend_, data = std::string(bytes)] { backend->handle_data(data); });
}

void SessionDriver::transmit(Process& sender, Process& receiver, TimePoint& arrival_time,
                             std::function<void()> action) {
  if (!receiver.is_running()) return;
  const TimePoint now = world_.get_time();
  const Duration delay =
      world_.network.sample_delay(sender.get_machine_index(), receiver.get_machine_index(), now);
  arrival_time = std::max<TimePoint>(arrival_time, now + delay);
  receiver.schedule(arrival_time - now, std::move(action));
}

void SessionDriver::handle_reply(uint64_t session_key, const Backend::Reply& reply, Lsn flush_lsn) {
  if (session_->get_phase() != Phase::kAttached || session_key != session_->get_session_key()) return;
  term_check_.handle_commit_lsn(*primary_, flush_lsn);
  if (reply.state_change) session_->handle_state_change(*reply.state_change);
  session_->handle_reply({.bytes = reply.bytes,
                          .dependency_lsn = reply.dependency_lsn,
                          .consumed_input_bytes = reply.consumed_input_bytes});
  poll_();
}

void SessionDriver::handle_compute_loss(const consensus::TermCheck::Primary& primary) {
  if (session_->get_phase() != Phase::kAttached || &primary != primary_) return;
  session_->handle_compute_loss();
  if (session_->get_phase() == Phase::kUnresolved) resolve_requests(primary.get_term());
}

void SessionDriver::resolve_requests(Term term) {
  const auto handle_state = [this, term](const StatusOr<proto::LogState>& state, std::string_view) {
    StatusOr<std::optional<consensus::TermExtent>> extent = std::nullopt;
    if (state.ok() && state->status() == proto::LogState::ACTIVE)
      extent = consensus::find_final_extent(state->history(), Lsn(state->commit_lsn()), term);
    if (!extent.ok()) {
      session_->terminate(extent.status().ToString());
    } else if (*extent) {
      if (state->last_log_term() > term.value + 1)
        world_.record_event("resolution_after_two_swaps", term.value);
      finish_resolution(term, (*extent)->end_lsn);
    } else {
      proxy_.schedule(world_.pick_duration(5ms, 500ms), [this, term] { resolve_requests(term); });
    }
    poll_();
  };
  SimulatedHost& host = world_.hosts[world_.pick_index(World::kKeeperCount)];
  host.call_from<proto::LogState>(
      proxy_, kStateTimeout, handle_state, [](Keeper& keeper, const auto& send_reply) {
        proto::GetLogStateRequest request;
        request.set_timeline(kTimeline.value);
        keeper.handle_get_log_state(request, [send_reply](const auto& reply) { send_reply(reply, {}); });
      });
}

void SessionDriver::finish_resolution(Term term, Lsn end_lsn) {
  ended_term_ = term;
  proxy::TermOutcome outcome{.end_lsn = end_lsn};
  for (const Database::Record& record : world_.database.get_records(term)) {
    const wal::RequestRecord request = wal::parse_request_record(record.request_record).value();
    if (request.session_key == session_->get_session_key() &&
        record.end_lsn > session_->get_unresolved_start_lsn() && record.end_lsn <= end_lsn)
      BATON_CHECK(proxy::add_request_record(request, record.write_id != 0, outcome).ok());
  }
  world_.record_event(outcome.requests.empty() ? "resolution_without_records" : "resolution_with_records",
                      term.value, end_lsn.value);
  session_->handle_outcome(outcome);
}

}  // namespace baton::simulation
