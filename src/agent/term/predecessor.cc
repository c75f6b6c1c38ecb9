#include "agent/term/predecessor.h"

#include "agent/term/clean_stop.h"
#include "agent/term/pageserver_client.h"
#include "common/file.h"
#include "log_client/log_reader.h"
#include "wal/baton_records.h"
#include "wal/startup/startup.h"

namespace baton::agent {
namespace {

constexpr Duration kRequestTimeout = 2s;
/// Counts from the first failure.
constexpr Duration kRetryTimeout = 5s;
constexpr Duration kWaiverTimeout = 500ms;
constexpr Duration kRetryDelay = 100ms;

/// Returns whether the keepers report no live writer in a term up to `term`.
bool has_term_ended(const consensus::QuorumView& view, Term term) {
  return view.has_quorum([&](const proto::LogState& state) {
    return Term(state.term()) > term || state.is_writer_silent() ||
           state.writer().phase() == proto::Writer::NONE ||
           state.writer().phase() == proto::Writer::SUSPENDED;
  });
}

/// Returns whether the stop is complete.
Task<StatusOr<bool>> request_stop(Context* context, TimelineId timeline, Term replaces_term,
                                  consensus::DrainOptions drain, DiskReservation* disk_reservation) {
  const consensus::QuorumView* view = context->watcher.find_view(timeline);
  const proto::Writer* writer = view == nullptr ? nullptr : consensus::find_ready_writer(*view);
  if (writer == nullptr || Term(writer->term()) > replaces_term)
    co_return absl::UnavailableError("no quorum of keepers reports that it is ready");
  const catalog::NodePtr agent = context->node.catalog->find_node(writer->agent_id());
  if (!agent) co_return make_error(StatusCode::kUnavailable, "{} is not in the catalog", writer->agent_id());
  proto::StopPrimaryRequest request;
  request.set_timeline(timeline.value);
  request.set_term(writer->term());
  request.set_drain_timeout_ms(to_milliseconds(drain.timeout));
  request.set_is_optional(drain.is_optional);
  // A local predecessor frees its files, and an urgent swap goes on after a refusal.
  if (writer->agent_id() != context->node.get_id() && drain.timeout > consensus::kUrgentDrain.timeout) {
    request.set_usable_disk_bytes(disk_reservation->get_size_bytes());
    request.set_can_increase_disk_bytes(!disk_reservation->is_exhausted());
  }
  CO_ASSIGN_OR_RETURN(const auto progress,
                      co_await context->node.client->call<proto::StopProgress>(
                          agent->node().address(), request,
                          std::min(CleanStop::kReplyDelay + drain.timeout, kRequestTimeout)));
  if (request.can_increase_disk_bytes() && progress.required_disk_bytes() > request.usable_disk_bytes())
    co_await disk_reservation->increase_size(progress.required_disk_bytes());
  co_return progress.is_complete();
}

/// Returns whether the writer of `term` has granted a proto::WaiveCleanStopRequest. One keeper's report
/// suffices.
Task<bool> request_waiver(rpc::Client* client, TimelineId timeline, proto::Configuration configuration,
                          Term term, Lsn no_unlogged_relations_lsn) {
  proto::WaiveCleanStopRequest request;
  request.set_timeline(timeline.value);
  request.set_term(term.value);
  request.set_no_unlogged_relations_lsn(no_unlogged_relations_lsn.value);
  for (const TimePoint deadline = Clock::now() + kRequestTimeout; Clock::now() < deadline;) {
    std::vector<Task<StatusOr<proto::CleanStopWaiver>>> calls;
    for (const proto::NodeAddress& keeper : consensus::list_keepers(configuration))
      calls.push_back(client->call<proto::CleanStopWaiver>(keeper.address(), request, kWaiverTimeout));
    const auto waivers = co_await await_all(std::move(calls));
    if (std::ranges::any_of(waivers, [](const auto& waiver) { return waiver.ok() && waiver->is_granted(); }))
      co_return true;
    co_await sleep_for(kRetryDelay);
  }
  co_return false;
}

}  // namespace

Task<StatusOr<Term>> stop_predecessor(Context* context, catalog::TenantPtr tenant,
                                      const consensus::SwapPolicy::Decision* decision,
                                      DiskReservation* disk_reservation) {
  const TimelineId timeline(tenant->timeline());
  const Term term = decision->replaces_term;
  const consensus::DrainOptions& drain = decision->drain;
  TimePoint urgent_deadline = TimePoint::max();
  TimePoint retry_deadline = TimePoint::max();
  if (drain.timeout > consensus::kUrgentDrain.timeout) co_await disk_reservation->increase_size();
  while (drain.timeout > 0s && Clock::now() < urgent_deadline) {
    if (drain == consensus::kUrgentDrain)
      urgent_deadline = std::min(urgent_deadline, Clock::now() + 3 * drain.timeout);
    const StatusOr<bool> is_complete =
        co_await request_stop(context, timeline, term, drain, disk_reservation);
    if (is_complete.ok()) {
      if (*is_complete) break;
      continue;
    }
    const Status error = add_context(is_complete.status(), fmt::format("cannot stop term {} cleanly", term));
    const consensus::QuorumView* view = context->watcher.find_view(timeline);
    if (view == nullptr) co_return error;
    if (drain.timeout <= consensus::kUrgentDrain.timeout) break;
    if (has_term_ended(*view, term)) co_return Term();
    // An agent of an earlier release refuses without required_disk_bytes.
    if (absl::IsResourceExhausted(error) && !disk_reservation->is_exhausted() &&
        co_await disk_reservation->increase_size())
      continue;
    if (drain.is_optional || absl::IsDataLoss(error) || absl::IsResourceExhausted(error)) co_return error;

    if (retry_deadline == TimePoint::max()) {
      spdlog::warn("{}: {}", tenant->name(), error);
      retry_deadline = Clock::now() + kRetryTimeout;
    }
    // The positions in `view` are as old as the last change of the writer or the keepers.
    const proto::Configuration configuration = view->get_configuration();
    CO_ASSIGN_OR_RETURN(const auto states,
                        co_await log_client::read_quorum_states(context->node.client.get(), timeline,
                                                                configuration, kRetryTimeout));
    const Lsn commit_lsn(std::ranges::max(states, {}, &proto::LogState::commit_lsn).commit_lsn());
    const StatusOr<bool> has_relations =
        co_await find_stored_unlogged_relations(&context->node, tenant, commit_lsn, kRequestTimeout);
    if (!has_relations.value_or(true) &&
        co_await request_waiver(context->node.client.get(), timeline, configuration, term, commit_lsn))
      break;
    if (Clock::now() >= retry_deadline) {
      co_return make_error(StatusCode::kUnavailable, "replacing the primary {} empty unlogged tables: {}",
                           has_relations.value_or(false) ? "would" : "could", error);
    }
    co_await sleep_for(kRetryDelay);
  }
  co_return term;
}

StatusOr<bool> has_emptied_unlogged_relations(const Compute& compute) {
  proto::OmittedFiles omitted_files;
  RETURN_IF_ERROR(read_message_file(compute.get_directory() / wal::kOmittedFilesPath, omitted_files));
  std::error_code error;
  return !omitted_files.unlogged_filter().empty() &&
         !std::filesystem::exists(compute.get_directory() / wal::kCleanStopFile, error);
}

}  // namespace baton::agent
