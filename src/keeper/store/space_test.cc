// Uploads, trimming, segment reuse and quotas.

#include "keeper/testing/cluster_fixture.h"
#include "log_client/wal_archive.h"

namespace baton::keeper {
namespace {

/// The current segment and its spares.
constexpr size_t kIdleSegmentCount = 5;

class SpaceTest : public ClusterTest {
 protected:
  uint64_t get_uploaded_bytes(size_t index) {
    return hosts[index].get_keeper().get_statistics().uploads.uploaded_bytes;
  }
  uint64_t get_committed_bytes() { return writer_.get_proposer().get_commit_lsn() - kStartLsn; }
  static float get_quota_usage(SimulatedWriter& writer) {
    return writer.get_proposer().get_pressure().quota_usage();
  }

  /// Commits frames at about 2 MB/s until the quota is exhausted or `frame_count` is reached.
  void write_within_quota(SimulatedWriter& writer, size_t frame_count) {
    for (size_t index = 0; index < frame_count && get_quota_usage(writer) < 1; ++index) {
      ASSERT_TRUE(commit_frames(writer, 1, 20000));
      cluster.run_for(10ms);
    }
  }

  void report_restart_lsn(Lsn lsn) {
    proto::ReaderProgress progress;
    progress.set_timeline(kTimeline.value);
    progress.set_reader_id("pageserver");
    progress.set_applied_lsn(writer_.get_proposer().get_commit_lsn().value);
    progress.set_restart_lsn(lsn.value);
    hosts[0].get_keeper().handle_reader_progress(progress);
  }

