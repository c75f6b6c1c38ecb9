#include "common/transaction_start.h"

#include <gtest/gtest.h>

namespace baton {
namespace {

using namespace std::string_view_literals;

TEST(TransactionStartTest, AcceptsEverySpellingAndPrefixOfBegin) {
  for (const std::string_view sql : {"BEGIN", " start transaction", ";begin", "-- x\rBegin", "/* x */ BEGIN",
                                     "/*/ x */BEGIN", "/* /* x */ y */ BEGIN"}) {
    for (size_t size = 0; size <= sql.size(); ++size)
      EXPECT_TRUE(may_start_transaction('Q', sql.substr(0, size))) << sql.substr(0, size);
  }
  EXPECT_TRUE(may_start_transaction('P', "insert\0BEGIN"sv));
  EXPECT_TRUE(may_start_transaction('P', "insert"));
}

TEST(TransactionStartTest, RejectsOtherStatements) {
  for (const std::string_view sql : {"INSERT", "\n select 'begin'", "-- begin\nUPDATE", "/* begin */ SET x"})
    EXPECT_FALSE(may_start_transaction('Q', sql)) << sql;
  EXPECT_FALSE(may_start_transaction('P', "begin\0SELECT"sv));
  EXPECT_FALSE(may_start_transaction('F', ""));
}

TEST(TransactionStartTest, RejectsBindOnlyWithParameters) {
  EXPECT_TRUE(may_start_transaction('B', "\0name\0\0\1\0\1\0\0\0\1\0\1"sv));
  EXPECT_TRUE(may_start_transaction('B', "\0name\0\0\2\0\1"sv));
  EXPECT_FALSE(may_start_transaction('B', "\0name\0\0\1\0\1\0\2"sv));
}

}  // namespace
}  // namespace baton
