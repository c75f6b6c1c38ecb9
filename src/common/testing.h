#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "common/crypto.h"
#include "common/file.h"
#include "common/status.h"

namespace baton {

inline Status get_status(const Status& status) { return status; }
template <class Value>
const Status& get_status(const StatusOr<Value>& result) {
  return result.status();
}

/// A directory that is removed with its content at the end of a test.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directory(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { remove_tree(path_).IgnoreError(); }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / ("baton-test-" + encode_hex(generate_random_bytes(8)));
};

}  // namespace baton

#define ASSERT_OK(...) ASSERT_EQ(::baton::get_status(__VA_ARGS__), ::absl::OkStatus())
#define EXPECT_OK(...) EXPECT_EQ(::baton::get_status(__VA_ARGS__), ::absl::OkStatus())
