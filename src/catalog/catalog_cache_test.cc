// Runs against real etcd members on a loopback address of their own.
#include "catalog/catalog_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "common/process.h"
#include "common/testing.h"

namespace baton::catalog {
namespace {

using testing::ElementsAre;

constexpr int kFirstPort = 18900;

bool wait_until(const std::function<bool()>& condition) {
  for (const TimePoint deadline = Clock::now() + 60s; Clock::now() < deadline;
       std::this_thread::sleep_for(10ms)) {
    if (condition()) return true;
  }
  return false;
}

class CatalogCacheTest : public testing::Test {
 protected:
  ~CatalogCacheTest() override {
    cache_.reset();
    kill_members();
  }

  [[nodiscard]] std::string get_url(int port_offset) const {
    return fmt::format("http://{}:{}", host_, kFirstPort + port_offset);
  }

  void start_members(int count) {
    std::vector<std::string> peers;
    peers.reserve(count);
    for (int index = 0; index < count; ++index)
      peers.push_back(fmt::format("{}={}", index, get_url(10 + index)));
    endpoints_.clear();
    for (int index = 0; index < count; ++index) {
      endpoints_.push_back(get_url(index));
      members_.push_back(
          spawn_process(
              {.arguments = {"/usr/bin/etcd", fmt::format("--name={}", index),
                             fmt::format("--data-dir={}/etcd/{}", directory_.get_path().string(), index),
                             "--listen-client-urls=" + get_url(index),
                             "--advertise-client-urls=" + get_url(index),
                             "--listen-peer-urls=" + get_url(10 + index),
                             "--initial-advertise-peer-urls=" + get_url(10 + index),
                             fmt::format("--initial-cluster={}", fmt::join(peers, ","))},
               .environment = std::vector<std::string>(),
               .parent_death_signal = SIGKILL})
              .value());
    }
    etcd_ = std::make_shared<EtcdClient>(endpoints_);
    ASSERT_TRUE(wait_until([&] { return etcd_->get("key").ok(); }));
  }

  void kill_members() {
    for (const Process& member : std::exchange(members_, {})) {
      kill(member.pid, SIGKILL);
      wait_for_exit(member);
    }
  }

  void put_identity() {
    proto::CatalogIdentity identity;
    identity.set_id(7);
    put_record(kIdentityKey, identity);
  }

  void start_cache() {
    cache_.reset();
    cache_.emplace(std::make_shared<EtcdClient>(endpoints_), directory_.get_path() / "cache");
  }

  int64_t put_record(const std::string& key, const google::protobuf::Message& record) {
    StatusOr<int64_t> revision;
    EXPECT_TRUE(wait_until([&] { return (revision = etcd_->put(key, encode_stored_message(record))).ok(); }));
    return revision.value();
  }

  int64_t put_tenant(const std::string& name, uint64_t timeline) {
    proto::TenantRecord tenant;
    tenant.set_name(name);
    tenant.set_timeline(timeline);
    return put_record(get_tenant_key(name), tenant);
  }

