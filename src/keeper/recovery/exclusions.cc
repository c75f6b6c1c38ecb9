#include "keeper/recovery/exclusions.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

using proto::Exclusion;

constexpr Duration kMaxReleaseDelay = 5s;
constexpr Duration kDiscardInterval = 5s;

bool contains_exclusion(const ExclusionList& exclusions, uint64_t exclusion_id) {
  return std::ranges::count(exclusions, exclusion_id, &Exclusion::id) > 0;
}

}  // namespace

void Exclusions::start() {
  start_time_ = environment_.get_time();
  for (const Exclusion& exclusion : store_.get_state().exclusions())
    progress_[exclusion.id()].is_durable = true;
}

bool Exclusions::excludes_peer(const Log& log, const std::string& peer_id) const {
  return std::ranges::any_of(store_.get_state().exclusions(), [&](const Exclusion& exclusion) {
    if (exclusion.excluded_id() != peer_id) return false;
    const auto may_have_certificate = [&](const proto::NodeAddress& keeper) {
      return keeper.id() != options_.keeper_id && keeper.id() != peer_id &&
             !progress_.at(exclusion.id()).released_peer_ids.contains(keeper.id());
    };
    return std::ranges::any_of(consensus::list_keepers(log.acceptor.get_configuration()),
                               may_have_certificate);
  });
}

bool Exclusions::is_open(uint64_t exclusion_id) const {
  return std::ranges::any_of(store_.get_state().exclusions(), [&](const Exclusion& exclusion) {
    return exclusion.id() == exclusion_id && has_durable_phase(exclusion, Exclusion::OPEN);
  });
}

bool Exclusions::can_exclude_peer(const std::string& peer_id) const {
  return !proposals_.contains(peer_id) && store_.get_journal().has_space(0) &&
         std::ranges::none_of(store_.get_state().exclusions(), [&](const Exclusion& exclusion) {
           return exclusion.excluded_id() == peer_id && exclusion.phase() == Exclusion::OPEN;
         });
}

void Exclusions::exclude_peer(const std::string& peer_id) {
  Exclusion& exclusion = proposals_[peer_id].exclusion;
  exclusion.set_id(environment_.generate_random_id());
  exclusion.set_owner_id(options_.keeper_id);
  exclusion.set_excluded_id(peer_id);
  outdated_witnesses_.insert(Witness::kEtcd);
  handlers_.handle_progress();
}

void Exclusions::withdraw_proposal(const std::string& peer_id) {
  if (proposals_.erase(peer_id) > 0) outdated_witnesses_.insert(kWitnesses.begin(), kWitnesses.end());
}

void Exclusions::discard_unused_entries() {
  proto::KeeperState& state = store_.get_state();
  if (environment_.get_time() < next_discard_time_ ||
      (state.exclusions().empty() && state.certificates().empty()))
    return;
  next_discard_time_ = environment_.get_time() + kDiscardInterval;
  absl::btree_set<std::string> peer_ids;
  for (const auto& [timeline, log] : store_.get_logs()) {
    if (log->is_removed()) continue;
    for (const proto::NodeAddress& keeper : consensus::list_keepers(log->acceptor.get_configuration()))
      peer_ids.insert(keeper.id());
  }
  for (Exclusion& exclusion : *state.mutable_exclusions()) {
    if (!peer_ids.contains(exclusion.excluded_id()) && exclusion.phase() != Exclusion::RELEASING)
      save_phase(exclusion, Exclusion::RELEASING);
  }
  erase_exclusions([&](const Exclusion& exclusion) {
    return !peer_ids.contains(exclusion.excluded_id()) &&
           progress_.at(exclusion.id()).records.has_all_witnesses();
  });
  auto& certificates = *state.mutable_certificates();
  const auto unused = std::remove_if(certificates.begin(), certificates.end(), [&](const auto& certificate) {
    return !peer_ids.contains(certificate.exclusion().owner_id());
  });
  if (unused == certificates.end()) return;
  certificates.erase(unused, certificates.end());
  store_.save_state();
}

void Exclusions::restore_exclusions(Witness witness, const ExclusionList& listed) {
  // An older copy of the disk can have an exclusion that was released since.
  for (Exclusion& exclusion : *store_.get_state().mutable_exclusions()) {
    if (exclusion.phase() == Exclusion::OPEN && !contains_exclusion(listed, exclusion.id()))
      save_phase(exclusion, Exclusion::RESTORED);
  }
  for (const Exclusion& exclusion : listed) {
    if (!progress_.contains(exclusion.id())) add_exclusion(exclusion, Exclusion::RESTORED);
    progress_[exclusion.id()].listing_witnesses.insert(witness);
  }
}

