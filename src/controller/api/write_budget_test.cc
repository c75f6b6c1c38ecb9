#include "controller/api/write_budget.h"

#include <gtest/gtest.h>

namespace baton::controller::api {
namespace {

proto::Actor make_actor(const std::string& name, const std::string& project) {
  proto::Actor actor;
  actor.set_name(name);
  actor.set_project(project);
  return actor;
}

TEST(WriteBudgetTest, TokenBudgetIsRefilledGradually) {
  WriteBudget budget;
  const proto::Actor actor = make_actor("ci", "");
  const TimePoint start_time;
  EXPECT_TRUE(budget.charge_request(actor, WriteBudget::kTokenBytes, start_time).ok());
  EXPECT_TRUE(absl::IsUnavailable(budget.charge_request(actor, kKiB, start_time)));
  EXPECT_TRUE(budget.charge_request(make_actor("other", ""), kKiB, start_time).ok());
  EXPECT_TRUE(budget.charge_request(actor, WriteBudget::kTokenBytes / 2, start_time + 12h).ok());
  EXPECT_FALSE(budget.charge_request(actor, kKiB, start_time + 12h).ok());
}

TEST(WriteBudgetTest, FurtherTokensShareTheBudgetOfTheirProject) {
  WriteBudget budget;
  for (const char* name : {"first", "second"})
    EXPECT_TRUE(budget.charge_request(make_actor(name, "shop"), WriteBudget::kTokenBytes, {}).ok());
  EXPECT_FALSE(budget.charge_request(make_actor("third", "shop"), kKiB, {}).ok());
  EXPECT_TRUE(budget.charge_request(make_actor("fourth", "depot"), kKiB, {}).ok());
}

}  // namespace
}  // namespace baton::controller::api
