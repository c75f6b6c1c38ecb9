// Tests the S3 client against the blob service, over a loopback socket.
#include "blob/s3_api.h"

#include <thread>

#include "common/testing.h"
#include "http/url.h"
#include "object_store/object_store.h"
#include "rpc/server.h"

namespace baton::blob {
namespace {

using object_store::ByteRange;

class S3ApiTest : public testing::Test {
 protected:
  S3ApiTest() { start_server(); }
  ~S3ApiTest() override { event_loop_.stop(); }

  /// Serves the same directory on a new port, as after a restart.
  void start_server() {
    auto listener = rpc::open_listener(event_loop_.get_executor(), "127.0.0.1:0").value();
    options_.endpoint = fmt::format("http://127.0.0.1:{}", listener.local_endpoint().port());
    http::start_server(std::move(listener), kS3Limits,
                       make_s3_handler(Bucket::open(directory_.get_path()).value(),
                                       {"bucket", "access", "secret"}, faults_));
    store_ = object_store::make_s3_store(options_);
  }

  void set_faults(const std::function<void(Faults&)>& modify) {
    Faults faults;
    faults.set_clear(true);
    modify(faults);
    ASSERT_OK(faults_->update_faults(faults));
  }

  [[nodiscard]] std::filesystem::path get_object_path(const std::string& key) const {
    return directory_.get_path() / "objects" / (http::encode_percent(key) + ".object");
  }

  void set_retry_timeout(Duration timeout) {
    options_.retry_timeout = timeout;
    store_ = object_store::make_s3_store(options_);
  }

