#include "compute/session/collation_versions.h"

#include "environment/requirements.h"

// It includes PostgreSQL's headers.
#include "compute/session/stored_session.h"

extern "C" {
#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_database.h"
#include "replication/walsender.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

// Its includes of ICU are C++ headers.
#include <unicode/ucol.h>

extern "C" {
#include "utils/pg_locale.h"
}

namespace baton::compute::session {
namespace {

/// The columns that pg_database and pg_collation have in common.
struct VersionColumns {
  int cache_id;
  AttrNumber provider;
  AttrNumber collate;
  AttrNumber locale;
  AttrNumber version;
};

struct Versions {
  const char* recorded = nullptr;
  const char* actual = nullptr;
};

char* upgrade_agent = nullptr;

std::optional<Versions> find_mismatch(HeapTuple tuple, VersionColumns columns) {
  bool is_null = false;
  const Datum version = SysCacheGetAttr(columns.cache_id, tuple, columns.version, &is_null);
  if (is_null) return std::nullopt;
  const char provider = DatumGetChar(SysCacheGetAttrNotNull(columns.cache_id, tuple, columns.provider));
  const Datum locale = SysCacheGetAttrNotNull(
      columns.cache_id, tuple, provider == COLLPROVIDER_LIBC ? columns.collate : columns.locale);
  const Versions versions = {TextDatumGetCString(version),
                             get_collation_actual_version(provider, TextDatumGetCString(locale))};
  if (versions.actual == nullptr || strcmp(versions.recorded, versions.actual) == 0) return std::nullopt;
  return versions;
}

bool is_first_use(Oid collation) {
  if (attached_session != nullptr)
    return attached_session->checked_collations.emplace(collation, true).second;
  static std::set<Oid> checked_collations;
  return checked_collations.insert(collation).second;
}

/// Clients match these messages, so they equal PostgreSQL's.
void check_collation_version(Oid collation) {
  if (!IsTransactionState() || !is_first_use(collation)) return;
  HeapTuple tuple = SearchSysCacheCopy1(COLLOID, ObjectIdGetDatum(collation));
  if (tuple == nullptr) return;
  const auto versions =
      find_mismatch(tuple, {COLLOID, Anum_pg_collation_collprovider, Anum_pg_collation_collcollate,
                            Anum_pg_collation_colllocale, Anum_pg_collation_collversion});
  if (!versions) return;
  const auto* row = reinterpret_cast<Form_pg_collation>(GETSTRUCT(tuple));
  ereport(
      WARNING, errmsg("collation \"%s\" has version mismatch", NameStr(row->collname)),
      errdetail("The collation in the database was created using version %s, but the operating system "
                "provides version %s.",
                versions->recorded, versions->actual),
      errhint("Rebuild all objects affected by this collation and run ALTER COLLATION %s REFRESH VERSION, or "
              "build PostgreSQL with the right library version.",
              quote_qualified_identifier(get_namespace_name(row->collnamespace), NameStr(row->collname))));
}

/// A replication connection opens no session, but can run SQL.
void check_replication_login(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT && am_db_walsender && IsInitProcessingMode() && upgrade_agent[0] != '\0')
    check_no_environment_upgrade(superuser_arg(GetAuthenticatedUserId()));
}

}  // namespace

void init_collation_versions() {
  DefineCustomStringVariable(environment::kUpgradeAgentParameter,
                             "The agent for whose collations and extensions the indexes are being rebuilt.",
                             "While it is set, only superusers can connect.", &upgrade_agent, "",
                             PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  collation_mismatch_hook = check_collation_version;
  RegisterXactCallback(check_replication_login, nullptr);
}

void check_database_collation_version() {
  HeapTuple tuple = SearchSysCacheCopy1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
  if (tuple == nullptr) return;
  const auto versions =
      find_mismatch(tuple, {DATABASEOID, Anum_pg_database_datlocprovider, Anum_pg_database_datcollate,
                            Anum_pg_database_datlocale, Anum_pg_database_datcollversion});
  if (!versions) return;
  const char* name = NameStr(reinterpret_cast<Form_pg_database>(GETSTRUCT(tuple))->datname);
  ereport(
      WARNING, errmsg("database \"%s\" has a collation version mismatch", name),
      errdetail("The database was created using collation version %s, but the operating system provides "
                "version %s.",
                versions->recorded, versions->actual),
      errhint("Rebuild all objects in this database that use the default collation and run ALTER DATABASE %s "
              "REFRESH COLLATION VERSION, or build PostgreSQL with the right library version.",
              quote_identifier(name)));
}

void check_no_environment_upgrade(bool is_superuser) {
  if (is_superuser || upgrade_agent[0] == '\0') return;
  ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
          errmsg("only superusers can connect while %s is set", environment::kUpgradeAgentParameter),
          errdetail("The tenant's indexes are being rebuilt for the collations of %s.", upgrade_agent));
}

}  // namespace baton::compute::session
