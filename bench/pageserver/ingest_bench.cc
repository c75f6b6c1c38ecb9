// Times decoding, indexing, sealing and merging of real WAL on one thread.

#include <unistd.h>

#include <absl/cleanup/cleanup.h>

#include "bench_support.h"
#include "pageserver/store/compaction.h"
#include "pageserver/store/postgres_redo.h"

#include "wal/testing/test_timeline.h"

namespace baton::pageserver {
namespace {

constexpr uint64_t kMemtableBytes = 32 * kMiB;
constexpr size_t kSliceBytes = 512 * kKiB;

/// pgbench's transaction: about 70 bytes per record.
constexpr std::string_view kSmallRecordScript = R"(
CREATE TABLE account (id int PRIMARY KEY, balance int, filler char(84));

CREATE TABLE teller (id int PRIMARY KEY, balance int);

CREATE TABLE history (account int, delta int, at timestamp);

INSERT INTO account SELECT id, 0, '' FROM generate_series(1, 200000) id;

INSERT INTO teller SELECT id, 0 FROM generate_series(1, 220) id;

DO $$ DECLARE chosen int; BEGIN FOR step IN 1..400000 LOOP
  chosen := random(1, 200000);
  UPDATE account SET balance = balance + step % 7 WHERE id = chosen;
  UPDATE teller SET balance = balance + 1 WHERE id = 1 + chosen % 200;
  UPDATE teller SET balance = balance + 1 WHERE id = 201 + chosen % 20;
  INSERT INTO history VALUES (chosen, step, now());
  COMMIT;
END LOOP; END $$;

)";

/// The parcel workload's write: an incompressible row of 2.3 kB in a table with two indexes.
constexpr std::string_view kWideRowScript = R"(
CREATE TABLE event (id bigint PRIMARY KEY, courier int, payload bytea STORAGE PLAIN);

CREATE INDEX ON event (courier, id);

DO $$ BEGIN FOR step IN 1..70000 LOOP
  INSERT INTO event SELECT step, random(1, 1000), string_agg(sha512(random()::text::bytea), '')
  FROM generate_series(1, 36);
  COMMIT;
END LOOP; END $$;

)";

/// Adds the CPU time of `function` to `seconds`. Waits for the disk occupy no core.
void measure(double& seconds, const std::function<void()>& function) {
  const double start_seconds = get_cpu_seconds(getpid());
  function();
  seconds += get_cpu_seconds(getpid()) - start_seconds;
}

RunPtr write_template(const Storage& storage, const wal::TestTimeline& timeline,
                      const RunWriter::LayerHandler& keep) {
  RunWriter writer(storage.layers.get_cache(), storage.max_layer_bytes, keep);
  for (const auto& [key, versions] : timeline.get_store().get_versions()) {
    BATON_CHECK(writer.add_version(key, {versions[0].lsn, versions[0].kind, *versions[0].bytes}).ok());
  }
  return get_value(writer.finish({timeline.get_log_start(), timeline.get_log_start(), true}));
}

void run_round(std::string_view name, wal::TestTimeline& timeline, std::string_view wal,
               const Storage& storage) {
  const RunWriter::LayerHandler keep = [](const LayerPtr& layer) { return layer; };
  const auto ingester = get_value(wal::Ingester::restore(timeline.get_ingester().make_snapshot()));
  View view{TimelineId(1), {}, {write_template(storage, timeline, keep)}};
  double ingest_seconds = 0;
  double seal_seconds = 0;
  for (size_t offset = 0; offset < wal.size();) {
    const auto memtable = std::make_shared<Memtable>(view.shard, ingester->get_record_end_lsn());
    measure(ingest_seconds, [&] {
      for (; offset < wal.size() && memtable->get_size_bytes() < kMemtableBytes; offset += kSliceBytes) {
        BATON_CHECK(ingester->ingest(wal.substr(offset, kSliceBytes), *memtable).ok());
        memtable->publish();
      }
      memtable->freeze(*IngestState::capture(*ingester));
    });
    view.memtables = {memtable};
    measure(seal_seconds,
            [&] { view.runs.push_back(get_value(seal_memtable({storage, view, keep}, *memtable))); });
  }
  view.memtables.clear();
  double merge_seconds = 0;
  double base_seconds = 0;
  RunList outputs = view.runs;
  measure(merge_seconds, [&] {
    outputs.push_back(get_value(merge_runs({storage, view, keep}, std::span(view.runs).subspan(1))).run);
  });
  uint64_t stored_bytes = 0;
  for (const LayerPtr& layer : outputs.back()->layers) stored_bytes += layer->info.size_bytes();
  measure(base_seconds,
          [&] { outputs.push_back(get_value(build_base_run({storage, view, keep}, view.runs)).run); });
  std::ranges::for_each(outputs, &Run::discard_files);

  const double megabytes = static_cast<double>(wal.size()) / 1e6;
  fmt::print(
      "{}: {:.0f} MB of WAL, {:.0f} MB stored; MB of WAL per CPU second: ingest {:.0f}, seal {:.0f}, both "
      "{:.0f}, merge "
      "{:.0f}, base {:.0f}\n",
      name, megabytes, static_cast<double>(stored_bytes) / 1e6, megabytes / ingest_seconds,
      megabytes / seal_seconds, megabytes / (ingest_seconds + seal_seconds), megabytes / merge_seconds,
      megabytes / base_seconds);
}

void run_benchmark(int round_count) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("baton-bench-{}", getpid());
  const absl::Cleanup remove_directory = [&] { remove_tree(directory).IgnoreError(); };
  DiskCache cache(directory / "layers", {});
  BATON_CHECK(cache.load({}).ok());
  LayerStore layers(cache, nullptr);
  ValueCache values(0);
  PostgresRedo redo(wal::get_test_runtime(), 30s);
  wal::TestTimeline timeline(directory);
  for (const auto& [name, script] :
       {std::pair("small records", kSmallRecordScript), {"wide rows", kWideRowScript}}) {
    const std::string wal = timeline.run_term(script).wal;
    for (int round = 0; round < round_count; ++round) {
      run_round(name, timeline, wal, {layers, values, redo, 64 * kMiB});
      cache.sweep();
    }
  }
}

}  // namespace
}  // namespace baton::pageserver

int main() { baton::pageserver::run_benchmark(4); }
