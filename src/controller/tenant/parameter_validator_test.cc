#include "controller/tenant/parameter_validator.h"

#include "common/testing.h"
#include "common/units.h"

namespace baton::controller {
namespace {

using testing::HasSubstr;

class ParameterValidatorTest : public testing::Test {
 protected:
  StatusOr<uint64_t> validate_settings(const catalog::Parameters& settings) {
    proto::TenantRecord tenant;
    tenant.mutable_settings()->insert(settings.begin(), settings.end());
    return validator_.validate_settings(tenant);
  }

  std::string get_rejection(const catalog::Parameters& settings) {
    const Status status = validate_settings(settings).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << status;
    return std::string(status.message());
  }

  TemporaryDirectory directory_;
  ParameterValidator validator_{directory_.get_path() / "validation"};
};

TEST_F(ParameterValidatorTest, AcceptsValidSettingsAndReportsSharedMemorySize) {
  const auto size_bytes = validate_settings({{"shared_buffers", "512GB"},
                                             {"application_name", "it's a \\ name"},
                                             {"log_min_messages", "debug5"},
                                             {"shared_preload_libraries", "pg_stat_statements"},
                                             {"pg_stat_statements.track", "all"},
                                             {"courier.region", "north"}});

  ASSERT_OK(size_bytes);
  EXPECT_GT(*size_bytes, 512 * kGiB);
}

TEST_F(ParameterValidatorTest, RejectsUnknownNames) {
  EXPECT_THAT(get_rejection({{"shared_bufers", "1GB"}}), HasSubstr("shared_bufers"));
  EXPECT_THAT(get_rejection({{"shared_preload_libraries", "missing_library"}}), HasSubstr("missing_library"));
}

TEST_F(ParameterValidatorTest, RejectsInvalidValues) {
  EXPECT_THAT(get_rejection({{"work_mem", "many"}}), HasSubstr("work_mem"));
  EXPECT_THAT(get_rejection({{"timezone", "Mars/Olympus"}}), HasSubstr("Mars/Olympus"));
  EXPECT_THAT(get_rejection({{"block_size", "4096"}}), HasSubstr("cannot be changed"));
  EXPECT_THAT(get_rejection({{"baton.readahead_blocks", "many"}}), HasSubstr("baton.readahead_blocks"));
}

TEST_F(ParameterValidatorTest, RejectsValuesThatConflictWithOthers) {
  EXPECT_THAT(get_rejection({{"max_connections", "2"}}), HasSubstr("max_connections"));
  EXPECT_THAT(get_rejection({{"max_connections", "262143"}}), HasSubstr("max_connections"));
}

}  // namespace
}  // namespace baton::controller
