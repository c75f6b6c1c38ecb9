#include "log_client/log_reader.h"

#include <future>

#include "common/testing.h"
#include "object_store/memory_store.h"
#include "rpc/server.h"

namespace baton::log_client {
namespace {

constexpr TimelineId kTimeline{5};
constexpr Lsn kLsn{100};

/// One keeper, whose answers the tests choose, and an archive that has "archived" at kLsn.
class LogReaderTest : public testing::Test {
 protected:
  LogReaderTest() {
    auto router = std::make_shared<rpc::Router>();
    router->add_handler<proto::ReadWalRequest>([this](const rpc::Responder& responder,
                                                      proto::ReadWalRequest&&,
                                                      std::string_view) { handle_read_(responder); });
    router->add_handler<proto::GetLogStateRequest>(
        [this](const rpc::Responder& responder, proto::GetLogStateRequest&&, std::string_view) {
          if (answers_probes_) responder.reply(proto::LogState());
        });
    auto listener = std::make_shared<asio::ip::tcp::acceptor>(
        *rpc::open_listener(context_.get_executor(), "127.0.0.1:0"));
    configuration_.add_members()->set_address(fmt::format("127.0.0.1:{}", listener->local_endpoint().port()));
    spawn(context_.get_executor(), rpc::serve(listener, {context_.get_executor()}, secret_, router));
    EXPECT_OK(archive_.upload(kLsn, "archived"));
  }

  LogReader make_reader(std::optional<WalArchive> archive, Executor blocking_executor) {
    return {&client_, std::move(archive), std::move(blocking_executor), kTimeline, configuration_, ""};
  }
  StatusOr<LogReader::Chunk> read(LogReader& reader) {
    return run_until_complete(context_, reader.read(kLsn, 0ms));
  }

  static Task<> reply_after(rpc::Responder responder, Duration delay) {
    co_await sleep_for(delay);
    responder.reply(proto::ReadWalReply(), {"local"});
  }

  asio::io_context context_;
  rpc::ClusterSecret secret_{"secret"};
  rpc::Client client_{context_.get_executor(), secret_.get_cluster_credential()};
  WalArchive archive_{std::make_shared<object_store::MemoryStore>(), kTimeline};
  proto::Configuration configuration_;
  std::function<void(const rpc::Responder&)> handle_read_;
  bool answers_probes_ = true;
};

TEST_F(LogReaderTest, ReadsTheArchiveWhileNoKeeperServes) {
  handle_read_ = [](const rpc::Responder& responder) {
    responder.fail(absl::UnavailableError("recovering"));
  };
  LogReader reader = make_reader(archive_, context_.get_executor());
  EXPECT_EQ(read(reader).value().wal, "archived");
}

TEST_F(LogReaderTest, ArchivedWalIsNoAccessToTheKeepers) {
  LogReader reader = make_reader(archive_, context_.get_executor());
  std::optional<bool> has_access;
  reader.set_access_handler([&](bool value) { has_access = value; });
  for (const StatusCode code : {StatusCode::kUnavailable, StatusCode::kOutOfRange}) {
    handle_read_ = [code](const rpc::Responder& responder) { responder.fail(Status(code, "no WAL")); };
    EXPECT_EQ(read(reader).value().wal, "archived");
    EXPECT_EQ(has_access, code == StatusCode::kOutOfRange);
  }
}

TEST_F(LogReaderTest, KeeperThatReturnsEndsTheWaitForTheArchive) {
  int read_count = 0;
  handle_read_ = [&](const rpc::Responder& responder) {
    ++read_count < 3 ? responder.fail(absl::UnavailableError("recovering"))
                     : responder.reply(proto::ReadWalReply(), {"local"});
  };
  // The archive's thread is occupied until the keeper has served the read, or for 20 s.
  asio::thread_pool pool(1);
  std::promise<void> served;
  asio::post(pool, [future = served.get_future()] { future.wait_for(20s); });
  LogReader reader = make_reader(archive_, pool.get_executor());
  EXPECT_EQ(read(reader).value().wal, "local");
  served.set_value();
  pool.join();
  context_.poll();
}

TEST_F(LogReaderTest, OutageDoesNotLengthenTheTimeout) {
  answers_probes_ = false;
  handle_read_ = [](const rpc::Responder&) {};
  LogReader reader = make_reader(std::nullopt, context_.get_executor());
  for (int attempt = 0; attempt < 3; ++attempt) ASSERT_FALSE(read(reader).ok());
  const TimePoint start_time = Clock::now();
  ASSERT_FALSE(read(reader).ok());
  EXPECT_LT(Clock::now() - start_time, 8s);
}

TEST_F(LogReaderTest, SlowKeeperGetsALongerTimeout) {
  handle_read_ = [&](const rpc::Responder& responder) {
    spawn(context_.get_executor(), reply_after(responder, 1s));
  };
  LogReader reader = make_reader(std::nullopt, context_.get_executor());
  int attempt = 0;
  while (!read(reader).ok()) ASSERT_LT(++attempt, 10);
}

}  // namespace
}  // namespace baton::log_client
