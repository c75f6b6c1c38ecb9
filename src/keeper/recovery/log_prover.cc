#include "keeper/recovery/log_prover.h"

#include <spdlog/spdlog.h>

namespace baton::keeper {
namespace {

using consensus::get_claim;

constexpr Duration kListingInterval = 500ms;

}  // namespace

bool LogProver::merge_claims(Log& log, const proto::LogMetadata& peer) {
  if (log.is_removed()) return false;
  const proto::LogMetadata& metadata = log.acceptor.get_metadata();
  const uint64_t claim = get_claim(peer, options_.keeper_id);
  const bool becomes_stale = claim > get_claim(metadata, options_.keeper_id) && !metadata.is_stale() &&
                             log.verification != Verification::kComplete;
  if (becomes_stale) {
    spdlog::warn("timeline {} is stale: incarnation {} of this keeper had it on another disk", log.timeline,
                 claim);
    log.acceptor.mark_stale();
  }
  for (const auto& [keeper_id, incarnation] : peer.claims())
    log.acceptor.record_claim(keeper_id, incarnation);
  store_.save_metadata(log);
  return becomes_stale;
}

bool LogProver::lacks_claim(const Log& log, const proto::PeerLogState& answer) const {
  return !log.is_active() &&
         get_claim(log.acceptor.get_metadata(), options_.keeper_id) == get_incarnation() &&
         get_claim(answer.metadata(), options_.keeper_id) != get_incarnation();
}

LogProver::Outcome LogProver::evaluate_answers(Log& log, const consensus::PeerStates& peers, Proof& proof) {
  const proto::LogMetadata& metadata = log.acceptor.get_metadata();
  // The target may have relied on this disk.
  if (std::exchange(proof.is_for_stale_log, metadata.is_stale()) != metadata.is_stale()) proof.target.reset();

  const consensus::RecoveryAnswers answers(options_.keeper_id, metadata.configuration(), peers);
  const Verdict verdict = check_majorities(log, answers);
  proof.awaited_nodes = verdict.get_awaited_nodes();
  bool is_witnessed = !log.is_verified() && !metadata.is_stale() && verifier_.is_continuous(log) &&
                      answers.has_witness_quorum(verifier_.is_confirmed());
  proof.lacks_intact_peer =
      !answers.has_witness_quorum() && answers.has_witness_quorum(/*counts_stale_peers=*/true);
  // A later incarnation that was active without a claim is known to etcd, and to at least one voter.
  const bool has_etcd_lost_markers = verifier_.has_etcd_lost_markers(log);
  if (has_etcd_lost_markers && !answers.have_all_voters_answered()) is_witnessed = false;
  if (is_witnessed && !verifier_.has_published_marker() &&
      (verifier_.is_verdict_pending() || store_.get_state().needs_etcd_check() ||
       !answers.have_all_voters_answered())) {
    is_witnessed = false;
    proof.awaited_nodes.insert(kAwaitedEtcd);
  }
  if (!is_witnessed && verdict.get_kind() != Verdict::kCurrent) return Outcome::kWaiting;

  const bool needs_claim = metadata.is_stale() || !verifier_.has_published_marker();
  if (needs_claim && get_claim(metadata, options_.keeper_id) != get_incarnation()) {
    log.acceptor.record_claim(options_.keeper_id, get_incarnation());
    store_.save_metadata(log);
    return Outcome::kClaimed;
  }
  if (verdict.get_kind() == Verdict::kCurrent) log.confirmed_incarnation = get_incarnation();
  if (is_witnessed) {
    if (has_etcd_lost_markers) log.acceptor.mark_proven(get_incarnation());
    store_.save_metadata(log);
    log.verification = Verification::kWitness;
    return Outcome::kWitnessed;
  }
  // Each target suffices by itself. The lowest does not move with new commits or vanish with a peer.
  const consensus::RecoveryTarget target = answers.get_target();
  if (!proof.target || target.position < proof.target->position) proof.target = target;
  return Outcome::kTargetFound;
}

Wait LogProver::describe_wait(const Log& log, const Proof& proof) const {
  Wait wait{.timeline = log.timeline,
            .awaited_nodes = proof.awaited_nodes,
            .purpose = "prove that its disk is current"};
  if (log.acceptor.get_metadata().is_stale() || log.is_verified()) {
    wait.purpose = "recover what its disk has lost";
  } else if (!verifier_.is_continuous(log) || verifier_.has_etcd_lost_markers(log) ||
             proof.lacks_intact_peer) {
    wait.remedy = fmt::format(
        "if their data is gone and this disk is no restored copy, run `baton node confirm-disk {}`",
        options_.keeper_id);
  }
  return wait;
}

Verdict LogProver::check_majorities(const Log& log, const consensus::RecoveryAnswers& answers) {
  const bool is_intact = poller_.is_intact(log);
  Verdict verdict = answers.check_majorities(is_intact, [](const proto::Exclusion&) { return false; });
  if (verdict.get_kind() != Verdict::kUnknown) return verdict;

  AwaitedNodes awaited_witnesses;
  Verdict certified_verdict = answers.check_majorities(is_intact, [&](const proto::Exclusion& exclusion) {
    const Verdict listing_verdict = check_listings(exclusion);
    if (listing_verdict.get_kind() == Verdict::kUnknown)
      awaited_witnesses.merge(AwaitedNodes(listing_verdict.get_awaited_nodes()));
    return listing_verdict.get_kind() == Verdict::kCurrent;
  });
  // Only one peer learns of this recovery, and another disk of this keeper might ask only the other.
  if (certified_verdict.get_kind() == Verdict::kCurrent) {
    return verifier_.try_forget_other_disks() ? certified_verdict : Verdict::make_unknown({kAwaitedEtcd});
  }
  if (!awaited_witnesses.empty()) certified_verdict.merge_verdict(Verdict::make_unknown(awaited_witnesses));
  return certified_verdict;
}

Verdict LogProver::check_listings(const proto::Exclusion& exclusion) {
  Verdict verdict = Verdict::make_current();
  for (const Witness witness : kWitnesses) verdict.merge_verdict(check_exclusion(exclusion, witness));
  return verdict;
}

Verdict LogProver::check_exclusion(const proto::Exclusion& exclusion, Witness witness) {
  const bool is_etcd = witness == Witness::kEtcd;
  Verdict unknown_verdict = Verdict::make_unknown({is_etcd ? kAwaitedEtcd : kAwaitedObjectStorage});
  // Until then, this keeper may not know all of its own exclusions and incarnations.
  if (is_etcd ? !verifier_.has_published_marker() : !bucket_witness_.has_read_record())
    return unknown_verdict;
  Listing& listing = listings_[{exclusion.owner_id(), witness}];
  const bool is_read = listing.incarnation == get_incarnation();
  if (is_read && listing.exclusion_ids.contains(exclusion.id())) return Verdict::make_current();
  if (environment_.get_time() >= listing.next_read_time) {
    listing.next_read_time = TimePoint::max();
    environment_.run_in_background(
        is_etcd ? WorkKind::kControlPlane : WorkKind::kArchiveRead,
        [is_etcd, control_plane = &environment_.get_control_plane(), bucket = environment_.get_object_store(),
         owner_id = exclusion.owner_id()] {
          return is_etcd ? control_plane->read_witness_record(owner_id)
                         : read_bucket_record(*bucket, owner_id);
        },
        [this, &listing, incarnation = get_incarnation()](const StatusOr<proto::WitnessRecord>& record) {
          listing.next_read_time = environment_.get_time() + kListingInterval;
          if (!record.ok()) return;
          if (std::exchange(listing.incarnation, incarnation) != incarnation) listing.exclusion_ids.clear();
          const size_t previous_count = listing.exclusion_ids.size();
          for (const proto::Exclusion& listed : record->exclusions())
            listing.exclusion_ids.insert(listed.id());
          if (listing.exclusion_ids.size() > previous_count) handle_evidence_();
        });
  }
  return is_read ? Verdict::make_behind() : unknown_verdict;
}

}  // namespace baton::keeper
