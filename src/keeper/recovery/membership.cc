#include "keeper/recovery/membership.h"

#include "consensus/quorum.h"

namespace baton::keeper {

Status Membership::validate_configuration(const proto::Configuration& configuration) {
  if (configuration.generation() != 0 && !configuration.members().empty()) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "the configuration has generation={} and {} members",
                    configuration.generation(), configuration.members_size());
}

Status Membership::create_new_log(TimelineId timeline, const proto::Configuration& configuration,
                                  Lsn start_lsn) {
  if (store_.find_log(timeline) != nullptr) return OkStatus();
  if (!verifier_.has_all_logs()) {
    return make_error(StatusCode::kUnavailable, "keeper {} has not yet checked its disk against the catalog",
                      options_.keeper_id);
  }
  create_log(timeline, configuration, start_lsn, Verification::kComplete);
  return OkStatus();
}

Log* Membership::apply_configuration(TimelineId timeline, const proto::Configuration& configuration,
                                     Lsn start_lsn) {
  Log* log = store_.find_log(timeline);
  if (log != nullptr && (log->acceptor.get_metadata().is_deleted() ||
                         configuration.generation() <= log->acceptor.get_configuration().generation())) {
    return log;
  }
  if (!validate_configuration(configuration).ok()) return log;
  if (!consensus::is_listed(configuration, options_.keeper_id)) {
    if (log != nullptr) remove_log(timeline, configuration, false);
    return log;
  }
  if (log != nullptr && !log->is_removed()) {
    log->acceptor.adopt_configuration(configuration);
    store_.save_metadata(*log);
    handle_change_(*log);
    return log;
  }
  // The sender's generation 1 may be outdated: this keeper may have voted in it, left the log, and then lost
  // its tombstone with its disk. apply_catalog_record decides whether it is a founding member.
  const bool may_be_founding_member = log == nullptr && configuration.generation() == 1;
  if (may_be_founding_member && (verifier_.has_all_logs() || verifier_.is_verdict_imminent())) return nullptr;
  return &create_log(timeline, configuration, start_lsn, Verification::kNone);
}

Log* Membership::apply_catalog_record(const proto::TenantRecord& tenant) {
  const TimelineId timeline(tenant.timeline());
  const proto::Configuration& configuration = tenant.keepers();
  const Lsn start_lsn(tenant.start_lsn());
  // A founding member that missed the creation has forgotten nothing: it is only behind.
  const bool is_founding_member = store_.find_log(timeline) == nullptr && configuration.generation() == 1 &&
                                  validate_configuration(configuration).ok() &&
                                  consensus::is_listed(configuration, options_.keeper_id);
  if (is_founding_member && verifier_.has_all_logs() && start_lsn != Lsn()) {
    const bool may_have_lost_log = tenant.reinstated_timeline() == tenant.timeline();
    return &create_log(timeline, configuration, start_lsn,
                       may_have_lost_log ? Verification::kNone : Verification::kWitness);
  }
  return apply_configuration(timeline, configuration, start_lsn);
}

void Membership::remove_log(TimelineId timeline, const proto::Configuration& configuration, bool is_deleted) {
  Log& log = store_.get_or_add_log(timeline);
  if (log.acceptor.get_metadata().timeline() == 0) log.acceptor.create(timeline, Lsn(), configuration, false);
  log.acceptor.adopt_configuration(configuration);
  log.acceptor.remove(is_deleted);
  store_.save_metadata(log);
}

Log& Membership::create_log(TimelineId timeline, const proto::Configuration& configuration, Lsn start_lsn,
                            Verification verification) {
  Log& log = store_.get_or_add_log(timeline);
  log.acceptor.create(timeline, start_lsn, configuration, verification == Verification::kNone);
  if (verification == Verification::kComplete)
    log.acceptor.mark_proven(store_.get_incarnation(options_.keeper_id));
  if (verification == Verification::kWitness) log.acceptor.mark_proven(verifier_.get_founding_incarnation());
  log.verification = Verification::kNone;
  store_.save_metadata(log);
  // Until then flush_lsn is 0, which must not be reported by an active keeper.
  store_.get_journal().run_when_durable([this, &log, verification] {
    if (verification == Verification::kComplete) log.verification = verification;
    handle_change_(log);
  });
  return log;
}

}  // namespace baton::keeper
