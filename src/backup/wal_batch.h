#pragma once

#include <map>

#include "backup/bucket.h"
#include "common/ids.h"
#include "log_client/wal_archive.h"

// A batch is one object with the latest committed WAL of many timelines.

namespace baton::backup {

class WalBatch {
 public:
  /// `wal` ends at `end`. An empty chunk only records the time.
  void add_chunk(const proto::StreamPosition& end, std::string_view wal,
                 log_client::WalArchive::EndTerm end_term = {});
  [[nodiscard]] size_t get_wal_bytes() const { return wal_.size(); }
  [[nodiscard]] Status upload(const Bucket& bucket) const;

 private:
  proto::WalBatchHeader header_;
  std::string wal_;
};

/// A WAL object is a chunk without `wal` and `batch_key`.
struct WalChunk {
  proto::StreamPosition end;
  Lsn start_lsn;
  std::string wal;
  std::string batch_key;
  bool is_damaged = false;
};

/// `key` ends with the size of the header.
StatusOr<std::vector<WalChunk>> parse_batch(const std::string& key, std::string_view content);
StatusOr<proto::WalBatchHeader> read_batch_header(const Bucket& bucket, const std::string& key);

struct ChunkLocation {
  std::string key;
  uint64_t offset = 0;
  proto::WalBatchHeader::Chunk chunk;
};
/// By the end of the chunk's WAL.
using ChunkLocations = std::map<Lsn, ChunkLocation>;

struct LastChunks {
  /// The last chunks with WAL.
  ChunkLocations locations;
  /// The greatest end of any chunk with a term.
  proto::CommittedPosition commit_position;
};

/// Returns up to `max_count` locations for each timeline. Reads only headers, and skips damaged ones.
StatusOr<std::map<uint64_t, LastChunks>> list_last_chunks(const Bucket& bucket, size_t max_count);
/// Returns the chunk's WAL if it passes its checksum.
StatusOr<std::string> read_chunk(const Bucket& bucket, const ChunkLocation& location);

/// What the batches and later WAL objects add to a TimelineCopy.
struct WalTail {
  proto::StreamPosition end;
  /// The WAL that no WAL object has, by its start.
  std::map<Lsn, std::string> parts;
  /// DataLoss if the tail ends at a damaged or missing object, so that it may lack streamed commits.
  Status damage;
};

/// By timeline.
using WalTails = std::map<uint64_t, WalTail>;

/// Returns the longest gapless tail of each entry, by timeline. A damaged batch can only shorten tails.
StatusOr<WalTails> read_wal_tails(const Bucket& bucket, const proto::BackupIndex& index);

/// Stores the WAL of WalTail::parts below `max_lsn` as WAL objects.
Status upload_wal_parts(StorePtr store, TimelineId timeline, const std::map<Lsn, std::string>& parts,
                        Lsn max_lsn = Lsn(UINT64_MAX));

}  // namespace baton::backup
