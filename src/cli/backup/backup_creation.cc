#include "cli/backup/backup_creation.h"

#include <map>
#include <thread>

#include "catalog/records.h"
#include "cli/backup/timeline_copy.h"

namespace baton::cli {
namespace {

/// A round reads the catalog again and repeats the timelines that have failed, for example because a split,
/// a restore or a compaction has deleted what they were reading.
constexpr int kMaxRoundCount = 20;
constexpr int kMaxRoundCountWithoutProgress = 3;
constexpr Duration kRoundDelay = 500ms;

using CopiesByTimeline = std::map<uint64_t, TimelineCopy>;

/// Returns an entry with only a record for each active tenant and each retained history.
std::vector<proto::BackupEntry> list_histories(const proto::CatalogSnapshot& catalog) {
  std::vector<proto::BackupEntry> entries;
  absl::flat_hash_set<uint64_t> timelines;
  const auto add_entry = [&](const proto::TenantRecord& record, bool is_active) {
    if (timelines.insert(record.timeline()).second && (is_active || catalog::is_retained(record)))
      *entries.emplace_back().mutable_record() = record;
  };
  // A deletion is newer than a record of the same timeline that has yet to leave the catalog.
  for (const proto::Deletion& deletion : catalog.deletions()) add_entry(deletion.tenant(), false);
  for (const proto::TenantRecord& tenant : catalog.tenants()) {
    add_entry(tenant, tenant.state() == proto::TenantRecord::ACTIVE);
    if (tenant.has_abandoned_record()) add_entry(tenant.abandoned_record(), false);
  }
  return entries;
}

/// Keeps an empty or unrelated cluster from replacing the only copy of another one.
Status check_same_cluster(const proto::BackupIndex& index, const proto::CatalogSnapshot& catalog) {
  if (index.catalog_id() == catalog.catalog_id()) return OkStatus();
  const auto known_timelines = list_known_timelines(catalog);
  for (const proto::BackupEntry& entry : index.entries()) {
    if (!is_restorable(entry) || known_timelines.contains(entry.record().timeline())) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "the bucket has the backup of another cluster, with tenant {:?}: restore it first, use "
                      "another bucket, or discard it by deleting object {}",
                      entry.record().name(), BackupBucket::kIndexKey);
  }
  return OkStatus();
}

class BackupRun {
 public:
  explicit BackupRun(Transfer& transfer) : transfer_(transfer) {}

  Status run() {
    index_.set_start_time_us(get_unix_time_us());
    ASSIGN_OR_RETURN(const proto::CatalogSnapshot catalog, transfer_.read_catalog());
    index_.set_catalog_id(catalog.catalog_id());
    RETURN_IF_ERROR(check_same_cluster(transfer_.backup.get_index(), catalog));
    RETURN_IF_ERROR(transfer_.backup.begin_run());
    histories_ = list_histories(catalog);
    const size_t error_count = print_errors(histories_, run_rounds());
    RETURN_IF_ERROR(commit_copies());
    if (error_count == 0) return OkStatus();
    return make_error(StatusCode::kUnavailable, "the backup of {} of {} timelines is not current",
                      error_count, histories_.size());
  }

 private:
  /// Returns a result for each of histories_.
  std::vector<Status> run_rounds() {
    for (int round_count = 1, idle_round_count = 0;; ++round_count) {
      const uint64_t earlier_bytes = transfer_.copied_bytes;
      std::vector<Status> results = transfer_.cluster.run(
          transfer_.run_for_each(histories_.size(), std::bind_front(&BackupRun::update_copy, this)));
      idle_round_count = transfer_.copied_bytes == earlier_bytes ? idle_round_count + 1 : 0;
      if (std::ranges::all_of(results, &Status::ok) || round_count == kMaxRoundCount ||
          idle_round_count == kMaxRoundCountWithoutProgress) {
        return results;
      }
      std::this_thread::sleep_for(kRoundDelay);
      if (const auto catalog = transfer_.read_catalog();
          catalog.ok() && catalog->catalog_id() == index_.catalog_id())
        histories_ = list_histories(*catalog);
    }
  }

  Task<Status> update_copy(size_t index) {
    const proto::TenantRecord& record = histories_[index].record();
    if (const auto copy = copies_.find(record.timeline());
        copy != copies_.end() && copy->second.staleness.ok() &&
        copy->second.entry.record().has_history_end() == record.has_history_end()) {
      co_return OkStatus();
    }
    CO_ASSIGN_OR_RETURN(TimelineCopy copy, co_await copy_timeline(&transfer_, record));
    co_return (copies_[record.timeline()] = std::move(copy)).staleness;
  }

  /// Returns null if neither this run nor the previous one has copied the timeline.
  StatusOr<const TimelineCopy*> find_newest_copy(uint64_t timeline) {
    if (copies_.contains(timeline)) return &copies_.at(timeline);
    for (const proto::BackupEntry& entry : transfer_.backup.get_index().entries()) {
      if (entry.record().timeline() != timeline) continue;
      ASSIGN_OR_RETURN(const auto inventory, transfer_.read_inventory(entry));
      return &(copies_[timeline] = {entry, {inventory.object_keys().begin(), inventory.object_keys().end()}});
    }
    return nullptr;
  }

  Status commit_copies() {
    std::map<uint64_t, proto::BackupEntry> entries;
    for (const proto::BackupEntry& history : histories_) {
      const proto::TenantRecord& record = history.record();
      ASSIGN_OR_RETURN(const TimelineCopy* copy, find_newest_copy(record.timeline()));
      // A tenant whose new timeline has no copy yet stays in the backup with the timeline that it had before.
      for (int index = record.former_timelines_size();
           copy == nullptr && !record.has_history_end() && index > 0;) {
        ASSIGN_OR_RETURN(copy, find_newest_copy(record.former_timelines(--index)));
      }
      if (copy == nullptr) continue;
      proto::BackupEntry entry = copy->entry;
      const uint64_t timeline = entry.record().timeline();
      if (!record.has_history_end()) {
        entry.mutable_record()->clear_history_end();
        entries[timeline] = std::move(entry);
        continue;
      }
      entry.mutable_record()->mutable_history_end()->set_time_us(record.history_end().time_us());
      entries.try_emplace(timeline, std::move(entry));
    }
    absl::flat_hash_set<std::string> required_keys;
    for (const auto& [timeline, entry] : entries) {
      required_keys.insert(entry.inventory_key());
      required_keys.insert(copies_.at(timeline).object_keys.begin(), copies_.at(timeline).object_keys.end());
      *index_.add_entries() = entry;
    }
    return transfer_.backup.commit_run(index_, required_keys);
  }

  Transfer& transfer_;
  proto::BackupIndex index_;
  /// As of the latest reading of the catalog.
  std::vector<proto::BackupEntry> histories_;
  CopiesByTimeline copies_;
};

}  // namespace

Status create_backup(Transfer& transfer) { return BackupRun(transfer).run(); }

}  // namespace baton::cli
