#include "wal/startup/startup.h"

#include <algorithm>

#include "common/checksum.h"
#include "common/file.h"
#include "common/lost_data.h"
#include "common/units.h"
#include "wal/ingest/slru.h"
#include "wal/replication_files.h"
#include "wal/startup/archive.h"
#include "wal/startup/relation_filter.h"
#include "wal/startup/term_start.h"

namespace baton::wal {
namespace {

/// Bounds the memory of one PageReader call to 4 MiB.
constexpr size_t kPagesPerRead = 16 * SLRU_PAGES_PER_SEGMENT;

/// The transaction ids that the term-start records abort, as full ids.
struct SkippedXids {
  uint64_t first = 0;
  uint64_t limit = 0;
};

/// Does to a commit log page what ingesting the term-start records will do.
void abort_skipped_xids(SkippedXids skipped, uint32_t page_number, PageBytes page) {
  // The distances wrap around like the ids.
  const uint32_t page_start = page_number * kXidsPerPage;
  const int64_t first_index = static_cast<int32_t>(static_cast<uint32_t>(skipped.first) - page_start);
  const int64_t end_index =
      std::min<int64_t>(first_index + static_cast<int64_t>(skipped.limit - skipped.first), kXidsPerPage);
  for (int64_t index = std::max<int64_t>(first_index, 0); index < end_index; ++index) {
    const auto xid = static_cast<uint32_t>(page_start + index);
    // The page may have content from before the last wraparound.
    if (is_first_xid_of_page(xid)) std::ranges::fill(page, 0);
    if (TransactionIdIsNormal(xid))
      page[index / 4] |= static_cast<char>(TRANSACTION_STATUS_ABORTED << (index % 4 * 2));
  }
}

/// Adds the files of a data directory to an archive.
class ArchiveBuilder {
 public:
  ArchiveBuilder(const ClusterState& cluster, const PageReader& read_pages, Lsn read_lsn, ArchiveScope scope)
      : cluster_(cluster), read_pages_(read_pages), read_lsn_(read_lsn), scope_(scope) {
    std::string mappings;
    for (const auto& [path, content] : cluster.files) {
      if (!path.starts_with(kMappingFilePrefix)) {
        archive_.add_entry(path, content);
        continue;
      }
      mappings.append(path, kMappingFilePrefix.size()).push_back('\0');
      append_value(mappings, static_cast<uint32_t>(content.size()));
      mappings += content;
    }
    if (!mappings.empty()) archive_.add_entry(kPackedMappingsFile, mappings);
  }

  void add_control_file(ControlFileData control) {
    control.time = control.checkPointCopy.time;
    control.crc = compute_crc32c(view_bytes(control).substr(0, offsetof(ControlFileData, crc)));
    std::string content(view_bytes(control));
    content.resize(PG_CONTROL_FILE_SIZE);
    archive_.add_entry(XLOG_CONTROL_FILE, content);
  }

  Status add_slrus(const CheckPoint& checkpoint, SkippedXids skipped_xids) {
    RETURN_IF_ERROR(add_slru(kCommitLog, checkpoint.oldestXid, XidFromFullTransactionId(checkpoint.nextXid),
                             skipped_xids));
    RETURN_IF_ERROR(add_slru(kMultiXactOffsets, checkpoint.oldestMulti, checkpoint.nextMulti, {}));
    return add_slru(kMultiXactMembers, cluster_.oldest_member_offset, checkpoint.nextMultiOffset, {});
  }

  /// PostgreSQL resets unlogged relations only after a recovery, so the main forks are copied here.
  Status add_unlogged_relations(std::span<const ForkSize> init_forks) {
    if (scope_ == ArchiveScope::kMinimal) {
      for (const ForkSize& fork : init_forks)
        add_relation_to_filter(*omitted_files_.mutable_unlogged_filter(), fork.key.relation);
      return OkStatus();
    }
    std::vector<PageKey> keys;
    for (const ForkSize& fork : init_forks) {
      if (fork.block_count == 0) add_unlogged_page(fork.key, {});
      for (PageKey key = fork.key; key.block < fork.block_count; ++key.block) keys.push_back(key);
    }
    return read_in_batches(keys, [&](std::span<const PageKey> batch, std::string& pages) {
      for (size_t index = 0; index < batch.size(); ++index) {
        add_unlogged_page(batch[index], std::string_view(pages).substr(index * kPageSize, kPageSize));
      }
    });
  }

