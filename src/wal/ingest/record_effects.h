#pragma once

#include <optional>

#include "wal/baton_records.h"
#include "wal/ingest/cluster_state.h"
#include "wal/record/byte_reader.h"
#include "wal/redo/page_delta.h"

namespace baton::wal {

/// Returns the Unix time of a commit, abort or prepare record, or nullopt for any other record.
std::optional<int64_t> find_transaction_time_us(const Record& record);

/// Applies the effects that one record has apart from its block references: on control data, SLRU pages,
/// files and the existence of relations. After an error `state` is unusable.
class RecordEffects {
 public:
  /// `delta` is a buffer that outlives the record.
  RecordEffects(const Record& record, TimelineState& state, PageDelta& delta, VersionSink& sink)
      : record_(record), reader_(record.main_data), state_(state), delta_(delta), sink_(sink) {}

  Status apply_all();

  /// Returns true only if the record changes nothing in `state` but the fields of Progress and the sizes of
  /// forks that grow. A shard then needs only its own versions of it. Call it before apply_all.
  [[nodiscard]] bool is_summarizable() const;

 private:
  // control_effects.cc
  void apply_xlog_record();
  void apply_shutdown_checkpoint();
  void apply_online_checkpoint();
  void apply_parameter_change();
  void apply_baton_record();
  [[nodiscard]] bool is_request_record() const;
  void apply_clean_stop(std::string_view payload);
  void apply_xid_reservation();

  // transaction_effects.cc
  void apply_transaction_record();
  [[nodiscard]] bool is_transaction_record_summarizable() const;
  void finish_transaction(uint8_t status);
  void set_transaction_statuses(uint32_t xid, std::string_view subtransactions, uint8_t status);
  void prepare_transaction();
  void keep_created_relations(uint32_t xid, std::string_view subtransactions);
  void observe_xids(std::string_view xids);
  void apply_commit_log_record();
  void apply_multixact_record();
  void create_multixact();
  /// Returns the page number.
  uint32_t zero_slru_page(KeyKind kind);
  void advance_oldest_xid(uint32_t xid, uint32_t database);
  void advance_oldest_multixact(uint32_t multixact, uint32_t database);
  void advance_next_multixact(uint32_t multixact, uint32_t member_offset);

  // replication_effects.cc
  void apply_replication_file();
  void drop_temporary_slots();
  void drop_all_slots();
  void apply_origin_record();
  void advance_origin(uint16_t origin, uint64_t remote_lsn);

  // storage_effects.cc
  void create_fork();
  void truncate_relation();
  void drop_relations(std::string_view locators);
  void drop_uncommitted_relations();
  void apply_database_record();
  void apply_tablespace_record();
  void update_relation_map();

  CheckPoint& get_counters() { return state_.cluster.control.checkPointCopy; }

  const Record& record_;
  ByteReader reader_;
  /// For invalid values; `reader_` detects invalid lengths.
  bool is_malformed_ = false;
  std::optional<BatonRecordHeader> unknown_header_;
  TimelineState& state_;
  PageDelta& delta_;
  VersionSink& sink_;
};

}  // namespace baton::wal
