#include "backup/stream_ends.h"

#include "common/file.h"

namespace baton::backup {
namespace {

constexpr const char* kStreamEndsKey = "stream-ends";

}  // namespace

Status write_stream_ends(const Bucket& bucket, StreamEnds ends,
                         const std::vector<uint64_t>& inherited_timelines) {
  if (!inherited_timelines.empty()) {
    ASSIGN_OR_RETURN(const StreamEnds stored_ends, read_stream_ends(bucket));
    for (const uint64_t timeline : inherited_timelines) {
      if (stored_ends.contains(timeline)) ends[timeline] = std::max(ends[timeline], stored_ends.at(timeline));
    }
  }
  proto::StreamPositions message;
  for (const auto& [timeline, lsn] : ends) {
    proto::StreamPosition& position = *message.add_positions();
    position.set_timeline(timeline);
    position.set_lsn(lsn.value);
  }
  return bucket.root->put(kStreamEndsKey, encode_stored_message(message));
}

StatusOr<StreamEnds> read_stream_ends(const Bucket& bucket) {
  proto::StreamPositions message;
  StreamEnds ends;
  Status status = read_message(*bucket.root, kStreamEndsKey, message);
  if (is_retryable(status)) return status;
  if (!status.ok()) return ends;
  for (const proto::StreamPosition& position : message.positions())
    ends[position.timeline()] = Lsn(position.lsn());
  return ends;
}

}  // namespace baton::backup
