// The journal's format and replay, on real files and with damage at every position.

#include "keeper/journal/journal.h"
#include "keeper/journal/file_storage.h"
#include "keeper/testing/cluster_fixture.h"

namespace baton::keeper {
namespace {

using testing::ElementsAre;

constexpr uint64_t kJournalId = 7;
constexpr uint64_t kSegmentBytes = 6 * kBlockBytes;

struct ReplayResult {
  /// Of the intact records.
  std::vector<uint64_t> positions;
  bool has_damage = false;
  bool is_ambiguous = false;
};

ReplayResult replay(JournalStorage& storage) {
  ReplayResult result;
  const ReplayHandlers handlers{[&](const Record& record, const SegmentSpan&) {
                                  result.positions.push_back(record.lsn.value);
                                  return OkStatus();
                                },
                                [&](const SegmentSpan&, const Record*) { result.has_damage = true; },
                                [](uint64_t) {}};
  result.is_ambiguous = replay_journal(storage, kSegmentBytes, kJournalId, handlers).value().is_ambiguous;
  return result;
}

/// Writes a batch with one record, whose position is the sequence number.
void write_batch(JournalStorage& storage, const BatchHeader& header, uint64_t offset,
                 std::string_view payload) {
  SectorTable sectors = SectorTable::load(storage, header.segment_id).value_or(SectorTable());
  BatchBuilder builder;
  builder.add_record({RecordType::kWal, TimelineId(1), Lsn(header.sequence), payload});
  ASSERT_OK(storage.write(header.segment_id, offset, builder.finish(header, sectors, offset)));
}

/// Writes batches `first_sequence` to `first_sequence + 2`, of one block each.
void write_segment(JournalStorage& storage, uint64_t segment_id, uint64_t first_sequence,
                   uint64_t first_segment_id = 1) {
  ASSERT_OK(storage.create_segment(segment_id, kSegmentBytes, true));
  SectorTable().store(storage, kJournalId, segment_id);
  for (uint64_t index = 0; index < 3; ++index)
    write_batch(storage, {kJournalId, segment_id, first_sequence + index, first_segment_id},
                index * kBlockBytes, "payload");
}

TEST(JournalTest, ReplaysFilesAndIgnoresContentOfRecycledSegment) {
  const TemporaryDirectory directory;
  FileStorage storage(directory.get_path());
  ASSERT_THAT(replay(storage).positions, testing::IsEmpty());
  write_segment(storage, 1, 1);
  write_segment(storage, 2, 4, 2);
  ASSERT_OK(storage.rename_segment(1, 3));
  for (int start_count = 0; start_count < 2; ++start_count) {
    const ReplayResult result = replay(storage);
    EXPECT_THAT(result.positions, ElementsAre(4, 5, 6));
    EXPECT_FALSE(result.has_damage || result.is_ambiguous);
  }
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

TEST(JournalTest, EveryFlippedBitIsReportedAndCostsOneRecord) {
  MemoryStorage intact;
  write_segment(intact, 1, 1);
  write_segment(intact, 2, 4);
  for (uint64_t batch_index = 0; batch_index < 6; ++batch_index) {
    for (uint64_t offset = 0; offset < kBatchHeaderBytes + kRecordHeaderBytes + 7; ++offset) {
      MemoryStorage storage = intact;
      storage.segments[1 + batch_index / 3][batch_index % 3 * kBlockBytes + offset] ^= 4;
      const ReplayResult result = replay(storage);
      std::vector<uint64_t> expected_positions{1, 2, 3, 4, 5, 6};
      std::erase(expected_positions, batch_index + 1);
      EXPECT_EQ(result.positions, expected_positions) << offset;
      EXPECT_TRUE(result.has_damage || (batch_index == 5 && result.is_ambiguous))
          << batch_index << " " << offset;
    }
  }
}

/// The parameter is the byte that the segment had before the last batch, which has eight sectors.
class LastBatchTest : public testing::TestWithParam<char> {
 protected:
  static constexpr uint64_t kOffset = 3 * kBlockBytes;

  LastBatchTest() {
    write_segment(written_, 1, 1);
    written_.segments[1].replace(kOffset, kBlockBytes, kBlockBytes, GetParam());
    SectorTable(written_.segments[1]).store(written_, kJournalId, 1);
    // Some sectors equal their old content, and so prove nothing.
    write_batch(written_, {kJournalId, 1, 4, 1}, kOffset,
                std::string(1000, 'a') + std::string(1500, GetParam()) + std::string(1400, 'b'));
  }

  MemoryStorage written_;
};

INSTANTIATE_TEST_SUITE_P(NewAndRecycledSegment, LastBatchTest, testing::Values('\0', 'x'));

TEST_P(LastBatchTest, EveryTornWriteIsRecognized) {
  for (unsigned sector_mask = 1; sector_mask < 256; ++sector_mask) {
    MemoryStorage storage = written_;
    for (unsigned index = 0; index < 8; ++index) {
      if ((sector_mask >> index & 1) != 0)
        storage.segments[1].replace(kOffset + index * kSectorBytes, kSectorBytes, kSectorBytes, GetParam());
    }
    const size_t expected_count = storage.segments == written_.segments ? 4 : 3;
    for (int start_count = 0; start_count < 2; ++start_count) {
      const ReplayResult result = replay(storage);
      EXPECT_EQ(result.positions.size(), expected_count) << sector_mask;
      EXPECT_FALSE(result.has_damage || result.is_ambiguous) << sector_mask;
    }
  }
}

TEST_P(LastBatchTest, NoFlippedBitIsTakenForTornWrite) {
  for (uint64_t offset = 0; offset < 4000; offset += 7) {
    MemoryStorage storage = written_;
    storage.segments[1][kOffset + offset] ^= 1;
    for (int start_count = 0; start_count < 2; ++start_count) {
      const ReplayResult result = replay(storage);
      EXPECT_TRUE(result.has_damage || result.is_ambiguous) << offset;
    }
  }
}

TEST(JournalTest, IntactRecordOfAnotherBatchIsNotReplayed) {
  BatchBuilder old_builder;
  old_builder.add_record({RecordType::kWal, TimelineId(1), Lsn(3), "garbage"});
  MemoryStorage storage;
  write_segment(storage, 1, 1);
  const std::string_view old_record = old_builder.get_bytes().substr(kBatchHeaderBytes);
  storage.segments[1].replace(2 * kBlockBytes + kBatchHeaderBytes, old_record.size(), old_record);
  EXPECT_THAT(replay(storage).positions, ElementsAre(1, 2));
}

TEST(JournalTest, ZeroedTruncatedOrMissingSegmentIsDamage) {
  for (const uint64_t segment_id : {1, 2}) {
    MemoryStorage storage;
    for (uint64_t index = 0; index < 3; ++index) write_segment(storage, index + 1, 3 * index + 1);
    std::ranges::fill(storage.segments[segment_id], '\0');
    EXPECT_TRUE(replay(storage).has_damage);
    storage.segments[segment_id].clear();
    EXPECT_TRUE(replay(storage).has_damage);
    storage.segments.erase(segment_id);
    EXPECT_TRUE(replay(storage).has_damage);
    EXPECT_EQ(replay(storage).positions.size(), 6);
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
