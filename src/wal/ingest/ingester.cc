#include "wal/ingest/ingester.h"

#include "wal/ingest/block_versions.h"
#include "wal/ingest/record_effects.h"
#include "wal/ingest/shard_entries.h"
#include "wal/record/decoder.h"

namespace baton::wal {
namespace {

struct LogEnd {
  Lsn lsn;
  std::optional<Lsn> partial_record_lsn;
  bool is_in_switch_padding = false;
};

Status make_entry_error(const Entry& entry) {
  return make_error(StatusCode::kDataLoss, "the entry with lsn={} kind={} size_bytes={} is invalid",
                    entry.header.lsn, static_cast<uint32_t>(entry.header.kind), entry.header.size_bytes);
}

}  // namespace

struct Ingester::Implementation {
  Status apply_record(const Record& record, VersionSink& sink) {
    RETURN_IF_ERROR(check_record_type(record));
    if (record.block_count > 0)
      RETURN_IF_ERROR(block_emitter.emit_versions(record, state.relation_sizes, sink));
    return RecordEffects(record, state, delta, sink).apply_all();
  }

  Status consume_wal(std::string_view wal, std::optional<int64_t> stop_time_us, VersionSink& sink,
                     EntryWriter* writer) {
    while (!wal.empty()) {
      const LogPosition previous_position = decoder.get_position();
      ASSIGN_OR_RETURN(const Record* const record, decoder.read_record(wal));
      if (record == nullptr) break;
      if (stop_time_us && find_transaction_time_us(*record) > stop_time_us) {
        decoder = Decoder(previous_position);
        is_stopped = true;
        break;
      }
      if (writer != nullptr) {
        writer->start_record(*record, RecordEffects(*record, state, delta, sink).is_summarizable(), state,
                             previous_position);
      }
      if (const Status status = apply_record(*record, sink); !status.ok()) [[unlikely]] {
        const Status error =
            add_context(status, fmt::format("cannot ingest the WAL record at {}", record->start_lsn));
        // The record's versions are incomplete, so no reader may reach its LSN.
        decoder = Decoder(previous_position);
        return error;
      }
    }
    return OkStatus();
  }

  Status ingest(std::string_view wal, std::optional<int64_t> stop_time_us, VersionSink& sink,
                EntryWriter* writer = nullptr) {
    BATON_CHECK(!share_end, "an ingester that has consumed a share lacks the bytes of its partial record");
    if (is_stopped) {
      return make_error(StatusCode::kFailedPrecondition, "cannot ingest WAL: stopped at {} by a time limit",
                        decoder.get_received_lsn());
    }
    if (first_error.ok()) first_error = consume_wal(wal, stop_time_us, sink, writer);
    if (!first_error.ok()) decoder = Decoder(LogPosition(decoder.get_position()));
    return first_error;
  }

  Status consume_share(const ShardWal& wal, VersionSink& sink) {
    if (wal.start_lsn > get_log_end().lsn) {
      return make_error(StatusCode::kDataLoss, "start_lsn={} is beyond received_lsn={}", wal.start_lsn,
                        get_log_end().lsn);
    }
    Lsn entry_lsn;
    for (EntryReader reader(wal); reader.has_entry();) {
      ASSIGN_OR_RETURN(const Entry entry, reader.read_entry());
      if (entry.header.lsn <= get_log_end().lsn) continue;
      if (entry.header.lsn < std::exchange(entry_lsn, entry.header.lsn)) return make_entry_error(entry);
      RETURN_IF_ERROR(apply_entry(entry, sink));
    }
    if (get_log_end().lsn == wal.end_lsn && entry_lsn <= wal.end_lsn) return OkStatus();
    return make_error(StatusCode::kDataLoss, "the entries are complete up to {}, not up to end_lsn={}",
                      get_log_end().lsn, wal.end_lsn);
  }

  Status apply_entry(const Entry& entry, VersionSink& sink) {
    const auto [lsn, size_bytes, kind] = entry.header;
    ByteReader body(entry.body);
    if (kind == EntryKind::kProgress && size_bytes == sizeof(Progress)) {
      apply_progress(load_value<Progress>(entry.body.data()), lsn);
      return OkStatus();
    }
    if (kind == EntryKind::kRecord && size_bytes >= sizeof(Lsn) + kRecordHeaderSize) {
      Record record{.start_lsn = Lsn(body.read_value<uint64_t>()), .end_lsn = lsn};
      RETURN_IF_ERROR(parse_record(body.get_remaining(), record));
      return apply_record(record, sink);
    }
    if (kind >= EntryKind::kRecord || size_bytes < sizeof(PageKey)) return make_entry_error(entry);
    auto key = load_value<PageKey>(body.read_bytes(sizeof(PageKey)).data());
    if (key.kind != KeyKind::kRelationSize || is_sparse_growth_key(key)) {
      sink.add_version(key, {lsn, static_cast<VersionKind>(kind), body.get_remaining()});
      return OkStatus();
    }
    const std::optional<uint32_t> block_count = decode_relation_size(body.get_remaining());
    key.kind = static_cast<KeyKind>(key.block);
    if (!block_count || key.kind > KeyKind::kInitFork) return make_entry_error(entry);
    state.relation_sizes.set_size(key, *block_count, lsn, sink);
    return OkStatus();
  }

