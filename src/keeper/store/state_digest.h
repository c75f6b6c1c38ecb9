#pragma once

#include <absl/container/flat_hash_map.h>

#include <string_view>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/ids.h"

namespace baton::keeper {

/// An incremental checksum of the latest checkpoint and the end of every log. Each batch stores it, so a
/// replay that skipped damage and arrives at the same value has lost no vote and no position.
class StateDigest {
 public:
  /// The keeper state is the checkpoint of timeline 0.
  void set_checkpoint(TimelineId timeline, std::string_view payload, Lsn end_lsn) {
    replace_entry(entries_[timeline], {timeline.value, compute_crc32c(payload), end_lsn.value});
  }
  /// Does nothing for a log without a checkpoint.
  void set_end_lsn(TimelineId timeline, Lsn end_lsn) {
    if (const auto entry = entries_.find(timeline); entry != entries_.end())
      replace_entry(entry->second, {timeline.value, entry->second.checkpoint_crc, end_lsn.value});
  }
  [[nodiscard]] uint64_t get_value() const { return value_; }

 private:
  struct Entry {
    uint64_t timeline = 0;
    uint64_t checkpoint_crc = 0;
    uint64_t end_lsn = 0;
    /// The checksum of this entry while this field is 0.
    uint64_t summand = 0;
  };

  void replace_entry(Entry& entry, Entry new_entry) {
    new_entry.summand = compute_crc32c(view_bytes(new_entry));
    value_ += new_entry.summand - entry.summand;
    entry = new_entry;
  }

  absl::flat_hash_map<TimelineId, Entry> entries_;
  uint64_t value_ = 0;
};

}  // namespace baton::keeper
