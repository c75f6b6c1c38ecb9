#include "wal/native/native_redo.h"

#include <set>

#include "common/testing.h"
#include "wal/postgres_headers.h"
#include "wal/redo/page_delta.h"
#include "wal/redo/redo_process.h"
#include "wal/testing/test_records.h"
#include "wal/testing/test_timeline.h"
#include "wal/testing/workload.h"

namespace baton::wal {
namespace {

using Page = std::vector<char>;
using RecordType = std::pair<int, int>;

/// Long keys make a tree with several levels.
constexpr std::string_view kDeepIndexWorkload = R"sql(
CREATE TABLE names (name text STORAGE PLAIN PRIMARY KEY);
INSERT INTO names SELECT repeat(md5(i::text), 1 + i % 20) FROM generate_series(1, 3000) i;

)sql";

/// Rows that reuse freed heap ids split posting lists, also while their page splits. Updates that leave the
/// key unchanged cause deletions.
constexpr std::string_view kDuplicateKeyWorkload = R"sql(
CREATE TABLE duplicates (id int, key int, version int);
CREATE INDEX ON duplicates (key);
CREATE INDEX ON duplicates (version);
INSERT INTO duplicates SELECT i, i % 700, 0 FROM generate_series(1, 14000) i;
DELETE FROM duplicates WHERE id % 3 = 0 OR id % 700 = 1 AND id > 1;

VACUUM duplicates;

INSERT INTO duplicates SELECT i, i * 7 % 40 + 300, 0 FROM generate_series(1, 4000) i;
DELETE FROM duplicates WHERE key IN (5, 600, 601);

VACUUM (INDEX_CLEANUP on) duplicates;

DO $$ BEGIN
  FOR i IN 1..12 LOOP
    UPDATE duplicates SET version = i WHERE key BETWEEN 100 AND 130;
    COMMIT;
  END LOOP;
END $$;

)sql";

RecordType get_type(std::string_view record) {
  const auto header = load_value<XLogRecord>(record.data());
  return {header.xl_rmid, header.xl_info & XLR_RMGR_INFO_MASK};
}

class NativeRedoTest : public testing::Test {
 protected:
  using Visitor =
      std::function<void(const PageKey& key, const Version& record, const Page& before, const Page& after)>;

  /// Replays the workload one record at a time with the redo process, and visits those with native redo.
  void visit_records(const Visitor& visit) {
    TestTimeline timeline(directory_.get_path());
    timeline.ingest(
        timeline
            .run_term(std::string(kMixedWorkload).append(kDeepIndexWorkload).append(kDuplicateKeyWorkload))
            .wal);
    for (const auto& [key, versions] : timeline.get_store().get_versions()) {
      if (has_page_deltas(key.kind)) continue;
      Page page(kPageSize);
      for (const VersionStore::StoredVersion& stored : versions) {
        if (stored.kind != VersionKind::kRecord) std::ranges::fill(page, 0);
        if (stored.kind == VersionKind::kImage) {
          std::ranges::copy(*stored.bytes, page.begin());
          continue;
        }
        const Version version{stored.lsn, stored.kind, *stored.bytes};
        const Page before = page;
        ASSERT_OK(processes_.apply_records(TimelineId(1), key, {&version, 1}, PageBytes(page)));
        if (has_native_redo(version.bytes)) visit(key, version, before, page);
        if (HasFatalFailure()) return;
      }
    }
  }

  /// Expects equal results for a variant of a real record that a single connection cannot write.
  void expect_equal_result(const PageKey& key, const Version& version, const Page& before) {
    Page expected = before;
    Page actual = before;
    ASSERT_OK(processes_.apply_records(TimelineId(1), key, {&version, 1}, PageBytes(expected)));
    ASSERT_OK(apply_native_record(key, version, PageBytes(actual)));
    ASSERT_TRUE(actual == expected) << to_string(key) << " at " << to_string(version.lsn);
  }

  TemporaryDirectory directory_;
  RedoProcessPool processes_{get_test_runtime()};
};

TEST_F(NativeRedoTest, EqualsPostgresAfterEveryRecord) {
  std::set<RecordType> types;
  std::set<RecordType> posting_split_types;
  visit_records([&](const PageKey& key, const Version& version, Page page, const Page& expected) {
    const RecordType type = get_type(version.bytes);
    types.insert(type);
    ASSERT_OK(apply_native_record(key, version, PageBytes(page)));
    ASSERT_EQ(std::ranges::mismatch(page, expected).in1 - page.begin(), kPageSize)
        << to_string(key) << " after resource_manager=" << type.first << " info=" << type.second;

    Record record;
    ASSERT_OK(parse_record(version.bytes, record));
    const bool is_split =
        type.first == RM_BTREE_ID && (type.second == XLOG_BTREE_SPLIT_L || type.second == XLOG_BTREE_SPLIT_R);
    if (is_split && load_value<uint16_t>(record.main_data.data() + offsetof(xl_btree_split, postingoff)) != 0)
      posting_split_types.insert(type);
    std::string variant(version.bytes);
    const size_t main_offset = variant.size() - record.main_data.size();
    if (type == RecordType(RM_HEAP_ID, XLOG_HEAP_LOCK)) {
      variant[offsetof(XLogRecord, xl_rmid)] = RM_HEAP2_ID;
      static_assert(XLOG_HEAP2_LOCK_UPDATED == XLOG_HEAP_LOCK);
    } else if (type == RecordType(RM_HEAP_ID, XLOG_HEAP_DELETE)) {
      variant[main_offset + offsetof(xl_heap_delete, flags)] |= XLH_DELETE_IS_SUPER;
    } else {
      return;
    }
    types.insert(get_type(variant));
    expect_equal_result(key, {version.lsn + 8, version.kind, variant}, expected);
  });

  EXPECT_FALSE(posting_split_types.empty());
  for (int resource_manager = 0; resource_manager <= RM_MAX_ID; ++resource_manager) {
    for (int info = 0; info <= XLR_RMGR_INFO_MASK; info += 0x10) {
      EXPECT_EQ(has_native_redo(make_record(resource_manager, info, {})),
                types.contains({resource_manager, info}))
          << "resource_manager=" << resource_manager << " info=" << info;
    }
  }
}

TEST_F(NativeRedoTest, MutatedRecordsAndPagesStayInBounds) {
  std::mt19937_64 random(3);
  std::map<RecordType, size_t> sample_counts;
  size_t error_count = 0;
  visit_records([&](const PageKey& key, const Version& version, const Page& before, const Page&) {
    if (++sample_counts[get_type(version.bytes)] > 200) return;
    for (int iteration = 0; iteration < 100; ++iteration) {
      std::string record(version.bytes);
      // Exact allocations let sanitizers detect every access outside them.
      Page page = before;
      if (iteration % 2 == 0) {
        mutate_record(record, random);
      } else {
        page[random() % (iteration % 4 == 1 ? 64 : kPageSize)] = static_cast<char>(random());
      }
      const std::vector<char> bytes(record.begin(), record.end());
      const Status status = apply_native_record(
          key, {version.lsn, version.kind, {bytes.data(), bytes.size()}}, PageBytes(page));
      ASSERT_TRUE(status.ok() || absl::IsDataLoss(status)) << status;
      error_count += status.ok() ? 0 : 1;
    }
  });

  EXPECT_GT(error_count, 10'000U);
}

}  // namespace
}  // namespace baton::wal
