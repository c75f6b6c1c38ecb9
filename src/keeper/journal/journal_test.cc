// The journal's format and replay, on real files and with damage at every position.

#include "keeper/journal/journal.h"
#include "keeper/journal/file_storage.h"
#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

/// Returns the positions of the replayed records.
StatusOr<std::vector<uint64_t>> replay_positions(JournalStorage& storage) {
  std::vector<uint64_t> positions;
  RETURN_IF_ERROR(replay_journal(storage, [&](const Record& record, const SegmentSpan&) {
                    positions.push_back(record.lsn.value);
                    return OkStatus();
                  }).status());
  return positions;
}

/// Writes batches `first_sequence` to `first_sequence + 2`, of one block and one record each.
void write_segment(JournalStorage& storage, uint64_t segment_id, uint64_t first_sequence,
                   uint64_t first_segment_id = 1) {
  ASSERT_OK(storage.create_segment(segment_id, 4 * kBlockBytes, true));
  for (uint64_t index = 0; index < 3; ++index) {
    BatchBuilder builder;
    builder.add_record({RecordType::kWal, TimelineId(1), Lsn(first_sequence + index), "payload"});
    const BatchHeader header{7, segment_id, first_sequence + index, first_segment_id};
    ASSERT_OK(storage.write(segment_id, index * kBlockBytes, builder.finish(header)));
  }
}

TEST(JournalTest, ReplaysFilesAndIgnoresContentOfRecycledSegment) {
  const TemporaryDirectory directory;
  FileStorage storage(directory.get_path());
  ASSERT_THAT(replay_positions(storage).value(), testing::IsEmpty());
  write_segment(storage, 1, 1);
  write_segment(storage, 2, 4, 2);
  ASSERT_OK(storage.rename_segment(1, 3));
  EXPECT_THAT(replay_positions(storage).value(), testing::ElementsAre(4, 5, 6));
  EXPECT_EQ(storage.read(2, kBatchHeaderBytes + kRecordHeaderBytes + 3, 4).value(), "load");
}

TEST(JournalTest, CopyOfFilesHasAnotherIdentity) {
  const TemporaryDirectory original;
  const TemporaryDirectory copy;
  ASSERT_OK(FileStorage(original.get_path()).list_segments());
  std::filesystem::copy(original.get_path(), copy.get_path(), std::filesystem::copy_options::recursive);
  EXPECT_NE(FileStorage(original.get_path()).get_identity().value(),
            FileStorage(copy.get_path()).get_identity().value());
}

TEST(JournalTest, DamageIsCorruptionExceptInLastBatch) {
  MemoryStorage intact;
  write_segment(intact, 1, 1);
  write_segment(intact, 2, 4);
  for (uint64_t batch_index = 0; batch_index < 6; ++batch_index) {
    for (uint64_t offset = 0; offset < kBatchHeaderBytes + kRecordHeaderBytes + 7; ++offset) {
      MemoryStorage storage = intact;
      storage.segments[1 + batch_index / 3][batch_index % 3 * kBlockBytes + offset] ^= 4;
      const auto positions = replay_positions(storage);
      if (batch_index < 5) {
        EXPECT_EQ(positions.status().code(), StatusCode::kDataLoss) << batch_index << " " << offset;
      } else {
        EXPECT_THAT(positions.value(), testing::ElementsAre(1, 2, 3, 4, 5));
      }
    }
  }
}

TEST(JournalTest, BatchWithIntactRecordOfOverwrittenBatchIsTorn) {
  BatchBuilder old_builder;
  old_builder.add_record({RecordType::kWal, TimelineId(1), Lsn(3), "garbage"});
  MemoryStorage storage;
  write_segment(storage, 1, 1);
  const std::string_view old_record = old_builder.get_bytes().substr(kBatchHeaderBytes);
  storage.segments[1].replace(2 * kBlockBytes + kBatchHeaderBytes, old_record.size(), old_record);
  EXPECT_THAT(replay_positions(storage).value(), testing::ElementsAre(1, 2));
}

TEST(JournalTest, BatchWithOldContentInPlaceOfItsPaddingIsTorn) {
  MemoryStorage storage;
  write_segment(storage, 1, 1);
  storage.segments[1][2 * kBlockBytes + kBatchHeaderBytes + kRecordHeaderBytes + 7] = 'x';
  EXPECT_THAT(replay_positions(storage).value(), testing::ElementsAre(1, 2));
}

TEST(JournalTest, MissingOrZeroedSegmentIsCorruption) {
  for (const uint64_t segment_id : {1, 2}) {
    MemoryStorage storage;
    for (uint64_t index = 0; index < 3; ++index) write_segment(storage, index + 1, 3 * index + 1);
    std::ranges::fill(storage.segments[segment_id], '\0');
    EXPECT_EQ(replay_positions(storage).status().code(), StatusCode::kDataLoss);
    storage.segments.erase(segment_id);
    EXPECT_EQ(replay_positions(storage).status().code(), StatusCode::kDataLoss);
  }
}

TEST(WalIndexTest, MergesNeighborsAndAccountsForReplacedRanges) {
  JournalUsage usage;
  WalIndex index(usage);
  index.insert({Lsn(100), Lsn(200), {1, 0, 132}});
  index.insert({Lsn(200), Lsn(300), {1, 4096, 4228}});
  EXPECT_EQ(index.get_runs().size(), 1);
  index.insert({Lsn(150), Lsn(250), {2, 0, 132}});
  index.insert({Lsn(400), Lsn(500), {2, 132, 264}});
  EXPECT_EQ(usage.live_bytes_by_segment[1], 100);
  EXPECT_EQ(index.find_run(Lsn(249))->span.segment_id, 2);
  EXPECT_EQ(index.find_gap({Lsn(100), Lsn(500)})->start_lsn, Lsn(300));
  index.trim(Lsn(450));
  EXPECT_EQ(usage.live_bytes, 100);
}

}  // namespace
}  // namespace baton::keeper
