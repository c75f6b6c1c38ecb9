#pragma once

#include <cstddef>
#include <string_view>

struct ReplicationSlotPersistentData;

// Stores slots and rewrite mappings in the WAL, as wal/replication_files.h describes.

namespace baton::compute {

/// Makes the postmaster turn the start-up archive's slots and origins into PostgreSQL's files.
void init_stored_replication_state();

/// These two return when a quorum has the change.
void save_slot(const ReplicationSlotPersistentData* slot, const char* state, size_t state_bytes);
void remove_slot(const char* name);
/// Saves the current position of every slot.
void save_all_slots();

/// Creates the files of the mappings that this term has inherited, unless a process has done so.
void unpack_mappings();
void save_mapping(const char* path);
void remove_mapping(const char* name);

/// These four do not flush the WAL.
void save_termination_file(size_t file_index, std::string_view content);
void save_requirements_file(std::string_view content);
void save_cron_minute_file(std::string_view content);
void save_quota_reserves_file(std::string_view content);

}  // namespace baton::compute