  TemporaryDirectory directory_;
  asio::thread_pool event_loop_{1};
  std::shared_ptr<FaultSettings> faults_ = std::make_shared<FaultSettings>();
  object_store::S3Options options_{
      .bucket = "bucket", .access_key = "access", .secret_key = "secret", .retry_timeout = 60s};
  std::shared_ptr<object_store::ObjectStore> store_;
};

TEST_F(S3ApiTest, ObjectsSurviveRestart) {
  const std::map<std::string, std::string> objects = {
      {"empty", ""}, {"a/../b c+d%&<é>", "small"}, {"large", generate_random_bytes(3 * kMiB + 1)}};
  for (const auto& [key, content] : objects) ASSERT_OK(store_->put(key, content));

  start_server();

  for (const auto& [key, content] : objects) EXPECT_TRUE(store_->get(key).value().content == content) << key;
  EXPECT_EQ(store_->list("a/").value().at(0).key, "a/../b c+d%&<é>");
  EXPECT_EQ(store_->get("missing").status().code(), StatusCode::kNotFound);
}

TEST_F(S3ApiTest, ReadsMetadataAtFirstUseInsteadOfAtStart) {
  const std::string etag = store_->put_conditionally("key", "old", std::nullopt).value();
  ASSERT_OK(store_->put("removed", "content"));
  const std::string file_content = read_file(get_object_path("key")).value();
  std::filesystem::resize_file(get_object_path("key"), 0);

  start_server();
  ASSERT_OK(write_file_atomically(get_object_path("key"), file_content));

  ASSERT_OK(store_->put_conditionally("key", "new", etag));
  ASSERT_OK(store_->remove({"removed"}));
  EXPECT_EQ(store_->get("key").value().content, "new");
  EXPECT_EQ(store_->list("").value().size(), 1);
}

TEST_F(S3ApiTest, RangeMustLieInsideObject) {
  ASSERT_OK(store_->put("key", "0123456789"));

  EXPECT_EQ(store_->get("key", ByteRange{7, 3}).value().content, "789");
  EXPECT_EQ(store_->get("key", ByteRange{7, 4}).status().code(), StatusCode::kOutOfRange);
  EXPECT_EQ(store_->get("key", ByteRange{10, 1}).status().code(), StatusCode::kOutOfRange);
}

TEST_F(S3ApiTest, ConditionalPutRejectsStaleEtag) {
  EXPECT_EQ(store_->put_conditionally("key", "0", "\"etag\"").status().code(),
            StatusCode::kFailedPrecondition);
  const std::string first_etag = store_->put_conditionally("key", "1", std::nullopt).value();
  ASSERT_OK(store_->put_conditionally("key", "2", first_etag));

  EXPECT_EQ(store_->put_conditionally("key", "3", first_etag).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(store_->put_conditionally("key", "4", std::nullopt).status().code(),
            StatusCode::kFailedPrecondition);
  EXPECT_EQ(store_->get("key").value().content, "2");
}

TEST_F(S3ApiTest, ConcurrentConditionalPutsHaveOneWinner) {
  std::atomic<int> winner_count = 0;
  std::vector<std::jthread> writers;
  writers.reserve(16);
  for (int index = 0; index < 16; ++index) {
    writers.emplace_back([&, index] {
      winner_count += store_->put_conditionally("key", std::to_string(index), std::nullopt).ok();
    });
  }
  writers.clear();

  EXPECT_EQ(winner_count, 1);
}

TEST_F(S3ApiTest, ConditionalPutRecognizesOwnWriteAfterLostResponse) {
  std::optional<std::string> etag;
  for (int sequence = 0; sequence < 20; ++sequence) {
    set_faults([&](Faults& faults) {
      faults.set_lost_response_rate(0.6);
      faults.set_late_write_ms(sequence % 2 * 5);
    });
    const auto result = store_->put_conditionally("manifest", std::to_string(sequence), etag);
    ASSERT_OK(result);
    etag = *result;
  }
  EXPECT_EQ(store_->get("manifest").value().content, "19");
}

TEST_F(S3ApiTest, ListsAndDeletesMoreKeysThanOnePage) {
  std::vector<std::string> keys;
  for (int index = 0; index < 1010; ++index) {
    keys.push_back(fmt::format("prefix/{:04}", index));
    ASSERT_OK(store_->put(keys.back(), "x"));
  }
  ASSERT_OK(store_->put("prefiy", "x"));

  EXPECT_EQ(store_->list("prefix/").value().size(), keys.size());
  EXPECT_EQ(store_->list("prefix/", keys[4], 1003).value().back().key, keys[1007]);
  ASSERT_OK(store_->remove(keys));
  EXPECT_EQ(store_->list("").value().size(), 1);
}

TEST_F(S3ApiTest, PacedPutRespectsItsRate) {
  const std::string content(4 * kMiB, 'x');
  const TimePoint start_time = Clock::now();
  ASSERT_OK(store_->put_paced("paced", content, 16 * kMiB));
  EXPECT_GE(Clock::now() - start_time, 200ms);
  EXPECT_TRUE(store_->get("paced").value().content == content);
}

TEST_F(S3ApiTest, InjectedErrorsChangeNoResult) {
  set_faults([](Faults& faults) { faults.set_error_rate(0.15); });
  std::vector<std::string> keys;
  for (int index = 0; index < 40; ++index) {
    keys.push_back(std::to_string(index));
    const std::string content = generate_random_bytes(1000);
    ASSERT_OK(store_->put_conditionally(keys.back(), content, std::nullopt));
    ASSERT_EQ(store_->get(keys.back()).value().content, content);
    ASSERT_EQ(store_->list("").value().size(), keys.size());
  }
  ASSERT_OK(store_->remove(keys));
  EXPECT_THAT(store_->list("").value(), testing::IsEmpty());
}

TEST_F(S3ApiTest, HedgedReadBypassesDelayedRequest) {
  std::atomic<int> request_count = 0;
  std::atomic<bool> is_answered = false;
  auto listener = rpc::open_listener(event_loop_.get_executor(), "127.0.0.1:0").value();
  options_.endpoint = fmt::format("http://127.0.0.1:{}", listener.local_endpoint().port());
  http::start_server(std::move(listener), {}, [&](http::Exchange& exchange) {
    if (++request_count > 1) return exchange.send_response({.body = "hedged"});
    is_answered.wait(false);
    ++request_count;
    request_count.notify_all();
  });
  set_retry_timeout(0s);

  EXPECT_EQ(store_->get("key").value().content, "hedged");
  is_answered = true;
  is_answered.notify_all();
  request_count.wait(2);
}

TEST_F(S3ApiTest, PutWithStatus200IsStoredOnlyWithEtagAndNoError) {
  for (const http::Response& response :
       {http::Response{}, http::Response{.body = "<Error><Code>InternalError</Code></Error>"},
        http::Response{.headers = {{"etag", "\"1\""}}, .body = "<Error><Code>SlowDown</Code></Error>"}}) {
    auto listener = rpc::open_listener(event_loop_.get_executor(), "127.0.0.1:0").value();
    options_.endpoint = fmt::format("http://127.0.0.1:{}", listener.local_endpoint().port());
    http::start_server(std::move(listener), {},
                       [response](http::Exchange& exchange) { exchange.send_response(response); });
    set_retry_timeout(0s);

    EXPECT_THAT(std::string(store_->put("key", "").message()), testing::HasSubstr("HTTP 200"));
    EXPECT_EQ(store_->put_conditionally("key", "", std::nullopt).status().code(), StatusCode::kUnavailable);
  }
}

TEST_F(S3ApiTest, TemporaryReadErrorFailsNoPrecondition) {
  const std::string etag = store_->put_conditionally("key", "old", std::nullopt).value();
  start_server();
  set_retry_timeout(0s);
  const std::filesystem::path saved_path = directory_.get_path() / "saved";
  std::filesystem::rename(get_object_path("key"), saved_path);
  std::filesystem::create_symlink(get_object_path("key"), get_object_path("key"));

  EXPECT_EQ(store_->put_conditionally("key", "new", etag).status().code(), StatusCode::kUnavailable);
  EXPECT_THAT(std::string(store_->put_conditionally("key", "new", etag).status().message()),
              testing::HasSubstr("PUT"));
  EXPECT_EQ(store_->list("").status().code(), StatusCode::kUnavailable);

  std::filesystem::rename(saved_path, get_object_path("key"));
  EXPECT_OK(store_->put_conditionally("key", "new", etag));
}

TEST_F(S3ApiTest, OutageIsNotAbsence) {
  set_retry_timeout(50ms);
  set_faults([](Faults& faults) { faults.set_outage(true); });

  EXPECT_EQ(store_->get("missing").status().code(), StatusCode::kUnavailable);
}

TEST_F(S3ApiTest, MissingBucketIsNotAbsence) {
  options_.bucket = "other";

  EXPECT_EQ(object_store::make_s3_store(options_)->get("key").status().code(), StatusCode::kUnknown);
}

TEST_F(S3ApiTest, RejectsWrongSecretKey) {
  options_.secret_key = "wrong";

  EXPECT_EQ(object_store::make_s3_store(options_)->put("key", "x").code(), StatusCode::kPermissionDenied);
  EXPECT_EQ(store_->get("key").status().code(), StatusCode::kNotFound);
}

TEST_F(S3ApiTest, DamagedFileIsAnError) {
  ASSERT_OK(store_->put("modified", "content"));
  ASSERT_OK(store_->put("truncated", "content"));
  ASSERT_OK(write_file_atomically(get_object_path("modified"),
                                  "C" + read_file(get_object_path("modified"))->substr(1)));
  std::filesystem::resize_file(get_object_path("truncated"), 3);

  start_server();
  set_retry_timeout(0s);

  EXPECT_EQ(store_->get("modified").status().code(), StatusCode::kDataLoss);
  EXPECT_EQ(store_->get("truncated").status().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace baton::blob
