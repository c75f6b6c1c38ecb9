#include "keeper/store/log_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace baton::keeper {
namespace {

/// A frame may end at any boundary of a WAL page.
constexpr uint64_t kWalPageBytes = 8192;
constexpr int kRandomIncarnationBits = 20;
constexpr int kMaxLineageSize = 64;

template <class Message>
StatusOr<Message> parse_payload(const Record& record) {
  Message message;
  if (message.ParseFromArray(record.payload.data(), static_cast<int>(record.payload.size()))) return message;
  return make_error(StatusCode::kDataLoss, "a journal record of timeline {} is no valid {}", record.timeline,
                    Message::descriptor()->name());
}

/// A recovery or a retained history keeps a limited amount of WAL beyond the stored commit position.
constexpr uint64_t kMaxUnsavedCommitBytes = 4 * kMiB;

proto::LogProgress make_progress(const Log& log) {
  proto::LogProgress progress;
  progress.set_commit_lsn(log.acceptor.get_commit_lsn().value);
  progress.set_uploaded_lsn(log.uploaded_lsn.value);
  progress.set_trim_lsn(log.trim_lsn.value);
  progress.set_end_lsn(log.acceptor.get_end_lsn().value);
  return progress;
}

}  // namespace

LogStore::LogStore(const Options& options, Environment& environment, Handlers handlers)
    : options_(options),
      environment_(environment),
      handlers_(std::move(handlers)),
      cache_(options.cache_bytes) {}

Status LogStore::open() {
  const RecordHandler handle_record = std::bind_front(&LogStore::apply_record, this);
  ASSIGN_OR_RETURN(
      const JournalTail tail,
      replay_journal(environment_.get_storage(), options_.segment_bytes, environment_.generate_random_id(),
                     {handle_record, std::bind_front(&LogStore::handle_damage, this),
                      std::bind_front(&LogStore::handle_digest, this)}));
  if (!state_.keeper_id().empty() && state_.keeper_id() != options_.keeper_id) {
    return make_error(StatusCode::kFailedPrecondition, "the journal belongs to keeper {}, not to {}",
                      state_.keeper_id(), options_.keeper_id);
  }
  state_.set_keeper_id(options_.keeper_id);
  restore_logs();
  journal_.emplace(
      options_, environment_, tail,
      Journal::Handlers{handle_record, [this] { finish_batch(); }, handlers_.handle_new_segment});
  if (tail.is_ambiguous) spdlog::error("the journal is damaged after batch {}", tail.sequence);
  if (may_lack_metadata_) state_.set_has_all_logs(false);
  // This is the first record, so that no batch extends the previous incarnation of a rolled-back disk.
  start_incarnation(std::max(get_incarnation(options_.keeper_id), state_.superseding_incarnation()));
  save_state();
  if (!may_lack_metadata_) return OkStatus();

  spdlog::error("the damage may include votes or the end of a log, so every log is stale");
  for (const auto& [timeline, log] : logs_) {
    if (!log->is_removed()) log->acceptor.mark_stale();
    save_checkpoint(*log);
  }
  may_lack_metadata_ = false;
  save_state();
  return OkStatus();
}

void LogStore::restore_logs() {
  damage_tracker_.truncate_uncertain_logs();
  for (const auto& [timeline, log] : logs_) {
    if (log->checkpoint_segment_id == 0) log->index.erase({Lsn(), consensus::kMaxLsn});
    log->acceptor = consensus::Acceptor(log->durable_metadata, log->flush_lsn, log->readable_lsn);
    log->readable_lsn = log->acceptor.get_commit_lsn();
    log->queued_history_term = log->acceptor.get_history_term();
    log->saved_progress = make_progress(*log);
    log->update_uncommitted_gap();
  }
  absl::erase_if(logs_, [](const auto& entry) { return entry.second->checkpoint_segment_id == 0; });
}

void LogStore::handle_damage(const SegmentSpan& span, const Record* unverified_record) {
  if (!std::exchange(may_lack_metadata_, true))
    spdlog::error("the journal is damaged at offset {} of segment {}", span.begin_offset, span.segment_id);
  last_damage_ = std::ranges::max(last_damage_, span, {}, [](const SegmentSpan& position) {
    return std::pair(position.segment_id, position.begin_offset);
  });
  for (const auto& [timeline, log] : logs_) damage_tracker_.handle_damage(*log);
  if (unverified_record == nullptr || unverified_record->type != RecordType::kWal) return;
  if (Log* log = find_log(unverified_record->timeline))
    set_replayed_end_lsn(*log, unverified_record->end_lsn);
}