  /// Adds sparse segments with what PostgreSQL reads at start-up: the checkpoint and the headers before it.
  void add_checkpoint_segments(const TermStart& term_start, Lsn log_end) {
    const Lsn checkpoint_page = get_page_start(Lsn(term_start.checkpoint.redo));
    const Lsn end = log_end + term_start.wal.size();
    for (Lsn segment = get_segment_start(checkpoint_page); segment < end;
         segment = segment + kWalSegmentSize) {
      add_wal(segment + (kWalSegmentSize - 1), std::string(1, '\0'));
    }
    for (const Lsn page_start : {get_segment_start(checkpoint_page), checkpoint_page}) {
      add_wal(page_start, make_page_header(cluster_.control.system_identifier, page_start));
    }
    for (Lsn lsn = std::max(log_end, checkpoint_page); lsn < end; lsn = get_page_start(lsn) + kWalPageSize) {
      add_wal(
          lsn,
          std::string_view(term_start.wal).substr(lsn - log_end, kWalPageSize - lsn.value % kWalPageSize));
    }
  }

  void add_empty_file(std::string_view path) { archive_.add_entry(path); }

  std::string finish_archive() {
    if (scope_ == ArchiveScope::kMinimal)
      archive_.add_entry(kOmittedFilesPath, encode_stored_message(omitted_files_));
    return archive_.encode_archive();
  }

 private:
  template <class Consumer>
  Status read_in_batches(std::span<const PageKey> keys, Consumer consume_batch) {
    for (size_t start = 0; start < keys.size(); start += kPagesPerRead) {
      const std::span<const PageKey> batch =
          keys.subspan(start, std::min(kPagesPerRead, keys.size() - start));
      ASSIGN_OR_RETURN(std::string pages, read_pages_(batch, read_lsn_));
      BATON_CHECK(pages.size() == batch.size() * kPageSize, "{} bytes for {} keys", pages.size(),
                  batch.size());
      consume_batch(batch, pages);
    }
    return OkStatus();
  }

  /// Omits the segments before that of `last_page`, and returns the first page that remains.
  uint32_t omit_old_segments(const Slru& slru, uint32_t first_page, uint32_t last_page) {
    const uint32_t segment_limit = UINT32_MAX / slru.entries_per_page / SLRU_PAGES_PER_SEGMENT + 1;
    const uint32_t first_segment = first_page / SLRU_PAGES_PER_SEGMENT;
    const uint32_t last_segment = last_page / SLRU_PAGES_PER_SEGMENT;
    if (first_segment == last_segment) return first_page;
    proto::OmittedFiles::Slru& omitted = *omitted_files_.add_slrus();
    omitted.set_directory(std::string(slru.directory));
    omitted.set_key_kind(static_cast<uint32_t>(slru.kind));
    omitted.set_first_page(first_page);
    omitted.set_segment_count((last_segment + segment_limit - first_segment) % segment_limit);
    omitted.set_segment_limit(segment_limit);
    return last_segment * SLRU_PAGES_PER_SEGMENT;
  }

  /// Adds the pages from the one with entry `oldest` to the one with entry `next`; entries wrap around.
  Status add_slru(const Slru& slru, uint32_t oldest, uint32_t next, SkippedXids skipped_xids) {
    const uint32_t page_limit = UINT32_MAX / slru.entries_per_page + 1;
    const uint32_t last_page = next / slru.entries_per_page;
    uint32_t first_page = oldest / slru.entries_per_page;
    if (scope_ == ArchiveScope::kMinimal) first_page = omit_old_segments(slru, first_page, last_page);
    std::vector<PageKey> keys = {{.kind = slru.kind, .block = first_page}};
    while (keys.back().block != last_page) {
      keys.push_back({.kind = slru.kind, .block = (keys.back().block + 1) % page_limit});
    }
    return read_in_batches(keys, [&](std::span<const PageKey> batch, std::string& pages) {
      size_t run_start = 0;
      for (size_t index = 0; index < batch.size(); ++index) {
        abort_skipped_xids(skipped_xids, batch[index].block, PageBytes(&pages[index * kPageSize], kPageSize));
        if (index + 1 < batch.size() && batch[index + 1].block % SLRU_PAGES_PER_SEGMENT != 0) continue;
        const uint32_t run_page = batch[run_start].block;
        archive_.add_entry(
            fmt::format("{}/{:04X}", slru.directory, run_page / SLRU_PAGES_PER_SEGMENT),
            std::string_view(pages).substr(run_start * kPageSize, (index + 1 - run_start) * kPageSize),
            run_page % SLRU_PAGES_PER_SEGMENT * kPageSize);
        run_start = index + 1;
      }
    });
  }

