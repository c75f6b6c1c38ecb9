#pragma once

#include <map>

#include "backup/bucket.h"
#include "common/ids.h"

// No batch shows that a later one existed. So one object has a position that each stream has reached.

namespace baton::backup {

/// By timeline.
using StreamEnds = std::map<uint64_t, Lsn>;

/// The bucket must have the WAL up to each of `ends`. The stored ends of `inherited_timelines` do not
/// decrease.
Status write_stream_ends(const Bucket& bucket, StreamEnds ends,
                         const std::vector<uint64_t>& inherited_timelines);
/// Returns no ends if the object is missing or damaged.
StatusOr<StreamEnds> read_stream_ends(const Bucket& bucket);

}  // namespace baton::backup