ExclusionList Exclusions::list_for_witness(Witness witness) const {
  ExclusionList listed;
  for (const Exclusion& exclusion : store_.get_state().exclusions()) {
    const Progress& progress = progress_.at(exclusion.id());
    if (progress.listing_witnesses.contains(witness) && !has_durable_phase(exclusion, Exclusion::RELEASING))
      *listed.Add() = exclusion;
  }
  const auto first_step =
      witness == Witness::kBucket ? Proposal::Step::kListInBucket : Proposal::Step::kListInEtcd;
  for (const auto& [peer_id, proposal] : proposals_) {
    if (proposal.step >= first_step) *listed.Add() = proposal.exclusion;
  }
  return listed;
}

bool Exclusions::advance_proposal(Proposal& proposal, Witness witness, const ExclusionList& listed) {
  using enum Proposal::Step;
  const bool is_listed = contains_exclusion(listed, proposal.exclusion.id());
  if (proposal.step == kProbeEtcd && witness == Witness::kEtcd) {
    proposal.step = kListInBucket;
    outdated_witnesses_.insert(Witness::kBucket);
  } else if (proposal.step == kListInBucket && is_listed) {
    proposal.step = kListInEtcd;
    outdated_witnesses_.insert(Witness::kEtcd);
  }
  return is_listed && witness == Witness::kEtcd;
}

void Exclusions::handle_write(Witness witness, const ExclusionList& listed) {
  for (auto entry = proposals_.begin(); entry != proposals_.end();) {
    if (!advance_proposal(entry->second, witness, listed)) {
      ++entry;
      continue;
    }
    const Exclusion exclusion = entry->second.exclusion;
    entry = proposals_.erase(entry);
    spdlog::info("{} is silent, so this keeper excludes it from its quorums", exclusion.excluded_id());
    add_exclusion(exclusion, Exclusion::OPEN);
    progress_.at(exclusion.id()).listing_witnesses.insert(kWitnesses.begin(), kWitnesses.end());
  }
  outdated_witnesses_.insert(witness);
  if (std::ranges::equal(listed, list_for_witness(witness), {}, &Exclusion::id, &Exclusion::id))
    outdated_witnesses_.erase(witness);
  bool has_new_record = false;
  for (const Exclusion& exclusion : store_.get_state().exclusions()) {
    if (has_durable_phase(exclusion, Exclusion::RELEASING) && !contains_exclusion(listed, exclusion.id()))
      has_new_record |= progress_.at(exclusion.id()).records.witnesses.insert(witness).second;
  }
  if (has_new_record) handlers_.handle_progress();
}

ExclusionList Exclusions::begin_request(const std::string& peer_id, bool is_heartbeat) {
  ExclusionList exclusions;
  if (auto entry = pending_revocations_.extract(peer_id)) exclusions = std::move(entry.mapped());
  for (const Exclusion& exclusion : store_.get_state().exclusions()) {
    Progress& progress = progress_.at(exclusion.id());
    if (exclusion.excluded_id() == peer_id) {
      progress.records_at_request = progress.records;
    } else if ((is_heartbeat && has_durable_phase(exclusion, Exclusion::OPEN)) ||
               (has_durable_phase(exclusion, Exclusion::RELEASING) &&
                !progress.records.peer_ids.contains(peer_id))) {
      *exclusions.Add() = exclusion;
    }
  }
  return exclusions;
}

void Exclusions::handle_reply(const proto::PollPeerRequest& request, const proto::PollPeerReply& reply) {
  const std::string& peer_id = request.recipient_id();
  for (const proto::Certificate& certificate : reply.certificates()) {
    Exclusion exclusion = certificate.exclusion();
    if (ended_ids_.contains(exclusion.id())) {
      exclusion.set_phase(Exclusion::RELEASING);
      *pending_revocations_[peer_id].Add() = std::move(exclusion);
    } else if (!progress_.contains(exclusion.id())) {
      add_exclusion(std::move(exclusion), Exclusion::RESTORED);
    }
  }
  bool has_new_record = false;
  for (const Exclusion& exclusion : request.exclusions()) {
    const auto progress = progress_.find(exclusion.id());
    if (exclusion.phase() == Exclusion::RELEASING && progress != progress_.end())
      has_new_record |= progress->second.records.peer_ids.insert(peer_id).second;
  }
  withdraw_proposal(peer_id);
  advance_release(peer_id);
  if (has_new_record) handlers_.handle_progress();
}