  SimulatedWriter& writer_ = elect_writer();
};

TEST_F(SpaceTest, OneKeeperUploadsAndAllTrim) {
  write_within_quota(writer_, 1000);
  EXPECT_LT(hosts[1].storage.segments.size(), 24);
  cluster.run_for(30s);
  EXPECT_EQ(get_uploaded_bytes(0), get_committed_bytes());
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(hosts[index].storage.segments.size(), kIdleSegmentCount);
    EXPECT_EQ(read_wal(index, kStartLsn, true).status().code(), StatusCode::kOutOfRange);
    EXPECT_TRUE(has_committed_wal(index, writer_));
  }
  EXPECT_EQ(get_uploaded_bytes(1) + get_uploaded_bytes(2), 0);
}

TEST_F(SpaceTest, NextKeeperTakesOverUploads) {
  hosts[0].kill();
  write_within_quota(writer_, 1000);
  cluster.run_for(10s);
  EXPECT_EQ(get_uploaded_bytes(1), get_committed_bytes());
  EXPECT_EQ(get_uploaded_bytes(2), 0);
}

TEST_F(SpaceTest, UploadsOnRequestAndNeverUncommittedWal) {
  ASSERT_TRUE(commit_frames(writer_, 3));
  writer_.unreachable_keeper_ids = {"keeper-1", "keeper-2"};
  writer_.write(1000);
  proto::UploadLogRequest request;
  request.set_timeline(kTimeline.value);
  request.set_lsn(kStartLsn.value + 3000);
  const TimePoint start_time = cluster.get_time();
  EXPECT_EQ(cluster.call(2, &Keeper::handle_upload_log, request).value().uploaded_lsn(), request.lsn());
  EXPECT_LT(cluster.get_time() - start_time, 1s);
  cluster.run_for(30s);
  EXPECT_EQ(log_client::WalArchive(cluster.object_store, kTimeline).find_contiguous_end(kStartLsn).value(),
            Lsn(request.lsn()));
}

TEST_F(SpaceTest, FailedUploadsLoseNothing) {
  for (int round = 0; round < 100; ++round) {
    cluster.object_store->has_outage = cluster.random() % 2 == 0;
    write_within_quota(writer_, 10);
  }
  cluster.object_store->has_outage = false;
  cluster.run_for(20s);
  EXPECT_EQ(Lsn(get_state(2).uploaded_lsn()), writer_.get_proposer().get_commit_lsn());
  EXPECT_TRUE(has_committed_wal(2, writer_));
}

TEST_F(SpaceTest, RetriesDuringOutageReadLittleWal) {
  change_options([](Options& options) { options.upload_bytes = 8 * kMiB; });
  cluster.object_store->has_outage = true;
  write_within_quota(writer_, 500);
  hosts[0].storage.read_bytes = 0;
  cluster.run_for(5s);
  EXPECT_LT(hosts[0].storage.read_bytes, 4 * kMiB);
  cluster.object_store->has_outage = false;
  cluster.run_for(1s);
  EXPECT_EQ(Lsn(get_state(0).uploaded_lsn()), writer_.get_proposer().get_commit_lsn());
}

TEST_F(SpaceTest, RetainsWalFromRestartPositionOfReaderUpToCap) {
  change_options([](Options& options) { options.reader_retention_bytes = 2 * kMiB; });
  report_restart_lsn(kStartLsn);
  write_within_quota(writer_, 80);
  report_restart_lsn(kStartLsn);
  cluster.run_for(30s);
  hosts[0].start();
  EXPECT_OK(read_wal(0, kStartLsn, true));

  report_restart_lsn(kStartLsn);
  write_within_quota(writer_, 1000);
  cluster.run_for(30s);
  EXPECT_FALSE(read_wal(0, kStartLsn, true).ok());
  EXPECT_OK(read_wal(0, Lsn(writer_.get_proposer().get_commit_lsn().value - 2 * kMiB), true));
  EXPECT_LT(hosts[0].storage.get_used_bytes(), 6 * kMiB);
}

TEST_F(SpaceTest, SummariesNeedNoReadAndEqualThoseReadFromSegments) {
  cluster.object_store->has_outage = true;
  // Keeper 2 ranks last, so it does not read WAL for an upload yet.
  MemoryStorage& storage = hosts[2].storage;
  storage.read_bytes = 0;
  write_within_quota(writer_, 100);
  ASSERT_GE(storage.summaries.size(), 4);
  EXPECT_EQ(storage.read_bytes, 0);
  MemoryStorage copy = storage;
  for (const auto& [segment_id, summary] : storage.summaries) {
    ASSERT_OK(summarize_segment(copy, SectorTable::load(copy, segment_id)->get_journal_id(), segment_id));
    EXPECT_EQ(copy.summaries[segment_id], summary) << segment_id;
  }
}

TEST_F(SpaceTest, IdleLogsPinNoSegment) {
  // The tail is uncommitted, so it can be neither uploaded nor dropped.
  writer_.unreachable_keeper_ids = {"keeper-1", "keeper-2"};
  writer_.write(5000);
  cluster.run_for(10ms);
  writer_.stop();
  hosts[0].set_isolated(true);
  cluster.run_for(5s);
  hosts[0].set_isolated(false);
  create_log(TimelineId(77));
  create_log(TimelineId(78));
  SimulatedWriter& busy_writer = elect_writer(TimelineId(78));
  for (int round = 0; round < 20; ++round) {
    write_within_quota(busy_writer, 50);
    EXPECT_LE(hosts[0].storage.segments.size(), 20);
  }
  cluster.run_for(60s);
  EXPECT_LE(hosts[0].storage.segments.size(), kIdleSegmentCount + 1);

  hosts[0].start();
  hosts[2].kill();
  SimulatedWriter& writer = elect_writer();
  EXPECT_EQ(writer.get_proposer().get_commit_lsn(), kStartLsn + 5000);
  EXPECT_TRUE(has_committed_wal(0, writer));
  EXPECT_EQ(get_state(0, TimelineId(77)).status(), proto::LogState::ACTIVE);
}

TEST_F(SpaceTest, PowerLossDuringRelocationLosesNothingAndLeaksNoSegment) {
  // Small frames leave most of each block empty, so the journal is compacted.
  cluster.object_store->has_outage = true;
  for (int round = 0; round < 40; ++round) {
    ASSERT_TRUE(commit_frames(writer_, 300, 100));
    cluster.run_for(5ms + cluster.random() % 100 * 1ms);
    ASSERT_TRUE(cluster.run_until([&] { return hosts[0].is_writing(); }, 1s));
    hosts[0].cut_power();
    hosts[0].start();
    const Log& log = *hosts[0].get_keeper().find_log(kTimeline);
    ASSERT_FALSE(log.index.find_gap({kStartLsn, writer_.get_proposer().get_commit_lsn()}));
    cluster.run_for(200ms);
  }
  cluster.run_for(60s);
  // Without compaction, these frames would take 190 segments.
  EXPECT_LE(hosts[0].storage.get_used_bytes(), 2 * get_committed_bytes() + kIdleSegmentCount * 256 * kKiB);
  EXPECT_TRUE(has_committed_wal(0, writer_));
}

TEST_F(SpaceTest, LogQuotaAffectsOnlyItsTenantAndEndsWithOutage) {
  create_log(TimelineId(77), 2 * kMiB);
  SimulatedWriter& writer = elect_writer(TimelineId(77));
  cluster.object_store->has_outage = true;
  write_within_quota(writer, 1000);
  EXPECT_NEAR(writer.get_proposer().get_commit_lsn() - kStartLsn, 2 * kMiB, 256 * kKiB);
  EXPECT_LT(get_quota_usage(writer_), 0.01);
  cluster.object_store->has_outage = false;
  EXPECT_TRUE(cluster.run_until([&] { return get_quota_usage(writer) < 0.1; }, 2s));
}

TEST_F(SpaceTest, DiskQuotaStopsLargeTenantsAndLeavesSpaceForSmallOne) {
  change_options([](Options& options) { options.disk_quota_bytes = 16 * kMiB; });
  cluster.object_store->has_outage = true;
  std::vector<SimulatedWriter*> large_writers;
  for (uint64_t timeline = 100; timeline < 105; ++timeline) {
    create_log(TimelineId(timeline));
    large_writers.push_back(&elect_writer(TimelineId(timeline)));
  }
  for (int round = 0; round < 300; ++round) {
    for (SimulatedWriter* writer : large_writers) write_within_quota(*writer, 1);
  }
  for (SimulatedWriter* writer : large_writers) EXPECT_GE(get_quota_usage(*writer), 1);
  EXPECT_TRUE(commit_frames(writer_, 20));
  EXPECT_LT(get_quota_usage(writer_), 0.8);
  EXPECT_LE(hosts[0].storage.get_used_bytes(), 16 * kMiB);
}

TEST_F(SpaceTest, DiskOfFiveSegmentsLeavesSpaceForSmallTenant) {
  change_options(
      [](Options& options) { options.disk_quota_bytes = kIdleSegmentCount * options.segment_bytes; });
  cluster.object_store->has_outage = true;
  create_log(TimelineId(100));
  SimulatedWriter& large_writer = elect_writer(TimelineId(100));
  write_within_quota(large_writer, 100);
  ASSERT_GE(get_quota_usage(large_writer), 1);

  EXPECT_TRUE(commit_frames(writer_, 1));
  EXPECT_LT(get_quota_usage(writer_), 0.8);
}

TEST_F(SpaceTest, FullDiskAllowsElectionsAndTrimmingAndResumesUnattended) {
  cluster.object_store->has_outage = true;
  for (SimulatedHost& host : hosts) host.storage.capacity_bytes = 3 * kMiB;
  EXPECT_FALSE(commit_frames(writer_, 1000, 20000));
  EXPECT_GE(get_quota_usage(writer_), 1);
  writer_.stop();
  hosts[0].start();
  cluster.run_for(60s);
  SimulatedWriter& writer = elect_writer();
  EXPECT_TRUE(has_committed_wal(0, writer));

  cluster.object_store->has_outage = false;
  EXPECT_TRUE(commit_frames(writer, 1000, 20000));
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_OK(hosts[index].fatal_error);
    EXPECT_TRUE(has_committed_wal(index, writer));
  }
}

