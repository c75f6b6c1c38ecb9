// Times ingest, page reconstruction and start-up archives on one core, with WAL from a real PostgreSQL:
//   ./baton build programs wal_benchmark && build/release/bin/wal_benchmark

#include <algorithm>
#include <random>

#include "common/crypto.h"
#include "common/file.h"
#include "common/units.h"
#include "wal/ingest/cluster_state.h"
#include "wal/redo/redo_process.h"
#include "wal/testing/test_timeline.h"

namespace baton::wal {
namespace {

constexpr int kRunCount = 5;

/// Transactions like pgbench's, with skewed keys and an index on the history.
constexpr std::string_view kSchema = R"sql(
CREATE TABLE accounts (id int PRIMARY KEY, balance int, filler char(84));
CREATE TABLE tellers (id int PRIMARY KEY, balance int);
CREATE TABLE history (id serial PRIMARY KEY, account int, delta int);
CREATE INDEX ON history (account, id);
INSERT INTO accounts SELECT i, 0, '' FROM generate_series(1, 200000) i;
INSERT INTO tellers SELECT i, 0 FROM generate_series(1, 200) i;
)sql";
constexpr std::string_view kTransactions = R"sql(
DO $$ DECLARE account int; BEGIN
  FOR i IN 1..150000 LOOP
    account := 1 + 199999 * random() ^ 3;
    UPDATE accounts SET balance = balance + i % 100 WHERE id = account;
    UPDATE tellers SET balance = balance + i % 100 WHERE id = 1 + account % 200;
    INSERT INTO history (account, delta) VALUES (account, i % 100);
    COMMIT;
  END LOOP;
END $$
)sql";

struct CountingSink : VersionSink {
  void add_version(const PageKey& /*key*/, const Version& /*version*/) override { ++version_count; }
  size_t version_count = 0;
};

struct Chain {
  PageKey key;
  std::string base_page;
  std::vector<Version> records;
};

void check_ok(const Status& status) { BATON_CHECK(status.ok(), "{}", status); }

template <class Function>
double measure_seconds(Function function) {
  const TimePoint start_time = Clock::now();
  function();
  return to_seconds(Clock::now() - start_time);
}

void print_result(std::string_view name, std::vector<double> values) {
  std::ranges::sort(values);
  fmt::print("{:<58} {:9.2f} ({:.2f} to {:.2f})\n", name, values[values.size() / 2], values.front(),
             values.back());
}

void measure_ingest(const std::string& snapshot, std::string_view wal) {
  std::vector<double> rates;
  CountingSink sink;
  for (int run = 0; run < kRunCount; ++run) {
    const auto ingester = *Ingester::restore(snapshot);
    rates.push_back(wal.size() / 1e6 / measure_seconds([&] { check_ok(ingester->ingest(wal, sink)); }));
  }
  print_result(fmt::format("ingest, {} bytes per version, MB/s", wal.size() * kRunCount / sink.version_count),
               rates);
}

/// Samples chains of up to `record_count` records that were written after `start_lsn`.
std::vector<Chain> sample_chains(TestTimeline& timeline, Lsn start_lsn, size_t record_count) {
  std::vector<Chain> chains;
  std::mt19937_64 random(1);
  for (const auto& [key, versions] : timeline.get_store().get_versions()) {
    if (key.kind != KeyKind::kMainFork) continue;
    std::vector<Version> records = timeline.get_store().get_chain(key, timeline.get_log_end());
    std::erase_if(records, [&](const Version& version) {
      return version.lsn <= start_lsn || version.kind == VersionKind::kImage;
    });
    if (records.size() < record_count) continue;
    const auto first = records.begin() + random() % (records.size() - record_count + 1);
    chains.push_back(
        {key, timeline.read_page(key, Lsn(first->lsn.value - 1)), {first, first + record_count}});
  }
  return chains;
}

