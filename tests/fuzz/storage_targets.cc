// The files of keepers and page servers.

#include <lz4.h>

#include "common/checksum.h"
#include "common/file.h"
#include "keeper/journal/journal_replay.h"
#include "keeper/testing/memory_storage.h"
#include "object_store/memory_store.h"
#include "pageserver/remote/manifest.h"
#include "targets.h"

namespace baton::fuzz {

void check_bounds(std::string_view part, std::string_view whole) {
  BATON_CHECK(part.empty() || (part.size() <= whole.size() && part.data() >= whole.data() &&
                               part.data() + part.size() <= whole.data() + whole.size()));
}

namespace {

using namespace pageserver;

constexpr uint64_t kLayerId = 7;
constexpr PageKey kKey{KeyKind::kMainFork, 1663, 5, 16384, 3};

/// The input is one batch. Its checksums are repaired.
bool replay_batch(std::string_view input) {
  if (input.size() < keeper::kBatchHeaderBytes) return false;
  keeper::BatchBuilder builder;
  for (keeper::RecordCursor cursor(input, 1, 0); cursor.advance();) builder.add_record(cursor.get_record());
  keeper::MemoryStorage storage;
  storage.segments[1] = input;
  storage.segments[1].resize(keeper::round_up_to_block(input.size()));
  const auto replay = [&](const keeper::RecordHandler& handle_record) {
    return keeper::replay_journal(storage, keeper::kBlockBytes, 7,
                                  {handle_record, [](auto...) {}, [](auto) {}})
        .ok();
  };
  keeper::SectorTable sectors;
  sectors.store(storage, 7, 1);
  replay([](const auto&, const auto&) { return OkStatus(); });
  std::string header_bytes(input.substr(keeper::kRecordHeaderBytes));
  header_bytes.resize(sizeof(keeper::BatchHeader));
  const auto header = load_value<keeper::BatchHeader>(header_bytes.data());
  storage.segments[1] = builder.finish(header, sectors, 0);
  size_t record_count = 0;
  const auto check_record = [&](const keeper::Record& record, const keeper::SegmentSpan& span) {
    BATON_CHECK(span.begin_offset + record.payload.size() < span.end_offset &&
                span.end_offset <= builder.get_bytes().size());
    ++record_count;
    return OkStatus();
  };
  const bool is_accepted = replay(check_record) && record_count > 0;
  if (keeper::summarize_segment(storage, header.journal_id, 1).ok()) replay(check_record);
  for (keeper::RecordCursor cursor(input, 1, 0); cursor.advance();) {
    check_bounds(cursor.get_record().payload, input);
    std::ignore = cursor.has_valid_checksum();
  }
  return is_accepted;
}

std::vector<std::string> make_batches() {
  keeper::BatchBuilder builder;
  builder.add_record({keeper::RecordType::kWal, TimelineId(1), Lsn(8), "12345678"});
  builder.add_record({keeper::RecordType::kWal, TimelineId(1), Lsn(16), "12345678"});
  builder.add_record({keeper::RecordType::kLogProgress, TimelineId(1), Lsn(), "progress"});
  keeper::SectorTable sectors;
  builder.finish({.journal_id = 7, .segment_id = 1, .sequence = 1, .first_segment_id = 1}, sectors, 0);
  return {std::string(builder.get_bytes())};
}

bool parse_index(std::string_view input) {
  proto::LayerInfo info;
  info.set_id(kLayerId);
  info.set_index_offset(200);
  info.set_index_crc(compute_layer_crc(kLayerId, input));
  const auto index = LayerIndex::decode(info, input);
  if (!index.ok()) return false;
  std::ignore = index->may_contain(hash_key(kKey));
  BATON_CHECK(index->find_block(kKey, Lsn(5)) <= index->get_block_count());
  for (size_t block_index = 0; block_index < index->get_block_count(); ++block_index) {
    BATON_CHECK(index->get_stored_bytes(block_index) <= info.index_offset());
  }
  return true;
}

std::vector<std::string> make_indexes() {
  const std::vector<BlockEntry> blocks = {{kKey, 100, 9, 300}, {kKey, 200, 2, 300}};
  return {LayerIndex::encode(blocks, std::vector{hash_key(kKey)})};
}

/// The input is a block before compression.
bool parse_block(std::string_view input) {
  const int input_bytes = static_cast<int>(input.size());
  std::string stored(LZ4_compressBound(input_bytes), '\0');
  stored.resize(
      LZ4_compress_default(input.data(), stored.data(), input_bytes, static_cast<int>(stored.size())));
  BlockEntry entry{.raw_bytes = static_cast<uint32_t>(input_bytes),
                   .crc = compute_layer_crc(kLayerId, stored)};
  std::string buffer;
  BATON_CHECK(decode_block(kLayerId, entry, stored, buffer).value() == input);
  entry.crc = compute_layer_crc(kLayerId, input);
  decode_block(kLayerId, entry, input, buffer).IgnoreError();

  BlockCursor cursor(input);
  while (cursor.advance()) check_bounds(cursor.get_version().bytes, input);
  return cursor.check_end().ok();
}

std::vector<std::string> make_blocks() {
  std::string block(1, static_cast<char>(4 << kEntrySizeShift | kHasKeyFlag | 2));
  append_value(block, kKey);
  append_value(block, Lsn(1000));
  return {block + "next" + static_cast<char>(5 << kEntrySizeShift) + "\x80\x01image"};
}

/// The input is the manifest's protobuf message.
bool parse_manifest(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  proto::Manifest manifest;
  if (decode_stored_message(input, manifest).ok()) return false;
  if (!manifest.ParseFromArray(input.data(), static_cast<int>(input.size()))) return false;
  if (!ManifestSnapshot("", ManifestSnapshot::list_layers(manifest)).expand_edit(manifest).ok()) return false;
  object_store::MemoryStore objects;
  const ShardKey key{TimelineId(1), {0, 1}};
  BATON_CHECK(write_manifest(objects, to_string(key), manifest, std::nullopt).ok());
  const auto stored = read_active_manifest(objects, key);
  if (!stored.ok()) return false;
  DiskCache cache("unused", {});
  const RunList runs = decode_runs(stored->manifest.runs(), cache);
  for (const RunPtr& run : get_current_runs(runs)) {
    for (const LayerPtr& layer : find_layers(run->get_merged_layers(), kKey)) {
      BATON_CHECK(layer->info.index_offset() <= layer->info.size_bytes());
    }
  }
  return list_orphaned_objects(objects, key, stored->manifest).ok();
}

std::vector<std::string> make_manifests() {
  proto::Manifest manifest;
  manifest.set_state(proto::Manifest::ACTIVE);
  for (const bool is_base : {true, false}) {
    proto::RunInfo& run = *manifest.add_runs();
    run.set_is_base(is_base);
    run.set_start_lsn(8);
    run.set_end_lsn(is_base ? 8 : 16);
    proto::LayerInfo& layer = *run.add_layers();
    layer.set_id(run.end_lsn());
    layer.set_object_key("layer");
    layer.set_first_key(std::string(view_bytes(kKey)));
    layer.set_last_key(layer.first_key());
    layer.set_size_bytes(120);
    layer.set_index_offset(50);
  }
  manifest.add_layer_references()->set_layer_count(1);
  return {manifest.SerializeAsString()};
}

}  // namespace

const Target kJournalTarget = {replay_batch, make_batches};
const Target kLayerIndexTarget = {parse_index, make_indexes};
const Target kLayerBlockTarget = {parse_block, make_blocks};
const Target kManifestTarget = {parse_manifest, make_manifests};

}  // namespace baton::fuzz