TEST_F(SpaceTest, RejectedWritersLeaveSpaceForTermStartsAndReads) {
  change_options([](Options& options) { options.disk_quota_bytes = 16 * kMiB; });
  cluster.object_store->has_outage = true;
  create_log(TimelineId(100));
  write_within_quota(elect_writer(TimelineId(100)), 1000);
  // Each small frame takes a whole block, which its quota does not count.
  while (get_quota_usage(writer_) < 1) ASSERT_TRUE(commit_frames(writer_, 1, 50));
  cluster.has_control_plane_outage = true;
  cluster.run_for(600s);
  writer_.stop();
  EXPECT_TRUE(commit_frames(elect_writer(), 50, 200));
}

TEST_F(SpaceTest, CompactionReclaimsPaddingOfTermStartsAndThenStops) {
  change_options([](Options& options) { options.disk_quota_bytes = 16 * kMiB; });
  cluster.object_store->has_outage = true;
  create_log(TimelineId(100));
  SimulatedWriter& large_writer = elect_writer(TimelineId(100));
  write_within_quota(large_writer, 1000);
  while (get_quota_usage(writer_) < 1) ASSERT_TRUE(commit_frames(writer_, 1, 50));
  SimulatedWriter* writer = &writer_;
  // These take several times the 1 MB that is left for them.
  for (int term_count = 0; term_count < 300; ++term_count) {
    writer->stop();
    cluster.run_for(200ms);
    writer = &elect_writer();
    ASSERT_TRUE(commit_frames(*writer, 1, 50)) << term_count;
  }
  cluster.run_for(60s);
  const uint64_t written_bytes = hosts[0].get_keeper().get_statistics().journal.written_bytes;
  cluster.run_for(10s);
  EXPECT_LT(hosts[0].get_keeper().get_statistics().journal.written_bytes, written_bytes + kMiB);
  hosts[0].start();
  EXPECT_FALSE(hosts[0]
                   .get_keeper()
                   .find_log(TimelineId(100))
                   ->index.find_gap({kStartLsn, large_writer.get_proposer().get_commit_lsn()}));
  ASSERT_TRUE(wait_until_active(0));
  EXPECT_TRUE(has_committed_wal(0, *writer));
}

