// Tests addressing, credentials and clock correction against servers on loopback.
#include <absl/time/clock.h>

#include <future>
#include <thread>

#include "common/file.h"
#include "common/testing.h"
#include "http/server.h"
#include "object_store/credential_source.h"
#include "object_store/object_store.h"
#include "object_store/signature.h"
#include "rpc/server.h"

namespace baton::object_store {
namespace {

using http::get_field;
using http::Response;
using http::ServerRequest;
using testing::HasSubstr;

Response make_refusal(int status, const std::string& code, const std::string& elements = "") {
  return {.status = status, .body = fmt::format("<Error><Code>{}</Code>{}</Error>", code, elements)};
}

Response echo_request(const ServerRequest& request) {
  return {.body = fmt::format("{}{} {}", get_field(request.headers, "host"), request.path,
                              get_field(request.headers, "authorization"))};
}

class S3TransportTest : public testing::Test {
 protected:
  ~S3TransportTest() override { event_loop_.stop(); }

  /// Makes the new server the endpoint, and returns its host and port.
  std::string start_server(const std::function<Response(const ServerRequest&)>& answer_request) {
    auto listener = rpc::open_listener(event_loop_.get_executor(), "127.0.0.1:0").value();
    std::string host = fmt::format("localhost:{}", listener.local_endpoint().port());
    http::start_server(std::move(listener), {}, [answer_request](http::Exchange& exchange) {
      exchange.send_response(answer_request(exchange.get_request()));
    });
    options_.endpoint = "http://" + host;
    return host;
  }

  asio::thread_pool event_loop_{1};
  S3Options options_{.bucket = "bucket", .access_key = "access", .secret_key = "secret"};
};

TEST_F(S3TransportTest, VirtualHostedAddressHasBucketInHost) {
  const std::string host = start_server(echo_request);
  options_.is_virtual_hosted = true;

  EXPECT_THAT(make_s3_store(options_)->get("key").value().content,
              testing::StartsWith("bucket." + host + "/key "));
}

TEST_F(S3TransportTest, ListingOmitsDirectoryMarkersAndItsStartKey) {
  start_server([](const ServerRequest&) {
    return Response{
        .body =
            "<ListBucketResult><Contents><Key>a</Key></Contents><Contents><Key>b/</Key></Contents>"
            "<Contents><Key>b/c</Key></Contents></ListBucketResult>"};
  });

  EXPECT_THAT(make_s3_store(options_)->list("", "a").value(),
              testing::ElementsAre(testing::Field(&ObjectInfo::key, "b/c")));
}

TEST(SignatureTest, DoesNotDependOnEarlierSignatures) {
  for (const auto& [secret_key, region, date] :
       {std::tuple("first", "east", "20270101T000000Z"), std::tuple("second", "east", "20270101T000000Z"),
        std::tuple("second", "west", "20270101T000000Z"), std::tuple("second", "west", "20270102T000000Z")}) {
    const SignedRequest request{"GET", "/key", {}, {{kDateHeader, date}}};
    const Credentials credentials{"access", secret_key, region};

    EXPECT_EQ(compute_signature(request, credentials),
              std::async(std::launch::async, compute_signature, request, credentials).get());
  }
}

TEST_F(S3TransportTest, FollowsRedirectAndSignsForItsRegion) {
  const std::string host = start_server(echo_request);
  for (Response redirect : {make_refusal(301, "PermanentRedirect", "<Endpoint>" + host + "</Endpoint>"),
                            Response{307, {{"location", "http://" + host + "/bucket/key"}}}}) {
    redirect.headers["x-amz-bucket-region"] = "eu-west-1";
    start_server([redirect](const ServerRequest&) { return redirect; });

    EXPECT_THAT(make_s3_store(options_)->get("key").value().content,
                testing::AllOf(testing::StartsWith(host + "/bucket/key "), HasSubstr("/eu-west-1/s3/")));
  }
}

TEST_F(S3TransportTest, RefusesRedirectToAnotherScheme) {
  const std::string host = start_server(echo_request);
  start_server([host](const ServerRequest&) { return Response{307, {{"location", "ftp://" + host}}}; });

  EXPECT_THAT(make_s3_store(options_)->get("key").status().ToString(), HasSubstr("HTTP 307"));
}

TEST_F(S3TransportTest, SignsWithServerTimeAfterSkewError) {
  const absl::Time server_time = absl::Now() + absl::Hours(3);
  start_server([server_time](const ServerRequest& request) {
    absl::Time time;
    absl::ParseTime(kDateFormat, get_field(request.headers, kDateHeader), &time, nullptr);
    if (absl::AbsDuration(time - server_time) < absl::Minutes(15)) return Response();
    Response refusal = make_refusal(403, "RequestTimeTooSkewed");
    refusal.headers["date"] = absl::FormatTime("%a, %d %b %Y %T GMT", server_time, absl::UTCTimeZone());
    return refusal;
  });

  EXPECT_OK(make_s3_store(options_)->get("key"));
}

TEST_F(S3TransportTest, RenewsTemporaryCredentialsThatTheStoreRefuses) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "token";
  start_server([path](const ServerRequest& request) {
    const bool is_current = get_field(request.headers, "x-amz-security-token") == read_file(path).value();
    return is_current ? echo_request(request) : make_refusal(400, "ExpiredToken");
  });
  options_.credentials_command = fmt::format(
      R"(sed 's/.*/{{"AccessKeyId": "&", "SecretAccessKey": "s", "SessionToken": "&", "Expiration": "2100-01-01T00:00:00Z"}}/' {})",
      path.string());
  const auto store = make_s3_store(options_);

