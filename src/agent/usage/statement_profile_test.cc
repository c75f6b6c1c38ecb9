#include "agent/usage/statement_profile.h"

#include <absl/strings/match.h>
#include <gtest/gtest.h>

#include "agent/usage/statement_text.h"

namespace baton::agent {
namespace {

TEST(StatementTextTest, ReplacesConstantsAndLists) {
  EXPECT_EQ(normalize_statement(" SELECT a1,\n\t\"b 'c\" FROM t WHERE id IN (1, -2.5e3,$3) AND x = y-1 + -4 ",
                                true),
            "SELECT a1, \"b 'c\" FROM t WHERE id IN (?) AND x = y-? + ?");
}

TEST(StatementTextTest, NoPrefixRevealsConstantOrComment) {
  for (const std::string_view sql :
       {"SELECT 'Z''Z', 'Z'", R"(SELECT E'Z\'Z', 'Z')", R"(SELECT 'Z\', 'Z')", "DO $a$ Z $$ Z $a$, $$Z$$",
        "SELECT /* Z /* ' */ Z */ 'Z'", "SELECT -- Z '\r'Z\nZ'", "SELECT a$b$, 'Z$b$Z'", "SELECT \"'\", 'Z'",
        R"(SELECT 'Z\'Z', 'Z')", R"(SELECT 'Z\'Z\'Z')", "SELECT E'Z'\n'Z\\'Z', 'Z\\', 'Z'"}) {
    for (size_t size_bytes = 0; size_bytes <= sql.size(); ++size_bytes)
      EXPECT_FALSE(absl::StrContains(normalize_statement(sql.substr(0, size_bytes), false), 'Z')) << sql;
    EXPECT_FALSE(absl::StrContains(normalize_statement(sql, true), 'Z')) << sql;
  }
}

TEST(StatementTextTest, ContinuesAfterBackslashIfOnlyOneSettingFits) {
  EXPECT_EQ(normalize_statement(R"(SELECT 'C:\' || 'D:\' FROM t)", true), "SELECT ? || ? FROM t");
  EXPECT_EQ(normalize_statement(R"(SELECT 'it\'s' FROM t)", true), "SELECT ? FROM t");
  EXPECT_EQ(normalize_statement(R"(SELECT E'it\'s' FROM t)", false), "SELECT E? FROM t");
  EXPECT_EQ(normalize_statement(R"(SELECT 'C:\' FROM t)", false), "SELECT ?");
  EXPECT_EQ(normalize_statement(R"(SELECT 'C:\' FROM t --')", true), "SELECT ?");
}

TEST(StatementProfileTest, KeepsExpensiveStatementAmongManyUntilItExpires) {
  StatementProfile profile;
  profile.add_sample("a", "CPU", 2s, TimePoint());
  for (int index = 0; index < 1000; ++index)
    profile.add_sample("b" + std::to_string(index), "CPU", 1s, TimePoint());
  const proto::StatementCostList list = profile.list_costs();
  ASSERT_EQ(list.statements_size(), StatementProfile::kMaxStatementCount);
  EXPECT_EQ(list.statements(0).seconds().at("CPU"), 2);
  profile.expire_periods(TimePoint() + StatementProfile::kWindow);
  EXPECT_TRUE(profile.is_empty());
}

TEST(StatementProfileTest, ConcurrentNewStatementsAccumulateTimeInFullPeriod) {
  StatementProfile profile;
  for (size_t index = 0; index < 2 * StatementProfile::kMaxStatementCount; ++index)
    profile.add_sample("short" + std::to_string(index), "CPU", 3s, TimePoint());
  for (int index = 0; index < 50; ++index) {
    for (const std::string& text : {std::string("a"), std::string("b"), "once" + std::to_string(index)})
      profile.add_sample(text, "CPU", 500ms, TimePoint());
  }
  const proto::StatementCostList list = profile.list_costs();
  for (const int index : {0, 1}) EXPECT_EQ(list.statements(index).seconds().at("CPU"), 25);
}

}  // namespace
}  // namespace baton::agent