  void add_unlogged_page(const PageKey& key, std::string_view page) {
    const std::string path = get_database_path(key.tablespace, key.database) + std::to_string(key.relation);
    archive_.add_entry(path, page, key.block * kPageSize);
    archive_.add_entry(path + "_init", page, key.block * kPageSize);
  }

  void add_wal(Lsn lsn, std::string_view bytes) {
    archive_.add_entry(XLOGDIR "/" + get_segment_file_name(lsn), bytes, lsn.value % kWalSegmentSize);
  }

  const ClusterState& cluster_;
  const PageReader& read_pages_;
  Lsn read_lsn_;
  ArchiveScope scope_;
  proto::OmittedFiles omitted_files_;
  ArchiveWriter archive_;
};

StatusOr<Startup> build_primary_startup(const StartupState& state, const PageReader& read_pages,
                                        ArchiveScope scope) {
  ASSIGN_OR_RETURN(TermStart term_start, build_term_start(state, get_unix_time_us()));
  ControlFileData control = state.cluster.control;
  const SkippedXids skipped_xids{control.checkPointCopy.nextXid.value, term_start.checkpoint.nextXid.value};
  control.state = DB_SHUTDOWNED;
  control.checkPoint = term_start.checkpoint.redo;
  control.checkPointCopy = term_start.checkpoint;

  ArchiveBuilder builder(state.cluster, read_pages, state.position.record_end_lsn, scope);
  builder.add_control_file(control);
  builder.add_checkpoint_segments(term_start, state.log_end);
  RETURN_IF_ERROR(builder.add_slrus(term_start.checkpoint, skipped_xids));
  RETURN_IF_ERROR(builder.add_unlogged_relations(state.init_forks));
  const Lsn start_lsn = state.log_end + term_start.wal.size();
  return Startup{builder.finish_archive(), std::move(term_start.wal), start_lsn};
}

StatusOr<Startup> build_replica_startup(const ClusterState& cluster, const PageReader& read_pages,
                                        ArchiveScope scope) {
  ControlFileData control = cluster.control;
  const Lsn redo_lsn(control.checkPointCopy.redo);
  control.state = DB_SHUTDOWNED_IN_RECOVERY;
  control.minRecoveryPoint = redo_lsn.value;
  control.minRecoveryPointTLI = kPostgresTimeline;
  // A standby refuses to start below these limits, which at a term's first checkpoint are the previous
  // term's.
  control.MaxConnections = control.max_worker_processes = control.max_wal_senders = 0;
  control.max_prepared_xacts = control.max_locks_per_xact = 0;

  ArchiveBuilder builder(cluster, read_pages, redo_lsn, scope);
  builder.add_control_file(control);
  builder.add_empty_file("standby.signal");
  RETURN_IF_ERROR(builder.add_slrus(control.checkPointCopy, {}));
  return Startup{builder.finish_archive(), {}, redo_lsn};
}

}  // namespace

StatusOr<Startup> build_startup(const StartupState& state, const PageReader& read_pages, ArchiveScope scope) {
  return state.is_replica ? build_replica_startup(state.cluster, read_pages, scope)
                          : build_primary_startup(state, read_pages, scope);
}

std::shared_ptr<const StartupState> skip_xid_epochs(const StartupState& state, uint64_t timeline_index,
                                                    bool precedes_lost_timelines) {
  // The ranges repeat, because a branch begins again at timeline_index 0 with the epoch of its source.
  constexpr uint64_t kEpochsPerRange = 64;
  constexpr uint64_t kEpochsPerCycle = kXidRangesPerCycle * kEpochsPerRange;
  const uint64_t old_epoch = state.cluster.control.checkPointCopy.nextXid.value >> 32;
  // The first lost timeline has skipped up to a cycle, and each later one a range.
  const uint64_t lost_epoch_count = precedes_lost_timelines ? kLostXidCycleCount * kEpochsPerCycle : 0;
  // The discarded history may have continued into the next range.
  const uint64_t min_epoch =
      std::max(old_epoch + kEpochsPerRange / 2 + lost_epoch_count, timeline_index * kEpochsPerRange);
  const uint64_t new_epoch = min_epoch + (timeline_index * kEpochsPerRange - min_epoch) % kEpochsPerCycle;
  const uint64_t skipped_xid_count = (new_epoch - old_epoch) << 32;
  const auto result = std::make_shared<StartupState>(state);
  result->cluster.control.checkPointCopy.nextXid.value += skipped_xid_count;
  result->cluster.reserved_xid_limit += skipped_xid_count;
  result->cluster.rename_two_phase_files();
  return result;
}

bool has_unlogged_relations(const StartupState& state) { return !state.init_forks.empty(); }

}  // namespace baton::wal
