#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <string>
#include <vector>

#include "keeper/store/log_store.h"

namespace baton::keeper {

using ExclusionList = google::protobuf::RepeatedPtrField<proto::Exclusion>;

/// This keeper's exclusions of silent peers. One exclusion covers all logs that the two keepers share, so it
/// costs the same few syncs and etcd writes for any number of them.
///
/// Invariant: an exclusion stays in force for a log until etcd no longer lists it or every other keeper of
/// the log has revoked its certificate, and the excluded peer has answered a request sent after that.
class Exclusions {
 public:
  struct Handlers {
    /// excludes_peer may have changed for that peer. Writers must learn it before the next acknowledgement.
    std::function<void(const std::string& peer_id)> handle_quorum_change;
    /// etcd or the peers should get a request.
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
  /// The exclusion takes effect once etcd lists it, unless the peer answers first.
  void exclude_peer(const std::string& peer_id);
  /// Ends the exclusions and certificates of keepers that share no log with this one. Requires that the
  /// journal has all logs of the catalog.
  void discard_unused_entries();

  /// `listed` is from etcd's record, before this process has written it.
  void restore_from_etcd(const ExclusionList& listed);
  /// Returns what etcd's record should list. Requires restore_from_etcd.
  [[nodiscard]] ExclusionList list_for_etcd() const;
  [[nodiscard]] bool needs_etcd_write() const { return needs_etcd_write_; }
  /// A record with `listed` has been written.
  void handle_etcd_write(const ExclusionList& listed);

  /// Returns PollPeerRequest.exclusions. One request per peer may be outstanding.
  ExclusionList begin_request(const std::string& peer_id, bool is_heartbeat);
  /// The caller has merged the reply's incarnations, and has not yet used its answers.
  void handle_reply(const proto::PollPeerRequest& request, const proto::PollPeerReply& reply);

 private:
  /// Who has recorded the release of an exclusion.
  struct ReleaseRecords {
    bool is_in_etcd = false;
    absl::btree_set<std::string> peer_ids;
  };
  /// What this process knows about an entry of KeeperState.exclusions.
  struct Progress {
    /// The entry's current phase has been synced.
    bool is_durable = false;
    bool is_listed_in_etcd = false;
    ReleaseRecords records;
    /// `records` when the outstanding request to the excluded peer was sent.
    ReleaseRecords records_at_request;
    /// The `peer_ids` of the last such request that was answered.
    absl::btree_set<std::string> released_peer_ids;
  };

  void add_exclusion(proto::Exclusion exclusion, proto::Exclusion::Phase phase);
  void save_phase(proto::Exclusion& exclusion, proto::Exclusion::Phase phase);
  void erase_exclusions(const std::function<bool(const proto::Exclusion&)>& predicate);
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
  /// Exclusions that wait for etcd, by excluded peer.
  absl::btree_map<std::string, proto::Exclusion> proposals_;
  /// The exclusions that this process has ended, and by peer those of them that it still certifies.
  absl::btree_set<uint64_t> ended_ids_;
  absl::btree_map<std::string, ExclusionList> pending_revocations_;
  bool needs_etcd_write_ = false;
};

}  // namespace baton::keeper
