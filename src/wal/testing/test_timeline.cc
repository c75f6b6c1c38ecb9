#include "wal/testing/test_timeline.h"

#include <fcntl.h>
#include <malloc.h>

#include <regex>

#include "common/file.h"
#include "wal/ingest/cluster_state.h"

namespace baton::wal {
namespace {

namespace fs = std::filesystem;

void check_ok(const Status& status) { BATON_CHECK(status.ok(), "{}", status); }

template <class Value>
Value get_value(StatusOr<Value> result) {
  check_ok(result.status());
  return *std::move(result);
}

/// Returns the WAL from `start` through the shutdown checkpoint of `data_directory`.
std::string read_wal(const fs::path& data_directory, Lsn start) {
  const auto control =
      load_value<ControlFileData>(get_value(read_file(data_directory / XLOG_CONTROL_FILE)).data());
  Lsn end(control.checkPoint +
          align_size(kRecordHeaderSize + SizeOfXLogRecordDataHeaderShort + sizeof(CheckPoint)));
  if (get_page_start(Lsn(end.value - 1)).value > control.checkPoint) end = end + get_page_header_size(end);
  std::string wal;
  for (Lsn lsn = start; lsn < end; lsn = get_segment_start(lsn) + kWalSegmentSize) {
    const std::string segment = get_value(read_file(data_directory / XLOGDIR / get_segment_file_name(lsn)));
    wal.append(segment, lsn.value % kWalSegmentSize, end - lsn);
  }
  return wal;
}

}  // namespace

const PostgresRuntime& get_test_runtime() {
  static const PostgresRuntime runtime = get_value(PostgresRuntime::open());
  return runtime;
}

size_t get_allocated_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

std::string run_program(std::string_view program, std::vector<std::string> arguments,
                        const fs::path& directory, std::string_view input) {
  check_ok(get_test_runtime().transfer_ownership(directory));
  return get_value(
      run_process(get_test_runtime().make_options(program, std::move(arguments), directory), input));
}

void VersionStore::add_version(const PageKey& key, const Version& version) {
  std::vector<StoredVersion>& chain = versions_[key];
  BATON_CHECK(version.lsn >= last_lsn_, "{} follows {}", version.lsn, last_lsn_);
  BATON_CHECK(chain.empty() ? version.kind != VersionKind::kRecord : version.lsn > chain.back().lsn,
              "invalid version of {} at {}", to_string(key), version.lsn);
  chain.push_back({version.lsn, version.kind, std::make_shared<std::string>(version.bytes)});
  last_lsn_ = version.lsn;
}

std::vector<Version> VersionStore::get_chain(const PageKey& key, Lsn lsn) const {
  std::vector<Version> chain;
  const auto entry = versions_.find(key);
  if (entry == versions_.end()) return chain;
  for (const StoredVersion& version : entry->second) {
    if (version.lsn > lsn) break;
    if (version.kind != VersionKind::kRecord) chain.clear();
    chain.push_back({version.lsn, version.kind, *version.bytes});
  }
  return chain;
}

std::map<PageKey, uint32_t> VersionStore::list_forks(Lsn lsn) const {
  std::map<PageKey, uint32_t> forks;
  for (const auto& [key, versions] : versions_) {
    if (key.kind != KeyKind::kRelationSize || is_sparse_growth_key(key)) continue;
    const std::vector<Version> chain = get_chain(key, lsn);
    const std::optional<uint32_t> size =
        chain.empty() ? std::nullopt : decode_relation_size(chain.back().bytes);
    if (size) forks[{static_cast<KeyKind>(key.block), key.tablespace, key.database, key.relation, 0}] = *size;
  }
  return forks;
}

std::string get_fork_path(const PageKey& fork) {
  return fmt::format("{}{}{}", get_database_path(fork.tablespace, fork.database), fork.relation,
                     kForkSuffixes.at(static_cast<size_t>(fork.kind)));
}

TestTimeline::TestTimeline(fs::path scratch_directory)
    : scratch_directory_(std::move(scratch_directory)), rebuilder_(get_test_runtime()) {
  static VersionStore template_store;
  static const std::string snapshot =
      get_value(create_template(get_test_runtime(), scratch_directory_, template_store));
  store_ = template_store;
  ingester_ = get_value(Ingester::restore(snapshot));
  log_start_ = get_log_end();
}

TestTimeline::Term TestTimeline::run_term(std::string_view script, std::string_view settings) {
  const fs::path directory = scratch_directory_ / "primary";
  const Startup startup = write_data_directory(*ingester_->get_primary_state(), get_log_end(), directory);
  // wal_keep_size keeps checkpoints from removing segments.
  check_ok(write_file_atomically(
      directory / "postgresql.conf",
      fmt::format("fsync=off\nfull_page_writes=off\nexit_on_error=on\nwal_keep_size=10GB\n"
                  "max_prepared_transactions=5\nallow_in_place_tablespaces=on\n"
                  "dynamic_shared_memory_type=mmap\nlog_checkpoints=off\n{}\n",
                  settings),
      Durability::kUnsynced));
  std::string output = run_program(
      "postgres", {"--single", "-j", "-D", PostgresRuntime::kDataDirectory, "tenant"}, directory, script);
  return {startup.term_start_wal + read_wal(directory, startup.start_lsn), std::move(output)};
}

void TestTimeline::ingest(std::string_view wal) {
  check_ok(ingester_->ingest(wal, store_));
  log_.append(wal);
}

Encoder TestTimeline::make_encoder() const {
  return {ingester_->get_primary_state()->position, get_log_end()};
}

void TestTimeline::add_record(uint8_t resource_manager, uint8_t info, std::string_view body, uint32_t xid) {
  Encoder encoder = make_encoder();
  encoder.add_record(resource_manager, info, xid, body);
  ingest(encoder.get_wal());
}

void TestTimeline::start_term() {
  ingest(get_value(build_startup(*ingester_->get_primary_state(), get_page_reader())).term_start_wal);
}

PageReader TestTimeline::get_page_reader() {
  return [this](std::span<const PageKey> keys, Lsn lsn) {
    std::string pages;
    for (const PageKey& key : keys) pages += read_page(key, lsn);
    return pages;
  };
}

std::string TestTimeline::query(std::string_view script) {
  const std::string output = run_term(script).output;
  const std::regex column(R"re(\t *(\d+): \S+ = "([^"]*)")re");
  std::string row;
  for (std::sregex_iterator match(output.begin(), output.end(), column), end; match != end; ++match) {
    if ((*match)[1] == "1") row.clear();
    row.append(row.empty() ? "" : ",").append((*match)[2]);
  }
  return row;
}

Startup TestTimeline::write_data_directory(const StartupState& state, Lsn lsn, const fs::path& directory) {
  Startup startup = get_value(build_startup(state, get_page_reader()));
  check_ok(get_test_runtime().create_private_directory(directory));
  check_ok(extract_archive(startup.archive, directory));
  for (const auto& [fork, block_count] : store_.list_forks(lsn)) {
    if (fork.kind == KeyKind::kInitFork && !state.is_replica) continue;
    const FileDescriptor file =
        get_value(open_file(directory / get_fork_path(fork), O_WRONLY | O_CREAT | O_EXCL));
    for (PageKey key = fork; key.block < block_count; ++key.block) {
      check_ok(write_at(file.get(), read_page(key, lsn), key.block * kPageSize));
    }
  }
  return startup;
}

void TestTimeline::write_segments(const fs::path& directory) const {
  check_ok(write_segment_files(directory, log_start_, log_));
}

std::string TestTimeline::read_page(const PageKey& key, Lsn lsn) {
  std::string page(kPageSize, '\0');
  check_ok(rebuilder_.rebuild_page(TimelineId(1), key, store_.get_chain(key, lsn),
                                   PageBytes(page.data(), kPageSize)));
  return page;
}

}  // namespace baton::wal