std::vector<uint64_t> Exclusions::list_unlisted_ids(const std::string& peer_id) const {
  std::vector<uint64_t> ids;
  for (const Exclusion& exclusion : store_.get_state().exclusions()) {
    if (exclusion.excluded_id() == peer_id && progress_.at(exclusion.id()).records.has_all_witnesses())
      ids.push_back(exclusion.id());
  }
  return ids;
}

void Exclusions::handle_running_peer(const std::string& peer_id, const std::vector<uint64_t>& unlisted_ids) {
  withdraw_proposal(peer_id);
  start_release(peer_id);
  if (unlisted_ids.empty()) return;
  erase_exclusions(
      [&](const Exclusion& exclusion) { return std::ranges::count(unlisted_ids, exclusion.id()) > 0; });
  handlers_.handle_quorum_change(peer_id);
}

void Exclusions::start_release(const std::string& excluded_id) {
  for (Exclusion& exclusion : *store_.get_state().mutable_exclusions()) {
    if (exclusion.excluded_id() == excluded_id && exclusion.phase() != Exclusion::RELEASING &&
        !should_delay_release(excluded_id))
      save_phase(exclusion, Exclusion::RELEASING);
  }
}

void Exclusions::advance_release(const std::string& excluded_id) {
  start_release(excluded_id);
  bool has_quorum_change = false;
  for (const Exclusion& exclusion : store_.get_state().exclusions()) {
    if (exclusion.excluded_id() != excluded_id) continue;
    Progress& progress = progress_.at(exclusion.id());
    has_quorum_change |= progress.records_at_request.has_all_witnesses() ||
                         progress.released_peer_ids != progress.records_at_request.peer_ids;
    progress.released_peer_ids = progress.records_at_request.peer_ids;
  }
  if (!has_quorum_change) return;
  erase_exclusions([&](const Exclusion& exclusion) {
    return exclusion.excluded_id() == excluded_id &&
           progress_.at(exclusion.id()).records_at_request.has_all_witnesses();
  });
  handlers_.handle_quorum_change(excluded_id);
}

void Exclusions::add_exclusion(Exclusion exclusion, Exclusion::Phase phase) {
  Exclusion& added = *store_.get_state().add_exclusions() = std::move(exclusion);
  save_phase(added, phase);
  handlers_.handle_quorum_change(added.excluded_id());
}

void Exclusions::save_phase(Exclusion& exclusion, Exclusion::Phase phase) {
  exclusion.set_phase(phase);
  progress_[exclusion.id()].is_durable = false;
  store_.save_state();
  store_.get_journal().run_when_durable([this, exclusion_id = exclusion.id(), phase] {
    const ExclusionList& exclusions = store_.get_state().exclusions();
    const auto current = std::ranges::find(exclusions, exclusion_id, &Exclusion::id);
    if (current == exclusions.end() || current->phase() != phase) return;
    progress_.at(exclusion_id).is_durable = true;
    if (phase == Exclusion::RELEASING) outdated_witnesses_.insert(kWitnesses.begin(), kWitnesses.end());
    handlers_.handle_progress();
  });
}

void Exclusions::erase_exclusions(const std::function<bool(const Exclusion&)>& predicate) {
  ExclusionList& exclusions = *store_.get_state().mutable_exclusions();
  for (auto exclusion = exclusions.begin(); exclusion != exclusions.end();) {
    if (!predicate(*exclusion)) {
      ++exclusion;
      continue;
    }
    spdlog::info("this keeper has released its exclusion of {}", exclusion->excluded_id());
    ended_ids_.insert(exclusion->id());
    progress_.erase(exclusion->id());
    exclusion = exclusions.erase(exclusion);
    store_.save_state();
  }
}

bool Exclusions::has_durable_phase(const Exclusion& exclusion, Exclusion::Phase phase) const {
  return exclusion.phase() == phase && progress_.at(exclusion.id()).is_durable;
}

bool Exclusions::should_delay_release(const std::string& excluded_id) const {
  return environment_.get_time() < start_time_ + kMaxReleaseDelay &&
         (!store_.get_state().has_all_logs() ||
          std::ranges::any_of(
              store_.get_logs(),
              [&](const auto& entry) {
                const Log& log = *entry.second;
                return !log.is_active() && !log.is_removed() &&
                       consensus::is_voter(log.acceptor.get_configuration(), excluded_id);
              }));
}

}  // namespace baton::keeper
