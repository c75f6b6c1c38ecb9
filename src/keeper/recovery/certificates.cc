#include "keeper/recovery/certificates.h"

#include <algorithm>

#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

bool has_certificate(const proto::LogMetadata& metadata, uint64_t certificate_id) {
  return std::ranges::count(metadata.certificate_ids(), certificate_id) > 0;
}

/// Returns the owner's answer if it confirms `certificate` and `log` has reached it, or null.
const proto::PeerLogState* find_confirmation(const Log& log, const consensus::PeerStates& peers,
                                             const proto::Certificate& certificate) {
  const auto owner = peers.find(certificate.exclusion().owner_id());
  if (owner == peers.end()) return nullptr;
  const proto::PeerLogState& answer = owner->second;
  const bool has_reached_answer = log.is_history_durable() &&
                                  log.get_position() >= consensus::get_log_position(answer) &&
                                  log.acceptor.get_term() >= Term(answer.metadata().term());
  const bool is_confirmed = std::ranges::count(answer.confirmed_certificate_ids(), certificate.id()) > 0;
  return has_reached_answer && is_confirmed ? &answer : nullptr;
}

}  // namespace

void Certificates::apply_exclusions(const ExclusionList& exclusions) {
  if (exclusions.empty()) return;
  CertificateList& certificates = *store_.get_state().mutable_certificates();
  const auto revoked = std::remove_if(certificates.begin(), certificates.end(), [&](const auto& certificate) {
    return std::ranges::any_of(exclusions, [&](const proto::Exclusion& exclusion) {
      return exclusion.phase() != proto::Exclusion::OPEN && exclusion.id() == certificate.exclusion().id();
    });
  });
  if (revoked != certificates.end()) {
    certificates.erase(revoked, certificates.end());
    store_.save_state();
  }
  if (!store_.get_journal().has_space(0)) return;

  const int previous_count = certificates.size();
  for (const auto& [timeline, log] : store_.get_logs()) {
    const proto::Configuration& configuration = log->acceptor.get_configuration();
    if (!log->is_active() || !consensus::is_voter(configuration, exclusions[0].owner_id()) ||
        !consensus::is_voter(configuration, options_.keeper_id))
      continue;
    for (const proto::Exclusion& exclusion : exclusions) {
      if (exclusion.phase() == proto::Exclusion::OPEN &&
          consensus::is_voter(configuration, exclusion.excluded_id()) &&
          !has_certificate(log->acceptor.get_metadata(), get_or_add_certificate(exclusion)))
        request_sync_(*log);
    }
  }
  if (certificates.size() != previous_count) store_.save_state();
}

void Certificates::certify_log(Log& log, const consensus::PeerStates& peers) {
  std::vector<uint64_t> certificate_ids;
  bool has_new_certificate = false;
  for (const proto::Certificate& certificate : store_.get_state().certificates()) {
    if (!has_certificate(log.acceptor.get_metadata(), certificate.id())) {
      const proto::PeerLogState* answer = find_confirmation(log, peers, certificate);
      if (answer == nullptr || !answer->is_active()) continue;
      has_new_certificate = true;
    }
    certificate_ids.push_back(certificate.id());
  }
  if (!has_new_certificate || !store_.get_journal().has_space(0)) return;
  log.acceptor.set_certificate_ids(certificate_ids);
  store_.save_metadata(log);
}

void Certificates::drop_unconfirmed(Log& log, const consensus::PeerStates& peers) const {
  std::vector<uint64_t> certificate_ids;
  for (const proto::Certificate& certificate : list_for_log(log)) {
    if (find_confirmation(log, peers, certificate) != nullptr) certificate_ids.push_back(certificate.id());
  }
  log.acceptor.set_certificate_ids(certificate_ids);
}

CertificateList Certificates::list_for_owner(const std::string& owner_id) const {
  CertificateList certificates;
  for (const proto::Certificate& certificate : store_.get_state().certificates()) {
    if (certificate.exclusion().owner_id() == owner_id) *certificates.Add() = certificate;
  }
  return certificates;
}

CertificateList Certificates::list_for_log(const Log& log) const {
  CertificateList certificates;
  for (const proto::Certificate& certificate : store_.get_state().certificates()) {
    if (has_certificate(log.durable_metadata, certificate.id()) &&
        has_certificate(log.acceptor.get_metadata(), certificate.id()))
      *certificates.Add() = certificate;
  }
  return certificates;
}

uint64_t Certificates::get_or_add_certificate(const proto::Exclusion& exclusion) {
  for (const proto::Certificate& certificate : store_.get_state().certificates()) {
    if (certificate.exclusion().id() == exclusion.id()) return certificate.id();
  }
  proto::Certificate& certificate = *store_.get_state().add_certificates();
  certificate.set_id(environment_.generate_random_id());
  *certificate.mutable_exclusion() = exclusion;
  return certificate.id();
}

}  // namespace baton::keeper
