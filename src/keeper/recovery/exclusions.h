#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "keeper/store/log_store.h"

namespace baton::keeper {

using ExclusionList = google::protobuf::RepeatedPtrField<proto::Exclusion>;

/// The stores that list a keeper's open exclusions. A certificate counts only if all of them list its
/// exclusion, so an older copy of one store reopens nothing.
enum class Witness { kEtcd, kBucket };
inline constexpr std::array kWitnesses{Witness::kEtcd, Witness::kBucket};

/// This keeper's exclusions of silent peers. One exclusion covers all logs that the two keepers share, so it
/// costs the same few syncs and remote writes for any number of them.
///
/// Invariant: an exclusion stays in force for a log until no witness lists it or every other keeper of
/// the log has revoked its certificate, and the excluded peer has shown its incarnation after that.
class Exclusions {
 public:
  struct Handlers {
    /// excludes_peer may have changed for that peer. Writers must learn it before the next acknowledgement.
    std::function<void(const std::string& peer_id)> handle_quorum_change;
    /// A witness or the peers should get a request.
    std::function<void()> handle_progress;
  };

  Exclusions(const Options& options, Environment& environment, LogStore& store, Handlers handlers)
      : options_(options), environment_(environment), store_(store), handlers_(std::move(handlers)) {}

  /// The journal has been replayed.
  void start();

  [[nodiscard]] bool excludes_peer(const Log& log, const std::string& peer_id) const;
  /// Whether the exclusion is durable and may be certified.
  [[nodiscard]] bool is_open(uint64_t exclusion_id) const;
  [[nodiscard]] bool can_exclude_peer(const std::string& peer_id) const;
  /// The exclusion takes effect once both witnesses list it, unless the peer answers first.
  void exclude_peer(const std::string& peer_id);
  /// Cancels exclude_peer, unless its exclusion has taken effect.
  void withdraw_proposal(const std::string& peer_id);
  /// Ends the exclusions and certificates of keepers that share no log with this one. Requires that the
  /// journal has all logs of the catalog.
  void discard_unused_entries();

  /// `listed` is from the record of `witness`, before this process has written it.
  void restore_exclusions(Witness witness, const ExclusionList& listed);
  /// Returns what the record of `witness` should list. Requires restore_exclusions.
  [[nodiscard]] ExclusionList list_for_witness(Witness witness) const;
  [[nodiscard]] bool needs_write(Witness witness) const { return outdated_witnesses_.contains(witness); }
  /// A record with `listed` has been written to `witness`.
  void handle_write(Witness witness, const ExclusionList& listed);

  /// Returns PollPeerRequest.exclusions. One request per peer may be outstanding.
  ExclusionList begin_request(const std::string& peer_id, bool is_heartbeat);
  /// The caller has merged the reply's incarnations, and has not yet used its answers.
  void handle_reply(const proto::PollPeerRequest& request, const proto::PollPeerReply& reply);

  /// Returns the exclusions of that peer whose release both witnesses have recorded.
  [[nodiscard]] std::vector<uint64_t> list_unlisted_ids(const std::string& peer_id) const;
  /// A silent peer is running, so its exclusions are to be released. It has shown its incarnation, which the
  /// caller has merged, since list_unlisted_ids returned `unlisted_ids`.
  void handle_running_peer(const std::string& peer_id, const std::vector<uint64_t>& unlisted_ids);

 private:
  /// Who has recorded the release of an exclusion.
  struct ReleaseRecords {
    absl::btree_set<Witness> witnesses;
    absl::btree_set<std::string> peer_ids;

    [[nodiscard]] bool has_all_witnesses() const { return witnesses.size() == kWitnesses.size(); }
  };
  /// What this process knows about an entry of KeeperState.exclusions.
  struct Progress {
    /// The entry's current phase has been synced.
    bool is_durable = false;
    /// The witnesses that list the exclusion. It is added to no other, which may have recorded its release.
    absl::btree_set<Witness> listing_witnesses;
    ReleaseRecords records;
    /// `records` when the outstanding request to the excluded peer was sent.
    ReleaseRecords records_at_request;
    /// The `peer_ids` of the last such request that was answered.
    absl::btree_set<std::string> released_peer_ids;
  };

  /// An exclusion that is not in force yet. Its release would need both witnesses, so none lists it while the
  /// other is down.
  struct Proposal {
    enum class Step { kProbeEtcd, kListInBucket, kListInEtcd };

    proto::Exclusion exclusion;
    Step step = Step::kProbeEtcd;
  };

  /// Returns whether the write of `listed` to `witness` was the proposal's last step.
  bool advance_proposal(Proposal& proposal, Witness witness, const ExclusionList& listed);
  void add_exclusion(proto::Exclusion exclusion, proto::Exclusion::Phase phase);
  void save_phase(proto::Exclusion& exclusion, proto::Exclusion::Phase phase);
  void erase_exclusions(const std::function<bool(const proto::Exclusion&)>& predicate);
  void start_release(const std::string& excluded_id);
  void advance_release(const std::string& excluded_id);
  [[nodiscard]] bool has_durable_phase(const proto::Exclusion& exclusion,
                                       proto::Exclusion::Phase phase) const;
  /// Whether a log may still need a certificate of an exclusion of that peer to recover.
  [[nodiscard]] bool should_delay_release(const std::string& excluded_id) const;

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  Handlers handlers_;
  TimePoint start_time_;
  TimePoint next_discard_time_;
  /// By exclusion identifier.
  absl::btree_map<uint64_t, Progress> progress_;
  /// By excluded peer.
  absl::btree_map<std::string, Proposal> proposals_;
  /// The exclusions that this process has ended, and by peer those of them that it still certifies.
  absl::btree_set<uint64_t> ended_ids_;
  absl::btree_map<std::string, ExclusionList> pending_revocations_;
  /// The witnesses whose record should be written.
  absl::btree_set<Witness> outdated_witnesses_;
};

}  // namespace baton::keeper