TEST_F(SpaceTest, FullJournalResumesAfterMarkersAndElections) {
  cluster.object_store->has_outage = true;
  for (SimulatedHost& host : hosts) host.storage.capacity_bytes = 3 * kMiB;
  ASSERT_FALSE(commit_frames(writer_, 1000, 20000));
  writer_.stop();
  cluster.has_control_plane_outage = true;
  cluster.run_for(120s);
  for (uint64_t term = 2; term < 200; ++term) {
    for (size_t index = 0; index < 3; ++index)
      ASSERT_OK(cluster.call(index, &Keeper::handle_vote, make_vote(term, term)));
  }

  cluster.has_control_plane_outage = false;
  cluster.object_store->has_outage = false;
  cluster.run_for(30s);
  EXPECT_TRUE(commit_frames(elect_writer(), 300, 20000));
}

TEST_F(SpaceTest, KeeperWithSmallerDiskRejoinsAfterOutage) {
  change_options([](Options& options) { options.max_blocking_lag_bytes = 8 * kKiB; });
  cluster.object_store->has_outage = true;
  hosts[2].storage.capacity_bytes = 3 * kMiB;
  ASSERT_TRUE(commit_frames(writer_, 300, 20000));
  // Each new term makes keeper 2 poll its peers, and offers it a skip.
  SimulatedWriter* writer = &writer_;
  for (int round = 0; round < 100; ++round) {
    writer->stop();
    writer = &elect_writer();
    ASSERT_TRUE(commit_frames(*writer, 1, 20000));
    cluster.run_for(300ms);
  }

  cluster.object_store->has_outage = false;
  cluster.run_for(30s);
  hosts[0].kill();
  EXPECT_TRUE(commit_frames(*writer, 20, 20000));
}

TEST_F(SpaceTest, JournalDoesNotGrowIntoHeadroom) {
  change_options([](Options& options) { options.disk_headroom_bytes = 100 * kMiB; });
  for (SimulatedHost& host : hosts) host.storage.capacity_bytes = 64 * kMiB;
  cluster.run_for(1s);
  cluster.object_store->has_outage = true;
  write_within_quota(writer_, 500);
  EXPECT_GE(get_quota_usage(writer_), 1);
  EXPECT_EQ(hosts[0].storage.segments.size(), kIdleSegmentCount);
}

