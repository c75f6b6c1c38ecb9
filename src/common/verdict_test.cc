#include "common/verdict.h"

#include <gtest/gtest.h>

namespace baton {
namespace {

static_assert(!std::is_constructible_v<bool, Verdict> && !std::is_default_constructible_v<Verdict>);

Verdict merge_verdicts(std::initializer_list<Verdict> verdicts) {
  Verdict result = Verdict::make_current();
  for (const Verdict& verdict : verdicts) result.merge_verdict(verdict);
  return result;
}

TEST(VerdictTest, IsCurrentOnlyIfEveryCheckIs) {
  EXPECT_EQ(merge_verdicts({Verdict::make_current(), Verdict::make_current()}), Verdict::make_current());
  EXPECT_EQ(
      merge_verdicts({Verdict::make_unknown({"a"}), Verdict::make_current(), Verdict::make_unknown({"b"})}),
      Verdict::make_unknown({"a", "b"}));
}

TEST(VerdictTest, BehindAwaitsNoFurtherAnswer) {
  EXPECT_EQ(merge_verdicts({Verdict::make_unknown({"a"}), Verdict::make_behind(),
                            Verdict::make_unknown({"b"}), Verdict::make_current()}),
            Verdict::make_behind());
}

}  // namespace
}  // namespace baton