  for (const std::string token : {"first", "second"}) {
    ASSERT_OK(write_file_atomically(path, token));
    EXPECT_THAT(store->get("key").value().content,
                testing::AllOf(HasSubstr("Credential=" + token), HasSubstr(";x-amz-security-token")));
  }
}

TEST_F(S3TransportTest, UsesValidKeysWhileTheirRenewalRuns) {
  const TemporaryDirectory directory;
  const std::filesystem::path key_path = directory.get_path() / "key";
  const std::filesystem::path start_path = directory.get_path() / "started";
  options_.credentials_command = fmt::format(
      R"(touch {1}; until [ -e {0} ]; do sleep 0.01; done; printf '{{"AccessKeyId": "%s", "SecretAccessKey": "s", "Expiration": "2100-01-01T00:00:00Z"}}' $(cat {0}))",
      key_path.string(), start_path.string());
  CredentialSource source(options_);
  const absl::Time renewal_time = absl::FromCivil(absl::CivilDay(2099, 1, 1), absl::UTCTimeZone());
  ASSERT_OK(write_file_atomically(key_path, "first"));
  ASSERT_EQ(source.get_keys(absl::UnixEpoch()).value().access_key, "first");

  std::filesystem::remove(key_path);
  std::filesystem::remove(start_path);
  for (; !std::filesystem::exists(start_path); std::this_thread::sleep_for(10ms))
    ASSERT_EQ(source.get_keys(renewal_time).value().access_key, "first");
  std::filesystem::remove(start_path);
  ASSERT_OK(write_file_atomically(key_path, "second"));
  while (source.get_keys(renewal_time).value().access_key != "second") std::this_thread::sleep_for(10ms);
  EXPECT_FALSE(std::filesystem::exists(start_path)) << "the first renewal has timed out";
}

TEST_F(S3TransportTest, VerifiesOnlyChecksumsOfTheWholeObject) {
  for (const auto& [checksum, is_accepted] : {std::pair("AAAAAA==", false), {"AAAAAA==-3", true}}) {
    start_server([checksum](const ServerRequest&) {
      return Response{200, {{"x-amz-checksum-crc32c", checksum}}, "content"};
    });

    EXPECT_EQ(make_s3_store(options_)->get("key").ok(), is_accepted) << checksum;
  }
}

TEST_F(S3TransportTest, OutputOfFailedCommandIsNotQuoted) {
  start_server(echo_request);
  options_.credentials_command = "echo confidential; echo confidential >&2; exit 3";
  options_.retry_timeout = 0s;

  EXPECT_THAT(make_s3_store(options_)->get("key").status().ToString(),
              testing::AllOf(HasSubstr("status 3"), testing::Not(HasSubstr("confidential"))));
}

TEST_F(S3TransportTest, IgnoresStandardErrorOfCommand) {
  start_server(echo_request);
  options_.credentials_command = R"(echo warning >&2; echo '{"AccessKeyId": "a", "SecretAccessKey": "s"}')";
  options_.retry_timeout = 0s;

  EXPECT_OK(make_s3_store(options_)->get("key").status());
}

TEST_F(S3TransportTest, RenewsCredentialsAfterOtherRefusals) {
  for (const auto& refusal : {make_refusal(400, "TokenRefreshRequired"), make_refusal(403, "AccessDenied")}) {
    const TemporaryDirectory directory;
    const std::string path = directory.get_path() / "was_run";
    start_server([refusal](const ServerRequest& request) {
      return get_field(request.headers, "x-amz-security-token") == "new" ? echo_request(request) : refusal;
    });
    options_.credentials_command = fmt::format(
        R"(printf '{{"AccessKeyId": "a", "SecretAccessKey": "s", "SessionToken": "%s"}}' $(cat {0} 2>&-); echo new >{0})",
        path);

    EXPECT_OK(make_s3_store(options_)->get("key").status());
  }
}

TEST_F(S3TransportTest, InvalidCommandOutputIsNamedButNotQuoted) {
  start_server(echo_request);
  options_.credentials_command = "echo confidential";
  options_.retry_timeout = 0s;

  EXPECT_THAT(
      make_s3_store(options_)->get("key").status().ToString(),
      testing::AllOf(HasSubstr("credentials_command failed"), testing::Not(HasSubstr("confidential"))));
}

}  // namespace
}  // namespace baton::object_store
