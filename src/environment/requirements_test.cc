#include "environment/requirements.h"

#include <random>

#include "common/testing.h"

namespace baton::environment {
namespace {

using proto::Requirement;
using testing::ElementsAre;
using testing::IsEmpty;

Resource make_collation(const std::string& name) { return {Requirement::LOCALE_COLLATE, name}; }
Fingerprint read_old_machine(const Resource&) { return "old"; }
Fingerprint read_new_machine(const Resource&) { return "new"; }
Fingerprint read_empty_machine(const Resource&) { return std::nullopt; }

std::vector<std::string> list_setting_resources(std::string_view name, std::string_view value) {
  Resources resources;
  add_setting_resources(name, value, resources);
  std::vector<std::string> names;
  for (const Resource& resource : resources) names.push_back(resource.name);
  return names;
}

TEST(RequirementsTest, SettingsNameOnlyWhatPostgresReadsFromTheMachine) {
  EXPECT_THAT(list_setting_resources("LC_Monetary", "ja_JP.UTF-8"), ElementsAre("ja_JP.UTF-8"));
  EXPECT_THAT(list_setting_resources("lc_monetary", "C.UTF-8"), IsEmpty());
  EXPECT_THAT(list_setting_resources("TimeZone", "Asia/Tokyo"), ElementsAre("Asia/Tokyo"));
  for (const char* value : {"-7", "UTC+3", "CET-1CEST,M3.5.0,M10.5.0/3"})
    EXPECT_THAT(list_setting_resources("timezone", value), IsEmpty());
  EXPECT_THAT(list_setting_resources("shared_preload_libraries", R"(first, "$libdir/second",/third.so,)"),
              ElementsAre("$libdir/first", "$libdir/second", "/third.so"));
}

TEST(RequirementsTest, ChangedSettingReleasesItsRecordedLocale) {
  proto::Requirements recorded;
  add_requirements(kSettingsOwner, {{Requirement::LOCALE_MONETARY, "ja_JP"}}, read_old_machine, recorded);
  EXPECT_EQ(apply_settings(recorded, {{"lc_monetary", "ja_JP"}}).entries(0).fingerprint(), "old");
  EXPECT_THAT(apply_settings(recorded, {}).entries(), IsEmpty());
}

TEST(RequirementsTest, OnlyAdoptionChangesAFingerprint) {
  proto::Requirements requirements;
  add_requirements(5, {make_collation("de_DE")}, read_old_machine, requirements);
  replace_requirements(5, {make_collation("de_DE")}, read_new_machine, requirements);
  EXPECT_FALSE(check_requirement(requirements.entries(0), "new").ok());
  adopt_fingerprints(read_new_machine, requirements);
  EXPECT_OK(check_requirement(requirements.entries(0), "new"));
  EXPECT_FALSE(check_requirement(requirements.entries(0), "old").ok());
}

TEST(RequirementsTest, MissingResourceLeavesItsOwnerUnscanned) {
  proto::Requirements requirements;
  replace_requirements(5, {make_collation("de_DE")}, read_empty_machine, requirements);
  EXPECT_THAT(requirements.entries(), IsEmpty());
  EXPECT_THAT(requirements.unscanned_owners(), ElementsAre(5));
}

/// Starts from databases without recorded requirements, as an earlier release left them.
TEST(RequirementsTest, RandomHistoriesRecordEverythingThatScannedDatabasesUse) {
  for (uint32_t seed = 0; seed < 300; ++seed) {
    std::minstd_rand random(seed + 1);
    std::map<uint32_t, Resources> catalogs = {{1, {make_collation("0")}}, {2, {}}};
    std::set<uint32_t> databases = {1, 2};
    std::set<uint32_t> protected_databases;
    proto::Requirements requirements;
    set_databases(databases, requirements);
    for (uint32_t step = 3; step < 60; ++step) {
      const uint32_t database = *std::next(databases.begin(), static_cast<int>(random() % databases.size()));
      const Resource resource = make_collation(std::to_string(random() % 4));
      const auto action = random() % 5;
      if (action == 0) {
        catalogs[database].insert(resource);
        add_requirements(database, {resource}, read_old_machine, requirements);
      } else if (action == 1) {
        catalogs[database].erase(resource);
        mark_unscanned(database, requirements);
      } else if (action == 2) {
        catalogs[step] = catalogs[database];
        databases.insert(step);
        if (protected_databases.contains(database)) protected_databases.insert(step);
        inherit_requirements(step, requirements);
      } else if (action == 3 && databases.size() > 1) {
        databases.erase(database);
        set_databases(databases, requirements);
      } else {
        replace_requirements(database, catalogs[database], read_old_machine, requirements);
        protected_databases.insert(database);
      }
      for (const uint32_t owner : databases) {
        const Resources recorded = list_owned_resources(requirements, owner);
        ASSERT_TRUE(!protected_databases.contains(owner) || std::ranges::includes(recorded, catalogs[owner]))
            << "seed " << seed;
        ASSERT_TRUE(std::ranges::count(requirements.unscanned_owners(), owner) > 0 ||
                    recorded == catalogs[owner])
            << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace baton::environment
