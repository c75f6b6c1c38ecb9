#include "roles/role_catalog.h"

#include <absl/strings/str_join.h>

#include <random>
#include <regex>

#include "common/crypto.h"
#include "common/testing.h"
#include "wal/testing/test_timeline.h"

namespace baton::roles {
namespace {

constexpr int kRoleCount = 6;

/// `attempt` ignores the errors of random statements. `make_verifier` has a random salt with `repeat_count`
/// copies.
constexpr std::string_view kCreateFunctions = R"(
-- A single-user server starts with the oids below kFirstUserOid.
SELECT count(lo_create(0)) FROM generate_series(1, 3000);

CREATE FUNCTION attempt(statement text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement;
  EXCEPTION WHEN undefined_object OR duplicate_object OR lock_not_available THEN END $$;

CREATE FUNCTION make_verifier(block_count int, repeat_count int) RETURNS text
  RETURN format('SCRAM-SHA-256$1:%s$%2$s:%2$s',
    repeat((SELECT string_agg(md5(random()::text), '') FROM generate_series(1, block_count)), repeat_count),
    encode(sha256(''), 'base64'));

CREATE VIEW snapshot AS SELECT pg_current_wal_insert_lsn() || ' ' || encode(sha256(convert_to(string_agg(concat_ws(',',
    oid, rolname, rolcanlogin::int, rolsuper::int, rolcreatedb::int, (rolpassword IS NOT NULL)::int,
    CASE WHEN rolpassword LIKE 'SCRAM%' AND length(rolpassword) <= 16384 THEN rolpassword ELSE '' END,
    coalesce((extract(epoch FROM rolvaliduntil) * 1e6)::int8, 0)), ';' ORDER BY oid)
    || coalesce(shobj_description(1664, 'pg_tablespace'), ''), 'UTF8')), 'hex') AS snapshot
  FROM pg_authid WHERE rolname !~ '^(pg|filler)_';

)";

class ScriptGenerator {
 public:
  explicit ScriptGenerator(int seed) : random_(seed) {}

  /// Returns transactions, each of which is followed by a read of the view `snapshot`.
  std::string make_script(int step_count) {
    std::string script =
        "SET exit_on_error = off; SET lock_timeout = 5; SET scram_iterations = 1;\n\nTABLE snapshot;\n\n";
    for (int index = 0; index < step_count; ++index) script += make_step() + ";\n\nTABLE snapshot;\n\n";
    return script;
  }

 private:
  std::string choose(const std::vector<std::string>& options) { return options[random_() % options.size()]; }
  std::string choose_role() { return fmt::format("role_{}", random_() % kRoleCount); }

  std::string make_change() {
    const std::string role = choose_role();
    const std::string sizes =
        choose({"1, 1", "40, 1", "1, 200", "300, 1", "10, 30", "90, 4", "600, 1", "1, 600"});
    const std::string statement = choose({
        fmt::format("'CREATE ROLE {} LOGIN PASSWORD ''secret'''", role),
        fmt::format("'CREATE ROLE {}'", role),
        fmt::format("'DROP ROLE {}'", role),
        fmt::format("'ALTER ROLE {} RENAME TO {}'", role, choose_role()),
        fmt::format("'ALTER ROLE {} {}'", role,
                    choose({"LOGIN", "NOLOGIN", "SUPERUSER", "CREATEDB", "PASSWORD NULL"})),
        fmt::format("'ALTER ROLE {} VALID UNTIL ''{}-01-01'''", role, 1900 + random_() % 300),
        fmt::format("format('ALTER ROLE {} PASSWORD %L', 'md5' || md5(''))", role),
        fmt::format("format('ALTER ROLE {} PASSWORD %L', make_verifier({}))", role, sizes),
        fmt::format("format('ALTER ROLE app PASSWORD %L', make_verifier({}))", sizes),
        // With a later update in a subtransaction, this lock makes a multixact.
        fmt::format("'SELECT FROM pg_authid FOR {}'", choose({"KEY SHARE", "SHARE", "UPDATE"})),
        fmt::format("'COMMENT ON TABLESPACE pg_global IS ''{}'''", random_()),
    });
    return fmt::format("SET default_toast_compression = {}; SELECT attempt({});", choose({"pglz", "lz4"}),
                       statement);
  }

  std::string make_step() {
    const uint32_t draw = random_() % 10;
    if (draw < 3 && std::exchange(is_prepared_, false))
      return choose({"COMMIT", "ROLLBACK"}) + " PREPARED 'open'";
    if (draw < 2) return fmt::format("VACUUM {} pg_authid, pg_shdescription", choose({"", "FREEZE", "FULL"}));
    std::string script = "BEGIN;";
    for (int index = 0; draw == 9 && index < 40; ++index)
      script += fmt::format("CREATE ROLE filler_{};", ++filler_count_);
    for (uint32_t count = 1 + random_() % 5; count > 0; --count) {
      const std::string change = make_change();
      script += fmt::format("SAVEPOINT change; {} {}", change,
                            choose({"", "", "RELEASE change;", "ROLLBACK TO change;"}));
    }
    if (draw < 5 && !std::exchange(is_prepared_, true)) return script + "PREPARE TRANSACTION 'open'";
    return script + choose({"COMMIT", "COMMIT", "ROLLBACK"});
  }

