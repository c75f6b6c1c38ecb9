// WAL, which a tenant's superuser can forge. The seeds are the records of a real PostgreSQL.

#include <set>

#include "common/crypto.h"
#include "targets.h"
#include "wal/ingest/cluster_state.h"
#include "wal/native/native_redo.h"
#include "wal/record/byte_reader.h"
#include "wal/redo/page_delta.h"
#include "wal/testing/test_timeline.h"
#include "wal/testing/workload.h"

namespace baton::fuzz {
namespace {

using namespace wal;

/// Precedes a record's body in the input of wal_record.
struct [[gnu::packed]] RecordPrefix {
  uint8_t resource_manager = 0;
  uint8_t info = 0;
  uint32_t xid = 0;
};

/// A timeline after a workload, and that workload's last record of each type.
struct Workload {
  explicit Workload(const std::filesystem::path& directory) : timeline(directory) {
    const std::string bytes = timeline.run_term(kMixedWorkload, "wal_compression=pglz").wal;
    Decoder decoder(timeline.get_ingester().get_primary_state()->position);
    for (std::string_view rest = bytes; !rest.empty();) {
      const Record& record = **decoder.read_record(rest);
      samples[{record.resource_manager, record.info}] =
          std::string(view_bytes(RecordPrefix{record.resource_manager, record.info, record.xid}))
              .append(record.bytes.substr(kRecordHeaderSize));
    }
    timeline.ingest(bytes);
    snapshot = timeline.get_ingester().make_snapshot();
    encoder = timeline.make_encoder();
    BATON_CHECK(remove_tree(directory).ok());
  }

  TestTimeline timeline;
  std::string snapshot;
  std::optional<Encoder> encoder;
  std::map<std::pair<uint8_t, uint8_t>, std::string> samples;
};

Workload& get_workload() {
  static Workload* const workload = [] {
    const auto directory =
        std::filesystem::temp_directory_path() / ("baton-fuzz-" + encode_hex(generate_random_bytes(8)));
    BATON_CHECK(make_directories(directory).ok());
    return new Workload(directory);
  }();
  return *workload;
}

/// Applies each record that a page server would apply in its own process to the page as the workload left it.
class RedoSink : public VersionSink {
 public:
  void add_version(const PageKey& key, const Version& version) override {
    // A layer's writer asserts that a key has one version per record.
    if (keys_.size() < kMaxCheckedKeyCount) BATON_CHECK(keys_.insert(key).second, "key={}", to_string(key));
    if (version.kind == VersionKind::kImage) return;
    const bool is_delta = has_page_deltas(key.kind);
    if (!is_delta && !has_native_redo(version.bytes)) return;
    std::vector<char> page(kPageSize);
    if (version.kind == VersionKind::kRecord) {
      for (const Version& earlier : get_workload().timeline.get_store().get_chain(key, version.lsn)) {
        if (earlier.kind == VersionKind::kImage)
          earlier.bytes.copy(page.data(), page.size());
        else if (!is_delta && has_native_redo(earlier.bytes))
          apply_native_record(key, earlier, PageBytes(page)).IgnoreError();
      }
    }
    const Status status = is_delta ? apply_page_delta(key.kind, version.bytes, version.lsn, PageBytes(page))
                                   : apply_native_record(key, version, PageBytes(page));
    BATON_CHECK(status.ok() || absl::IsDataLoss(status), "{}", status);
  }

 private:
  static constexpr size_t kMaxCheckedKeyCount = 1000;

  std::set<PageKey> keys_;
};

std::string encode_record(std::string_view input) {
  const auto prefix = load_value<RecordPrefix>(input.data());
  Encoder encoder = *get_workload().encoder;
  encoder.add_record(prefix.resource_manager, prefix.info, prefix.xid, input.substr(sizeof(prefix)));
  return encoder.get_wal();
}

bool ingest_record(std::string_view input) {
  if (input.size() < sizeof(RecordPrefix)) return false;
  const std::unique_ptr<Ingester> ingester = Ingester::restore(get_workload().snapshot).value();
  RedoSink sink;
  if (!ingester->ingest(encode_record(input), sink).ok()) return false;
  // A record that was accepted must not leave a state that the next start refuses.
  BATON_CHECK(Ingester::restore(ingester->make_snapshot()).ok());
  return true;
}

std::vector<std::string> make_records() {
  std::vector<std::string> seeds;
  for (const auto& [type, sample] : get_workload().samples) {
    // Some records cannot be repeated, such as the creation of a database.
    if (ingest_record(sample)) seeds.push_back(sample);
  }
  return seeds;
}

struct DiscardingSink : VersionSink {
  void add_version(const PageKey& /*key*/, const Version& version) override {
    BATON_CHECK(version.kind <= VersionKind::kRecord);
  }
};

/// The input is the end_lsn, the size of the common entries, and both lists of entries.
bool ingest_share(std::string_view input) {
  ByteReader reader(input);
  ShardWal share{.end_lsn = Lsn(reader.read_value<uint64_t>())};
  share.common_entries = reader.read_counted_array(1);
  share.own_entries = reader.get_remaining();
  DiscardingSink sink;
  return Ingester::restore(get_workload().snapshot).value()->ingest_share(share, sink).ok();
}

std::vector<std::string> make_shares() {
  std::vector<std::string> seeds;
  for (const std::string& record : make_records()) {
    ShardWal share;
    Ingester::restore(get_workload().snapshot)
        .value()
        ->split(encode_record(record), 1)
        ->append_share(0, share);
    seeds.push_back(fmt::format("{}{}{}{}", view_bytes(share.end_lsn),
                                view_bytes(static_cast<uint32_t>(share.common_entries.size())),
                                share.common_entries, share.own_entries));
  }
  return seeds;
}

/// Just before a segment boundary, so that short inputs contain a long page header.
constexpr LogPosition kStreamStart{1, Lsn(2 * kWalSegmentSize - 128), Lsn(2 * kWalSegmentSize - 64)};

/// Returns the records' ends, followed by 0 after an error.
std::vector<Lsn> decode_stream(std::string_view bytes, size_t piece_bytes) {
  Decoder decoder(kStreamStart);
  std::vector<Lsn> end_lsns;
  for (size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
    for (std::string_view piece = bytes.substr(offset, piece_bytes); !piece.empty();) {
      const auto record = decoder.read_record(piece);
      if (record.ok() && *record == nullptr) break;
      end_lsns.push_back(record.ok() ? (*record)->end_lsn : Lsn());
      if (!record.ok()) return end_lsns;
      check_bounds((*record)->main_data, (*record)->bytes);
    }
  }
  return end_lsns;
}

bool parse_stream(std::string_view input) {
  const std::vector<Lsn> end_lsns = decode_stream(input, input.size());
  BATON_CHECK(end_lsns == decode_stream(input, 1 + input.size() % 61));
  return !end_lsns.empty() && end_lsns.back() != Lsn();
}

std::vector<std::string> make_streams() {
  std::vector<std::string> seeds;
  for (const size_t size_bytes : {8, 100, 9000}) {
    Encoder encoder(kStreamStart, kStreamStart.record_end_lsn);
    for (int index = 0; index < 2; ++index)
      encoder.add_record(1, 0, 1000, encode_main_data(std::string(size_bytes, 'x')));
    seeds.push_back(encoder.get_wal());
  }
  return seeds;
}

}  // namespace

const Target kShardWalTarget = {ingest_share, make_shares};
const Target kWalStreamTarget = {parse_stream, make_streams};
const Target kWalRecordTarget = {ingest_record, make_records};

}  // namespace baton::fuzz
