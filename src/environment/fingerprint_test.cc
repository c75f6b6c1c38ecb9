#include "environment/fingerprint.h"

#include "common/testing.h"
#include "environment/source_files.h"

namespace baton::environment {
namespace {

using proto::Requirement;

class FingerprintTest : public testing::Test {
 protected:
  void install_file(const std::string& relative_path, std::string_view content = "") {
    const std::filesystem::path path = installation_.get_path() / relative_path;
    ASSERT_OK(make_directories(path.parent_path()));
    ASSERT_OK(write_file_atomically(path, content, Durability::kUnsynced));
  }

  Fingerprint read_fingerprint(Kind kind, const std::string& name) {
    return compute_fingerprint(installation_.get_path(), {kind, name});
  }

  TemporaryDirectory installation_;
};

TEST_F(FingerprintTest, ExtensionSupportsTheVersionsOfItsScripts) {
  for (const char* name : {"route.control", "route--1.1.sql", "route--1.0--1.1.sql", "other--1.2.sql"})
    install_file(std::string("share/extension/") + name);
  EXPECT_EQ(read_fingerprint(Requirement::EXTENSION, "route--1.0"), "");
  EXPECT_EQ(read_fingerprint(Requirement::EXTENSION, "route--1.1"), "");
  EXPECT_EQ(read_fingerprint(Requirement::EXTENSION, "route--1.2"), std::nullopt);
  EXPECT_EQ(read_fingerprint(Requirement::EXTENSION, "other--1.2"), std::nullopt);
}

TEST_F(FingerprintTest, TimeZoneNameIgnoresCase) {
  install_file("share/timezone/Asia/Tokyo");
  EXPECT_EQ(read_fingerprint(Requirement::TIME_ZONE, "asia/TOKYO"), "");
  EXPECT_EQ(read_fingerprint(Requirement::TIME_ZONE, "Asia"), std::nullopt);
}

TEST_F(FingerprintTest, ChangedZoneAffectsOnlyItselfItsAbbreviationAndTheSetOfAllZones) {
  install_file("share/timezone/Asia/Almaty", "+06");
  install_file("share/timezone/Asia/Tokyo", "+09");
  install_file("share/timezonesets/Default", "# Comment\nALMT Asia/Almaty # Comment\nJST\t32400\n");
  std::map<std::string, Fingerprint> fingerprints;
  for (const char* name : {"asia/almaty", "almt", kAllTimeZones, "Asia/Tokyo", "JST", "UTC+3"})
    fingerprints[name] = read_fingerprint(Requirement::TIME_ZONE_RULES, name);
  install_file("share/timezone/Asia/Almaty", "+05");
  std::set<std::string> changed_names;
  for (const auto& [name, fingerprint] : fingerprints) {
    if (read_fingerprint(Requirement::TIME_ZONE_RULES, name) != fingerprint) changed_names.insert(name);
  }
  EXPECT_EQ(changed_names, (std::set<std::string>{"asia/almaty", "almt", kAllTimeZones}));
}

TEST_F(FingerprintTest, ReplacedTextSearchFileHasAnotherFingerprintAndStamp) {
  const Resource resource = {Requirement::TEXT_SEARCH_FILE, "street.syn"};
  install_file("share/tsearch_data/street.syn", "abc");
  const std::string stamp = read_source_stamp(installation_.get_path(), resource);
  EXPECT_EQ(read_fingerprint(resource.kind, resource.name), "ba7816bf8f01cfea");
  install_file("share/tsearch_data/street.syn", "abd");
  EXPECT_NE(read_fingerprint(resource.kind, resource.name), "ba7816bf8f01cfea");
  EXPECT_NE(read_source_stamp(installation_.get_path(), resource), stamp);
}

TEST_F(FingerprintTest, UnknownLocaleOrKindIsMissing) {
  EXPECT_EQ(read_fingerprint(Requirement::LOCALE_COLLATE, "xx_XX.UTF-8"), std::nullopt);
  EXPECT_EQ(read_fingerprint(static_cast<Kind>(Requirement::Kind_ARRAYSIZE), "name"), std::nullopt);
}

}  // namespace
}  // namespace baton::environment
