#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "object_store/object_store.h"

namespace baton::log_client {

/// The committed WAL of one timeline in object storage: immutable objects named
/// <timeline>/wal/<end LSN>-<start LSN>. Objects may overlap. Methods block and are thread-safe.
class WalArchive {
 public:
  struct Segment {
    Lsn start_lsn;
    Lsn end_lsn;
    uint64_t object_bytes = 0;
  };

  /// The term that wrote an object's last byte, as in proto::TermStart; 0 if it is not known.
  struct EndTerm {
    Term term;
    uint64_t nonce;
  };

  static constexpr size_t kHeaderBytes = 56;

  WalArchive(std::shared_ptr<object_store::ObjectStore> store, TimelineId timeline);

  /// Stores `wal`, which starts at `start_lsn`, is committed and ends at a frame end.
  Status upload(Lsn start_lsn, std::string_view wal, EndTerm end_term = {}) const;
  /// Saves a copy: the WAL follows the first kHeaderBytes of `content`, which this call overwrites.
  /// `rate_bytes` is as in ObjectStore::put_paced.
  Status upload_in_place(Lsn start_lsn, std::string& content, uint64_t rate_bytes, EndTerm end_term) const;

  /// Returns up to `max_count` objects that end above `lsn`, ordered by their end.
  StatusOr<std::vector<Segment>> list_segments(Lsn lsn, size_t max_count = SIZE_MAX) const;
  /// Returns the verified WAL of one listed object.
  StatusOr<std::string> read_segment(const Segment& segment) const;
  /// Reads only the header. The term of a damaged header or of format version 1 is not known.
  StatusOr<EndTerm> read_end_term(const Segment& segment) const;

  /// Returns the WAL from `lsn` to the end of an object that contains it; NotFound without one.
  StatusOr<std::string> read_from(Lsn lsn) const;

  /// Returns the end of the gapless run of objects that starts at or below `lsn`, or `lsn` without one.
  StatusOr<Lsn> find_contiguous_end(Lsn lsn) const;
  /// As find_contiguous_end, but reads the objects, and stops at a position that only damaged ones have.
  StatusOr<Lsn> find_intact_end(Lsn lsn) const;

  /// Deletes the objects that end at or below `lsn`.
  Status remove_below(Lsn lsn) const;

 private:
  [[nodiscard]] std::string get_key(const Segment& segment) const;

  std::shared_ptr<object_store::ObjectStore> store_;
  TimelineId timeline_;
  std::string prefix_;
};

}  // namespace baton::log_client