void LogStore::handle_digest(uint64_t state_digest) {
  if (!may_lack_metadata_ || state_digest == 0 || state_digest != digest_.get_value()) return;
  may_lack_metadata_ = false;
  damage_tracker_.confirm_logs();
}

void LogStore::set_replayed_end_lsn(Log& log, Lsn end_lsn) {
  log.flush_lsn = end_lsn;
  digest_.set_end_lsn(log.timeline, end_lsn);
}

void LogStore::start_local_markers() {
  has_local_markers_ = true;
  environment_.get_local_witness().write_local_marker(get_durable_marker());
}

void LogStore::duplicate_metadata() {
  if (!journal_->has_space(usage_.checkpoint_bytes)) return;
  for (const auto& [timeline, log] : logs_) save_checkpoint(*log);
  save_state();
}

Log* LogStore::find_log(TimelineId timeline) const {
  const auto position = logs_.find(timeline);
  return position == logs_.end() ? nullptr : position->second.get();
}

Log& LogStore::get_or_add_log(TimelineId timeline) {
  std::unique_ptr<Log>& log = logs_[timeline];
  if (!log) log = std::make_unique<Log>(timeline, usage_);
  return *log;
}

void LogStore::save_metadata(Log& log) {
  if (!log.acceptor.has_unsaved_change()) return;
  save_checkpoint(log);
  handlers_.handle_metadata_change(log);
}

void LogStore::save_checkpoint(Log& log) {
  // WAL below the start of the log belongs to the template or to the source of a branch.
  log.uploaded_lsn = std::max(log.uploaded_lsn, Lsn(log.acceptor.get_metadata().start_lsn()));
  log.readable_lsn = std::min(log.readable_lsn, log.acceptor.get_commit_lsn());
  if (log.is_removed()) log.trim_lsn = Lsn();
  proto::LogCheckpoint checkpoint = log.acceptor.take_checkpoint();
  *checkpoint.mutable_progress() = log.saved_progress = make_progress(log);
  ++log.pending_checkpoint_count;
  const Term history_term = log.acceptor.get_history_term();
  if (std::exchange(log.queued_history_term, history_term) != history_term) ++log.pending_history_count;
  const std::string payload = checkpoint.SerializeAsString();
  digest_.set_checkpoint(log.timeline, payload, Lsn(checkpoint.end_lsn()));
  append_record({.type = RecordType::kLogCheckpoint, .timeline = log.timeline, .payload = payload});
}

void LogStore::save_progress(Log& log) {
  const proto::LogProgress progress = make_progress(log);
  const std::string payload = progress.SerializeAsString();
  if (payload == log.saved_progress.SerializeAsString()) return;
  log.saved_progress = progress;
  append_record({.type = RecordType::kLogProgress, .timeline = log.timeline, .payload = payload});
}

void LogStore::record_fork(Log& log, Lsn fork_lsn) {
  if (fork_lsn == Lsn() || log.is_removed()) return;
  if (!log.is_diverged())
    spdlog::error("timeline {} has two committed histories from {}; run `baton tenant recover`", log.timeline,
                  fork_lsn);
  log.acceptor.record_fork(fork_lsn);
  save_metadata(log);
}

LogStore::AppendResult LogStore::append_wal(Log& log, Lsn start_lsn, std::string_view wal) {
  if (!journal_->has_space(wal.size())) return AppendResult::kNoSpace;
  const std::optional<uint64_t> known_bytes = log.acceptor.append(start_lsn, start_lsn + wal.size());
  if (!known_bytes) return AppendResult::kGap;
  append_wal_records(RecordType::kWal, log, start_lsn + *known_bytes, wal.substr(*known_bytes));
  if (log.acceptor.get_commit_lsn() >= Lsn(log.saved_progress.commit_lsn()) + kMaxUnsavedCommitBytes &&
      journal_->has_space(0))
    save_progress(log);
  return AppendResult::kAccepted;
}

void LogStore::copy_wal(Log& log, Lsn start_lsn, std::string_view wal) {
  BATON_CHECK(start_lsn + wal.size() <= log.acceptor.get_end_lsn(), "copy_end_lsn={} end_lsn={}",
              start_lsn + wal.size(), log.acceptor.get_end_lsn());
  append_wal_records(RecordType::kWalCopy, log, start_lsn, wal);
}

void LogStore::advance_commit_lsn(Log& log, Lsn lsn) {
  log.acceptor.advance_commit_lsn(lsn);
  update_readable_lsn(log);
}

