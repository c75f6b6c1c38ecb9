#include "compute/storage/slot_table.h"

#include <algorithm>
#include <array>
#include <bit>

namespace baton::compute {
namespace {

constexpr size_t kWayCount = 16;
/// At this mean, fewer than 1% of the insertions into a full table displace a bucket's entry.
constexpr size_t kSlotsPerBucket = 8;
/// Bounds an insertion's time. If all of these slots were used again, the page is not cached.
constexpr int kMaxSweepLength = 256;
constexpr auto kRelaxed = std::memory_order_relaxed;

// A slot's state is a sequence lock: these flags, and above them the number of writes.
constexpr uint32_t kLockedFlag = 1;
/// In a locked slot: no invalidation has occurred since the write began.
constexpr uint32_t kValidFlag = 2;
constexpr uint32_t kReferencedFlag = 4;
constexpr uint32_t kVersionStep = 8;

/// Returns whether no write has begun between the two states.
bool is_same_version(uint32_t left, uint32_t right) {
  return ((left ^ right) & ~(kValidFlag | kReferencedFlag)) == 0;
}

size_t get_bucket_count(uint32_t slot_count) { return slot_count / kSlotsPerBucket + 1; }

uint64_t compute_hash(const PageId& page) { return page.fork.compute_hash(page.block); }

/// A bucket's entry is 0, or a fingerprint of the page above the slot's index.
uint64_t make_entry(uint64_t hash, uint32_t slot_index) { return (hash >> 32 | 1) << 32 | slot_index; }

bool has_fingerprint(uint64_t entry, uint64_t hash) {
  return entry == make_entry(hash, static_cast<uint32_t>(entry));
}

}  // namespace

struct alignas(64) SlotTable::Header {
  std::atomic<uint32_t> used_count;
  /// Never cleared: a slot that was being written during shrink_to(0) keeps its page.
  std::atomic<bool> has_entries;
  alignas(64) std::atomic<uint64_t> clock_hand;
};

struct alignas(64) SlotTable::Bucket {
  std::array<std::atomic<uint64_t>, kWayCount> entries;

  bool replace_entry(uint64_t old_entry, uint64_t new_entry) {
    for (std::atomic<uint64_t>& entry : entries) {
      uint64_t expected = old_entry;
      if (entry.load(kRelaxed) == expected && entry.compare_exchange_strong(expected, new_entry)) return true;
    }
    return false;
  }
};

struct SlotTable::Slot {
  using PageWords = std::array<uint32_t, 5>;

  std::atomic<uint32_t> state;
  std::array<std::atomic<uint32_t>, std::tuple_size_v<PageWords>> page;
  std::atomic<uint64_t> page_lsn;
  std::atomic<uint32_t> generation;
  std::atomic<uint32_t> checksum;

  [[nodiscard]] PageId load_page() const {
    PageWords words;
    for (size_t index = 0; index < words.size(); ++index) words[index] = page[index].load(kRelaxed);
    return std::bit_cast<PageId>(words);
  }

  void store_page(const PageId& new_page) {
    const auto words = std::bit_cast<PageWords>(new_page);
    for (size_t index = 0; index < words.size(); ++index) page[index].store(words[index], kRelaxed);
  }

  /// Sets the state to `update(state)`, unless a write has begun since `seen_state`.
  template <class Update>
  bool update_state(uint32_t seen_state, Update update) {
    uint32_t current = seen_state;
    while (!state.compare_exchange_weak(current, update(current))) {
      if (!is_same_version(current, seen_state)) return false;
    }
    return true;
  }

