#include "backup/index.h"

#include <algorithm>

#include "backup/wal_gaps.h"
#include "catalog/timeline_records.h"
#include "common/compression.h"
#include "common/crypto.h"
#include "common/file.h"
#include "object_store/checked_store.h"

namespace baton::backup {
namespace {

using catalog::get_tenant_id;
using proto::TenantRecord;

constexpr size_t kMaxIndexBytes = kGiB;

std::string encode_index(const proto::BackupIndex& index) {
  return compress_bytes(encode_stored_message(index));
}

StatusOr<proto::BackupIndex> decode_index(std::string_view content) {
  std::string message;
  proto::BackupIndex index;
  Status status = decompress_bytes(content, kMaxIndexBytes, message);
  if (status.ok()) status = decode_stored_message(message, index);
  RETURN_IF_ERROR(add_context(status, "cannot read the backup's index"));
  return index;
}

/// No request of another cluster may go to this cluster's nodes.
void remove_placement(TenantRecord& record, int shard_count) {
  record.clear_keepers();
  record.clear_keeper_change();
  record.clear_agents();
  record.clear_controller_id();
  record.clear_replaced_pageservers();
  for (std::string& agent_id : *record.mutable_replica_agents()) agent_id.clear();
  record.clear_shards();
  while (record.shards_size() < shard_count) record.add_shards();
  record.clear_pending_shard_count();
  record.clear_obsolete_shard_counts();
  record.clear_abandoned_record();
  record.clear_pending_successor();
}

/// Equal passwords keep the ciphertext of `previous`, so that an unchanged tenant gives an equal entry.
proto::BackupEntry make_entry(TenantRecord record, const proto::TimelineCopy& copy,
                              const std::string& passphrase, const proto::BackupEntry& previous) {
  const std::string& previous_ciphertext = previous.encrypted_passwords();
  // The copy of a moved tenant outlasts the cluster's.
  record.set_retained_until_us(std::max(record.retained_until_us(), previous.record().retained_until_us()));
  TenantRecord passwords;
  passwords.mutable_owner_password()->swap(*record.mutable_owner_password());
  passwords.mutable_admin_password()->swap(*record.mutable_admin_password());
  passwords.mutable_former_passwords()->Swap(record.mutable_former_passwords());
  const std::string plaintext = passwords.SerializeAsString();
  remove_placement(record, copy.manifest_keys_size());
  proto::BackupEntry entry;
  entry.set_encrypted_passwords(decrypt_bytes(passphrase, previous_ciphertext) == plaintext
                                    ? previous_ciphertext
                                    : encrypt_bytes(passphrase, plaintext));
  *entry.mutable_record() = std::move(record);
  *entry.mutable_copy() = copy;
  return entry;
}

/// Fails if replacing another cluster's `index` with `records` would drop a tenant or a commit.
Status check_is_restored(const Bucket& bucket, const proto::BackupIndex& index, Records records,
                         const ExpiryPredicate& is_expired, const RestoredLsns& purged_lsns) {
  if (index.entries().empty()) return OkStatus();
  const std::map<TenantId, TenantRecord> last_records = find_last_records(records);
  std::erase_if(records, [&](const auto& entry) {
    const auto last = last_records.find(get_tenant_id(entry.second));
    return last != last_records.end() && is_being_adopted(last->second);
  });
  std::set<uint64_t> known_timelines = list_known_timelines(records);
  for (const auto& [timeline, lsn] : purged_lsns) known_timelines.insert(timeline);
  // After a site recovery, a restored tenant or history can expire before the first backup.
  const bool is_site_recovery = std::ranges::any_of(index.entries(), [&](const proto::BackupEntry& entry) {
    const TenantRecord& record = entry.record();
    return !record.has_history_end() && (known_timelines.contains(record.timeline()) || is_expired(record));
  });
  ASSIGN_OR_RETURN(const WalTails tails, read_wal_tails(bucket, index));
  for (const proto::BackupEntry& entry : list_unrestored_entries(index, tails, records)) {
    const TenantRecord& record = entry.record();
    if (is_site_recovery && is_expired(record)) continue;
    if (const auto purged = purged_lsns.find(record.timeline());
        purged != purged_lsns.end() &&
        get_min_end_lsn(get_restored_end(entry, tails.at(record.timeline()))) <= purged->second)
      continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "the bucket has the backup of another cluster, with {}tenant {:?}: restore it first, use "
        "another bucket, or discard it by deleting object {}{}",
        known_timelines.contains(record.timeline()) ? "later commits of " : "", record.name(), kRootPrefix,
        kIndexKey);
  }
  return OkStatus();
}

}  // namespace

