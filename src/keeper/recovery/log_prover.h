#pragma once

#include <functional>
#include <map>
#include <optional>

#include "keeper/recovery/bucket_witness.h"
#include "keeper/recovery/peer_poller.h"

namespace baton::keeper {

/// Decides when an inactive log has the evidence to become active, from its peers' answers, the disk's
/// witnesses and the listed exclusions. No timeout replaces any of that evidence. README.md has the rules.
class LogProver {
 public:
  /// What the answers so far have established for one log.
  struct Proof {
    /// The log becomes active once it has reached this.
    std::optional<consensus::RecoveryTarget> target;
    /// The log was known to be stale when `target` was found.
    bool is_for_stale_log = false;
    AwaitedNodes awaited_nodes;
    /// Only stale peers have answered.
    bool lacks_intact_peer = false;
  };
  enum class Outcome {
    kWaiting,
    /// The answers would suffice, but the peers have to store the log's new claim and answer again.
    kClaimed,
    /// The log needs no recovery, and is now verified.
    kWitnessed,
    kTargetFound,
  };

  /// `handle_evidence` runs after a witness has listed further exclusions.
  LogProver(const Options& options, Environment& environment, LogStore& store, DiskVerifier& verifier,
            const BucketWitness& bucket_witness, const PeerPoller& poller,
            std::function<void()> handle_evidence)
      : options_(options),
        environment_(environment),
        store_(store),
        verifier_(verifier),
        bucket_witness_(bucket_witness),
        poller_(poller),
        handle_evidence_(std::move(handle_evidence)) {}

  /// Stores the claims that a peer knows. Returns whether one of them has made the log stale.
  bool merge_claims(Log& log, const proto::LogMetadata& peer);
  /// Whether `answer` precedes the claim of an inactive log, so that it proves nothing.
  [[nodiscard]] bool lacks_claim(const Log& log, const proto::PeerLogState& answer) const;
  Outcome evaluate_answers(Log& log, const consensus::PeerStates& peers, Proof& proof);

  /// Returns kCurrent if both witnesses have listed `exclusion` in this incarnation, and otherwise reads them
  /// again.
  Verdict check_listings(const proto::Exclusion& exclusion);

  [[nodiscard]] Wait describe_wait(const Log& log, const Proof& proof) const;
  [[nodiscard]] bool is_absent_from_catalog(const Log& log) const {
    return verifier_.has_listed_tenants() && !log.expected_readers;
  }

 private:
  /// What a witness has listed in one keeper's record.
  struct Listing {
    /// This keeper's incarnation when the reads began.
    uint64_t incarnation = 0;
    absl::btree_set<uint64_t> exclusion_ids;
    TimePoint next_read_time;
  };

  /// Applies recovery by pairs, with certificates if the answers do not suffice without them.
  Verdict check_majorities(const Log& log, const consensus::RecoveryAnswers& answers);
  /// Returns kCurrent if `witness` has listed `exclusion` in this incarnation, and otherwise reads it again.
  Verdict check_exclusion(const proto::Exclusion& exclusion, Witness witness);
  [[nodiscard]] uint64_t get_incarnation() const { return store_.get_incarnation(options_.keeper_id); }

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  DiskVerifier& verifier_;
  const BucketWitness& bucket_witness_;
  const PeerPoller& poller_;
  std::function<void()> handle_evidence_;
  /// By keeper and witness. Running reads refer to their entries, so the container keeps addresses stable.
  std::map<std::pair<std::string, Witness>, Listing> listings_;
};

}  // namespace baton::keeper
