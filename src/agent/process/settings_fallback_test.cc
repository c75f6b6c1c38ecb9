#include "agent/process/settings_fallback.h"

#include <gtest/gtest.h>

namespace baton::agent {
namespace {

class SettingsFallbackTest : public ::testing::Test {
 protected:
  SettingsFallbackTest() {
    (*tenant_.mutable_settings())["huge_pages"] = "on";
    tenant_.mutable_previous_settings()->insert(previous_.begin(), previous_.end());
    fallback_.update_tenant(tenant_);
  }

  /// Returns the settings of the following start.
  FallbackSettings fail_start() {
    fallback_.handle_failure(fallback_.select_settings(now_), absl::InvalidArgumentError("exited"), now_);
    return fallback_.select_settings(now_);
  }

  const catalog::Parameters previous_ = {{"huge_pages", "try"}};
  proto::TenantRecord tenant_;
  SettingsFallback fallback_;
  TimePoint now_;
};

TEST_F(SettingsFallbackTest, CyclesThroughPreviousDefaultAndOwnSettings) {
  EXPECT_EQ(fallback_.select_settings(now_), std::nullopt);
  EXPECT_EQ(fail_start(), previous_);
  EXPECT_EQ(fail_start(), catalog::Parameters());
  EXPECT_EQ(fail_start(), std::nullopt);
}

TEST_F(SettingsFallbackTest, ReplacesOnlyCapacities) {
  (*tenant_.mutable_settings())["lc_monetary"] = "ja_JP.UTF-8";
  (*tenant_.mutable_previous_settings())["timezone"] = "Asia/Tokyo";
  fallback_.update_tenant(tenant_);
  EXPECT_EQ(fail_start(), (catalog::Parameters{{"huge_pages", "try"}, {"lc_monetary", "ja_JP.UTF-8"}}));
  EXPECT_EQ(fail_start(), (catalog::Parameters{{"lc_monetary", "ja_JP.UTF-8"}}));
}

TEST_F(SettingsFallbackTest, RetriesOwnSettingsAfterAGrowingDelay) {
  for (const Duration delay : {15s, 60s, 240s}) {
    fallback_.handle_success(fail_start());
    EXPECT_EQ(fallback_.select_settings(now_ + delay - 1s), previous_);
    EXPECT_EQ(fallback_.select_settings(now_ += delay), std::nullopt);
    EXPECT_FALSE(fallback_.get_error().ok());
  }
}

TEST_F(SettingsFallbackTest, ForgetsFailuresOnlyWhenTheSettingsChange) {
  fail_start();
  fallback_.update_tenant(tenant_);
  EXPECT_EQ(fallback_.select_settings(now_), previous_);
  (*tenant_.mutable_settings())["huge_pages"] = "off";
  fallback_.update_tenant(tenant_);
  EXPECT_EQ(fallback_.select_settings(now_), std::nullopt);
  EXPECT_TRUE(fallback_.get_error().ok());
}

}  // namespace
}  // namespace baton::agent
