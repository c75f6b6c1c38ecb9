#include "pageserver/store/memtable.h"

#include <algorithm>
#include <atomic>

namespace baton::pageserver {
namespace {

/// The range of Entry::size_bytes. It exceeds the largest WAL record.
constexpr size_t kMaxVersionBytes = kGiB - 1;
constexpr size_t kChunkBytes = 128 * kKiB;
constexpr size_t kMaxPooledChunkCount = 256 * kMiB / kChunkBytes;
/// Versions per lock acquisition, which is also the prefetch distance of the hash table.
constexpr size_t kPublishBatchSize = 64;
/// A hash table slot at its lowest load factor.
constexpr size_t kBytesPerKey = 88;

/// Reuses chunks, because a page fault costs more than filling the page.
class ChunkPool {
 public:
  std::unique_ptr<char[]> take_chunk() {
    const std::lock_guard lock(mutex_);
    if (chunks_.empty()) return std::make_unique_for_overwrite<char[]>(kChunkBytes);
    auto chunk = std::move(chunks_.back());
    chunks_.pop_back();
    return chunk;
  }

  void return_chunk(std::unique_ptr<char[]> chunk) {
    const std::lock_guard lock(mutex_);
    if (chunks_.size() < kMaxPooledChunkCount) chunks_.push_back(std::move(chunk));
  }

 private:
  std::mutex mutex_;
  std::vector<std::unique_ptr<char[]>> chunks_;
};

ChunkPool& get_chunk_pool() {
  static auto* pool = new ChunkPool();
  return *pool;
}

std::atomic<uint64_t> total_bytes = 0;

size_t get_entry_bytes(size_t version_bytes) {
  return (sizeof(Memtable::Entry) + version_bytes + alignof(Memtable::Entry) - 1) & -alignof(Memtable::Entry);
}

}  // namespace

StatusOr<IngestState> IngestState::capture(const wal::Ingester& ingester) {
  std::string snapshot = ingester.make_snapshot();
  if (snapshot.size() > kMaxVersionBytes) {
    return make_error(StatusCode::kResourceExhausted,
                      "the ingest snapshot has {} bytes, above the limit of {}", snapshot.size(),
                      kMaxVersionBytes);
  }
  return IngestState{ingester.get_record_end_lsn(), std::move(snapshot), ingester.get_last_commit_time_us(),
                     ingester.get_database_block_count(0, 0) * kPageSize};
}

Memtable::~Memtable() {
  for (Chunk& chunk : chunks_) {
    total_bytes -= chunk.capacity_bytes;
    if (chunk.capacity_bytes == kChunkBytes) get_chunk_pool().return_chunk(std::move(chunk.memory));
  }
}

uint64_t Memtable::get_total_bytes() { return total_bytes; }

char* Memtable::allocate(size_t size_bytes) {
  size_bytes_ += size_bytes;
  if (chunks_.empty() || chunks_.back().used_bytes + size_bytes > chunks_.back().capacity_bytes)
      [[unlikely]] {
    chunks_.push_back(size_bytes > kChunkBytes
                          ? Chunk{std::make_unique_for_overwrite<char[]>(size_bytes), size_bytes}
                          : Chunk{get_chunk_pool().take_chunk(), kChunkBytes});
    total_bytes += chunks_.back().capacity_bytes;
  }
  Chunk& chunk = chunks_.back();
  return chunk.memory.get() + std::exchange(chunk.used_bytes, chunk.used_bytes + size_bytes);
}

void Memtable::add_version(const PageKey& key, const Version& version) {
  if (!is_stored_by_shard(key, shard_)) {
    has_ignored_version_ = true;
    return;
  }
  BATON_CHECK(version.bytes.size() <= kMaxVersionBytes, "a version has {} bytes", version.bytes.size());
  char* memory = allocate(get_entry_bytes(version.bytes.size()));
  auto* entry = new (memory) Entry{nullptr, version.lsn, static_cast<uint32_t>(version.bytes.size()),
                                   static_cast<uint32_t>(version.kind), 0};
  copy_bytes(memory + sizeof(Entry), version.bytes);
  keys_.prefetch(key);
  unpublished_.emplace_back(key, entry);
  if (unpublished_.size() == kPublishBatchSize) publish();
}

void Memtable::publish() {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : unpublished_) {
    KeyState& state = keys_[key];
    if (state.entry_count++ == 0) {
      state.key_number = keys_.size() - 1;
      size_bytes_ += kBytesPerKey;
    }
    entry->key_number = state.key_number;
    entry->previous = std::exchange(state.newest_entry, entry);
  }
  unpublished_.clear();
}

void Memtable::freeze(const IngestState& state) {
  end_lsn_ = state.lsn;
  logical_bytes_ = state.logical_bytes;
  add_version(kSnapshotKey, {end_lsn_, VersionKind::kImage, state.snapshot});
  add_version(kCommitTimeKey, {end_lsn_, VersionKind::kImage, view_bytes(state.commit_time_us)});
  publish();
}

const Memtable::Entry* Memtable::find(const PageKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto state = keys_.find(key);
  return state == keys_.end() ? nullptr : state->second.newest_entry;
}

// A counting sort over the chunks reads memory sequentially. Following the lists would wait for a cache
// miss per entry.
Memtable::SortedEntries Memtable::sort_entries() const {
  SortedEntries sorted;
  std::vector<uint32_t> positions(keys_.size());
  sorted.keys.reserve(keys_.size());
  for (const auto& [key, state] : keys_) {
    sorted.keys.emplace_back(key, state.key_number);
    positions[state.key_number] = state.entry_count;
  }
  std::ranges::sort(sorted.keys);
  uint32_t entry_count = 0;
  for (auto& [key, number_then_end] : sorted.keys) {
    entry_count += std::exchange(positions[number_then_end], entry_count);
    number_then_end = entry_count;
  }
  sorted.entries.resize(entry_count);
  for (const Chunk& chunk : chunks_) {
    for (size_t offset = 0; offset < chunk.used_bytes;) {
      const auto* entry = reinterpret_cast<const Entry*>(chunk.memory.get() + offset);
      __builtin_prefetch(chunk.memory.get() + offset + kKiB);
      sorted.entries[positions[entry->key_number]++] = entry;
      offset += get_entry_bytes(entry->size_bytes);
    }
  }
  return sorted;
}

}  // namespace baton::pageserver
