#include <fcntl.h>
#include <sys/stat.h>

#include <random>

#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {
namespace {

class LayerStoreTest : public ShardTest {
 protected:
  static void damage_files(const TestNode& node) {
    for (const auto& path : node.list_files()) {
      const FileDescriptor file = get_value(open_file(path, O_WRONLY));
      for (uint64_t offset = 100; offset < file_size(path); offset += 1000)
        ASSERT_OK(write_at(file.get(), "damage", offset));
    }
  }
};

TEST_F(LayerStoreTest, DamagedLocalFileIsAMiss) {
  write_run(20);
  damage_files(node_);

  EXPECT_TRUE(is_miss(shard_.read_digest(make_page_key(0), shard_.lsn, IoMode::kLocal).status()));
  shard_.expect_all_pages(shard_.lsn);
  bucket_->has_outage = true;
  shard_.expect_all_pages(shard_.lsn);
}

TEST_F(LayerStoreTest, RecordsThatFillAPageShareOneBlock) {
  constexpr uint32_t kPageCount = 200;
  const std::string record(200, 'r');
  std::mt19937 random(1);
  RunWriter writer(node_.cache, UINT64_MAX, [](const LayerPtr& layer) { return layer; });
  for (uint32_t block = 0; block < kPageCount; ++block) {
    for (uint64_t lsn = 20 + random() % 30; lsn > 0; --lsn) {
      const VersionKind kind = lsn == 1 ? VersionKind::kInitialRecord : VersionKind::kRecord;
      ASSERT_OK(writer.add_version(make_page_key(block), {Lsn(lsn), kind, record}));
    }
  }
  const RunPtr run = get_value(writer.finish({}));

  const IndexPtr index = get_value(node_.layers.get_index(*run->layers.front(), IoMode::kLocal));
  for (uint32_t block = 0; block < kPageCount; ++block) {
    const PageKey key = make_page_key(block);
    EXPECT_EQ(index->find_block(key, Lsn(UINT64_MAX)), index->find_block(key, Lsn(1))) << block;
  }
  EXPECT_GE(index->get_block_count(), kPageCount * 9 / 10);
}

TEST_F(LayerStoreTest, CompactionReadsAroundDamagedLocalFiles) {
  write_run(20);
  write_run(20);
  damage_files(node_);

  shard_.compact(false);

  shard_.expect_all_pages(shard_.lsn);
}

TEST_F(LayerStoreTest, DamagedLocalOnlyFileIsReportedAndNotUploaded) {
  write_all_pages(shard_, 20);
  shard_.seal();
  damage_files(node_);

  EXPECT_TRUE(is_local_layer_lost(shard_.read_digest(make_page_key(0), shard_.lsn).status()));
  EXPECT_TRUE(is_local_layer_lost(shard_.flush()));
  EXPECT_THAT(list_objects(to_string(kKey) + "/layer-"), testing::IsEmpty());
}

TEST_F(LayerStoreTest, ReadErrorDuringAnUploadReportsTheLayerAsLost) {
  write_all_pages(shard_, 20);
  shard_.seal();
  const Layer& layer = *shard_.layers.get_local_runs().front()->layers.front();
  // Reads of a write-only descriptor fail, and the file keeps its size.
  const auto path = node_.directory.get_path() / fmt::format("{:016x}", layer.info.id());
  const FileDescriptor unreadable_file = get_value(open_file(path, O_WRONLY));
  ASSERT_GE(::dup2(unreadable_file.get(), get_value(node_.cache.open_descriptor(*layer.file))->get()), 0);

  EXPECT_TRUE(is_local_layer_lost(shard_.flush()));
}

TEST_F(LayerStoreTest, DamagedObjectGivesAnErrorOrTheRightPage) {
  write_run(20);
  const std::string key = list_objects(to_string(kKey) + "/layer-").front();
  const std::string content = get_value(bucket_->get(key)).content;

  for (size_t offset = 0; offset < content.size();
       offset += std::min<size_t>(4999, content.size() - offset - 1) + 1) {
    std::string damaged_content = content;
    damaged_content[offset] ^= 1;
    ASSERT_OK(bucket_->put(key, damaged_content));
    TestNode node(bucket_);
    TestShard shard(node, kKey);
    int error_count = 0;
    for (const auto& [page, digests] : shard_.history) {
      const StatusOr<uint64_t> digest = shard.read_digest(page, shard_.lsn);
      error_count += static_cast<int>(absl::IsDataLoss(digest.status()));
      ASSERT_TRUE(absl::IsDataLoss(digest.status()) || *digest == digests.rbegin()->second);
    }
    EXPECT_GT(error_count, 0) << "offset=" << offset;
  }
}

TEST_F(LayerStoreTest, ObjectOfAnotherLayerIsRejected) {
  write_run(20);
  const auto keys = list_objects(to_string(kKey) + "/layer-");
  for (const std::string& key : keys)
    ASSERT_OK(bucket_->put(key, get_value(bucket_->get(keys.front())).content));
  TestNode node(bucket_);
  TestShard shard(node, kKey);

  EXPECT_TRUE(std::ranges::any_of(shard_.history, [&](const auto& entry) {
    return absl::IsDataLoss(shard.read_digest(entry.first, shard_.lsn).status());
  }));
}

TEST_F(LayerStoreTest, DownloadsIntoAFullCacheEvictOtherFiles) {
  constexpr uint64_t kLimitBytes = 256 * kKiB;
  for (int run = 0; run < 8; ++run) write_run(25);
  ASSERT_GT(node_.cache.get_disk_bytes(), 10 * kLimitBytes);
  TestNode node(bucket_, {.disk_bytes = kLimitBytes});
  TestShard shard(node, kKey);
  shard.history = shard_.history;

  shard.expect_all_pages(shard_.lsn);

  uint64_t file_bytes = 0;
  for (const auto& path : node.list_files()) {
    struct stat attributes{};
    ASSERT_EQ(::stat(path.c_str(), &attributes), 0);
    file_bytes += attributes.st_blocks * S_BLKSIZE;
  }
  EXPECT_LE(file_bytes, kLimitBytes + 16 * kKiB);
}

/// One layer of 8 MB, in which each page has about one block.
class LargeLayerTest : public ShardTest {
 protected:
  static constexpr uint32_t kPageCount = 1000;

