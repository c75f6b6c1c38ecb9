#pragma once

#include <cstdint>

// The files that hold the slots of the file cache. Slot i is in file i modulo kCacheFileCount, because a file
// system serializes the buffered writes of one file. No function raises an error.

namespace baton::compute {

inline constexpr uint32_t kCacheFileCount = 16;
/// The slots of a stripe form one write request of 128 kB in each file.
inline constexpr uint32_t kStripeSlotCount = 16 * kCacheFileCount;

/// Both return whether they transferred a whole page.
bool read_slot(uint32_t slot_index, void* page);
bool write_slot(uint32_t slot_index, const void* page);
/// Starts to read the slot into the kernel's page cache.
void prefetch_slot(uint32_t slot_index);

/// Writes one file's part of a stripe to the disk, and waits for that. Gives no durability.
void write_back_stripe(uint32_t stripe_index, uint32_t file_index);
/// Frees the disk space of the slots from `slot_count` on.
void truncate_cache_files(uint32_t slot_count);

/// Returns the available space minus a reserve of 8 GiB, or of a fifth of a smaller file system.
int64_t measure_spare_disk_bytes();

}  // namespace baton::compute
