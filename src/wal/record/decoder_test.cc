#include "wal/record/decoder.h"

#include "common/testing.h"
#include "common/units.h"
#include "wal/postgres_headers.h"
#include "wal/testing/test_records.h"
#include "wal/testing/test_timeline.h"

namespace baton::wal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Lsn kSegmentStart(5 * kWalSegmentSize);
constexpr uint64_t kSeedCount = 300;

struct DecodedRecord {
  Lsn start_lsn;
  Lsn end_lsn;
  std::string main_data;

  friend bool operator==(const DecodedRecord&, const DecodedRecord&) = default;
};

LogPosition make_position(Lsn record_end_lsn) {
  return {42, Lsn(kWalSegmentSize + kLongPageHeaderSize), record_end_lsn};
}

/// Passes each chunk in a buffer of its own, so that sanitizers detect reads outside or after it.
Status decode_all(Decoder& decoder, std::string_view wal, const std::function<size_t()>& get_chunk_size,
                  std::vector<DecodedRecord>& records) {
  while (!wal.empty()) {
    const std::string_view source = wal.substr(0, get_chunk_size());
    const std::vector<char> buffer(source.begin(), source.end());
    wal.remove_prefix(buffer.size());
    for (std::string_view chunk(buffer.data(), buffer.size()); !chunk.empty();) {
      ASSIGN_OR_RETURN(const Record* const record, decoder.read_record(chunk));
      if (record != nullptr)
        records.push_back({record->start_lsn, record->end_lsn, std::string(record->main_data)});
    }
  }
  return OkStatus();
}

/// A log of random records that starts shortly before, or at, a page or segment boundary.
class RandomLog {
 public:
  explicit RandomLog(uint64_t seed)
      : random_(seed),
        position_(make_position(Lsn(kSegmentStart.value + random_() % 2 * kWalPageSize - random_() % 8 * 8))),
        encoder_(position_, position_.record_end_lsn) {
    for (int index = 0; index < 40; ++index) {
      std::string data(random_() % (random_() % 8 == 0 ? 3 * kWalPageSize : 300), '\0');
      for (char& byte : data) byte = static_cast<char>(random_());
      const Lsn start_lsn = encoder_.get_next_record_lsn();
      encoder_.add_record(RM_STANDBY_ID, 0, index, encode_main_data(data));
      records_.push_back({start_lsn, encoder_.get_end_lsn(), data});
    }
  }

  Status decode(std::string_view wal, std::vector<DecodedRecord>& records) {
    Decoder decoder(position_);
    const uint64_t max_chunk_size = uint64_t{2} << random_() % 16;
    return decode_all(decoder, wal, [&] { return 1 + random_() % max_chunk_size; }, records);
  }

  std::mt19937_64 random_;
  LogPosition position_;
  Encoder encoder_;
  std::vector<DecodedRecord> records_;
};

TEST(DecoderTest, ReturnsSameRecordsForAnyChunking) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    RandomLog log(seed);
    std::vector<DecodedRecord> records;
    ASSERT_OK(log.decode(log.encoder_.get_wal(), records)) << "seed=" << seed;
    ASSERT_TRUE(records == log.records_) << "seed=" << seed;
  }
}

TEST(DecoderTest, ReturnsExactlyTheRecordsThatEndInPrefix) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    RandomLog log(seed);
    const Lsn end_lsn(log.records_[log.random_() % log.records_.size()].end_lsn.value - log.random_() % 9);
    std::erase_if(log.records_, [&](const DecodedRecord& record) { return record.end_lsn > end_lsn; });
    std::vector<DecodedRecord> records;
    ASSERT_OK(log.decode(log.encoder_.get_wal().substr(0, end_lsn - log.position_.record_end_lsn), records));
    ASSERT_TRUE(records == log.records_) << "seed=" << seed;
  }
}

