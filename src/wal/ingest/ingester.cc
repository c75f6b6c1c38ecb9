#include "wal/ingest/ingester.h"

#include "wal/ingest/block_versions.h"
#include "wal/ingest/record_effects.h"
#include "wal/record/decoder.h"

namespace baton::wal {

struct Ingester::Implementation {
  Status apply_record(const Record& record, VersionSink& sink) {
    RETURN_IF_ERROR(check_record_type(record));
    if (record.block_count > 0)
      RETURN_IF_ERROR(block_emitter.emit_versions(record, state.relation_sizes, sink));
    return RecordEffects(record, state, delta, sink).apply_all();
  }

  Status consume_wal(std::string_view wal, std::optional<int64_t> stop_time_us, VersionSink& sink) {
    while (!wal.empty()) {
      const LogPosition previous_position = decoder.get_position();
      ASSIGN_OR_RETURN(const Record* const record, decoder.read_record(wal));
      if (record == nullptr) break;
      if (stop_time_us && find_transaction_time_us(*record) > stop_time_us) {
        decoder = Decoder(previous_position);
        is_stopped = true;
        break;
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

  Status ingest(std::string_view wal, std::optional<int64_t> stop_time_us, VersionSink& sink) {
    if (is_stopped) {
      return make_error(StatusCode::kFailedPrecondition, "cannot ingest WAL: stopped at {} by a time limit",
                        decoder.get_received_lsn());
    }
    if (first_error.ok()) first_error = consume_wal(wal, stop_time_us, sink);
    if (!first_error.ok()) decoder = Decoder(LogPosition(decoder.get_position()));
    return first_error;
  }

  TimelineState state;
  Decoder decoder{LogPosition()};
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

Status Ingester::ingest(std::string_view wal, VersionSink& sink) {
  return implementation_->ingest(wal, std::nullopt, sink);
}

StatusOr<bool> Ingester::ingest_until_time(std::string_view wal, int64_t unix_time_us, VersionSink& sink) {
  if (!implementation_->is_stopped) RETURN_IF_ERROR(implementation_->ingest(wal, unix_time_us, sink));
  return implementation_->is_stopped;
}

Lsn Ingester::get_received_lsn() const { return implementation_->decoder.get_received_lsn(); }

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

uint64_t Ingester::get_database_fork_count(uint32_t database, uint32_t tablespace) const {
  return implementation_->state.relation_sizes.get_usage(database, tablespace).fork_count;
}

std::string Ingester::get_file_content(const std::string& path) const {
  const auto& files = implementation_->state.cluster.files;
  const auto file = files.find(path);
  return file == files.end() ? "" : file->second;
}

std::shared_ptr<const StartupState> Ingester::get_primary_state() const {
  const Decoder& decoder = implementation_->decoder;
  return std::make_shared<StartupState>(StartupState{
      .cluster = implementation_->state.cluster,
      .position = decoder.get_position(),
      .log_end = decoder.get_received_lsn(),
      .partial_record_lsn = decoder.get_partial_record_lsn(),
      .is_in_switch_padding = decoder.is_in_switch_padding(),
      .init_forks = implementation_->state.relation_sizes.list_init_forks(),
  });
}

std::shared_ptr<const StartupState> Ingester::get_replica_state() const {
  return std::make_shared<StartupState>(
      StartupState{.cluster = implementation_->state.latest_checkpoint, .is_replica = true});
}

}  // namespace baton::wal
