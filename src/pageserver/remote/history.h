#pragma once

#include "pageserver/remote/manifest.h"

/// History objects hold the lists of old runs, which keeps a manifest's size independent of the retained
/// history. Only branching and deletion read them. All functions block.
namespace baton::pageserver {

/// A manifest refers to at most this many history objects.
inline constexpr int kMaxHistoryObjectCount = 64;

StatusOr<proto::History> read_history(ObjectStore& objects, const std::string& object_key);

/// Stores `history`, which serves the positions below `end_lsn`, and appends it to `manifest`, whose
/// generation names the object. The caller commits the manifest.
Status append_history(ObjectStore& objects, const ShardKey& key, const proto::History& history, Lsn end_lsn,
                      proto::Manifest& manifest, int64_t now_us);

/// Moves the runs that no read at or above `oldest_reader_lsn` consults from `manifest` to a history object.
/// Omits base runs so that the remaining ones take no more space than the delta runs.
Status offload_history(ObjectStore& objects, const ShardKey& key, Lsn oldest_reader_lsn,
                       proto::Manifest& manifest, int64_t now_us);

/// Finds the runs of any retained position of a manifest.
class HistoryReader {
 public:
  HistoryReader(ObjectStore& objects, const proto::Manifest& manifest)
      : objects_(objects), manifest_(manifest) {}

  /// Returns the runs that a read at `lsn` consults, with none ending above `lsn`.
  StatusOr<RunInfoList> read_runs(Lsn lsn);

 private:
  ObjectStore& objects_;
  const proto::Manifest& manifest_;
  /// The object that was read last.
  std::string object_key_;
  proto::History history_;
};

}  // namespace baton::pageserver
