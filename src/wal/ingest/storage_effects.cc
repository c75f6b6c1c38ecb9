#include "common/postgres_version.h"
#include "wal/ingest/map_forks.h"
#include "wal/ingest/record_effects.h"

static_assert(baton::kPostgresMajorVersion == PG_MAJORVERSION_NUM);

namespace baton::wal {
namespace {

PageKey make_fork_key(const RelFileLocator& locator, KeyKind kind = KeyKind::kMainFork) {
  return {kind, locator.spcOid, locator.dbOid, locator.relNumber, 0};
}

}  // namespace

void RecordEffects::create_fork() {
  const auto locator = reader_.read_value<RelFileLocator>();
  const PageKey fork = make_fork_key(locator, reader_.read_value<KeyKind>());
  is_malformed_ = reader_.has_overrun() || fork.kind > KeyKind::kInitFork;
  if (is_malformed_) return;
  const auto has_fork = [&](KeyKind kind) {
    return state_.relation_sizes.find_size(make_fork_key(locator, kind)).has_value();
  };
  // The WAL creates a permanent relation with its main fork, and an unlogged one with its init fork.
  const bool is_first_fork = fork.kind == KeyKind::kMainFork || fork.kind == KeyKind::kInitFork;
  if (is_first_fork && TransactionIdIsNormal(record_.xid) && !has_fork(KeyKind::kMainFork) &&
      !has_fork(KeyKind::kInitFork))
    state_.uncommitted_relations.add_relation(record_.xid, fork);
  state_.relation_sizes.set_size(fork, 0, record_.end_lsn, sink_);
  state_.cluster.files.try_emplace(get_database_path(fork.tablespace, fork.database));
}

void RecordEffects::truncate_relation() {
  const auto truncation = reader_.read_value<xl_smgr_truncate>();
  RelationSizes& sizes = state_.relation_sizes;
  const PageKey main_fork = make_fork_key(truncation.rlocator);
  if ((truncation.flags & SMGR_TRUNCATE_HEAP) != 0 &&
      truncation.blkno < sizes.find_size(main_fork).value_or(0)) {
    sizes.set_size(main_fork, truncation.blkno, record_.end_lsn, sink_);
  }
  for (const auto& [flag, kind] : {std::pair(SMGR_TRUNCATE_FSM, KeyKind::kFreeSpaceMapFork),
                                   std::pair(SMGR_TRUNCATE_VM, KeyKind::kVisibilityMapFork)}) {
    if ((truncation.flags & flag) == 0) continue;
    truncate_map_fork(make_fork_key(truncation.rlocator, kind), truncation.blkno, record_.end_lsn, sizes,
                      sink_);
  }
}

void RecordEffects::drop_relations(std::string_view locators) {
  for_each_value<RelFileLocator>(locators, [&](const RelFileLocator& locator) {
    state_.relation_sizes.drop_relation(make_fork_key(locator), record_.end_lsn, sink_);
  });
}

void RecordEffects::drop_uncommitted_relations() {
  for (const PageKey& fork : state_.uncommitted_relations.take_relations())
    state_.relation_sizes.drop_relation(fork, record_.end_lsn, sink_);
}

void RecordEffects::apply_database_record() {
  const auto database = reader_.read_value<Oid>();
  if (record_.info == XLOG_DBASE_CREATE_WAL_LOG) {
    const std::string path = get_database_path(reader_.read_value<Oid>(), database);
    state_.cluster.files.try_emplace(path);
    state_.cluster.files[path + "PG_VERSION"] = PG_MAJORVERSION "\n";
    return;
  }
  is_malformed_ = database == InvalidOid;
  if (is_malformed_) return;
  // The record lists only the tablespaces for which the compute has a local directory.
  state_.relation_sizes.drop_database(database, record_.end_lsn, sink_);
  const std::string default_directory = get_database_path(DEFAULTTABLESPACE_OID, database);
  const std::string suffix = fmt::format(TABLESPACE_VERSION_DIRECTORY "/{}/", database);
  std::erase_if(state_.cluster.files, [&](const auto& file) {
    return file.first.starts_with(default_directory) || file.first.find(suffix) != std::string::npos;
  });
}

void RecordEffects::apply_tablespace_record() {
  const auto tablespace = reader_.read_value<Oid>();
  const std::string path = fmt::format("pg_tblspc/{}/", tablespace);
  if (record_.info == XLOG_TBLSPC_CREATE) {
    state_.cluster.files.try_emplace(path);
    state_.cluster.files.try_emplace(get_tablespace_path(tablespace));
  } else {
    state_.cluster.remove_directory(path);
  }
}

void RecordEffects::update_relation_map() {
  const auto database = reader_.read_value<Oid>();
  const auto tablespace = reader_.read_value<Oid>();
  const std::string_view relation_map = reader_.read_counted_array(1);
  // The map takes effect, with the relations that it names, even if its transaction never commits. Its layout
  // is private to PostgreSQL, so each of its 32-bit values counts as a relation number.
  for_each_value<RelFileNumber>(relation_map, [&](RelFileNumber relation) {
    state_.uncommitted_relations.remove_relation(database, relation);
  });
  state_.cluster.files[get_database_path(tablespace, database) + "pg_filenode.map"] = relation_map;
}

}  // namespace baton::wal