  LargeLayerTest() {
    node_.storage.max_layer_bytes = 64 * kMiB;
    shard_.set_size(kPageCount);
    for (uint32_t block = 0; block < kPageCount; ++block) shard_.write_page(make_page_key(block), 120);
    BATON_CHECK(shard_.flush().ok());
  }
};

TEST_F(LargeLayerTest, ScanEvictsTheColdRangesOfAFileAndKeepsTheHotOnes) {
  constexpr uint64_t kLimitBytes = 2 * kMiB;
  TestNode node(bucket_, {.disk_bytes = kLimitBytes});
  TestShard shard(node, kKey);

  for (uint32_t block = 0; block < kPageCount; ++block) {
    for (const uint32_t hot_block : {5, 500, 900})
      ASSERT_OK(shard.read_digest(make_page_key(hot_block), shard.lsn,
                                  block == 0 ? IoMode::kRemote : IoMode::kLocal));
    for (const uint32_t cold_block : {block, (block + 10) % kPageCount})
      ASSERT_OK(shard.read_digest(make_page_key(cold_block), shard.lsn));
    ASSERT_LE(node.cache.get_disk_bytes(), kLimitBytes + 64 * kKiB);
  }
}

TEST_F(LargeLayerTest, FullCacheStoresARangeAtItsSecondDownload) {
  TestNode node(bucket_, {.disk_bytes = 256 * kKiB});
  TestShard shard(node, kKey);
  const Layer& layer = *shard.layers.get_remote_runs().back()->layers.back();
  const LayerRange range = get_value(node.layers.get_index(layer, IoMode::kRemote))->get_block_range(7);

  for (const bool is_cached : {false, true}) {
    ASSERT_OK(node.layers.read_range(layer, range, IoMode::kRemote));
    EXPECT_EQ(node.layers.read_range(layer, range, IoMode::kLocal).ok(), is_cached);
  }
}

TEST_F(LargeLayerTest, ReadsUseASummaryOfAnIndexThatExceedsItsCache) {
  TestNode node(bucket_, {.index_bytes = 4 * kKiB});
  TestShard shard(node, kKey);
  shard.history = shard_.history;
  ASSERT_OK(shard.read_digest(make_page_key(0), shard.lsn));
  node.cache.sweep();

  shard.expect_all_pages(shard.lsn);
  std::mt19937_64 random(1);
  for (int count = 0; count < 2000; ++count) {
    const PageKey page = make_page_key(random() % kPageCount);
    const Lsn lsn(shard.lsn.value - random() % (shard.lsn.value / 2));
    ASSERT_EQ(get_value(shard.read_digest(page, lsn)), shard.get_expected_digest(page, lsn));
  }

  const IndexPtr index = node.cache.find_index(*shard.layers.get_remote_runs().back()->layers.back()->file);
  EXPECT_TRUE(index && index->is_summary());
}

TEST(DiskCacheTest, OwnedFilesDisplaceTheUnreadRangesOfFollowedFiles) {
  const TemporaryDirectory directory;
  DiskCache cache(directory.get_path(), {.disk_bytes = 20 * kMiB});
  std::vector<FilePtr> files;
  const auto write_files = [&](size_t file_count, FileUse use) {
    for (size_t index = 0; index < file_count; ++index) {
      files.push_back(cache.get_file(files.size() + 1));
      files.back()->set_use(1, use);
      ASSERT_OK(cache.write(*files.back(), std::string(kMiB, 'x'), 0));
    }
    cache.sweep();
  };
  write_files(8, FileUse::kCurrent);
  write_files(11, FileUse::kFollowed);
  const FilePtr hot_file = files[8];
  hot_file->record_hit(0, kPageSize);
  EXPECT_FALSE(cache.has_room(kMiB));
  EXPECT_TRUE(cache.has_room(kMiB, /*is_owner=*/true));

  write_files(9, FileUse::kCurrent);

  for (size_t index = 0; index < files.size(); ++index)
    EXPECT_TRUE((index >= 8 && index < 19) || files[index]->get_contiguous_bytes() == kMiB) << index;
  EXPECT_GE(hot_file->get_contiguous_bytes(), kPageSize);
  EXPECT_LT(hot_file->get_disk_bytes(), kMiB);
}

TEST_F(LayerStoreTest, DownloadCompletesAFileWhoseBlocksAddUpToItsSize) {
  write_run(20);
  const auto get_size_bytes = [](const LayerPtr& layer) { return layer->info.size_bytes(); };
  const proto::LayerInfo info =
      std::ranges::max(shard_.layers.get_remote_runs().back()->layers, {}, get_size_bytes)->info;
  ASSERT_GT(info.size_bytes(), 8 * kKiB);
  for (const uint64_t offset : {uint64_t{500}, 4 * kKiB}) {
    TestNode node(bucket_);
    const Layer layer{info, node.cache.get_file(info.id())};
    const auto download_end = [&] {
      return node.layers.download_range(layer, offset, info.size_bytes() - offset, WriteMode::kOnDemand);
    };
    ASSERT_OK(download_end());
    // An extent tree adds such a block too.
    const DescriptorPtr descriptor = get_value(node.cache.open_descriptor(*layer.file));
    ASSERT_EQ(::fallocate(descriptor->get(), FALLOC_FL_KEEP_SIZE, 2 * info.size_bytes(), 4 * kKiB), 0);
    ASSERT_OK(download_end());

    ASSERT_OK(node.layers.download(layer, WriteMode::kOnDemand));

    std::string content(info.size_bytes(), '\0');
    ASSERT_OK(node.layers.read_local(layer, 0, content, IoMode::kLocal));
    EXPECT_TRUE(content == get_value(bucket_->get(info.object_key())).content) << "offset=" << offset;
    EXPECT_TRUE(LayerStore::is_downloaded(layer));
  }
}

TEST_F(LayerStoreTest, ReadsSucceedWhenTheCacheCannotBeWritten) {
  write_run(20);
  TestNode node(bucket_);
  TestShard shard(node, kKey);
  shard.history = shard_.history;
  ASSERT_OK(remove_tree(node.directory.get_path()));

  shard.expect_all_pages(shard_.lsn);
}

TEST_F(LayerStoreTest, FilesThatAreNotUploadedAreNeverEvicted) {
  TestNode node(bucket_, {.disk_bytes = 64 * kKiB});
  TestShard shard(node, {TimelineId(0xb), {}});
  shard.set_size(kBlockCount);
  write_all_pages(shard, 30);
  shard.seal();
  node.cache.sweep();

  shard.expect_all_pages(shard.lsn);
  ASSERT_OK(shard.flush());
  node.cache.sweep();
  EXPECT_LE(node.cache.get_disk_bytes(), 64 * kKiB);
}

TEST_F(LayerStoreTest, RestartKeepsReferencedFilesAndRemovesTheRest) {
  write_run(20);
  const auto files = node_.list_files();
  ASSERT_GT(files.size(), 1);
  const uint64_t kept_id = shard_.layers.get_remote_runs().back()->layers.front()->info.id();
  DiskCache cache(node_.directory.get_path(), {});

  ASSERT_OK(cache.load({kept_id}));

  EXPECT_EQ(node_.list_files().size(), 1);
  EXPECT_GT(cache.get_file(kept_id)->get_disk_bytes(), 0);
}

TEST_F(LayerStoreTest, DetachedShardHoldsNoDescriptor) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto initial_count = count_descriptors();
  {
    TestShard shard(node_, {TimelineId(0xb), {}});
    write_all_pages(shard, 20);
    ASSERT_OK(shard.flush());
    ASSERT_GT(count_descriptors(), initial_count);
  }

  node_.cache.sweep();

  EXPECT_EQ(count_descriptors(), initial_count);
  EXPECT_THAT(node_.list_files(), testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace baton::pageserver