Records list_histories(const proto::CatalogSnapshot& catalog) {
  Records records;
  // A deletion is newer than a record of the same timeline that has yet to leave the catalog.
  std::set<uint64_t> visited_timelines;
  const auto add_record = [&](const TenantRecord& record, bool is_active) {
    if (visited_timelines.insert(record.timeline()).second && (is_active || record.has_history_end()))
      records[record.timeline()] = record;
  };
  for (const proto::Deletion& deletion : catalog.deletions()) add_record(deletion.tenant(), false);
  for (const TenantRecord& tenant : catalog.tenants()) {
    add_record(tenant, tenant.state() == TenantRecord::ACTIVE);
    if (tenant.has_abandoned_record()) add_record(tenant.abandoned_record(), false);
  }
  return records;
}

Records list_records(const proto::BackupIndex& index) {
  Records records;
  for (const proto::BackupEntry& entry : index.entries()) records[entry.record().timeline()] = entry.record();
  return records;
}

std::set<uint64_t> list_known_timelines(const Records& records) {
  std::set<uint64_t> timelines;
  for (const auto& [timeline, record] : records) {
    timelines.insert(timeline);
    timelines.insert(record.former_timelines().begin(), record.former_timelines().end());
  }
  return timelines;
}

uint64_t get_min_end_lsn(const proto::HistoryEnd& end) {
  return end.lsn() + (end.tail_wal().empty() && end.tail_key().empty() ? 0 : 1);
}

uint64_t find_restored_lsn(const backup::Records& records, uint64_t timeline) {
  if (const auto record = records.find(timeline); record != records.end())
    return record->second.has_keepers() ? UINT64_MAX : get_min_end_lsn(record->second.history_end());
  uint64_t lsn = 0;
  for (const auto& [child, record] : records) {
    if (const auto end = record.restored_end_lsns().find(timeline); end != record.restored_end_lsns().end())
      lsn = std::max(lsn, end->second);
    const auto parent = record.parent_timelines().find(child);
    if (parent != record.parent_timelines().end() && parent->second == timeline)
      lsn = std::max(lsn, record.start_lsn());
  }
  return lsn;
}

proto::HistoryEnd get_restored_end(const proto::BackupEntry& entry, const WalTail& tail) {
  const proto::HistoryEnd& sealed_end = entry.record().history_end();
  proto::HistoryEnd end;
  if (entry.copy().is_final()) {
    end = sealed_end;
    end.clear_is_log_cold();
    return end;
  }
  end.set_lsn(tail.end.lsn());
  // The tail of a sealed log can hold acknowledged commits.
  if (sealed_end.lsn() <= end.lsn() && end.lsn() < sealed_end.lsn() + sealed_end.tail_wal().size())
    end.set_tail_wal(sealed_end.tail_wal().substr(end.lsn() - sealed_end.lsn()));
  if (sealed_end.lsn() == end.lsn() && sealed_end.tail_key() == entry.copy().tail_key())
    end.set_tail_key(sealed_end.tail_key());
  return end;
}

std::vector<proto::BackupEntry> list_unrestored_entries(const proto::BackupIndex& index,
                                                        const WalTails& tails, const Records& records) {
  std::set<uint64_t> former_timelines;
  for (const proto::BackupEntry& entry : index.entries())
    former_timelines.insert(entry.record().former_timelines().begin(),
                            entry.record().former_timelines().end());
  std::vector<proto::BackupEntry> entries;
  for (const proto::BackupEntry& entry : index.entries()) {
    const uint64_t timeline = entry.record().timeline();
    if (!tails.contains(timeline) || (former_timelines.contains(timeline) && !records.contains(timeline)))
      continue;
    if (get_min_end_lsn(get_restored_end(entry, tails.at(timeline))) > find_restored_lsn(records, timeline))
      entries.push_back(entry);
  }
  return entries;
}