  TemporaryDirectory directory_;
  std::string host_ = fmt::format("127.{}.{}.1", generate_random_id() % 254 + 1, generate_random_id() % 256);
  std::vector<Process> members_;
  std::vector<std::string> endpoints_;
  std::shared_ptr<EtcdClient> etcd_;
  std::optional<CatalogCache> cache_;
};

TEST_F(CatalogCacheTest, ConditionalWriteNeedsCurrentRevision) {
  start_members(1);
  const int64_t revision = etcd_->put("key", "first", 0).value();

  EXPECT_EQ(etcd_->put("key", "first", 0).value(), revision);
  EXPECT_EQ(etcd_->put("key", "second", 0).status().code(), StatusCode::kAborted);
  EXPECT_EQ(etcd_->remove("key", revision - 1).code(), StatusCode::kAborted);
  EXPECT_OK(etcd_->remove("key", revision));
  EXPECT_FALSE(etcd_->get("key").value());
}

TEST_F(CatalogCacheTest, KeyCountAtAFutureRevisionIsOutOfRange) {
  start_members(1);
  const int64_t revision = put_tenant("shop", 1);
  EXPECT_TRUE(absl::IsOutOfRange(etcd_->count_keys(kCatalogPrefix, revision + 10).status()));
}

TEST_F(CatalogCacheTest, ConcurrentTenantChangesShareRevisionsAndLoseNoUpdate) {
  constexpr uint64_t kTenantCount = 12;
  constexpr uint64_t kThreadsPerTenant = 2;
  constexpr uint64_t kChangesPerThread = 10;
  start_members(1);
  put_identity();
  int64_t start_revision = 0;
  for (uint64_t index = 0; index < kTenantCount; ++index)
    start_revision = put_tenant(std::to_string(index), index + 1);
  start_cache();
  const auto change_tenant = [&](uint64_t index) {
    // Equal results of two threads would count as one write.
    const auto add_agent = [](std::optional<proto::TenantRecord>& tenant) {
      tenant.value().add_agents(std::to_string(generate_random_id()));
      return OkStatus();
    };
    for (uint64_t count = 0; count < kChangesPerThread; ++count) {
      EXPECT_OK(modify_record<proto::TenantRecord>(*etcd_, get_tenant_key(std::to_string(index)), add_agent)
                    .status());
    }
  };
  etcd_ = std::make_shared<EtcdClient>(endpoints_, /*timeout=*/60s);
  {
    std::vector<std::jthread> threads(kTenantCount * kThreadsPerTenant);
    for (size_t index = 0; index < threads.size(); ++index)
      threads[index] = std::jthread(change_tenant, index % kTenantCount);
  }

  ASSERT_OK(cache_->refresh());
  for (uint64_t index = 0; index < kTenantCount; ++index) {
    const TenantPtr tenant = cache_->find_tenant(std::to_string(index));
    EXPECT_EQ(tenant->timeline(), index + 1);
    EXPECT_EQ(tenant->agents_size(), kThreadsPerTenant * kChangesPerThread);
  }
  EXPECT_LT(cache_->get_header().revision() - start_revision,
            kTenantCount * kThreadsPerTenant * kChangesPerThread);
}

TEST_F(CatalogCacheTest, WatchReportsCompactedRevision) {
  start_members(1);
  put_tenant("first", 1);
  ASSERT_OK(etcd_->compact(put_tenant("second", 2)));
  ASSERT_OK(etcd_->compact(1));

  EXPECT_EQ(etcd_->watch_prefix(
                     kCatalogPrefix, 1, [](const auto&) {}, [] { return false; })
                .code(),
            StatusCode::kOutOfRange);
}

TEST_F(CatalogCacheTest, WatchFromCompactedRevisionOmitsNoDeletion) {
  start_members(1);
  const int64_t revision = put_tenant("deleted", 1) + 1;
  ASSERT_OK(etcd_->remove(get_tenant_key("deleted")));
  put_tenant("later", 2);
  ASSERT_OK(etcd_->compact(revision));

  std::vector<WatchEvent> events;
  const Status status = etcd_->watch_prefix(
      kCatalogPrefix, revision, [&](std::vector<WatchEvent> batch) { events = std::move(batch); },
      [&] { return !events.empty(); });
  EXPECT_TRUE(absl::IsOutOfRange(status) || std::ranges::any_of(events, &WatchEvent::is_deleted)) << status;
}

TEST_F(CatalogCacheTest, LaggingWatchOmitsNoDeletionAtCompactedRevision) {
  start_members(1);
  put_identity();
  put_tenant("deleted", 1);
  start_cache();
  ASSERT_TRUE(wait_until([&] { return cache_->is_current(); }));
  std::atomic<bool> is_blocked = true;
  cache_->add_node_listener([&](const NodePtr&) { is_blocked.wait(true); });
  {
    const absl::Cleanup unblock_watch = [&] {
      is_blocked = false;
      is_blocked.notify_all();
    };
    // Once its buffers are full, etcd suspends the watch, and later resumes it from the next revision.
    proto::NodeRecord record;
    record.mutable_node()->set_id("keeper");
    record.mutable_node()->set_zone(std::string(64 * kKiB, 'z'));
    http::Client client;
    const auto is_watch_suspended = [&] {
      const auto response = client.send({.url = get_url(0) + "/metrics"});
      return response.ok() && absl::StrContains(response->body, "\netcd_debugging_mvcc_slow_watcher_total 1");
    };
    ASSERT_TRUE(wait_until([&] { return !is_watch_suspended(); }));
    for (int write_count = 0; write_count < 3000 && !is_watch_suspended(); ++write_count)
      put_record(get_node_key("keeper"), record);
    ASSERT_OK(etcd_->remove(get_tenant_key("deleted")));
    ASSERT_OK(etcd_->compact(etcd_->get(kLastChangeKey).value()->revision));
    put_tenant("later", 2);
  }

  EXPECT_TRUE(wait_until([&] { return cache_->find_tenant("later") && !cache_->find_tenant("deleted"); }));
  cache_.reset();
}

TEST_F(CatalogCacheTest, ConflictAfterFailedAttemptHasUnknownOutcome) {
  start_members(1);
  ASSERT_OK(etcd_->put("key", "later").status());
  EtcdClient client({get_url(5), get_url(0)});

  EXPECT_EQ(client.put("key", "earlier", 0).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(client.put("key", "earlier", 0).status().code(), StatusCode::kAborted);
}

TEST_F(CatalogCacheTest, GuardedWriteNeedsCurrentRevisionOfGuard) {
  start_members(1);
  const int64_t revision = etcd_->put("guard", "").value();

  EXPECT_EQ(etcd_->put("key", "", 0, KeyValue{.key = "guard", .revision = revision - 1}).status().code(),
            StatusCode::kAborted);
  EXPECT_OK(etcd_->put("key", "", 0, KeyValue{.key = "guard", .revision = revision}).status());
}

TEST_F(CatalogCacheTest, RefreshSeesEveryEarlierChange) {
  start_members(1);
  put_identity();
  start_cache();
  for (uint64_t timeline = 1; timeline <= 30; ++timeline) {
    put_tenant(std::to_string(timeline), timeline);
    if (timeline % 2 == 0) ASSERT_OK(etcd_->remove(get_tenant_key(std::to_string(timeline - 1))));

    ASSERT_OK(cache_->refresh());

    ASSERT_TRUE(cache_->find_tenant(TimelineId(timeline)));
    ASSERT_EQ(cache_->list_tenants().size(), (timeline + 1) / 2);
  }
}

TEST_F(CatalogCacheTest, StartsFromFileAndReportsChangesMissedBeforeCompaction) {
  start_members(1);
  put_identity();
  put_tenant("recreated", 1);
  put_tenant("unchanged", 2);
  start_cache();
  ASSERT_OK(cache_->refresh());
  cache_.reset();
  ASSERT_OK(etcd_->compact(put_tenant("recreated", 3)));
  kill_members();

  start_cache();
  std::vector<std::string> changes;
  cache_->add_tenant_listener([&](const TenantPtr& previous, const TenantPtr& current) {
    changes.push_back(
        fmt::format("{}>{}", previous ? previous->timeline() : 0, current ? current->timeline() : 0));
  });
  start_members(1);
  ASSERT_TRUE(wait_until([&] { return cache_->find_tenant(TimelineId(3)) != nullptr; }));
  cache_.reset();

  EXPECT_THAT(changes, ElementsAre("0>1", "0>2", "1>0", "0>3"));
}

TEST_F(CatalogCacheTest, LeavesFrozenMember) {
  start_members(3);
  put_identity();
  start_cache();
  put_tenant("first", 1);
  ASSERT_TRUE(wait_until([&] { return cache_->find_tenant("first") != nullptr; }));

  kill(members_[0].pid, SIGSTOP);
  put_tenant("second", 2);

  EXPECT_TRUE(wait_until([&] { return cache_->find_tenant("second") != nullptr; }));
}

TEST_F(CatalogCacheTest, IgnoresTenantsWithoutIdentity) {
  start_members(1);
  put_tenant("main", 1);
  start_cache();

  EXPECT_EQ(cache_->refresh().code(), StatusCode::kFailedPrecondition);
  EXPECT_FALSE(cache_->is_loaded());
}

TEST_F(CatalogCacheTest, RejectsOlderEtcdThatTheSameWriterHasChangedAndCompacted) {
  const std::filesystem::path etcd_directory = directory_.get_path() / "etcd";
  start_members(1);
  const std::shared_ptr<EtcdClient> writer = etcd_;
  put_identity();
  put_tenant("main", 1);
  std::filesystem::copy(etcd_directory, directory_.get_path() / "copy",
                        std::filesystem::copy_options::recursive);
  const int64_t late_revision = put_tenant("late", 2);
  start_cache();
  ASSERT_OK(cache_->refresh());
  cache_.reset();

  kill_members();
  ASSERT_OK(remove_tree(etcd_directory));
  std::filesystem::rename(directory_.get_path() / "copy", etcd_directory);
  start_members(1);
  etcd_ = writer;
  while (put_tenant("main", 1) <= late_revision) {
  }
  ASSERT_OK(etcd_->compact(put_tenant("main", 1)));
  start_cache();

  EXPECT_EQ(cache_->refresh().code(), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(cache_->find_tenant("late"));
}

TEST_F(CatalogCacheTest, LostEtcdDataIsNoDeletion) {
  start_members(1);
  put_identity();
  put_tenant("main", 1);
  start_cache();
  ASSERT_OK(cache_->refresh());

  kill_members();
  ASSERT_OK(remove_tree(directory_.get_path() / "etcd"));
  start_members(1);

  EXPECT_EQ(cache_->refresh().code(), StatusCode::kFailedPrecondition);
  EXPECT_TRUE(cache_->find_tenant("main"));
}

TEST_F(CatalogCacheTest, RangeOfSeveralPagesIsReadAtOneRevision) {
  start_members(1);
  constexpr int kWriterCount = 25;
  constexpr int kKeyCount = 2000;
  std::vector<std::jthread> writers(kWriterCount);
  for (int first_index = 0; first_index < kWriterCount; ++first_index) {
    writers[first_index] = std::jthread([this, first_index] {
      for (int index = first_index; index < kKeyCount; index += kWriterCount)
        EXPECT_TRUE(wait_until([&] { return etcd_->put(fmt::format("/range/{:04}", index), "").ok(); }));
    });
  }
  writers.clear();
  const std::jthread updater([&](const std::stop_token& token) {
    while (!token.stop_requested()) etcd_->put("/range/1999", "").IgnoreError();
  });

  StatusOr<KeyRange> range;
  ASSERT_TRUE(wait_until([&] { return (range = etcd_->get_prefix("/range/")).ok(); }));

  ASSERT_EQ(range->entries.size(), kKeyCount);
  for (int index = 0; index < kKeyCount; ++index)
    ASSERT_EQ(range->entries[index].key, fmt::format("/range/{:04}", index));
  EXPECT_LE(range->entries.back().revision, range->revision);
}

}  // namespace
}  // namespace baton::catalog