  std::mt19937 random_;
  bool is_prepared_ = false;
  int filler_count_ = 0;
};

class RoleCatalogTest : public testing::TestWithParam<int> {
 protected:
  RoleCatalogTest() { timeline_.ingest(timeline_.run_term(kCreateFunctions).wal); }

  /// `modify_page` can damage each page that is read.
  StatusOr<proto::RoleCatalog> read_catalog(const std::function<void(std::string&)>& modify_page =
                                                [](std::string&) {}) {
    const Lsn lsn = timeline_.get_log_end();
    const auto read_pages = [&](PageKey key, uint32_t count) {
      EXPECT_TRUE(is_role_catalog_key(key));
      std::string pages;
      for (; count > 0; --count, ++key.block) {
        std::string page = timeline_.read_page(key, lsn);
        modify_page(page);
        pages += page;
      }
      return pages;
    };
    const auto read_block_count = [&](const PageKey& fork) {
      return wal::decode_relation_size(
          timeline_.get_store().get_chain(wal::get_size_key(fork), lsn).back().bytes);
    };
    proto::RoleSelection selection;
    for (int index = 0; index < kRoleCount; ++index) selection.add_names(fmt::format("role_{}", index));
    return read_role_catalog(*timeline_.get_ingester().get_primary_state(), {read_pages, read_block_count},
                             selection);
  }

  /// Returns the digest of the view `snapshot`, or an error's text.
  std::string read_digest() {
    const StatusOr<proto::RoleCatalog> catalog = read_catalog();
    if (!catalog.ok()) return catalog.status().ToString();
    std::map<uint32_t, std::string> rows;
    for (const proto::Role& role : catalog->roles()) {
      rows[role.oid()] += fmt::format("{},{:d},{:d},{:d},{:d},{},{}", role.name(), role.can_log_in(),
                                      role.is_superuser(), role.can_create_databases(), role.has_password(),
                                      role.verifier(), role.expiry_time_us());
    }
    return encode_hex(
        compute_sha256(absl::StrJoin(rows, ";", absl::PairFormatter(",")) + catalog->tablespace_comment()));
  }

  TemporaryDirectory directory_;
  wal::TestTimeline timeline_{directory_.get_path()};
};

TEST_P(RoleCatalogTest, EqualsTheResultOfSqlAtAnyPosition) {
  constexpr int kStepCount = 60;
  ScriptGenerator generator(GetParam());
  std::mt19937 random(GetParam());
  const std::regex snapshot_pattern(R"re(snapshot = "(\S+) (\w+)")re");
  std::set<std::string> digests;
  for (int term_index = 0; term_index < 2; ++term_index) {
    const Lsn start_lsn = timeline_.get_log_end();
    const wal::TestTimeline::Term term = timeline_.run_term(generator.make_script(kStepCount));
    const auto ingest_bytes = [&](size_t size_bytes) {
      timeline_.ingest(std::string_view(term.wal).substr(timeline_.get_log_end() - start_lsn, size_bytes));
    };
    ASSERT_THAT(term.output, testing::Not(testing::HasSubstr("ERROR:")));
    std::string previous = read_digest();
    for (std::sregex_iterator match(term.output.begin(), term.output.end(), snapshot_pattern), end;
         match != end; ++match) {
      const Lsn end_lsn = *parse_lsn(match->str(1));
      const std::string expected = match->str(2);
      // The steps shrink towards the commit record.
      while (timeline_.get_log_end() < end_lsn) {
        const uint64_t remaining_bytes = end_lsn - timeline_.get_log_end();
        ingest_bytes(std::min<uint64_t>(remaining_bytes, 32 + random() % remaining_bytes));
        const std::string digest = read_digest();
        ASSERT_THAT(digest, testing::AnyOf(previous, expected)) << to_string(timeline_.get_log_end());
        previous = digest;
      }
      ASSERT_EQ(previous, expected) << to_string(end_lsn);
      digests.insert(expected);
    }
    ingest_bytes(SIZE_MAX);
  }
  EXPECT_GT(digests.size(), 20);
}

TEST_P(RoleCatalogTest, DamagedPagesGiveRolesOrDataLoss) {
  timeline_.ingest(timeline_.run_term(ScriptGenerator(GetParam()).make_script(20)).wal);
  std::mt19937 random(GetParam());
  int error_count = 0;
  for (int index = 0; index < 300; ++index) {
    const Status status = read_catalog([&](std::string& page) {
                            for (int count = 0; count < 30; ++count)
                              page[random() % page.size()] = static_cast<char>(random());
                          }).status();
    ASSERT_TRUE(status.ok() || absl::IsDataLoss(status)) << status;
    error_count += status.ok() ? 0 : 1;
  }
  EXPECT_GT(error_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RoleCatalogTest, testing::Range(1, 5));

}  // namespace
}  // namespace baton::roles
