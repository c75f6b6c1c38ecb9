#pragma once

#include <atomic>
#include <map>

#include "backup/bucket.h"
#include "common/ids.h"
#include "protocol/manifest.pb.h"

namespace baton::backup {

/// The layers and history objects of a manifest, by key. The info of a history object is empty.
using ListedObjects = std::map<std::string, proto::LayerInfo>;
using LayerVerifier = Status (*)(const proto::LayerInfo& info, std::string_view content);

/// Reads the history objects from `store`. Omits what `known` lists itself, with the layers of its history
/// objects.
StatusOr<ListedObjects> list_manifest_objects(ObjectStore& store, const proto::Manifest& manifest,
                                              const proto::Manifest& known = {});

/// Returns the object's content if it passes its checksums.
StatusOr<std::string> read_verified_object(ObjectStore& store, const ListedObjects::value_type& object,
                                           LayerVerifier verify_layer);

/// Returns the ranges between `start_lsn` and `end_lsn` that no WAL object of `timeline` has, in ascending
/// order.
StatusOr<std::vector<proto::WalGap>> list_wal_gaps(StorePtr store, TimelineId timeline, Lsn start_lsn,
                                                   Lsn end_lsn);

/// Copies, in either direction, what `target` lacks. No damaged object is copied. Methods return whether they
/// have finished: no object but the first is started after `deadline`.
struct ObjectCopier {
  StatusOr<bool> copy_objects(ListedObjects objects);
  /// Copies the WAL objects that end above `lsn`, and joins small ones.
  StatusOr<bool> copy_wal(TimelineId timeline, Lsn lsn);
  /// Copies the object of a HistoryEnd.tail_key. Does nothing for an empty `key`.
  [[nodiscard]] Status copy_tail(const std::string& key) const;

  StorePtr source;
  StorePtr target;
  ThreadPool& pool;
  LayerVerifier verify_layer;
  TimePoint deadline = TimePoint::max();
  /// No WAL beyond this position is copied.
  Lsn max_lsn{UINT64_MAX};
  /// Makes copy_objects copy all others before it returns DataLoss for a damaged or missing object.
  bool defers_damage = false;
  std::atomic<uint64_t> copied_bytes = 0;
};

}  // namespace baton::backup