void LogStore::save_state() {
  const std::string payload = state_.SerializeAsString();
  digest_.set_checkpoint(TimelineId(), payload, Lsn());
  append_record({.type = RecordType::kKeeperState, .payload = payload});
}

uint64_t LogStore::get_incarnation(const std::string& keeper_id) const {
  const auto position = state_.incarnations().find(keeper_id);
  return position == state_.incarnations().end() ? 0 : position->second;
}

void LogStore::start_incarnation(uint64_t known_incarnation) {
  auto& lineage = *state_.mutable_lineage();
  if (lineage.size() == kMaxLineageSize) lineage.erase(lineage.begin());
  *lineage.Add() = get_durable_marker();
  // The random bits keep an empty disk with a wrong clock from repeating the incarnation that it lost.
  const uint64_t counter =
      std::max((known_incarnation >> kRandomIncarnationBits) + 1, environment_.get_unix_time_us() / 1000);
  (*state_.mutable_incarnations())[options_.keeper_id] =
      counter << kRandomIncarnationBits | environment_.generate_random_id() >> (64 - kRandomIncarnationBits);
}

void LogStore::merge_incarnations(const google::protobuf::Map<std::string, uint64_t>& incarnations) {
  std::vector<std::string> changed_keeper_ids;
  for (const auto& [keeper_id, incarnation] : incarnations) {
    if (incarnation <= get_incarnation(keeper_id)) continue;
    if (keeper_id == options_.keeper_id && has_used_incarnation()) {
      state_.set_superseding_incarnation(std::max(state_.superseding_incarnation(), incarnation));
      exit_as_superseded(
          make_error(StatusCode::kAlreadyExists, "{} has the later incarnation {}", keeper_id, incarnation));
      continue;
    }
    (*state_.mutable_incarnations())[keeper_id] = incarnation;
    if (keeper_id == options_.keeper_id) start_incarnation(incarnation);
    changed_keeper_ids.push_back(keeper_id);
  }
  if (changed_keeper_ids.empty()) return;
  save_state();
  // The iteration order of a protobuf map varies between runs.
  std::ranges::sort(changed_keeper_ids);
  for (const std::string& keeper_id : changed_keeper_ids) handlers_.handle_incarnation_change(keeper_id);
}

bool LogStore::has_used_incarnation() const {
  return is_incarnation_published_ || is_superseded_ ||
         std::ranges::any_of(logs_, [](const auto& entry) { return entry.second->is_verified(); });
}

void LogStore::exit_as_superseded(const Status& evidence) {
  if (std::exchange(is_superseded_, true)) return;
  for (const auto& [timeline, log] : logs_) {
    log->verification = Verification::kNone;
    handlers_.handle_metadata_change(*log);
  }
  save_state();
  journal_->run_when_durable([this, evidence] { environment_.exit_as_superseded(evidence); });
}

proto::DiskMarker LogStore::get_durable_marker() const {
  proto::DiskMarker marker;
  marker.set_incarnation(durable_incarnation_);
  marker.set_sequence(journal_->get_durable_sequence());
  marker.set_disk_id(journal_->get_journal_id());
  return marker;
}

Status LogStore::apply_record(const Record& record, const SegmentSpan& span) {
  if (record.type == RecordType::kKeeperState) {
    ASSIGN_OR_RETURN(proto::KeeperState state, parse_payload<proto::KeeperState>(record));
    durable_incarnation_ = (*state.mutable_incarnations())[state.keeper_id()];
    state_segment_id_ = span.segment_id;
    if (journal_) return OkStatus();
    state_ = std::move(state);
    digest_.set_checkpoint(TimelineId(), record.payload, Lsn());
    return OkStatus();
  }
  // During replay, WAL can precede the log's oldest remaining checkpoint.
  Log& log = get_or_add_log(record.timeline);
  const WalRun run{record.lsn, record.end_lsn, span};
  if (may_lack_metadata_ && is_wal_record(record.type)) damage_tracker_.handle_wal(record);
  switch (record.type) {
    case RecordType::kWal:
      log.index.insert(run, last_damage_);
      if (!journal_) {
        set_replayed_end_lsn(log, run.end_lsn);
        return OkStatus();
      }
      log.flush_lsn = run.end_lsn;
      cache_.append(log.timeline, record.lsn, record.payload);
      flushed_logs_.push_back(&log);
      return OkStatus();
    case RecordType::kWalCopy:
      if (run.end_lsn > log.trim_lsn) log.index.insert(run, last_damage_);
      // The range may have been trimmed while it was copied, and must not pin its old segment either.
      if (run.end_lsn <= log.trim_lsn) log.index.erase({run.start_lsn, run.end_lsn});
      return OkStatus();
    case RecordType::kLogCheckpoint: {
      ASSIGN_OR_RETURN(auto checkpoint, parse_payload<proto::LogCheckpoint>(record));
      if (!journal_) {
        damage_tracker_.handle_checkpoint(log, checkpoint);
        digest_.set_checkpoint(log.timeline, record.payload, Lsn(checkpoint.end_lsn()));
      }
      apply_checkpoint(log, checkpoint, span);
      return OkStatus();
    }
    case RecordType::kLogProgress: {
      ASSIGN_OR_RETURN(const auto progress, parse_payload<proto::LogProgress>(record));
      apply_progress(log, progress);
      return OkStatus();
    }
    default:
      return make_error(StatusCode::kFailedPrecondition, "the journal has a record of unknown type {}",
                        static_cast<int>(record.type));
  }
}

