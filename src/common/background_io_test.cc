#include "common/background_io.h"

#include <fcntl.h>

#include "common/crypto.h"
#include "common/file.h"
#include "common/testing.h"

namespace baton {
namespace {

class BackgroundIoTest : public testing::Test {
 protected:
  BackgroundIoTest() {
    const FileDescriptor file = open_file(path_, O_WRONLY | O_CREAT).value();
    EXPECT_OK(write_in_small_requests(file.get(), content_.substr(0, 100), 0));
    EXPECT_OK(write_in_small_requests(file.get(), content_.substr(100), 100));
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "file";
  const std::string content_ = generate_random_bytes(5 * kMiB + 1);
};

TEST_F(BackgroundIoTest, RemovesFileAndIgnoresMissingFile) {
  EXPECT_TRUE(read_file(path_).value() == content_);
  EXPECT_OK(remove_file_in_steps(path_));
  EXPECT_FALSE(std::filesystem::exists(path_));
  EXPECT_OK(remove_file_in_steps(path_));
}

TEST_F(BackgroundIoTest, RemovalKeepsContentForOpenDescriptor) {
  const FileDescriptor reader = open_file(path_, O_RDONLY).value();
  ASSERT_OK(remove_file_in_steps(path_));
  std::string bytes(content_.size(), '\0');
  ASSERT_OK(read_at(reader.get(), bytes, 0));
  EXPECT_TRUE(bytes == content_);
}

TEST_F(BackgroundIoTest, RemovalKeepsContentForHardLink) {
  const std::filesystem::path link_path = directory_.get_path() / "link";
  std::filesystem::create_hard_link(path_, link_path);
  ASSERT_OK(remove_file_in_steps(path_));
  EXPECT_TRUE(read_file(link_path).value() == content_);
}

}  // namespace
}  // namespace baton