  /// `seen_state` is unlocked.
  bool try_lock(uint32_t seen_state) {
    const bool is_locked = update_state(
        seen_state, [](uint32_t current) { return (current + kVersionStep) | kValidFlag | kLockedFlag; });
    std::atomic_thread_fence(std::memory_order_release);
    return is_locked;
  }
};

size_t SlotTable::get_memory_bytes(uint32_t slot_count) {
  return sizeof(Header) + get_bucket_count(slot_count) * sizeof(Bucket) + slot_count * sizeof(Slot);
}

SlotTable::SlotTable(void* memory, uint32_t slot_count)
    : slot_count_(slot_count),
      bucket_count_(get_bucket_count(slot_count)),
      header_(static_cast<Header*>(memory)),
      buckets_(reinterpret_cast<Bucket*>(header_ + 1)),
      slots_(reinterpret_cast<Slot*>(buckets_ + bucket_count_)) {}

SlotTable::Bucket& SlotTable::get_bucket(uint64_t hash) const { return buckets_[hash % bucket_count_]; }

std::optional<SlotTable::Match> SlotTable::find_slot(const PageId& page) const {
  // An unused table touches no memory.
  if (!header_->has_entries) return std::nullopt;
  const uint64_t hash = compute_hash(page);
  for (const std::atomic<uint64_t>& way : get_bucket(hash).entries) {
    const uint64_t entry = way.load();
    if (!has_fingerprint(entry, hash)) continue;
    const auto slot_index = static_cast<uint32_t>(entry);
    const Slot& slot = slots_[slot_index];
    const uint32_t state = slot.state.load();
    if ((state & kLockedFlag) != 0 || slot.load_page() != page) continue;
    const Content content = {slot.page_lsn.load(kRelaxed), slot.generation.load(kRelaxed),
                             slot.checksum.load(kRelaxed)};
    std::atomic_thread_fence(std::memory_order_acquire);
    if (is_same_version(slot.state.load(kRelaxed), state)) return Match{slot_index, content, state};
  }
  return std::nullopt;
}

std::optional<SlotTable::Match> SlotTable::find_page(const PageId& page) const {
  const std::optional<Match> match = find_slot(page);
  return match && (match->state & kValidFlag) != 0 ? match : std::nullopt;
}

bool SlotTable::confirm_read(const Match& match) {
  std::atomic_thread_fence(std::memory_order_acquire);
  return slots_[match.slot_index].update_state(match.state,
                                               [](uint32_t state) { return state | kReferencedFlag; });
}

void SlotTable::invalidate_page(const PageId& page) {
  if (!header_->has_entries) return;
  // A locked slot's page cannot be compared. An equal fingerprint of another page costs that page a miss.
  const uint64_t hash = compute_hash(page);
  for (const std::atomic<uint64_t>& way : get_bucket(hash).entries) {
    const uint64_t entry = way.load();
    if (has_fingerprint(entry, hash)) slots_[static_cast<uint32_t>(entry)].state &= ~kValidFlag;
  }
}

std::optional<uint32_t> SlotTable::begin_rewrite(const PageId& page) {
  const std::optional<Match> match = find_slot(page);
  if (!match || !slots_[match->slot_index].try_lock(match->state)) return std::nullopt;
  return match->slot_index;
}

/// Locks the slot and removes its page's entry, unless a write is in progress or has begun since `state`.
bool SlotTable::try_evict_page(uint32_t slot_index, uint32_t state) {
  Slot& slot = slots_[slot_index];
  if ((state & kLockedFlag) != 0 || !slot.try_lock(state)) return false;
  clear_locked_slot(slot_index);
  return true;
}

void SlotTable::clear_locked_slot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  const uint64_t hash = compute_hash(slot.load_page());
  get_bucket(hash).replace_entry(make_entry(hash, slot_index), 0);
  slot.store_page({});
  slot.state &= ~kReferencedFlag;
}

void SlotTable::cancel_write(uint32_t slot_index) {
  clear_locked_slot(slot_index);
  finish_write(slot_index, std::nullopt);
}

std::optional<uint32_t> SlotTable::lock_unused_slot() {
  for (uint32_t index = header_->used_count; index < slot_count_;) {
    if (!header_->used_count.compare_exchange_weak(index, index + 1)) continue;
    return try_evict_page(index, slots_[index].state) ? std::optional(index) : std::nullopt;
  }
  return std::nullopt;
}

std::optional<uint32_t> SlotTable::lock_victim() {
  const uint32_t used_count = header_->used_count;
  for (int step = 0; used_count > 0 && step < kMaxSweepLength; ++step) {
    const auto index = static_cast<uint32_t>(header_->clock_hand++ % used_count);
    const uint32_t state = slots_[index].state.fetch_and(~kReferencedFlag);
    if ((state & kReferencedFlag) == 0 && try_evict_page(index, state)) return index;
  }
  return std::nullopt;
}

std::optional<uint32_t> SlotTable::begin_insertion(const PageId& page, bool may_grow) {
  std::optional<uint32_t> index = may_grow ? lock_unused_slot() : std::nullopt;
  if (!index) index = lock_victim();
  if (!index) return std::nullopt;
  slots_[*index].store_page(page);
  if (!header_->has_entries) header_->has_entries = true;

  // Only the holder of a slot's lock adds an entry for it, so a displaced page never becomes visible again.
  const uint64_t hash = compute_hash(page);
  const uint64_t entry = make_entry(hash, *index);
  Bucket& bucket = get_bucket(hash);
  if (!bucket.replace_entry(0, entry)) bucket.entries[*index % kWayCount] = entry;
  // Each insertion adds its entry before this search, so of two concurrent ones at least one finds the other.
  const auto is_duplicate = [&](uint64_t other) { return other != entry && has_fingerprint(other, hash); };
  if (std::ranges::none_of(bucket.entries, is_duplicate)) return index;
  cancel_write(*index);
  return std::nullopt;
}

void SlotTable::finish_write(uint32_t slot_index, std::optional<Content> content) {
  Slot& slot = slots_[slot_index];
  if (content) {
    slot.page_lsn.store(content->page_lsn, kRelaxed);
    slot.generation.store(content->generation, kRelaxed);
    slot.checksum.store(content->checksum, kRelaxed);
  }
  slot.state &= ~(kLockedFlag | (content ? 0 : kValidFlag));
}

uint32_t SlotTable::get_used_count() const { return header_->used_count; }

void SlotTable::shrink_to(uint32_t used_count) {
  const uint32_t old_count = header_->used_count.exchange(used_count);
  for (uint32_t index = used_count; index < old_count; ++index) {
    if (try_evict_page(index, slots_[index].state)) finish_write(index, std::nullopt);
  }
}

}  // namespace baton::compute