Status select_tenants(const std::vector<std::string>& names, Records& records) {
  if (names.empty()) return OkStatus();
  std::set<std::string> missing_names(names.begin(), names.end());
  std::set<TenantId> ids;
  for (const auto& [timeline, record] : records) {
    if (std::ranges::count(names, record.name()) > 0) ids.insert(get_tenant_id(record));
    missing_names.erase(record.name());
  }
  if (!missing_names.empty())
    return make_error(StatusCode::kNotFound, "tenant {:?} does not exist", *missing_names.begin());
  std::erase_if(records, [&](const auto& entry) { return !ids.contains(get_tenant_id(entry.second)); });
  return OkStatus();
}

proto::BackupIndex update_index(const proto::BackupIndex& previous, const Records& records,
                                const Copies& copies, const std::string& passphrase,
                                const std::set<TenantId>& dropped_ids) {
  const std::map<TenantId, TenantRecord> last_records = find_last_records(records);
  const auto keeps_tenant = [&](const TenantRecord& record) {
    const auto last = last_records.find(get_tenant_id(record));
    return last == last_records.end() ? !dropped_ids.contains(get_tenant_id(record))
                                      : !copies.contains(last->second.timeline());
  };
  std::map<uint64_t, proto::BackupEntry> entries;
  for (const proto::BackupEntry& entry : previous.entries()) {
    if (keeps_tenant(entry.record()) || records.contains(entry.record().timeline()))
      entries[entry.record().timeline()] = entry;
  }
  for (const auto& [timeline, record] : records) {
    if (!keeps_tenant(record) && copies.contains(timeline))
      entries[timeline] = make_entry(record, copies.at(timeline), passphrase, entries[timeline]);
  }
  proto::BackupIndex index = previous;
  index.clear_entries();
  for (auto& [timeline, entry] : entries) *index.add_entries() = std::move(entry);
  return index;
}

StatusOr<TenantRecord> decrypt_record(const proto::BackupEntry& entry, const std::string& passphrase) {
  TenantRecord record = entry.record();
  const std::optional<std::string> plaintext = decrypt_bytes(passphrase, entry.encrypted_passwords());
  if (plaintext && record.MergeFromString(*plaintext)) return record;
  return make_error(
      StatusCode::kPermissionDenied,
      "cannot decrypt the passwords of tenant {:?}: set passphrase to that of the backup, which "
      "defaults to the secret_key that wrote it, select other tenants with --tenant, or pass --new-passwords",
      record.name());
}

proto::BackupReport::Entry describe_copy(const TenantRecord& record, const proto::TimelineCopy& copy,
                                         const Status& error) {
  proto::BackupReport::Entry entry;
  entry.set_name(record.name());
  entry.set_timeline(record.timeline());
  const char* end_state = record.state() == TenantRecord::DELETING ? "deleted" : "replaced";
  entry.set_state(record.has_history_end() ? end_state : "active");
  entry.set_end_lsn(copy.end_lsn());
  entry.set_time_us(copy.time_us());
  entry.set_is_final(copy.is_final());
  for (const proto::WalGap& gap : list_lost_wal(copy)) *entry.add_lost_wal() = gap;
  entry.set_error(std::string(error.message()));
  return entry;
}

StatusOr<proto::BackupIndex> read_index(const Bucket& bucket, const std::string& key) {
  const StatusOr<object_store::Object> object = bucket.root->get(key);
  if (absl::IsNotFound(object.status())) return add_context(object.status(), "the bucket has no backup");
  RETURN_IF_ERROR(object.status());
  return decode_index(object->content);
}

StatusOr<proto::BackupIndex> read_selected_entries(const Bucket& bucket,
                                                   const std::vector<std::string>& names) {
  ASSIGN_OR_RETURN(const proto::BackupIndex index, read_index(bucket));
  Records records = list_records(index);
  RETURN_IF_ERROR(add_context(select_tenants(names, records), "in the backup"));
  proto::BackupIndex selection;
  for (const proto::BackupEntry& entry : index.entries()) {
    if (records.erase(entry.record().timeline()) > 0) *selection.add_entries() = entry;
  }
  return selection;
}