TEST(DecoderTest, NeverReturnsDamagedRecord) {
  uint64_t error_count = 0;
  for (uint64_t seed = 0; seed < 10 * kSeedCount; ++seed) {
    RandomLog log(seed);
    std::string wal = log.encoder_.get_wal();
    // Half of the faults hit the first headers.
    char& damaged_byte = wal[log.random_() % (seed % 2 == 0 ? wal.size() : 128)];
    damaged_byte = static_cast<char>(damaged_byte ^ (1 << log.random_() % 8));
    std::vector<DecodedRecord> records;
    const Status status = log.decode(wal, records);
    error_count += status.code() == StatusCode::kDataLoss ? 1 : 0;
    ASSERT_LE(records.size(), log.records_.size()) << "seed=" << seed;
    ASSERT_TRUE(std::equal(records.begin(), records.end(), log.records_.begin())) << "seed=" << seed;
  }
  // The other faults are in padding.
  EXPECT_GT(error_count, 9 * kSeedCount);
}

class SyntheticLogTest : public testing::Test {
 protected:
  Status decode(std::string_view wal) {
    return decode_all(decoder_, wal, [] { return 100'000; }, records_);
  }

  const LogPosition position_ = make_position(kSegmentStart);
  const Lsn first_record_lsn_ = kSegmentStart + kLongPageHeaderSize;
  Encoder encoder_{position_, kSegmentStart};
  Decoder decoder_{position_};
  std::vector<DecodedRecord> records_;
};

TEST_F(SyntheticLogTest, SkipsOverwrittenPartialRecord) {
  fill_log(encoder_, kSegmentStart + 5 * kWalPageSize);
  ASSERT_OK(decode(encoder_.get_wal().substr(0, 2 * kWalPageSize)));
  ASSERT_EQ(decoder_.get_partial_record_lsn(), first_record_lsn_);
  Encoder next_term(position_, decoder_.get_received_lsn());
  next_term.overwrite_partial_record(first_record_lsn_, 0);

  ASSERT_OK(decode(next_term.get_wal()));

  ASSERT_EQ(records_.size(), 1U);
  EXPECT_EQ(load_value<uint64_t>(records_[0].main_data.data()), first_record_lsn_.value);
  EXPECT_EQ(decoder_.get_partial_record_lsn(), std::nullopt);
}

TEST_F(SyntheticLogTest, RejectsMissingContinuation) {
  fill_log(encoder_, kSegmentStart + 5 * kWalPageSize);
  const std::string wal =
      encoder_.get_wal().substr(0, kWalPageSize) + make_page_header(42, kSegmentStart + kWalPageSize);

  EXPECT_THAT(decode(wal).ToString(), HasSubstr("bytes of a record are missing"));
}

TEST_F(SyntheticLogTest, RejectsSegmentOfAnotherSystem) {
  EXPECT_THAT(decode(make_page_header(43, kSegmentStart)).ToString(), HasSubstr("xlp_sysid=43"));
}

TEST_F(SyntheticLogTest, SwitchRecordEndsWithItsSegment) {
  encoder_.add_record(RM_XLOG_ID, XLOG_SWITCH, 0, {});
  encoder_.pad_switch_record(first_record_lsn_);
  const Lsn next_segment = kSegmentStart + kWalSegmentSize;
  encoder_.add_record(RM_STANDBY_ID, 0, 0, {});

  ASSERT_OK(decode(encoder_.get_wal()));

  EXPECT_THAT(records_,
              ElementsAre(DecodedRecord{first_record_lsn_, next_segment},
                          DecodedRecord{next_segment + kLongPageHeaderSize, encoder_.get_end_lsn()}));
}

TEST_F(SyntheticLogTest, ChecksLargeMessageWithoutBufferingIt) {
  fill_log(encoder_, kSegmentStart + 64 * kMiB);
  const std::string_view wal = encoder_.get_wal();
  const size_t initial_bytes = get_allocated_bytes();

  ASSERT_OK(decode(wal.substr(0, wal.size() - 1)));

  EXPECT_LT(get_allocated_bytes(), initial_bytes + kMiB);
  EXPECT_THAT(decode("x").ToString(), HasSubstr("checksum mismatch"));
}

TEST_F(SyntheticLogTest, AssemblesRecordAcrossSegments) {
  const std::string data(2 * kWalSegmentSize, 'x');
  encoder_.add_record(RM_XACT_ID, XLOG_XACT_INVALIDATIONS, 0, encode_main_data(data));

  ASSERT_OK(decode(encoder_.get_wal()));

  ASSERT_EQ(records_.size(), 1U);
  EXPECT_TRUE(records_[0].main_data == data);
}

}  // namespace
}  // namespace baton::wal
