#include "common/address.h"
#include "common/checksum.h"
#include "common/crypto.h"
#include "common/ids.h"
#include "common/page_key.h"
#include "common/postgres_runtime.h"
#include "common/testing.h"
#include "common/units.h"
#include "protocol/common.pb.h"

namespace baton {
namespace {

using testing::HasSubstr;

TEST(ChecksumTest, MatchesTheStandardCheckValueWhenContinued) {
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xE3069283U);
}

TEST(ChecksumTest, ShortAndVectorizedPathsAgree) {
  const std::string data = generate_random_bytes(600);
  for (size_t size = 0; size <= data.size(); ++size) {
    ASSERT_EQ(compute_crc32c(data.substr(size), compute_crc32c(data.substr(0, size))), compute_crc32c(data))
        << size;
  }
}

TEST(IdsTest, LsnRoundTripsInPostgresNotation) {
  EXPECT_EQ(to_string(Lsn(0x1A016B3748)), "1A/16B3748");
  EXPECT_EQ(*parse_lsn("1a/16B3748"), Lsn(0x1A016B3748));
  for (const char* text : {"", "1", "/", "1/", "1/2/3", "100000000/0", "-1/0"})
    EXPECT_FALSE(parse_lsn(text).ok()) << text;
}

TEST(IdsTest, RejectsInvalidTenantNames) {
  EXPECT_OK(validate_tenant_name("depot-7_north"));
  for (const std::string& name :
       std::vector<std::string>{"", "7up", "Main", "a b", "a/b", "postgres", std::string(64, 'a')}) {
    EXPECT_FALSE(validate_tenant_name(name).ok()) << name;
  }
}

TEST(UnitsTest, ParsesSizesAndDurationsAsTyped) {
  EXPECT_EQ(*parse_size("256MB"), 256 * kMiB);
  EXPECT_EQ(*parse_size(" 1.5 gib "), 1536 * kMiB);
  EXPECT_EQ(*parse_duration("7 days"), 168h);
  EXPECT_EQ(*parse_duration("0"), 0s);
  EXPECT_FALSE(parse_duration("30").ok());
  for (const char* text : {"", "MB", "-1MB", "1,5GB", "99999999TB"})
    EXPECT_FALSE(parse_size(text).ok()) << text;
}

TEST(AddressTest, ParsesHostAndPort) {
  EXPECT_EQ(to_string(*parse_address("[::1]:6450")), "[::1]:6450");
  for (const char* text : {"host", ":1", "host:", "host:65536"})
    EXPECT_FALSE(parse_address(text).ok()) << text;
}

TEST(PageKeyTest, DoublingTheShardCountKeepsKeysInChildShards) {
  for (uint32_t stripe = 0; stripe < 64; ++stripe) {
    const PageKey key{.relation = 16384 + stripe / 8, .block = stripe * kStripeBlockCount};
    EXPECT_EQ(get_shard_index(key, 8) % 4, get_shard_index(key, 4));
  }
}

TEST(FileTest, DetectsEveryDamagedByteOfAStoredMessage) {
  proto::NodeAddress message;
  message.set_id("keeper-1");
  const std::string bytes = encode_stored_message(message);
  ASSERT_OK(decode_stored_message(bytes, message));
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_FALSE(decode_stored_message(damaged, message).ok()) << index;
  }
}

TEST(FileTest, LockIsExclusive) {
  const TemporaryDirectory directory;
  const auto lock = lock_file(directory.get_path() / "lock");
  ASSERT_OK(lock);
  EXPECT_EQ(lock_file(directory.get_path() / "lock").status().code(), StatusCode::kFailedPrecondition);
}

TEST(ProcessTest, ReturnsOutputOrTheCauseOfFailure) {
  EXPECT_EQ(*run_process({.arguments = {"/bin/cat"}}, "input"), "input");
  EXPECT_THAT(run_process({.arguments = {"/bin/sh", "-c", "echo cause >&2; exit 3"}}).status().ToString(),
              HasSubstr("status 3: cause"));
  EXPECT_FALSE(run_process({.arguments = {"/nonexistent"}}).ok());
}

TEST(PostgresRuntimeTest, RunsInitdbUnderAPrivateParentDirectory) {
  const TemporaryDirectory parent;
  std::filesystem::permissions(parent.get_path(), std::filesystem::perms::owner_all);
  const auto runtime = PostgresRuntime::open();
  ASSERT_OK(runtime);
  ASSERT_OK(runtime->create_private_directory(parent.get_path() / "data"));
  ASSERT_OK(run_process(runtime->make_options("initdb", {"--no-sync", "-D", PostgresRuntime::kDataDirectory},
                                              parent.get_path() / "data")));
  EXPECT_EQ(*read_file(parent.get_path() / "data/PG_VERSION"), "17\n");
}

}  // namespace
}  // namespace baton
