#include "object_store/checked_store.h"

#include <bitset>

#include "common/testing.h"
#include "object_store/memory_store.h"

namespace baton::object_store {
namespace {

enum Deviation : uint8_t {
  kMatchesMissingKey,
  kRefusesQuotedEtag,
  kRefusesUnquotedEtag,
  // No store with one of the following is usable.
  kIgnoresIfMatch,
  kIgnoresIfNoneMatch,
  kRefusesCreation,
  kRejectsConditionHeaders,
  kGetReturnsOtherEtag,
  kPutReturnsOtherEtag,
  kDeviationCount,
};
using Deviations = std::bitset<kDeviationCount>;

class DeviatingStore : public MemoryStore {
 public:
  Deviations deviations;

  StatusOr<std::string> put_conditionally(const std::string& key, std::string_view content,
                                          const std::optional<std::string>& expected_etag) override {
    if (has_outage) return absl::UnavailableError("outage");
    if (deviations[kRejectsConditionHeaders]) return absl::UnknownError("HTTP 501");
    if (!accepts_write(key, expected_etag)) return absl::FailedPreconditionError("HTTP 412");
    RETURN_IF_ERROR(put(key, content));
    return format_etag(MemoryStore::get(key)->etag, kPutReturnsOtherEtag);
  }

  StatusOr<Object> get(const std::string& key, std::optional<ByteRange> range = std::nullopt) override {
    ASSIGN_OR_RETURN(Object object, MemoryStore::get(key, range));
    object.etag = format_etag(object.etag, kGetReturnsOtherEtag);
    return object;
  }

 private:
  [[nodiscard]] std::string format_etag(const std::string& etag, Deviation deviation) const {
    return fmt::format("\"{}{}\"", etag, deviations[deviation] ? "-other" : "");
  }

  bool accepts_write(const std::string& key, std::optional<std::string> etag) {
    const StatusOr<Object> object = MemoryStore::get(key);
    if (!etag) return object.ok() ? deviations.test(kIgnoresIfNoneMatch) : !deviations[kRefusesCreation];
    if (!object.ok()) return deviations[kMatchesMissingKey];
    if (deviations[std::erase(*etag, '"') > 0 ? kRefusesQuotedEtag : kRefusesUnquotedEtag]) return false;
    return deviations[kIgnoresIfMatch] || etag == object->etag;
  }
};

bool is_usable(Deviations deviations) {
  return (deviations >> kIgnoresIfMatch).none() &&
         !(deviations[kRefusesQuotedEtag] && deviations[kRefusesUnquotedEtag]);
}

void expect_conditional_writes(CheckedStore& store) {
  const auto expect_refusal = [&](const std::optional<std::string>& etag) {
    EXPECT_EQ(store.put_conditionally("key", "refused", etag).status().code(),
              StatusCode::kFailedPrecondition);
  };
  const std::string first_etag = store.put_conditionally("key", "1", std::nullopt).value();
  expect_refusal(std::nullopt);
  EXPECT_OK(store.put_conditionally("key", "2", first_etag));
  expect_refusal(first_etag);
  const std::string last_etag = store.put_conditionally("key", "3", store.get("key").value().etag).value();
  EXPECT_OK(store.remove({"key"}));
  expect_refusal(last_etag);
  EXPECT_EQ(store.get("key").status().code(), StatusCode::kNotFound);
  EXPECT_OK(store.get_failure());
}

struct CheckedStoreTest : testing::Test {
  std::shared_ptr<DeviatingStore> bucket = std::make_shared<DeviatingStore>();
  CheckedStore store{bucket, "check"};
};

TEST(DeviationTest, EachCombinationIsEitherCorrectOrRefused) {
  for (unsigned mask = 0; mask < 1U << kDeviationCount; ++mask) {
    SCOPED_TRACE(Deviations(mask).to_string());
    const auto bucket = std::make_shared<DeviatingStore>();
    bucket->deviations = mask;
    CheckedStore store(bucket, "check");
    if (!is_usable(mask)) {
      ASSERT_OK(bucket->put("existing", "1"));
      const std::string etag = bucket->get("existing")->etag;
      EXPECT_EQ(store.put_conditionally("key", "1", std::nullopt).status().code(), StatusCode::kUnknown);
      EXPECT_EQ(store.put_conditionally("existing", "2", etag).status().code(), StatusCode::kUnknown);
      EXPECT_EQ(store.remove({"existing"}).code(), StatusCode::kUnknown);
      EXPECT_EQ(store.get_failure().code(), StatusCode::kUnknown);
      EXPECT_EQ(store.get("existing").value().content, "1");
      bucket->deviations.reset();
    }
    expect_conditional_writes(store);
  }
}

TEST_F(CheckedStoreTest, SendsNoWriteAfterTheStoreHasBegunToIgnoreItsCondition) {
  ASSERT_OK(bucket->put("key", "1"));
  for (const Deviation deviation : {kIgnoresIfMatch, kIgnoresIfNoneMatch}) {
    bucket->deviations.reset();
    ASSERT_OK(store.check_conditions());
    bucket->deviations.set(deviation);
    const auto etag = deviation == kIgnoresIfMatch ? std::optional<std::string>("\"stale\"") : std::nullopt;

    EXPECT_THAT(
        store.put_conditionally("key", "2", etag).status().ToString(),
        testing::HasSubstr(etag ? "ignores the header If-Match" : "ignores the header If-None-Match"));
    EXPECT_EQ(store.get("key").value().content, "1");
  }
}

TEST_F(CheckedStoreTest, ReportsAStoreThatHasBegunToRefuseTrueConditions) {
  const std::string etag = store.put_conditionally("key", "1", std::nullopt).value();
  bucket->deviations.set(kRefusesQuotedEtag).set(kRefusesUnquotedEtag);

  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(store.put_conditionally("key", "2", etag).ok());

  EXPECT_THAT(store.get_failure().ToString(), testing::HasSubstr("refuses If-Match"));
}

TEST_F(CheckedStoreTest, AcceptsABucketThatHasLostTheCheckObject) {
  bucket->deviations.set(kMatchesMissingKey);
  const std::string etag = store.put_conditionally("other", "1", std::nullopt).value();
  ASSERT_OK(bucket->remove({"check"}));
  EXPECT_OK(store.put_conditionally("other", "2", etag));
  ASSERT_OK(bucket->remove({"check"}));
  expect_conditional_writes(store);
}

TEST_F(CheckedStoreTest, DoesNotReportAnOutageAsAFailure) {
  bucket->has_outage = true;
  EXPECT_EQ(store.put_conditionally("key", "1", std::nullopt).status().code(), StatusCode::kUnavailable);
  EXPECT_OK(store.get_failure());
}

}  // namespace
}  // namespace baton::object_store