void LogStore::apply_checkpoint(Log& log, proto::LogCheckpoint& checkpoint, const SegmentSpan& span) {
  const Lsn truncation_lsn(checkpoint.truncation_lsn());
  log.index.erase({truncation_lsn, consensus::kMaxLsn});
  cache_.truncate(log.timeline, truncation_lsn);
  if (journal_) {
    --log.pending_checkpoint_count;
    if (consensus::get_last_term(checkpoint.metadata().history()) !=
        consensus::get_last_term(log.durable_metadata.history())) {
      --log.pending_history_count;
    }
    flushed_logs_.push_back(&log);
    checkpointed_logs_.push_back(&log);
  }
  log.durable_metadata = std::move(*checkpoint.mutable_metadata());
  log.flush_lsn = Lsn(checkpoint.end_lsn());
  log.checkpoint_segment_id = span.segment_id;
  usage_.checkpoint_bytes -= std::exchange(log.checkpoint_bytes, span.end_offset - span.begin_offset);
  usage_.checkpoint_bytes += log.checkpoint_bytes;
  apply_progress(log, checkpoint.progress());
}

void LogStore::apply_progress(Log& log, const proto::LogProgress& progress) {
  log.index.trim(Lsn(progress.trim_lsn()));
  cache_.trim(log.timeline, Lsn(progress.trim_lsn()));
  if (journal_) return;
  log.readable_lsn = Lsn(progress.commit_lsn());
  log.uploaded_lsn = Lsn(progress.uploaded_lsn());
  log.trim_lsn = Lsn(progress.trim_lsn());
  if (may_lack_metadata_ && progress.end_lsn() != 0) set_replayed_end_lsn(log, Lsn(progress.end_lsn()));
}

void LogStore::finish_batch() {
  if (has_local_markers_) environment_.get_local_witness().write_local_marker(get_durable_marker());
  for (Log* log : checkpointed_logs_) handlers_.handle_metadata_change(*log);
  checkpointed_logs_.clear();
  std::ranges::sort(flushed_logs_, {}, &Log::timeline);
  flushed_logs_.erase(std::unique(flushed_logs_.begin(), flushed_logs_.end()), flushed_logs_.end());
  // Acknowledgements are queued before the replies to readers, so that they are sent first.
  for (Log* log : flushed_logs_) handlers_.handle_flush(*log);
  for (Log* log : flushed_logs_) update_readable_lsn(*log);
  flushed_logs_.clear();
}

void LogStore::update_readable_lsn(Log& log) {
  const Lsn lsn = std::min(log.acceptor.get_commit_lsn(), log.flush_lsn);
  if (lsn <= log.readable_lsn || !log.is_history_durable()) return;
  log.readable_lsn = lsn;
  handlers_.handle_commit(log);
}

void LogStore::append_record(const Record& record) {
  // A digest would tell the next replay that the damage is harmless, before every log is marked stale.
  journal_->append(record, may_lack_metadata_ ? 0 : digest_.get_value());
}

void LogStore::append_wal_records(RecordType type, const Log& log, Lsn start_lsn, std::string_view wal) {
  const uint64_t max_record_bytes = options_.segment_bytes / 4;
  while (!wal.empty()) {
    const uint64_t size_bytes = wal.size() <= max_record_bytes
                                    ? wal.size()
                                    : max_record_bytes - (start_lsn.value + max_record_bytes) % kWalPageBytes;
    if (type == RecordType::kWal) digest_.set_end_lsn(log.timeline, start_lsn + size_bytes);
    append_record({type, log.timeline, start_lsn, wal.substr(0, size_bytes)});
    start_lsn = start_lsn + size_bytes;
    wal.remove_prefix(size_bytes);
  }
}

}  // namespace baton::keeper
