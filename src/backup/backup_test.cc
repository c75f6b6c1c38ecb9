#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "backup/garbage.h"
#include "backup/object_copy.h"
#include "backup/verification.h"
#include "backup/wal_batch.h"
#include "backup/wal_comparison.h"
#include "backup/xid_ranges.h"
#include "common/file.h"
#include "common/testing.h"
#include "log_client/wal_archive.h"
#include "object_store/memory_store.h"

namespace baton::backup {
namespace {

using log_client::WalArchive;
using object_store::MemoryStore;

constexpr TimelineId kTimeline(7);

/// Each byte depends on its position.
std::string make_wal(uint64_t start_lsn, uint64_t end_lsn) {
  std::string wal;
  for (uint64_t lsn = start_lsn; lsn < end_lsn; ++lsn) wal += static_cast<char>(lsn);
  return wal;
}

Status upload_batch(const Bucket& bucket, uint64_t start_lsn, uint64_t end_lsn) {
  proto::StreamPosition end;
  end.set_timeline(kTimeline.value);
  end.set_lsn(end_lsn);
  end.set_time_us(static_cast<int64_t>(end_lsn));
  WalBatch batch;
  batch.add_chunk(end, make_wal(start_lsn, end_lsn));
  return batch.upload(bucket);
}

Records make_records(uint64_t timeline = kTimeline.value) {
  proto::TenantRecord record;
  record.set_name("depot");
  record.set_id(1);
  record.set_timeline(timeline);
  record.set_owner_password("owner-password");
  return {{timeline, record}};
}

Status accept_layer(const proto::LayerInfo& /*info*/, std::string_view /*content*/) { return OkStatus(); }

RC_GTEST_PROP(BackupTest, TailIsTheLongestGaplessPrefixOfOverlappingChunks, ()) {
  const Bucket bucket(std::make_shared<MemoryStore>());
  std::vector<bool> is_stored(64);
  for (int count = *rc::gen::inRange(0, 20); count > 0; --count) {
    const auto start_lsn = *rc::gen::inRange<uint64_t>(0, 40);
    const auto end_lsn = start_lsn + *rc::gen::inRange<uint64_t>(0, 12);
    RC_ASSERT(upload_batch(bucket, start_lsn, end_lsn).ok());
    for (uint64_t lsn = start_lsn; lsn < end_lsn; ++lsn) is_stored[lsn] = true;
  }
  proto::TimelineCopy copy;
  copy.set_end_lsn(5);
  uint64_t expected_lsn = 5;
  while (is_stored[expected_lsn]) ++expected_lsn;
  WalTail tail = read_wal_tails(bucket, update_index({}, make_records(), {{kTimeline.value, copy}}, ""))
                     ->at(kTimeline.value);
  RC_ASSERT(tail.end.lsn() == expected_lsn);
  RC_ASSERT(tail.end.time_us() <= static_cast<int64_t>(expected_lsn));
  RC_ASSERT(tail.parts[Lsn(5)] == make_wal(5, expected_lsn));
}

RC_GTEST_PROP(BackupTest, CopiedWalHasEveryByteOfOverlappingObjects, ()) {
  ThreadPool pool(1);
  ObjectCopier copier{std::make_shared<MemoryStore>(), std::make_shared<MemoryStore>(), pool, accept_layer};
  const WalArchive source(copier.source, kTimeline);
  const WalArchive target(copier.target, kTimeline);
  for (int count = *rc::gen::inRange(0, 12); count > 0; --count) {
    const auto start_lsn = *rc::gen::inRange<uint64_t>(0, 40);
    const auto end_lsn = start_lsn + *rc::gen::inRange<uint64_t>(1, 12);
    RC_ASSERT((*rc::gen::arbitrary<bool>() ? source : target)
                  .upload(Lsn(start_lsn), make_wal(start_lsn, end_lsn))
                  .ok());
  }
  RC_ASSERT(copier.copy_wal(kTimeline, Lsn()).value_or(false));
  for (uint64_t lsn = 0; lsn < 52; ++lsn) {
    const std::string wal = target.read_from(Lsn(lsn)).value_or("");
    RC_ASSERT(!wal.empty() || !source.read_from(Lsn(lsn)).ok());
    RC_ASSERT(wal == make_wal(lsn, lsn + wal.size()));
  }
  copier.copied_bytes = 0;
  RC_ASSERT(copier.copy_wal(kTimeline, Lsn()).value_or(false));
  RC_ASSERT(copier.copied_bytes.load() == 0U);
}

RC_GTEST_PROP(BackupTest, ComparisonFindsAForkWhereverThePartsEnd, ()) {
  const Bucket bucket(std::make_shared<MemoryStore>());
  const StorePtr own_objects = std::make_shared<MemoryStore>();
  const auto generate_lsn = [](uint64_t min_lsn, uint64_t max_lsn) {
    return *rc::gen::resize(100, rc::gen::inRange(min_lsn, max_lsn + 1));
  };
  const uint64_t copied_lsn = generate_lsn(1, 60);
  const uint64_t own_lsn = generate_lsn(1, 60);
  const uint64_t fork_lsn = generate_lsn(0, 80);
  const uint64_t streamed_lsn = generate_lsn(0, copied_lsn);
  for (uint64_t lsn = 0, end_lsn = 0; lsn < copied_lsn; lsn = end_lsn) {
    end_lsn = std::min(generate_lsn(lsn + 8, lsn + 20), copied_lsn);
    RC_ASSERT((lsn < streamed_lsn
                   ? WalArchive(bucket.objects, kTimeline).upload(Lsn(lsn), make_wal(lsn, end_lsn))
                   : upload_batch(bucket, lsn, end_lsn))
                  .ok());
  }
  std::string own_wal = make_wal(0, own_lsn);
  for (uint64_t lsn = fork_lsn; lsn < own_lsn; ++lsn) ++own_wal[lsn];
  for (uint64_t lsn = 0, end_lsn = 0; lsn < own_lsn; lsn = end_lsn) {
    end_lsn = generate_lsn(lsn + 1, own_lsn);
    RC_ASSERT(WalArchive(own_objects, kTimeline).upload(Lsn(lsn), own_wal.substr(lsn, end_lsn - lsn)).ok());
  }
  const CopiedWal copied{bucket, kTimeline,
                         (*list_last_chunks(bucket, kComparedPartCount))[kTimeline.value].locations};
  const uint64_t common_lsn = std::min(copied_lsn, own_lsn);
  RC_ASSERT(copied.find_end(Lsn())->value == copied_lsn);
  RC_ASSERT(*copied.compare_wal(own_objects, Lsn(common_lsn)) ==
            (fork_lsn >= common_lsn ? WalComparison::kEqual : WalComparison::kDifferent));
}

TEST(BackupTest, CopyThatIsNotFinalKeepsTheTailOfItsSealedLog) {
  proto::BackupEntry entry;
  proto::HistoryEnd& end = *entry.mutable_record()->mutable_history_end();
  const auto restore_until = [&](uint64_t lsn) {
    WalTail tail;
    tail.end.set_lsn(lsn);
    return get_restored_end(entry, tail);
  };
  end.set_lsn(10);
  end.set_tail_wal("tail");
  EXPECT_EQ(restore_until(9).tail_wal(), "");
  EXPECT_EQ(restore_until(10).tail_wal(), "tail");
  EXPECT_EQ(restore_until(12).tail_wal(), "il");
  EXPECT_EQ(restore_until(15).tail_wal(), "");
  end.clear_tail_wal();
  end.set_tail_key("key");
  EXPECT_EQ(restore_until(10).tail_key(), "");
  entry.mutable_copy()->set_tail_key("key");
  EXPECT_EQ(restore_until(10).tail_key(), "key");
}

/// A timeline whose only layer each compaction replaces, and runs whose deletions can be delayed arbitrarily.
struct Model {
  void compact_source() {
    RC_ASSERT(source->remove({layer_key}).ok());
    layer_key = fmt::format("{}/shard-0-1/layer-{:04}", kTimeline, ++lsn);
    RC_ASSERT(source->put(layer_key, "").ok());
  }

