#pragma once

#include <optional>
#include <string>
#include <vector>

#include "consensus/term_history.h"
#include "protocol/keeper_journal.pb.h"

namespace baton::consensus {

/// One keeper's decisions about one log: votes, truncation and appends. It performs no I/O, reads no
/// clock and holds no WAL. Its state is what has been accepted: the caller stores `take_checkpoint` and
/// the accepted WAL in the order of the calls, and confirms a change only once that is durable.
///
/// Invariants: the promised term and the generation never decrease; the log is a prefix of the log of
/// the writer whose history is installed; commit_lsn <= end_lsn, and nothing below it is truncated.
class Acceptor {
 public:
  Acceptor() = default;
  Acceptor(proto::LogMetadata metadata, Lsn end_lsn, Lsn commit_lsn);

  /// Makes the log empty at `start_lsn`, which is 0 if it is not yet known. Keeps the promised term.
  void create(TimelineId timeline, Lsn start_lsn, const proto::Configuration& configuration, bool is_stale);
  /// Does nothing if the start position is already known.
  void learn_start_lsn(Lsn start_lsn);
  /// Leaves a tombstone.
  void remove(bool is_deleted);
  void mark_stale();
  /// Keeps the lowest known fork; 0 is none.
  void record_fork(Lsn fork_lsn);
  /// The log is new or has been recovered from its peers.
  void mark_proven(uint64_t incarnation);
  /// Raises a listed keeper's entry of LogMetadata.claims.
  void record_claim(const std::string& keeper_id, uint64_t incarnation);
  void set_certificate_ids(const std::vector<uint64_t>& certificate_ids);
  /// Returns whether `configuration` was newer and has been adopted.
  bool adopt_configuration(const proto::Configuration& configuration);
  /// Promises `term`, if it is higher, to nobody: no candidate can get this keeper's vote for it.
  void raise_term(Term term);

  /// Returns whether `keeper_id`, whose disk the caller has verified, may vote for `request`. Each term
  /// is granted to one nonce, so at most one candidate obtains a quorum.
  [[nodiscard]] bool can_grant_vote(const proto::VoteRequest& request, const std::string& keeper_id,
                                    bool is_holder_live) const;
  void grant_vote(const proto::VoteRequest& request);

  /// Returns whether the writer is attached, or false if a higher term has been promised.
  StatusOr<bool> attach(const proto::AttachRequest& request);
  /// Installs the history and the writer of a peer, as a delayed attach of that writer would, but
  /// whatever term has been promised. Fails if that would truncate committed WAL.
  Status adopt_history(const proto::LogMetadata& peer);

  /// Returns whether `term` is the promised term and its history is installed.
  [[nodiscard]] bool is_attached(Term term) const;

  /// Accepts the WAL in [start_lsn, end_lsn) of the installed history. Returns the size of its prefix that
  /// the log already had, or nullopt if it starts beyond the end of the log.
  std::optional<uint64_t> append(Lsn start_lsn, Lsn end_lsn);
  /// Extends the log, without its bytes, to a committed position of the installed history.
  void skip_to(Lsn lsn);
  /// Discards the WAL from `lsn`, which is not below the commit position, and marks the log stale.
  void discard_from(Lsn lsn);
  /// Records a committed position of the installed history. It may be beyond the end of the log.
  void advance_commit_lsn(Lsn lsn);

  [[nodiscard]] bool has_unsaved_change() const { return has_unsaved_change_; }
  /// Returns the record that makes every change so far durable, without upload and trim positions.
  proto::LogCheckpoint take_checkpoint();

  [[nodiscard]] const proto::LogMetadata& get_metadata() const { return metadata_; }
  [[nodiscard]] const proto::Configuration& get_configuration() const { return metadata_.configuration(); }
  [[nodiscard]] Term get_term() const { return Term(metadata_.term()); }
  [[nodiscard]] Term get_history_term() const { return get_last_term(metadata_.history()); }
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] Lsn get_commit_lsn() const { return std::min(known_commit_lsn_, end_lsn_); }
  /// Whether the log has never had a term, or the holder of the promised term has suspended it.
  [[nodiscard]] bool is_idle() const;

 private:
  Status install_history(const TermHistory& history);
  void update_writer(const proto::Writer& writer);
  proto::LogMetadata& change_metadata();
  void reset_log(Lsn end_lsn);

  proto::LogMetadata metadata_;
  Lsn end_lsn_;
  Lsn known_commit_lsn_;
  /// The lowest position at which WAL was cut off or skipped since the last checkpoint.
  Lsn truncation_lsn_ = kMaxLsn;
  bool has_unsaved_change_ = false;
};

}  // namespace baton::consensus
