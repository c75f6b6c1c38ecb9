#pragma once

#include <functional>
#include <string>
#include <vector>

#include "consensus/recovery.h"
#include "keeper/recovery/exclusions.h"

namespace baton::keeper {

using CertificateList = google::protobuf::RepeatedPtrField<proto::Certificate>;

/// This keeper's certificates of its peers' exclusions. The keeper state has one entry per exclusion, and
/// each log names the entries that hold for it, so that one record revokes a certificate for all logs.
///
/// Invariant: an active log names a certificate only if it has the term and the WAL that the exclusion's
/// owner had when the exclusion took effect.
class Certificates {
 public:
  /// `request_sync` gets each log that should poll its peers in order to certify an exclusion.
  Certificates(const Options& options, Environment& environment, LogStore& store,
               std::function<void(Log&)> request_sync)
      : options_(options), environment_(environment), store_(store), request_sync_(std::move(request_sync)) {}

  /// Starts to certify the open ones of a peer's `exclusions`, and revokes the certificates of the others.
  void apply_exclusions(const ExclusionList& exclusions);
  /// Adds the certificates that active owners have confirmed in answers which the active `log` has reached.
  void certify_log(Log& log, const consensus::PeerStates& peers);
  /// `log` has recovered and may be from an older copy, so it keeps only the certificates that are confirmed
  /// in answers which it has reached. The caller saves the metadata.
  void drop_unconfirmed(Log& log, const consensus::PeerStates& peers) const;

  [[nodiscard]] CertificateList list_for_owner(const std::string& owner_id) const;
  /// Returns the durable certificates of `log`.
  [[nodiscard]] CertificateList list_for_log(const Log& log) const;

 private:
  /// Returns the identifier of the exclusion's certificate, after adding one if there is none.
  uint64_t get_or_add_certificate(const proto::Exclusion& exclusion);

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  std::function<void(Log&)> request_sync_;
};

}  // namespace baton::keeper
