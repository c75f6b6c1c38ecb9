#include "pageserver/store/memtable.h"

#include <algorithm>
#include <atomic>

namespace baton::pageserver {
namespace {

constexpr size_t kChunkBytes = 128 * kKiB;
constexpr size_t kMaxPooledChunkCount = 256 * kMiB / kChunkBytes;
/// Versions per lock acquisition, which is also the prefetch distance of the hash table.
constexpr size_t kPublishBatchSize = 64;
/// A hash table slot at its lowest load factor.
constexpr size_t kBytesPerKey = 72;

/// Reuses chunks, because a page fault costs more than filling the page.
class ChunkPool {
 public:
  std::unique_ptr<char[]> take_chunk() {
    const absl::MutexLock lock(&mutex_);
    if (chunks_.empty()) return std::make_unique_for_overwrite<char[]>(kChunkBytes);
    auto chunk = std::move(chunks_.back());
    chunks_.pop_back();
    return chunk;
  }

  void return_chunks(std::vector<std::unique_ptr<char[]>>& chunks) {
    const absl::MutexLock lock(&mutex_);
    for (auto& chunk : chunks) {
      if (chunks_.size() < kMaxPooledChunkCount) chunks_.push_back(std::move(chunk));
    }
  }

 private:
  absl::Mutex mutex_;
  std::vector<std::unique_ptr<char[]>> chunks_;
};

ChunkPool& get_chunk_pool() {
  static auto* pool = new ChunkPool();
  return *pool;
}

std::atomic<uint64_t> total_bytes = 0;

}  // namespace

Memtable::~Memtable() {
  total_bytes -= allocated_bytes_;
  get_chunk_pool().return_chunks(chunks_);
}

uint64_t Memtable::get_total_bytes() { return total_bytes; }

char* Memtable::allocate(size_t size_bytes) {
  size_bytes_ += size_bytes;
  if (size_bytes > free_bytes_) [[unlikely]] {
    const bool is_oversized = size_bytes > kChunkBytes / 4;
    allocated_bytes_ += is_oversized ? size_bytes : kChunkBytes;
    total_bytes += is_oversized ? size_bytes : kChunkBytes;
    if (is_oversized) {
      return oversized_chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(size_bytes)).get();
    }
    free_begin_ = chunks_.emplace_back(get_chunk_pool().take_chunk()).get();
    free_bytes_ = kChunkBytes;
  }
  free_bytes_ -= size_bytes;
  return std::exchange(free_begin_, free_begin_ + size_bytes);
}

void Memtable::add_version(const PageKey& key, const Version& version) {
  if (!is_stored_by_shard(key, shard_)) return;
  const size_t size_bytes = (sizeof(Entry) + version.bytes.size() + alignof(Entry) - 1) & -alignof(Entry);
  char* memory = allocate(size_bytes);
  auto* entry =
      new (memory) Entry{nullptr, version.lsn, static_cast<uint32_t>(version.bytes.size()), version.kind};
  std::ranges::copy(version.bytes, memory + sizeof(Entry));
  newest_entries_.prefetch(key);
  unpublished_.emplace_back(key, entry);
  if (unpublished_.size() == kPublishBatchSize) publish();
}

void Memtable::publish() {
  const absl::MutexLock lock(&mutex_);
  const size_t previous_key_count = newest_entries_.size();
  for (const auto& [key, entry] : unpublished_) entry->previous = std::exchange(newest_entries_[key], entry);
  size_bytes_ += (newest_entries_.size() - previous_key_count) * kBytesPerKey;
  unpublished_.clear();
}

void Memtable::freeze(Lsn end_lsn, std::string_view snapshot, int64_t commit_time_us) {
  end_lsn_ = end_lsn;
  add_version(kSnapshotKey, {end_lsn, VersionKind::kImage, snapshot});
  add_version(kCommitTimeKey, {end_lsn, VersionKind::kImage, view_bytes(commit_time_us)});
  publish();
}

const Memtable::Entry* Memtable::find(const PageKey& key) const {
  const absl::ReaderMutexLock lock(&mutex_);
  const auto entry = newest_entries_.find(key);
  return entry == newest_entries_.end() ? nullptr : entry->second;
}

std::vector<std::pair<PageKey, const Memtable::Entry*>> Memtable::list_sorted() const {
  std::vector<std::pair<PageKey, const Entry*>> entries(newest_entries_.begin(), newest_entries_.end());
  std::ranges::sort(entries, {}, &std::pair<PageKey, const Entry*>::first);
  return entries;
}

}  // namespace baton::pageserver
