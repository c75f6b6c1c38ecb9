#include "compute/gateway/request_boundary.h"

#include <gtest/gtest.h>

#include <string>

namespace baton::compute::gateway {
namespace {

/// Returns a message of 5 bytes for each of `types`.
std::string make_messages(std::string_view types) {
  std::string messages;
  for (const char type : types) messages += {type, 0, 0, 0, 4};
  return messages;
}

TEST(RequestBoundaryTest, ExcludesLaterRequestsOfPipeline) {
  EXPECT_EQ(find_cancelable_request_size(make_messages("QQ")), 5);
  EXPECT_EQ(find_cancelable_request_size(make_messages("PBDESBES")), 25);
}

TEST(RequestBoundaryTest, SkipperFindsEndOfRequestInPiecesOfAnySize) {
  const std::string bind{'B', 0, 0, 0, 6, 'S', 'S'};
  for (const std::string& request : {bind + make_messages("QES"), std::string{'Q', 0, 0, 0, 5, 'S'}}) {
    const std::string input = request + make_messages("S");
    for (size_t piece_bytes = 1; piece_bytes <= input.size(); ++piece_bytes) {
      RequestSkipper skipper;
      size_t skipped_bytes = 0;
      for (size_t offset = 0; offset < input.size(); offset += piece_bytes)
        skipped_bytes += skipper.skip_bytes(input.substr(offset, piece_bytes));
      EXPECT_TRUE(skipper.is_finished());
      EXPECT_EQ(skipped_bytes, request.size());
    }
  }
}

TEST(RequestBoundaryTest, DefinitionRequestExecutesNothing) {
  for (const char* types : {"PS", "CPDS", "PSBES"})
    EXPECT_TRUE(starts_with_definition_request(make_messages(types)));
  for (const char* types : {"P", "PBS", "PDH", "Q"})
    EXPECT_FALSE(starts_with_definition_request(make_messages(types)));
}

TEST(RequestBoundaryTest, RecognizesEndOfPreparedTransaction) {
  const auto make_message = [](char type, const std::string& body) {
    return std::string{type, 0, 0, 0, static_cast<char>(4 + body.size())} + body;
  };
  const std::string parse = make_message('P', std::string("name") + '\0' + "ROLLBACK PREPARED 'a'");
  const std::string bind = make_message('B', std::string("\0finish\0", 8));
  const auto find_text = [](std::string_view name) -> std::string_view {
    return name == "finish" ? "COMMIT PREPARED 'a'" : "";
  };
  for (const std::string& input : {make_message('Q', " commit\nprepared 'a'"), parse + make_messages("BDES"),
                                   make_message('Q', "/* a /* b */ */ -- c\nCOMMIT/**/PREPARED 'a'"),
                                   make_messages("C") + bind + make_messages("EHS")})
    EXPECT_TRUE(starts_with_two_phase_end(input, find_text)) << input;
  for (const std::string& input :
       {make_message('Q', "COMMIT"), make_message('Q', "ROLLBACK TO prepared"), parse + make_messages("BE"),
        parse + make_messages("BEPBES"), make_messages("Q"), make_messages("PS"), make_messages("BES"),
        bind + make_messages("EBES"), make_message('Q', "/* COMMIT PREPARED"),
        make_message('Q', "-- COMMIT PREPARED")})
    EXPECT_FALSE(starts_with_two_phase_end(input, find_text)) << input;
}

TEST(RequestBoundaryTest, RejectsIncompleteAndUnusualRequests) {
  for (const char* types : {"", "PBEH", "S", "CS", "dQ", "PXS", "PQS"}) {
    EXPECT_EQ(find_cancelable_request_size(make_messages(types)), std::nullopt) << types;
  }
  for (const char length : {'\3', '\5'}) {
    EXPECT_EQ(find_cancelable_request_size(std::string{'Q', 0, 0, 0, length}), std::nullopt);
  }
}

}  // namespace
}  // namespace baton::compute::gateway