TEST_F(SpaceTest, RestartedKeeperRetainsWalUntilEveryShardHasReported) {
  cluster.catalog[kTimeline].add_shards();
  change_options([](Options& options) { options.reader_retention_bytes = 8 * kMiB; });
  const auto report_shard = [&](uint32_t index) {
    proto::ReaderProgress progress;
    progress.set_timeline(kTimeline.value);
    progress.mutable_shard()->set_index(index);
    progress.mutable_shard()->set_count(2);
    progress.set_applied_lsn(writer_.get_proposer().get_commit_lsn().value);
    hosts[0].get_keeper().handle_reader_progress(progress);
    cluster.run_for(1s);
  };
  write_within_quota(writer_, 80);
  cluster.run_for(30s);
  ASSERT_EQ(get_uploaded_bytes(0), get_committed_bytes());
  report_shard(0);
  EXPECT_OK(read_wal(0, kStartLsn, true));
  report_shard(1);
  EXPECT_EQ(read_wal(0, kStartLsn, true).status().code(), StatusCode::kOutOfRange);
}

TEST_F(SpaceTest, RestartedKeeperRetainsWalUntilEveryPageServerHasReported) {
  cluster.catalog[kTimeline].add_shards()->add_pageservers("other");
  change_options([](Options& options) { options.reader_retention_bytes = 8 * kMiB; });
  write_within_quota(writer_, 80);
  report_restart_lsn(writer_.get_proposer().get_commit_lsn());
  cluster.run_for(30s);
  ASSERT_EQ(get_uploaded_bytes(0), get_committed_bytes());
  EXPECT_OK(read_wal(0, kStartLsn, true));
}

TEST_F(SpaceTest, RestartedKeeperRetainsWalForReplicasUntilTheirReportsWouldHaveExpired) {
  cluster.catalog[kTimeline].add_replica_agents("agent-1");
  change_options([](Options& options) { options.reader_retention_bytes = 8 * kMiB; });
  write_within_quota(writer_, 80);
  for (const bool is_expired : {false, true}) {
    cluster.run_for(31s);
    report_restart_lsn(writer_.get_proposer().get_commit_lsn());
    cluster.run_for(1s);
    EXPECT_EQ(read_wal(0, kStartLsn, true).ok(), !is_expired);
  }
}

TEST_F(SpaceTest, KeeperIsUnhealthyWhileItsJournalIsBlocked) {
  hosts[0].sync_latency = 20s;
  ASSERT_TRUE(commit_frames(writer_, 1));
  EXPECT_OK(hosts[0].get_keeper().check_health());
  cluster.run_for(11s);
  EXPECT_FALSE(hosts[0].get_keeper().check_health().ok());
  hosts[0].sync_latency = 200us;
  cluster.run_for(60s);
  EXPECT_OK(hosts[0].get_keeper().check_health());
}

TEST_F(SpaceTest, TricklingLogUploadsLessThanOncePerMinuteAndPromptlyWhenSuspended) {
  for (int second = 0; second < 900; ++second) {
    ASSERT_TRUE(commit_frames(writer_, 1, 200));
    cluster.run_for(1s);
  }
  const log_client::WalArchive archive(cluster.object_store, kTimeline);
  EXPECT_LE(archive.list_segments(Lsn()).value().size(), 15);
  writer_.set_phase(proto::Writer::SUSPENDED);
  cluster.run_for(6s);
  EXPECT_EQ(archive.find_contiguous_end(kStartLsn).value(), writer_.get_proposer().get_commit_lsn());
}

TEST_F(SpaceTest, ThousandsOfIdleLogsRestartQuicklyAndCauseOnlyHeartbeats) {
  writer_.set_phase(proto::Writer::SUSPENDED);
  cluster.run_for(10ms);
  writer_.stop();
  for (uint64_t timeline = 100; timeline < 3100; ++timeline) create_log(TimelineId(timeline));
  hosts[0].start();
  ASSERT_TRUE(cluster.run_until([&] { return !hosts[0].get_keeper().is_recovering(); }, 1s));
  cluster.run_for(60s);
  const uint64_t message_count = hosts[0].sent_message_count;
  const uint64_t sync_count = hosts[0].storage.sync_count;
  cluster.run_for(600s);
  // Each second has one batch, whose marker goes to etcd, and two heartbeats per peer. Those batches also use
  // up segments.
  EXPECT_LE(hosts[0].sent_message_count, message_count + 5 * uint64_t{700});
  EXPECT_LE(hosts[0].storage.sync_count, sync_count + 700);
  EXPECT_EQ(hosts[0].get_keeper().get_statistics().log_count, 3001);
}

}  // namespace
}  // namespace baton::keeper
