#include "runtime/settings.h"

#include "common/testing.h"

namespace baton {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

StatusOr<Settings> load_text(std::string_view text, const std::vector<std::string>& flags = {}) {
  const TemporaryDirectory directory;
  RETURN_IF_ERROR(write_file_atomically(directory.get_path() / "node.toml", text));
  return Settings::load(directory.get_path() / "node.toml", flags);
}

TEST(SettingsTest, FlagsOverrideAFileWithByteOrderMarkAndCrlf) {
  auto settings =
      load_text("\xEF\xBB\xBFthread_count = 2\r\netcd = ['a', 'b']\r\n[cache]\r\nsize = '1GB'\r\n",
                {"--thread-count", "3"});
  ASSERT_OK(settings);
  EXPECT_EQ(settings->get_integer("thread_count", 1, 1, 8), 3);
  EXPECT_THAT(settings->get_list("etcd"), ElementsAre("a", "b"));
  EXPECT_EQ(settings->get_size("cache.size", 0), kGiB);
  EXPECT_OK(settings->validate());
}

TEST(SettingsTest, ErrorNamesFileKeyAndValue) {
  auto settings = load_text("timeout = 'soon'");
  EXPECT_EQ(settings->get_duration("timeout", 1s), 1s);
  EXPECT_THAT(settings->validate().ToString(), HasSubstr("node.toml: key timeout: \"soon\""));
}

TEST(SettingsTest, RejectsUnknownKeysAndMalformedFiles) {
  EXPECT_THAT(load_text("lisen = 'x'")->validate().ToString(), HasSubstr("unknown key lisen"));
  EXPECT_THAT(load_text("a = 1\nb = ").status().ToString(), HasSubstr("node.toml:2"));
}

}  // namespace
}  // namespace baton
