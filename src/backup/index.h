#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>

#include "backup/bucket.h"
#include "backup/lineage.h"
#include "backup/wal_batch.h"

// The index names everything that a restoration reads.

namespace baton::backup {

/// By timeline.
using Copies = std::map<uint64_t, proto::TimelineCopy>;
/// By timeline: the get_min_end_lsn of a history that a cluster has restored.
using RestoredLsns = std::map<uint64_t, uint64_t>;
/// Returns whether the retention of a deleted tenant has ended.
using ExpiryPredicate = std::function<bool(const proto::TenantRecord&)>;

/// Returns the active tenants of `catalog`, and the histories that its deletions retain.
Records list_histories(const proto::CatalogSnapshot& catalog);
Records list_records(const proto::BackupIndex& index);
/// Returns the timelines of `records`, and those that they have replaced.
std::set<uint64_t> list_known_timelines(const Records& records);
/// Returns a lower bound on the end of a history. Its tail can hold acknowledged commits.
uint64_t get_min_end_lsn(const proto::HistoryEnd& end);
/// Returns the position up to which `records` have `timeline`, or 0 if none shows that any longer.
uint64_t find_restored_lsn(const Records& records, uint64_t timeline);
/// Returns the end that a restoration of `entry` stores, without its time.
proto::HistoryEnd get_restored_end(const proto::BackupEntry& entry, const WalTail& tail);
/// Returns the entries of `index` that have commits which `records` lack. Skips those without a tail, and the
/// former timelines that `records` do not retain.
std::vector<proto::BackupEntry> list_unrestored_entries(const proto::BackupIndex& index,
                                                        const WalTails& tails, const Records& records);
/// Keeps the timelines of the tenants that have or had one of `names`, or all without a name. Returns
/// NotFound for a name without a tenant.
Status select_tenants(const std::vector<std::string>& names, Records& records);

/// Returns the entries for `records`. A timeline without a copy keeps its entry of `previous`, and so does
/// its whole tenant if it is the last one. Tenants without a record do too, except `dropped_ids`. Performs no
/// I/O.
proto::BackupIndex update_index(const proto::BackupIndex& previous, const Records& records,
                                const Copies& copies, const std::string& passphrase,
                                const std::set<TenantId>& dropped_ids = {});

/// Returns the record of `entry` with its passwords.
StatusOr<proto::TenantRecord> decrypt_record(const proto::BackupEntry& entry, const std::string& passphrase);

proto::BackupReport::Entry describe_copy(const proto::TenantRecord& record, const proto::TimelineCopy& copy,
                                         const Status& error = OkStatus());

/// Reads the index or a pin.
StatusOr<proto::BackupIndex> read_index(const Bucket& bucket, const std::string& key = kIndexKey);
/// Returns the index with the entries that select_tenants keeps.
StatusOr<proto::BackupIndex> read_selected_entries(const Bucket& bucket,
                                                   const std::vector<std::string>& names);

/// A pin keeps the objects of its entries from being deleted.
/// Call it after the bucket has returned to `time_us`. Later batches remain, and the WAL between may be gone.
Status mark_rolled_back(const Bucket& bucket, int64_t time_us);

std::string get_pin_key(uint64_t job_id);
/// Returns Aborted if the index no longer has the objects of `entries`.
Status pin_entries(const Bucket& bucket, uint64_t job_id, const proto::BackupIndex& entries);

/// The right to replace the index, until another writer calls `open`. Not thread-safe.
class IndexWriter {
 public:
  /// Refuses the index of another catalog, unless `records` have every commit of it, or the cluster has
  /// restored it and then purged it, as `purged_lsns` state. Returns Cancelled if `*is_stopped` is set once
  /// the index is read.
  static StatusOr<IndexWriter> open(
      const Bucket& bucket, uint64_t catalog_id, const Records& records,
      const ExpiryPredicate& is_expired = [](const proto::TenantRecord&) { return false; },
      const std::atomic<bool>* is_stopped = nullptr, const RestoredLsns& purged_lsns = {});

  /// Returns Aborted once another writer has taken over. After any other error, the write may have happened.
  Status write_index(proto::BackupIndex index);
  /// Returns what was last written with success.
  [[nodiscard]] const proto::BackupIndex& get_index() const { return index_; }

 private:
  StorePtr store_;
  proto::BackupIndex index_;
  std::optional<std::string> etag_;
};

}  // namespace baton::backup
