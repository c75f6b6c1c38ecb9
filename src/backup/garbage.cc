#include "backup/garbage.h"

#include <mutex>

#include "backup/object_copy.h"
#include "backup/wal_batch.h"
#include "backup/xid_ranges.h"

namespace baton::backup {
namespace {

constexpr size_t kListingPageCount = 10'000;
constexpr size_t kReadWidth = 16;

/// By timeline: WAL that ends above this position is needed. None of another timeline is.
using WalLimits = std::map<uint64_t, uint64_t>;

/// Compares the two listings page by page, so that its memory does not grow with the buckets.
Status list_dropped_objects(ObjectStore& copies, ObjectStore& originals, std::set<std::string>& keys) {
  std::set<std::string> original_keys;
  bool has_more_originals = true;
  for (std::string last_key;;) {
    ASSIGN_OR_RETURN(const auto page, copies.list("", last_key, kListingPageCount));
    if (page.empty()) return OkStatus();
    last_key = page.back().key;
    for (const auto& [key, size_bytes] : page) {
      while (has_more_originals && (original_keys.empty() || *original_keys.rbegin() < key)) {
        ASSIGN_OR_RETURN(
            const auto listing,
            originals.list("", original_keys.empty() ? "" : *original_keys.rbegin(), kListingPageCount));
        has_more_originals = listing.size() == kListingPageCount;
        original_keys.clear();
        for (const object_store::ObjectInfo& object : listing) original_keys.insert(object.key);
      }
      if (!original_keys.contains(key)) keys.insert(key);
    }
  }
}

WalLimits find_wal_limits(const std::vector<proto::BackupEntry>& entries, const proto::BackupIndex& index,
                          const std::set<uint64_t>& timelines,
                          uint64_t (proto::TimelineCopy::*get_limit)() const) {
  WalLimits limits;
  for (const uint64_t timeline : timelines) limits[timeline] = 0;
  for (const proto::BackupEntry& entry : index.entries()) limits.erase(entry.record().timeline());
  for (const proto::BackupEntry& entry : entries) {
    uint64_t& limit = limits.try_emplace(entry.record().timeline(), UINT64_MAX).first->second;
    limit = std::min(limit, (entry.copy().*get_limit)());
  }
  return limits;
}

Status delete_batches(const Bucket& bucket, ThreadPool& pool, const std::vector<std::string>& keys,
                      const WalLimits& limits) {
  const auto is_needed = [&](const proto::WalBatchHeader::Chunk& chunk) {
    const auto limit = limits.find(chunk.end().timeline());
    return limit != limits.end() && chunk.end().lsn() > limit->second;
  };
  std::vector<std::string> obsolete_keys = keys;
  RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, keys.size(), [&](size_t index) {
    const StatusOr<proto::WalBatchHeader> header = read_batch_header(bucket, keys[index]);
    if (!header.ok() || std::ranges::any_of(header->chunks(), is_needed)) obsolete_keys[index].clear();
    return is_retryable(header.status()) ? header.status() : OkStatus();
  }));
  std::erase(obsolete_keys, "");
  return bucket.root->remove(obsolete_keys);
}

/// No site can recover a tenant that has none of the `entries`, so its claims are obsolete.
Status delete_claims(const Bucket& bucket, std::vector<std::string> keys,
                     const std::vector<proto::BackupEntry>& entries) {
  std::set<std::string> needed_prefixes;
  for (const proto::BackupEntry& entry : entries)
    needed_prefixes.insert(get_claim_prefix(catalog::get_tenant_id(entry.record())));
  std::erase_if(keys, [&](const std::string& key) {
    return needed_prefixes.contains(key.substr(0, key.rfind('/') + 1));
  });
  return bucket.root->remove(keys);
}

Status withdraw_listed_objects(const Bucket& bucket, ThreadPool& pool,
                               const std::vector<proto::BackupEntry>& entries,
                               GarbageCandidates& candidates) {
  std::vector<std::string> manifest_keys;
  for (const proto::BackupEntry& entry : entries) {
    candidates.object_keys.erase(entry.record().history_end().tail_key());
    manifest_keys.insert(manifest_keys.end(), entry.copy().manifest_keys().begin(),
                         entry.copy().manifest_keys().end());
  }
  for (const std::string& key : manifest_keys) candidates.manifest_keys.erase(key);
  if (candidates.object_keys.empty()) return OkStatus();
  std::mutex mutex;
  return run_in_parallel(pool, kReadWidth, manifest_keys.size(), [&](size_t index) {
    proto::Manifest manifest;
    RETURN_IF_ERROR(read_message(*bucket.root, manifest_keys[index], manifest));
    ASSIGN_OR_RETURN(const ListedObjects objects, list_manifest_objects(*bucket.objects, manifest));
    const std::lock_guard lock(mutex);
    for (const auto& [key, info] : objects) candidates.object_keys.erase(key);
    return OkStatus();
  });
}

}  // namespace

StatusOr<GarbageCandidates> list_garbage_candidates(const Bucket& bucket, ObjectStore* own_objects) {
  GarbageCandidates candidates;
  ASSIGN_OR_RETURN(const auto batches, bucket.root->list(kBatchPrefix));
  for (const object_store::ObjectInfo& batch : batches) candidates.batch_keys.push_back(batch.key);
  if (own_objects == nullptr) return candidates;
  ASSIGN_OR_RETURN(const auto manifests, bucket.root->list(kManifestPrefix));
  for (const object_store::ObjectInfo& manifest : manifests) candidates.manifest_keys.insert(manifest.key);
  ASSIGN_OR_RETURN(const auto claims, bucket.root->list(kClaimPrefix));
  for (const object_store::ObjectInfo& claim : claims) candidates.claim_keys.push_back(claim.key);
  RETURN_IF_ERROR(list_dropped_objects(*bucket.objects, *own_objects, candidates.object_keys));
  return candidates;
}

Status delete_garbage(const Bucket& bucket, GarbageCandidates candidates, const proto::BackupIndex& index,
                      const std::set<uint64_t>& timelines) {
  std::vector<proto::BackupEntry> entries(index.entries().begin(), index.entries().end());
  ASSIGN_OR_RETURN(const auto pins, bucket.root->list(kPinPrefix));
  for (const object_store::ObjectInfo& pin : pins) {
    ASSIGN_OR_RETURN(const proto::BackupIndex pinned, read_index(bucket, pin.key));
    entries.insert(entries.end(), pinned.entries().begin(), pinned.entries().end());
  }
  ThreadPool pool(kReadWidth);
  RETURN_IF_ERROR(delete_batches(bucket, pool, candidates.batch_keys,
                                 find_wal_limits(entries, index, timelines, &proto::TimelineCopy::end_lsn)));
  RETURN_IF_ERROR(delete_claims(bucket, std::move(candidates.claim_keys), entries));
  std::set<std::string>& keys = candidates.object_keys;
  for (const auto& [timeline, lsn] :
       find_wal_limits(entries, index, timelines, &proto::TimelineCopy::wal_start_lsn)) {
    // The name of a WAL object starts with its end.
    keys.erase(keys.lower_bound(fmt::format("{}/wal/{:016x}", TimelineId(timeline), lsn + 1)),
               keys.lower_bound(fmt::format("{}/wal/g", TimelineId(timeline))));
  }
  RETURN_IF_ERROR(withdraw_listed_objects(bucket, pool, entries, candidates));
  RETURN_IF_ERROR(bucket.objects->remove({keys.begin(), keys.end()}));
  return bucket.root->remove({candidates.manifest_keys.begin(), candidates.manifest_keys.end()});
}

}  // namespace baton::backup
