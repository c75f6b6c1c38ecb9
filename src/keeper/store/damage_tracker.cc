#include "keeper/store/damage_tracker.h"

#include <algorithm>

namespace baton::keeper {

void DamageTracker::handle_damage(Log& log) {
  const UncertainLog entry{&log, log.readable_lsn, log.flush_lsn};
  uncertain_logs_.try_emplace(log.timeline, entry).first->second.resume_lsn = consensus::kMaxLsn;
}

void DamageTracker::handle_wal(const Record& record) {
  const auto position = uncertain_logs_.find(record.timeline);
  if (position == uncertain_logs_.end()) return;
  UncertainLog& entry = position->second;
  if (record.type == RecordType::kWal) entry.resume_lsn = std::min(entry.resume_lsn, record.lsn);
  if (record.end_lsn > entry.commit_lsn)
    entry.known_lsn = std::min(entry.known_lsn, std::max(entry.commit_lsn, record.lsn));
}

void DamageTracker::handle_checkpoint(Log& log, const proto::LogCheckpoint& checkpoint) {
  const auto node = uncertain_logs_.extract(log.timeline);
  if (!node) return;
  const UncertainLog& entry = node.mapped();
  const Lsn common_lsn =
      consensus::find_divergence_lsn(log.durable_metadata.history(), checkpoint.metadata().history());
  log.index.erase({std::max(entry.commit_lsn, std::min(common_lsn, entry.known_lsn)), entry.resume_lsn});
}

void DamageTracker::truncate_uncertain_logs() {
  for (const auto& [timeline, entry] : std::exchange(uncertain_logs_, {})) {
    Log& log = *entry.log;
    log.index.erase({entry.known_lsn, consensus::kMaxLsn});
    log.flush_lsn = entry.known_lsn;
    log.readable_lsn = entry.commit_lsn;
    log.trim_lsn = std::min(log.trim_lsn, entry.commit_lsn);
  }
}

}  // namespace baton::keeper