  void copy_timeline() {
    proto::Manifest manifest;
    manifest.add_runs()->set_end_lsn(lsn);
    manifest.mutable_runs(0)->add_layers()->set_object_key(layer_key);
    ObjectCopier copier{source, bucket.objects, pool, accept_layer};
    RC_ASSERT(copier.copy_objects(*list_manifest_objects(*source, manifest)).ok());
    proto::TimelineCopy& copy = copies[kTimeline.value] = {};
    copy.set_wal_start_lsn(lsn);
    copy.set_end_lsn(lsn);
    copy.add_manifest_keys(fmt::format("{}{}", kManifestPrefix, ++id));
    RC_ASSERT(bucket.root->put(copy.manifest_keys(0), encode_stored_message(manifest)).ok());
  }

  void commit_index() {
    RC_ASSERT(writer.write_index(update_index(writer.get_index(), make_records(), copies, "")).ok());
  }

  void begin_run() {
    IndexWriter earlier_writer = std::exchange(writer, *IndexWriter::open(bucket, 1, {}));
    RC_ASSERT(absl::IsAborted(earlier_writer.write_index({})));
    copies.clear();
  }

  void plan_deletion() {
    const GarbageCandidates candidates = *list_garbage_candidates(bucket, source.get());
    commit_index();
    deletions.emplace_back(candidates, writer.get_index());
  }

  void run_deletion() {
    if (deletions.empty()) return;
    const auto& [candidates, index] = deletions[*rc::gen::inRange<size_t>(0, deletions.size())];
    const Status status = delete_garbage(bucket, candidates, index, {kTimeline.value});
    // A later deletion may have removed the manifests of `index`.
    RC_ASSERT(status.ok() || absl::IsNotFound(status));
  }

  void pin_index() { RC_ASSERT(pin_entries(bucket, 1, pinned = writer.get_index()).ok()); }