  void apply_progress(const Progress& progress, Lsn lsn) {
    std::memcpy(&state.cluster.control.checkPointCopy, progress.counters.data(), sizeof(CheckPoint));
    state.last_commit_time_us = progress.last_commit_time_us;
    state.last_transaction_end_lsn = progress.last_transaction_end_lsn;
    decoder = Decoder(LogPosition{decoder.get_position().system_identifier, progress.record_start_lsn,
                                  progress.record_end_lsn});
    share_end = LogEnd{lsn, std::nullopt, progress.is_in_switch_padding != 0};
    if (progress.partial_record_lsn != Lsn()) share_end->partial_record_lsn = progress.partial_record_lsn;
  }

  [[nodiscard]] LogEnd get_log_end() const {
    if (share_end) return *share_end;
    return {decoder.get_received_lsn(), decoder.get_partial_record_lsn(), decoder.is_in_switch_padding()};
  }

  TimelineState state;
  Decoder decoder{LogPosition()};
  /// After a share, `decoder` is at the last record end and this describes the rest.
  std::optional<LogEnd> share_end;
  BlockVersionEmitter block_emitter;
  PageDelta delta;
  bool is_stopped = false;
  Status first_error;
};

Ingester::Ingester(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

Ingester::~Ingester() = default;

StatusOr<std::unique_ptr<Ingester>> Ingester::restore(std::string_view snapshot) {
  auto implementation = std::make_unique<Implementation>();
  LogPosition position;
  RETURN_IF_ERROR(add_context(decode_snapshot(snapshot, implementation->state, position),
                              "cannot restore the ingester snapshot"));
  implementation->decoder = Decoder(position);
  return std::unique_ptr<Ingester>(new Ingester(std::move(implementation)));
}

std::unique_ptr<Ingester> Ingester::clone() const {
  auto implementation = std::make_unique<Implementation>();
  implementation->state = implementation_->state;
  implementation->decoder = Decoder(implementation_->decoder.get_position());
  implementation->first_error = implementation_->first_error;
  return std::unique_ptr<Ingester>(new Ingester(std::move(implementation)));
}

StatusOr<SplitWal> Ingester::split(std::string_view wal, uint32_t shard_count) {
  SplitWal output{.start = get_position(),
                  .record_end_lsns = {get_record_end_lsn()},
                  .shard_entries = std::vector<std::string>(shard_count)};
  EntryWriter writer(output);
  RETURN_IF_ERROR(implementation_->ingest(wal, std::nullopt, writer, &writer));
  writer.finish(implementation_->state, implementation_->decoder);
  return output;
}

Status Ingester::ingest_share(const ShardWal& wal, VersionSink& sink) {
  Status& error = implementation_->first_error;
  if (error.ok())
    error = add_context(implementation_->consume_share(wal, sink), "cannot ingest a shard's WAL");
  return error;
}

Status Ingester::ingest(std::string_view wal, VersionSink& sink) {
  return implementation_->ingest(wal, std::nullopt, sink);
}

StatusOr<bool> Ingester::ingest_until_time(std::string_view wal, int64_t unix_time_us, VersionSink& sink) {
  if (!implementation_->is_stopped) RETURN_IF_ERROR(implementation_->ingest(wal, unix_time_us, sink));
  return implementation_->is_stopped;
}

Lsn Ingester::get_received_lsn() const { return implementation_->get_log_end().lsn; }

Lsn Ingester::get_record_end_lsn() const { return implementation_->decoder.get_position().record_end_lsn; }

Lsn Ingester::get_checkpoint_redo_lsn() const {
  return Lsn(implementation_->state.latest_checkpoint.control.checkPointCopy.redo);
}

Lsn Ingester::find_oldest_slot_lsn(TimelineId timeline) const {
  return std::min(get_record_end_lsn(), implementation_->state.cluster.find_oldest_slot_lsn(timeline));
}

int64_t Ingester::get_last_commit_time_us() const { return implementation_->state.last_commit_time_us; }

Lsn Ingester::get_last_transaction_end_lsn() const { return implementation_->state.last_transaction_end_lsn; }

std::string Ingester::make_snapshot() const {
  return encode_snapshot(implementation_->state, implementation_->decoder.get_position());
}

std::optional<uint32_t> Ingester::get_relation_size(const PageKey& page) const {
  return implementation_->state.relation_sizes.find_size(page);
}

uint64_t Ingester::get_database_block_count(uint32_t database, uint32_t tablespace) const {
  return implementation_->state.relation_sizes.get_usage(database, tablespace).block_count;
}

uint64_t Ingester::get_logged_block_count(uint32_t database, uint32_t tablespace) const {
  return implementation_->state.relation_sizes.get_usage(database, tablespace).logged_block_count;
}

uint64_t Ingester::get_database_fork_count(uint32_t database, uint32_t tablespace) const {
  return implementation_->state.relation_sizes.get_usage(database, tablespace).fork_count;
}

std::string Ingester::get_file_content(const std::string& path) const {
  const auto& files = implementation_->state.cluster.files;
  const auto file = files.find(path);
  return file == files.end() ? "" : file->second;
}

std::shared_ptr<const StartupState> Ingester::get_primary_state() const {
  const LogEnd log_end = implementation_->get_log_end();
  return std::make_shared<StartupState>(StartupState{
      .cluster = implementation_->state.cluster,
      .position = implementation_->decoder.get_position(),
      .log_end = log_end.lsn,
      .partial_record_lsn = log_end.partial_record_lsn,
      .is_in_switch_padding = log_end.is_in_switch_padding,
      .init_forks = implementation_->state.relation_sizes.list_init_forks(),
      .last_commit_time_us = implementation_->state.last_commit_time_us,
  });
}

std::shared_ptr<const StartupState> Ingester::get_replica_state() const {
  return std::make_shared<StartupState>(
      StartupState{.cluster = implementation_->state.latest_checkpoint, .is_replica = true});
}

}  // namespace baton::wal