void measure_redo(const std::vector<Chain>& chains) {
  PageRebuilder rebuilder(get_test_runtime());
  RedoProcessPool processes(get_test_runtime());
  std::vector<std::vector<Version>> version_lists;
  size_t process_count = 0;
  for (const Chain& chain : chains) {
    auto& versions = version_lists.emplace_back(1, Version{Lsn(), VersionKind::kImage, chain.base_page});
    versions.insert(versions.end(), chain.records.begin(), chain.records.end());
    process_count += PageRebuilder::needs_redo_process(chain.key, versions) ? 1 : 0;
  }
  std::array<char, kPageSize> page{};
  std::vector<double> process_times;
  std::vector<double> rebuilder_times;
  for (int run = 0; run < kRunCount; ++run) {
    process_times.push_back(1e6 / chains.size() * measure_seconds([&] {
                              for (const Chain& chain : chains) {
                                chain.base_page.copy(page.data(), kPageSize);
                                check_ok(
                                    processes.apply_records(TimelineId(1), chain.key, chain.records, page));
                              }
                            }));
    rebuilder_times.push_back(
        1e6 / chains.size() * measure_seconds([&] {
          for (size_t index = 0; index < chains.size(); ++index) {
            check_ok(rebuilder.rebuild_page(TimelineId(1), chains[index].key, version_lists[index], page));
          }
        }));
  }
  const size_t record_count = chains.front().records.size();
  print_result(fmt::format("{} records, redo process only, us per page", record_count), process_times);
  print_result(fmt::format("{} records, native ({} of {} need a process), us per page", record_count,
                           process_count, chains.size()),
               rebuilder_times);
}

/// The commit log is largest at autovacuum_freeze_max_age. One transaction in 1,000 is aborted.
void measure_startup(StartupState state, const std::filesystem::path& directory, uint64_t next_xid) {
  state.cluster.control.checkPointCopy.nextXid.value = next_xid;
  std::string commit_log(512 * kPageSize, '\x55');
  std::mt19937_64 random(1);
  for (size_t count = commit_log.size() / 250; count > 0; --count)
    commit_log[random() % commit_log.size()] = '\x56';
  const PageReader read_pages = [&](std::span<const PageKey> keys, Lsn) {
    return commit_log.substr(0, keys.size() * kPageSize);
  };
  std::vector<double> build_times;
  std::vector<double> extract_times;
  Startup startup;
  for (int run = 0; run < kRunCount; ++run) {
    check_ok(get_test_runtime().create_private_directory(directory));
    build_times.push_back(1e3 * measure_seconds([&] { startup = *build_startup(state, read_pages); }));
    extract_times.push_back(1e3 *
                            measure_seconds([&] { check_ok(extract_archive(startup.archive, directory)); }));
  }
  print_result(fmt::format("build archive, {} xids, {} bytes, ms", next_xid, startup.archive.size()),
               build_times);
  print_result("extract it, ms", extract_times);
}

void run_benchmarks(const std::filesystem::path& directory) {
  TestTimeline timeline(directory);
  timeline.ingest(timeline.run_term(kSchema).wal);
  const Lsn start_lsn = timeline.get_log_end();
  const std::string wal = timeline.run_term(kTransactions).wal;
  measure_ingest(timeline.get_ingester().make_snapshot(), wal);
  timeline.ingest(wal);
  for (const size_t record_count : {1, 10, 64})
    measure_redo(sample_chains(timeline, start_lsn, record_count));
  for (const uint64_t next_xid : {200'000, 200'000'000}) {
    measure_startup(*timeline.get_ingester().get_primary_state(), directory / "archive", next_xid);
  }
}

}  // namespace
}  // namespace baton::wal

int main() {
  const auto directory = std::filesystem::temp_directory_path() /
                         ("baton-wal-benchmark-" + baton::encode_hex(baton::generate_random_bytes(8)));
  baton::wal::run_benchmarks(directory);
  return baton::remove_tree(directory).ok() ? 0 : 1;
}