  void check_entries(const proto::BackupIndex& index) const {
    for (const proto::BackupEntry& entry : index.entries()) {
      proto::Manifest manifest;
      RC_ASSERT(read_message(*bucket.root, entry.copy().manifest_keys(0), manifest).ok());
      RC_ASSERT(bucket.objects->get(manifest.runs(0).layers(0).object_key()).ok());
    }
  }

  StorePtr source = std::make_shared<MemoryStore>();
  Bucket bucket{std::make_shared<MemoryStore>()};
  ThreadPool pool{1};
  IndexWriter writer = *IndexWriter::open(bucket, 1, {});
  Copies copies;
  std::vector<std::pair<GarbageCandidates, proto::BackupIndex>> deletions;
  proto::BackupIndex pinned;
  std::string layer_key;
  uint64_t lsn = 0;
  uint64_t id = 0;
};

RC_GTEST_PROP(BackupTest, DelayedDeletionsKeepExactlyWhatTheIndexAndPinsNeed, ()) {
  constexpr std::array kSteps = {&Model::compact_source, &Model::copy_timeline, &Model::commit_index,
                                 &Model::begin_run,      &Model::plan_deletion, &Model::run_deletion,
                                 &Model::pin_index};
  Model model;
  model.compact_source();
  for (int count = 0; count < 40; ++count) {
    (model.*kSteps[*rc::gen::resize(100, rc::gen::inRange<size_t>(0, kSteps.size()))])();
    model.check_entries(*read_index(model.bucket));
    model.check_entries(model.pinned);
  }
  model.copy_timeline();
  model.deletions.clear();
  model.plan_deletion();
  model.pin_index();
  model.run_deletion();
  RC_ASSERT(model.bucket.objects->list("")->size() == 1U);
  RC_ASSERT(verify_backup(model.bucket, {}, "", accept_layer)->entries(0).error().empty());
}

TEST(BackupTest, TenantKeepsItsEntryUntilItsNewTimelineHasACopy) {
  Records records = make_records();
  const proto::BackupIndex index = update_index({}, records, {{kTimeline.value, {}}}, "passphrase");
  EXPECT_EQ(index.SerializeAsString().find("owner-password"), std::string::npos);
  records.at(kTimeline.value).mutable_history_end()->set_lsn(9);
  records.merge(make_records(8));
  records.at(8).add_former_timelines(kTimeline.value);
  EXPECT_EQ(update_index(index, records, {{kTimeline.value, {}}}, "passphrase").SerializeAsString(),
            index.SerializeAsString());
  const proto::BackupIndex later =
      update_index(index, records, {{kTimeline.value, {}}, {8, {}}}, "passphrase");
  ASSERT_EQ(later.entries_size(), 2);
  EXPECT_TRUE(later.entries(0).record().has_history_end());
  EXPECT_EQ(decrypt_record(later.entries(1), "passphrase")->owner_password(), "owner-password");
}

TEST(BackupTest, AnotherClusterMustRestoreADeletedTenantBeforeItTakesTheIndexOver) {
  const auto make_history = [](uint64_t end_lsn) {
    Records records = make_records();
    records.at(kTimeline.value).set_state(proto::TenantRecord::DELETING);
    records.at(kTimeline.value).mutable_history_end()->set_lsn(end_lsn);
    return records;
  };
  const auto take_over = [](const Records& first, const Records& second, bool is_expired) {
    const Bucket bucket{std::make_shared<MemoryStore>()};
    IndexWriter writer = *IndexWriter::open(bucket, 1, {});
    Copies copies;
    for (const auto& [timeline, record] : first) copies[timeline].set_is_final(true);
    EXPECT_TRUE(writer.write_index(update_index(writer.get_index(), first, copies, "")).ok());
    return IndexWriter::open(bucket, 2, second, [&](const auto&) { return is_expired; }).ok();
  };
  EXPECT_FALSE(take_over(make_history(9), {}, /*is_expired=*/true));
  EXPECT_FALSE(take_over(make_history(9), make_history(8), /*is_expired=*/false));
  EXPECT_TRUE(take_over(make_history(9), make_history(9), /*is_expired=*/false));
  Records site = make_history(9);
  site.merge(make_records(8));
  EXPECT_FALSE(take_over(site, make_records(8), /*is_expired=*/false));
  EXPECT_TRUE(take_over(site, make_records(8), /*is_expired=*/true));
  Records unfinished = make_history(9);
  unfinished.at(kTimeline.value).mutable_history_end()->set_time_us(INT64_MAX);
  EXPECT_FALSE(take_over(make_history(9), unfinished, /*is_expired=*/false));
}

TEST(BackupTest, RecoveriesOfOneTenantClaimDistantRanges) {
  const Bucket bucket(std::make_shared<MemoryStore>());
  std::set<uint64_t> ranges;
  for (int count = 0; count < 200; ++count) {
    const uint64_t range = claim_xid_range(bucket, TenantId(1)).value();
    for (const uint64_t other : ranges)
      ASSERT_GE(std::max(range, other) - std::min(range, other), count < 8 ? 64 : 2);
    ranges.insert(range);
  }
}

}  // namespace
}  // namespace baton::backup
