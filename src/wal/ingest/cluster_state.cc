#include "wal/ingest/cluster_state.h"

#include "common/file.h"

namespace baton::wal {

std::string ClusterState::get_two_phase_path(uint32_t xid) const {
  const uint64_t next_xid = control.checkPointCopy.nextXid.value;
  return fmt::format("pg_twophase/{:016X}", next_xid - (static_cast<uint32_t>(next_xid) - xid));
}

void ClusterState::rename_two_phase_files() {
  const auto begin = files.upper_bound("pg_twophase/");
  const auto end = files.lower_bound("pg_twophase/G");
  std::vector<std::pair<std::string, std::string>> old_files(std::make_move_iterator(begin),
                                                             std::make_move_iterator(end));
  files.erase(begin, end);
  for (auto& [path, content] : old_files) {
    const uint64_t full_xid = std::strtoull(path.c_str() + path.find('/') + 1, nullptr, 16);
    files[get_two_phase_path(static_cast<uint32_t>(full_xid))] = std::move(content);
  }
}

void ClusterState::remove_directory(const std::string& path) {
  auto file = files.lower_bound(path);
  while (file != files.end() && file->first.starts_with(path)) file = files.erase(file);
}

void ClusterState::save(proto::ClusterState& message) const {
  message.set_control_data(std::string(view_bytes(control)));
  message.set_reserved_xid_limit(reserved_xid_limit);
  message.set_oldest_member_offset(oldest_member_offset);
  for (const auto& [path, content] : files) {
    proto::ClusterState::File& file = *message.add_files();
    file.set_path(path);
    file.set_content(content);
  }
}

StatusOr<ClusterState> ClusterState::load(const proto::ClusterState& message) {
  ClusterState state;
  message.control_data().copy(reinterpret_cast<char*>(&state.control), sizeof(state.control));
  if (message.control_data().size() != sizeof(state.control) ||
      state.control.pg_control_version != PG_CONTROL_VERSION ||
      state.control.catalog_version_no != CATALOG_VERSION_NO) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the data has pg_control_version={} catalog_version={}, but this build needs {} and {}",
                      state.control.pg_control_version, state.control.catalog_version_no, PG_CONTROL_VERSION,
                      CATALOG_VERSION_NO);
  }
  state.reserved_xid_limit = message.reserved_xid_limit();
  state.oldest_member_offset = message.oldest_member_offset();
  for (const proto::ClusterState::File& file : message.files()) state.files[file.path()] = file.content();
  return state;
}

std::string get_tablespace_path(uint32_t tablespace) {
  if (tablespace == GLOBALTABLESPACE_OID) return "global/";
  if (tablespace == DEFAULTTABLESPACE_OID) return "base/";
  return fmt::format("pg_tblspc/{}/" TABLESPACE_VERSION_DIRECTORY "/", tablespace);
}

std::string get_database_path(uint32_t tablespace, uint32_t database) {
  const std::string parent = get_tablespace_path(tablespace);
  return tablespace == GLOBALTABLESPACE_OID ? parent : fmt::format("{}{}/", parent, database);
}

std::string encode_snapshot(const TimelineState& state, const LogPosition& position) {
  proto::IngesterSnapshot message;
  message.set_record_start_lsn(position.record_start_lsn.value);
  message.set_record_end_lsn(position.record_end_lsn.value);
  message.set_last_commit_time_us(state.last_commit_time_us);
  message.set_last_transaction_end_lsn(state.last_transaction_end_lsn.value);
  state.cluster.save(*message.mutable_current());
  if (state.pending_checkpoint) state.pending_checkpoint->save(*message.mutable_pending_checkpoint());
  state.latest_checkpoint.save(*message.mutable_latest_checkpoint());
  state.relation_sizes.save(message);
  state.uncommitted_relations.save(message);
  return encode_stored_message(message);
}

Status decode_snapshot(std::string_view snapshot, TimelineState& state, LogPosition& position) {
  proto::IngesterSnapshot message;
  RETURN_IF_ERROR(decode_stored_message(snapshot, message));
  ASSIGN_OR_RETURN(state.cluster, ClusterState::load(message.current()));
  if (message.has_pending_checkpoint()) {
    ASSIGN_OR_RETURN(state.pending_checkpoint, ClusterState::load(message.pending_checkpoint()));
  }
  ASSIGN_OR_RETURN(state.latest_checkpoint, ClusterState::load(message.latest_checkpoint()));
  state.last_commit_time_us = message.last_commit_time_us();
  state.last_transaction_end_lsn =
      Lsn(message.last_transaction_end_lsn() != 0 ? message.last_transaction_end_lsn()
                                                  : message.record_end_lsn());
  position = {state.cluster.control.system_identifier, Lsn(message.record_start_lsn()),
              Lsn(message.record_end_lsn())};
  state.uncommitted_relations.load(message);
  return state.relation_sizes.load(message);
}

}  // namespace baton::wal
