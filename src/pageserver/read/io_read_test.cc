#include <fcntl.h>

#include <random>
#include <thread>

#include "pageserver/context.h"
#include "pageserver/testing/test_shard.h"

namespace baton::pageserver {
namespace {

/// The parameter is the size of the disk cache.
class IoReadTest : public ShardTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kBatchPageCount = 8;

  /// Removes the files from the kernel's page cache, after damaging some.
  void invalidate_files() {
    for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path() / "layers")) {
      const FileDescriptor file = get_value(open_file(entry.path(), O_WRONLY));
      if (random_() % 4 == 0) ASSERT_OK(write_at(file.get(), "damage", random_() % entry.file_size()));
      ::fdatasync(file.get());
      ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  Task<Status> compare_batch(Context* context, ViewPtr view) {
    std::vector<PageKey> keys;
    const uint32_t stride = 1 + random_() % 3;
    for (uint32_t block = random_() % kBlockCount; keys.size() < kBatchPageCount; block += stride)
      keys.push_back(make_page_key(block % kBlockCount));
    const Lsn lsn = TestShard::kStartLsn + 8 + random_() % (shard_.lsn - TestShard::kStartLsn - 8);
    std::string pages(keys.size() * kPageSize, 'x');
    const auto read = [&](ViewReader& reader) { return reader.read_pages(keys, lsn, pages.data()); };
    ViewReader reader(context->storage, *view, IoMode::kNonBlocking);
    if (!read(reader).ok())
      CO_RETURN_IF_ERROR(co_await read_with_io(context, view, read, reader.take_missing_ranges()));
    for (size_t index = 0; index < keys.size(); ++index)
      EXPECT_EQ(load_value<uint64_t>(&pages[index * kPageSize]),
                shard_.get_expected_digest(keys[index], lsn));
    co_return OkStatus();
  }

  TemporaryDirectory directory_;
  std::mt19937_64 random_{1};
};

TEST_P(IoReadTest, ConcurrentBatchesFromDiskAndObjectStorageMatchTheModel) {
  for (int run = 0; run < 6; ++run) write_run(10);
  const Options options{.cache_bytes = GetParam(),
                        .page_cache_bytes = 512 * kKiB,
                        .index_cache_bytes = 2 * kKiB,
                        .serving_thread_count = 1,
                        .ingest_thread_count = 1,
                        .compaction_thread_count = 1};
  Context context(options, directory_.get_path(), bucket_, std::make_unique<DigestRedo>());
  ASSERT_OK(context.cache.load({}));
  const auto view = std::make_shared<View>(
      View{kKey.timeline, kKey.shard, decode_runs(shard_.stored.manifest.runs(), context.cache)});

  // A thread's ring belongs to the first event loop that it runs.
  std::jthread([&] {
    asio::io_context loop;
    // The largest count overflows the ring.
    for (const size_t batch_count : {1, 20, 1, 300, 5, 5}) {
      std::vector<Task<Status>> batches;
      while (batches.size() < batch_count) batches.push_back(compare_batch(&context, view));
      for (const Status& status : run_until_complete(loop, await_all(std::move(batches)))) ASSERT_OK(status);
      context.cache.sweep();
      invalidate_files();
    }
  }).join();
}

INSTANTIATE_TEST_SUITE_P(CacheSizes, IoReadTest, testing::Values(4 * kKiB, 256 * kKiB, kGiB));

}  // namespace
}  // namespace baton::pageserver
