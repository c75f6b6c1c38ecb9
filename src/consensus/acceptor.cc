#include "consensus/acceptor.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <utility>

#include "consensus/quorum.h"
#include "consensus/recovery.h"

namespace baton::consensus {

Acceptor::Acceptor(proto::LogMetadata metadata, Lsn end_lsn, Lsn commit_lsn)
    : metadata_(std::move(metadata)), end_lsn_(end_lsn), known_commit_lsn_(std::min(commit_lsn, end_lsn)) {}

void Acceptor::create(TimelineId timeline, Lsn start_lsn, const proto::Configuration& configuration,
                      bool is_stale) {
  proto::LogMetadata& metadata = change_metadata();
  metadata.set_timeline(timeline.value);
  metadata.set_start_lsn(start_lsn.value);
  *metadata.mutable_configuration() = configuration;
  metadata.set_is_stale(is_stale);
  metadata.set_is_removed(false);
  reset_log(start_lsn);
}

void Acceptor::learn_start_lsn(Lsn start_lsn) {
  if (metadata_.start_lsn() != 0 || start_lsn == Lsn()) return;
  change_metadata().set_start_lsn(start_lsn.value);
  reset_log(start_lsn);
}

void Acceptor::remove(bool is_deleted) {
  if (metadata_.is_removed() && (metadata_.is_deleted() || !is_deleted)) return;
  change_metadata().set_is_removed(true);
  metadata_.set_is_deleted(is_deleted);
  reset_log(Lsn());
}

void Acceptor::mark_stale() {
  if (!metadata_.is_stale()) change_metadata().set_is_stale(true);
}

void Acceptor::record_fork(Lsn fork_lsn) {
  if (fork_lsn != Lsn() && (metadata_.fork_lsn() == 0 || fork_lsn.value < metadata_.fork_lsn()))
    change_metadata().set_fork_lsn(fork_lsn.value);
}

void Acceptor::mark_proven(uint64_t incarnation) {
  change_metadata().set_is_stale(false);
  metadata_.set_proven_incarnation(incarnation);
}

void Acceptor::record_claim(const std::string& keeper_id, uint64_t incarnation) {
  if (incarnation > get_claim(metadata_, keeper_id) && is_listed(get_configuration(), keeper_id))
    (*change_metadata().mutable_claims())[keeper_id] = incarnation;
}

void Acceptor::set_certificate_ids(const std::vector<uint64_t>& certificate_ids) {
  if (!std::ranges::equal(certificate_ids, metadata_.certificate_ids()))
    change_metadata().mutable_certificate_ids()->Assign(certificate_ids.begin(), certificate_ids.end());
}

bool Acceptor::adopt_configuration(const proto::Configuration& configuration) {
  const proto::Configuration& previous = get_configuration();
  if (configuration.generation() <= previous.generation()) return false;
  // An exclusion can have ended without this keeper in a configuration that lacked one of the three.
  if (configuration.generation() != previous.generation() + 1 ||
      !std::ranges::equal(configuration.members(), previous.members(), {}, &proto::NodeAddress::id,
                          &proto::NodeAddress::id)) {
    metadata_.clear_certificate_ids();
  }
  for (const proto::NodeAddress& keeper : list_keepers(previous)) {
    if (!is_listed(configuration, keeper.id())) metadata_.mutable_claims()->erase(keeper.id());
  }
  *change_metadata().mutable_configuration() = configuration;
  return true;
}

void Acceptor::raise_term(Term term) {
  if (term <= get_term()) return;
  change_metadata().set_term(term.value);
  metadata_.set_nonce(0);
}

bool Acceptor::can_grant_vote(const proto::VoteRequest& request, const std::string& keeper_id,
                              bool is_holder_live) const {
  if (metadata_.is_removed() || metadata_.is_stale() || request.nonce() == 0) return false;
  if (request.configuration().generation() < metadata_.configuration().generation()) return false;
  if (!is_voter(request.configuration(), keeper_id)) return false;
  if (request.term() == metadata_.term()) return request.nonce() == metadata_.nonce();
  return request.term() > metadata_.term() &&
         (metadata_.term() <= request.replaces_term() || !is_holder_live);
}

void Acceptor::grant_vote(const proto::VoteRequest& request) {
  BATON_CHECK(request.term() >= metadata_.term(), "term={} promised_term={}", request.term(), get_term());
  if (request.term() == metadata_.term()) return;
  change_metadata().set_term(request.term());
  metadata_.set_nonce(request.nonce());
}

StatusOr<bool> Acceptor::attach(const proto::AttachRequest& request) {
  const Term term(request.writer().term());
  RETURN_IF_ERROR(validate_history(request.history()));
  if (get_last_term(request.history()) != term) {
    return make_error(StatusCode::kInvalidArgument, "the history ends with term {}, but writer.term={}",
                      get_last_term(request.history()), term);
  }
  if (term < get_term()) return false;
  // Only the winner of a term attaches, so it displaces another candidate that got this keeper's vote.
  if (is_attached(term) && metadata_.nonce() != 0 && metadata_.nonce() != request.nonce()) {
    return make_error(StatusCode::kFailedPrecondition, "term {} has a writer with another nonce", term);
  }
  RETURN_IF_ERROR(install_history(request.history()));
  raise_term(term);
  if (metadata_.nonce() != request.nonce()) change_metadata().set_nonce(request.nonce());
  update_writer(request.writer());
  return true;
}

Status Acceptor::adopt_history(const proto::LogMetadata& peer) {
  const Term term = get_last_term(peer.history());
  const bool was_attached = is_attached(term);
  RETURN_IF_ERROR(validate_history(peer.history()));
  RETURN_IF_ERROR(install_history(peer.history()));
  raise_term(term);
  if (!was_attached && term == get_term()) metadata_.set_nonce(peer.term() == term.value ? peer.nonce() : 0);
  if (peer.writer().term() > metadata_.writer().term() ||
      peer.writer().phase() > metadata_.writer().phase()) {
    update_writer(peer.writer());
  }
  return OkStatus();
}

bool Acceptor::is_attached(Term term) const {
  return term == get_term() && !metadata_.history().empty() && term == get_history_term();
}

std::optional<uint64_t> Acceptor::append(Lsn start_lsn, Lsn end_lsn) {
  if (start_lsn > end_lsn_) return std::nullopt;
  const uint64_t known_bytes = std::min(end_lsn, end_lsn_) - start_lsn;
  end_lsn_ = std::max(end_lsn_, end_lsn);
  return known_bytes;
}

void Acceptor::skip_to(Lsn lsn) {
  if (lsn <= end_lsn_) return;
  truncation_lsn_ = std::min(truncation_lsn_, end_lsn_);
  end_lsn_ = lsn;
  advance_commit_lsn(lsn);
  has_unsaved_change_ = true;
}

void Acceptor::discard_from(Lsn lsn) {
  BATON_CHECK(get_commit_lsn() <= lsn && lsn <= end_lsn_, "lsn={} commit_lsn={} end_lsn={}", lsn,
              get_commit_lsn(), end_lsn_);
  truncation_lsn_ = std::min(truncation_lsn_, lsn);
  end_lsn_ = lsn;
  change_metadata().set_is_stale(true);
}

void Acceptor::advance_commit_lsn(Lsn lsn) { known_commit_lsn_ = std::max(known_commit_lsn_, lsn); }

proto::LogCheckpoint Acceptor::take_checkpoint() {
  proto::LogCheckpoint checkpoint;
  *checkpoint.mutable_metadata() = metadata_;
  checkpoint.set_truncation_lsn(std::min(std::exchange(truncation_lsn_, kMaxLsn), end_lsn_).value);
  checkpoint.set_end_lsn(end_lsn_.value);
  checkpoint.mutable_progress()->set_commit_lsn(get_commit_lsn().value);
  has_unsaved_change_ = false;
  return checkpoint;
}

bool Acceptor::is_idle() const {
  const proto::Writer& writer = metadata_.writer();
  return metadata_.term() == 0 ||
         (writer.term() == metadata_.term() && writer.phase() == proto::Writer::SUSPENDED);
}

Status Acceptor::install_history(const TermHistory& history) {
  if (get_last_term(history) == get_history_term()) return OkStatus();
  learn_start_lsn(Lsn(history[0].start_lsn()));
  const Lsn start_lsn(metadata_.start_lsn());
  if (Lsn(history[0].start_lsn()) != start_lsn) {
    return make_error(StatusCode::kInvalidArgument, "the history starts at {}, but the log starts at {}",
                      Lsn(history[0].start_lsn()), start_lsn);
  }
  Lsn common_lsn = find_divergence_lsn(metadata_.history(), history);
  // A later writer has inherited this log's committed WAL, even if compaction has hidden the common term.
  if (common_lsn == Lsn() && get_last_term(history) > get_history_term() && is_compacted(history)) {
    common_lsn = get_commit_lsn();
  }
  const Lsn end_lsn = std::clamp(common_lsn, start_lsn, end_lsn_);
  if (end_lsn < get_commit_lsn()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the history of term {} would truncate the log to {}, below commit_lsn={}",
                      get_last_term(history), end_lsn, get_commit_lsn());
  }
  // Beyond the end of the log, the known commit position says nothing about the new history's bytes.
  known_commit_lsn_ = get_commit_lsn();
  end_lsn_ = end_lsn;
  truncation_lsn_ = std::min(truncation_lsn_, end_lsn);
  *change_metadata().mutable_history() = history;
  return OkStatus();
}

void Acceptor::update_writer(const proto::Writer& writer) {
  const proto::Writer& current = metadata_.writer();
  if (std::pair(writer.term(), writer.phase()) < std::pair(current.term(), current.phase())) return;
  proto::Writer updated = writer.term() == current.term() ? current : proto::Writer();
  updated.MergeFrom(writer);
  if (!google::protobuf::util::MessageDifferencer::Equals(updated, current)) {
    *change_metadata().mutable_writer() = std::move(updated);
  }
}

proto::LogMetadata& Acceptor::change_metadata() {
  has_unsaved_change_ = true;
  return metadata_;
}

void Acceptor::reset_log(Lsn end_lsn) {
  metadata_.clear_history();
  metadata_.clear_writer();
  metadata_.clear_certificate_ids();
  end_lsn_ = known_commit_lsn_ = end_lsn;
  truncation_lsn_ = Lsn();
}

}  // namespace baton::consensus