Status mark_rolled_back(const Bucket& bucket, int64_t time_us) {
  ASSIGN_OR_RETURN(proto::BackupIndex index, read_index(bucket));
  ASSIGN_OR_RETURN(const WalTails tails, read_wal_tails(bucket, index));
  bool is_changed = false;
  for (proto::BackupEntry& entry : *index.mutable_entries()) {
    if (tails.at(entry.record().timeline()).damage.ok() || entry.copy().rolled_back_to_us() != 0) continue;
    entry.mutable_copy()->set_rolled_back_to_us(time_us);
    is_changed = true;
  }
  return is_changed ? bucket.root->put(kIndexKey, encode_index(index)) : OkStatus();
}

std::string get_pin_key(uint64_t job_id) { return fmt::format("{}{:016x}", kPinPrefix, job_id); }

Status pin_entries(const Bucket& bucket, uint64_t job_id, const proto::BackupIndex& entries) {
  RETURN_IF_ERROR(bucket.root->put(get_pin_key(job_id), encode_index(entries)));
  ASSIGN_OR_RETURN(const proto::BackupIndex index, read_index(bucket));
  Copies copies;
  for (const proto::BackupEntry& entry : index.entries()) copies[entry.record().timeline()] = entry.copy();
  for (const proto::BackupEntry& entry : entries.entries()) {
    const proto::TimelineCopy& copy = copies[entry.record().timeline()];
    if (!std::ranges::equal(copy.manifest_keys(), entry.copy().manifest_keys()) ||
        copy.wal_start_lsn() != entry.copy().wal_start_lsn() || copy.end_lsn() != entry.copy().end_lsn())
      return make_error(StatusCode::kAborted, "the first site has just changed the copy of tenant {:?}",
                        entry.record().name());
  }
  return OkStatus();
}

StatusOr<IndexWriter> IndexWriter::open(const Bucket& bucket, uint64_t catalog_id, const Records& records,
                                        const ExpiryPredicate& is_expired,
                                        const std::atomic<bool>* is_stopped,
                                        const RestoredLsns& purged_lsns) {
  IndexWriter writer;
  const uint64_t run_id = generate_random_id();
  // The collection of garbage removes the check objects, since no index lists them.
  writer.store_ = std::make_shared<object_store::CheckedStore>(
      bucket.root, fmt::format("{}check-{:016x}", kManifestPrefix, run_id));
  const StatusOr<object_store::Object> object = bucket.root->get(kIndexKey);
  if (!absl::IsNotFound(object.status())) {
    RETURN_IF_ERROR(object.status());
    ASSIGN_OR_RETURN(writer.index_, decode_index(object->content));
    writer.etag_ = object->etag;
  }
  // The read can outlast the stop, and return the index of a later run.
  if (is_stopped != nullptr && *is_stopped) return absl::CancelledError("the backup was stopped");
  if (writer.index_.catalog_id() != catalog_id)
    RETURN_IF_ERROR(check_is_restored(bucket, writer.index_, records, is_expired, purged_lsns));
  writer.index_.set_catalog_id(catalog_id);
  writer.index_.set_run_id(run_id);
  RETURN_IF_ERROR(writer.write_index(writer.index_));
  return writer;
}

Status IndexWriter::write_index(proto::BackupIndex index) {
  index.set_nonce(generate_random_id());
  const std::string content = encode_index(index);
  StatusOr<std::string> etag = store_->put_conditionally(kIndexKey, content, etag_);
  if (absl::IsFailedPrecondition(etag.status())) {
    // An earlier write of this run may have taken effect after its error.
    const StatusOr<object_store::Object> object = store_->get(kIndexKey);
    if (absl::IsNotFound(object.status())) return absl::AbortedError("the backup's index was deleted");
    RETURN_IF_ERROR(object.status());
    if (decode_index(object->content).value_or(proto::BackupIndex()).run_id() != index_.run_id())
      return absl::AbortedError("another backup to this bucket has begun, and continues this one's work");
    etag = store_->put_conditionally(kIndexKey, content, object->etag);
  }
  ASSIGN_OR_RETURN(etag_, etag);
  index_ = std::move(index);
  return OkStatus();
}

}  // namespace baton::backup
