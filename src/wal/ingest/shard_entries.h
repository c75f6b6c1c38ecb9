#pragma once

#include "wal/ingest/cluster_state.h"
#include "wal/record/byte_reader.h"
#include "wal/shard_wal.h"

// The encoding of the entries of ShardWal.
namespace baton::wal {

/// The values below kRecord are those of VersionKind.
enum class EntryKind : uint32_t { kRecord = 3, kProgress = 4 };

struct EntryHeader {
  Lsn lsn;
  uint32_t size_bytes = 0;
  EntryKind kind{};
};

struct Entry {
  EntryHeader header;
  std::string_view body;
};

/// The decoder's position, and the state that RecordEffects::is_summarizable lets a record change.
struct Progress {
  static Progress capture(const TimelineState& state, const LogPosition& position);

  Lsn record_start_lsn;
  Lsn record_end_lsn;
  /// 0 without a partial record.
  Lsn partial_record_lsn;
  uint64_t is_in_switch_padding = 0;
  int64_t last_commit_time_us = 0;
  Lsn last_transaction_end_lsn;
  /// A CheckPoint with its padding, which snapshots contain.
  std::array<char, sizeof(CheckPoint)> counters{};
};

/// Appends entries to a SplitWal, in LSN order.
class EntryWriter final : public VersionSink {
 public:
  explicit EntryWriter(SplitWal& output) : output_(output) {}

  /// Precedes the application of `record` to `state`. Unless `is_summarizable`, every shard gets the record
  /// instead of its versions.
  void start_record(const Record& record, bool is_summarizable, const TimelineState& state,
                    const LogPosition& previous_position);
  void add_version(const PageKey& key, const Version& version) override;
  void finish(const TimelineState& state, const Decoder& decoder);

 private:
  SplitWal& output_;
  bool is_record_forwarded_ = false;
};

/// Merges the two entry lists of a ShardWal by LSN. The shard's own entries come first at equal LSNs.
class EntryReader {
 public:
  explicit EntryReader(const ShardWal& wal) : common_(wal.common_entries), own_(wal.own_entries) {}

  [[nodiscard]] bool has_entry() const {
    return !common_.get_remaining().empty() || !own_.get_remaining().empty();
  }
  StatusOr<Entry> read_entry();

 private:
  ByteReader common_;
  ByteReader own_;
};

}  // namespace baton::wal
