#include "consensus/term_history.h"

#include <gtest/gtest.h>

#include "consensus/writer_testing.h"

namespace baton::consensus {
namespace {

TermHistory make_history() {
  return writer_testing::make_state("a", 9, 0, {{0, 100}, {5, 200}, {7, 300}, {9, 400}}).history();
}

TEST(TermHistoryTest, TermEndsAtTheStartOfItsOwnSuccessor) {
  EXPECT_EQ(find_final_extent(make_history(), Lsn(450), Term(5)).value(), (TermExtent{Lsn(200), Lsn(300)}));
}

TEST(TermHistoryTest, ExtentIsNotFinalUntilALaterTermHasACommittedByte) {
  EXPECT_EQ(find_final_extent(make_history(), Lsn(400), Term(7)).value(), std::nullopt);
  EXPECT_EQ(find_final_extent(make_history(), Lsn(450), Term(9)).value(), std::nullopt);
}

TEST(TermHistoryTest, CompactedTermHasNoExtent) {
  EXPECT_EQ(find_final_extent(make_history(), Lsn(450), Term(3)).status().code(), StatusCode::kOutOfRange);
}

}  // namespace
}  // namespace baton::consensus
