#include "compute/log/function_properties.h"

#include <algorithm>
#include <bitset>
#include <span>
#include <string_view>

#include "compute/postgres_api.h"

extern "C" {
#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "utils/syscache.h"
}

namespace baton::compute {
namespace {

/// The bundled libraries that have volatile functions, all of which act only on this compute.
constexpr std::string_view kLocalLibraries[] = {"amcheck",
                                                "autoinc",
                                                "baton",
                                                "file_fdw",
                                                "insert_username",
                                                "isn",
                                                "lo",
                                                "moddatetime",
                                                "pageinspect",
                                                "pg_buffercache",
                                                "pg_cron",
                                                "pg_freespacemap",
                                                "pg_prewarm",
                                                "pg_stat_statements",
                                                "pg_trgm",
                                                "pg_visibility",
                                                "pg_walinspect",
                                                "pgaudit",
                                                "pgcrypto",
                                                "pgrowlocks",
                                                "pgstattuple",
                                                "pgxml",
                                                "plpgsql",
                                                "postgis-3",
                                                "postgis_topology-3",
                                                "refint",
                                                "sslinfo",
                                                "tablefunc",
                                                "tcn",
                                                "uuid-ossp",
                                                "baton_saved_state"};

/// The libraries whose stable and volatile functions are tracked.
constexpr std::string_view kTrackedLibraries[] = {"btree_gin", "btree_gist", "citext",      "hstore",
                                                  "intarray",  "ltree",      "moddatetime", "pg_trgm",
                                                  "pgcrypto",  "plpgsql",    "unaccent",    "uuid-ossp"};

constexpr std::string_view kStatelessInputLibraries[] = {"cube", "hstore", "ltree", "vector"};

/// The stable and volatile built-in functions that are tracked, by name and by the start of their name.
constexpr std::string_view kTrackedNames[] = {"clock_timestamp",
                                              "current_database",
                                              "current_schema",
                                              "current_schemas",
                                              "current_setting",
                                              "current_user",
                                              "currval",
                                              "extract",
                                              "format",
                                              "gen_random_uuid",
                                              "generate_series",
                                              "lastval",
                                              "length",
                                              "make_timestamptz",
                                              "money",
                                              "nextval",
                                              "now",
                                              "numeric",
                                              "pg_backend_pid",
                                              "pg_current_xact_id",
                                              "pg_has_role",
                                              "pg_typeof",
                                              "phraseto_tsquery",
                                              "plainto_tsquery",
                                              "random",
                                              "row_to_json",
                                              "session_user",
                                              "set_config",
                                              "statement_timestamp",
                                              "transaction_timestamp",
                                              "ts_headline",
                                              "txid_current",
                                              "version",
                                              "websearch_to_tsquery"};
constexpr std::string_view kTrackedPrefixes[] = {"array_",  "cash_",   "concat",    "convert", "date",
                                                 "domain_", "enum_",   "interval_", "json",    "multirange_",
                                                 "range_",  "record_", "time",      "to_",     "ts_match_"};

std::bitset<FirstGenbkiObjectId> known_tracked_builtins;

std::string_view get_text_attribute(HeapTuple function, AttrNumber attribute) {
  const text* value = DatumGetTextPP(SysCacheGetAttrNotNull(PROCOID, function, attribute));
  return {VARDATA_ANY(value), VARSIZE_ANY_EXHDR(value)};
}

std::string_view get_library_name(HeapTuple function) {
  const std::string_view path = get_text_attribute(function, Anum_pg_proc_probin);
  return path.substr(path.rfind('/') + 1);
}

bool is_trusted_language(Oid language_id) {
  HeapTuple language = SearchSysCache1(LANGOID, ObjectIdGetDatum(language_id));
  if (!HeapTupleIsValid(language)) return false;
  const bool is_trusted = reinterpret_cast<Form_pg_language>(GETSTRUCT(language))->lanpltrusted;
  ReleaseSysCache(language);
  return is_trusted;
}

/// Only a volatile function may have side effects, and only an untrusted language can reach outside.
bool can_act_outside(HeapTuple function) {
  const auto* form = reinterpret_cast<Form_pg_proc>(GETSTRUCT(function));
  if (form->provolatile != PROVOLATILE_VOLATILE || form->prolang == INTERNALlanguageId) return false;
  // handle_wrapper_use covers these, whose effects wait for the commit.
  if (form->prorettype == FDW_HANDLEROID) return false;
  if (form->prolang != ClanguageId) return !is_trusted_language(form->prolang);
  if (std::ranges::count(kLocalLibraries, get_library_name(function)) > 0) return false;
  // Callbacks of indexes and dictionaries are often volatile by default. A handler of DO blocks looks like
  // one.
  const std::span argument_types(form->proargtypes.values, form->pronargs);
  return std::ranges::count(argument_types, INTERNALOID) == 0 ||
         get_text_attribute(function, Anum_pg_proc_prosrc).ends_with("_inline_handler");
}

bool is_tracked(HeapTuple function) {
  const auto* form = reinterpret_cast<Form_pg_proc>(GETSTRUCT(function));
  if (form->prolang != INTERNALlanguageId && form->prolang != ClanguageId)
    return is_trusted_language(form->prolang);
  // Only a superuser can give this label to a function in these languages.
  if (form->provolatile == PROVOLATILE_IMMUTABLE) return true;
  if (form->prolang == ClanguageId)
    return std::ranges::count(kTrackedLibraries, get_library_name(function)) > 0;
  const std::string_view name = NameStr(form->proname);
  return form->oid < FirstGenbkiObjectId &&
         (std::ranges::count(kTrackedNames, name) > 0 ||
          std::ranges::any_of(
              kTrackedPrefixes, [&](std::string_view prefix) { return name.starts_with(prefix); }));
}

bool is_stateless_input(HeapTuple function) {
  const Oid language_id = reinterpret_cast<Form_pg_proc>(GETSTRUCT(function))->prolang;
  return language_id == INTERNALlanguageId ||
         (language_id == ClanguageId &&
          std::ranges::count(kStatelessInputLibraries, get_library_name(function)) > 0);
}

bool has_property(Oid function_id, bool (*predicate)(HeapTuple), bool result_if_dropped) {
  HeapTuple function = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_id));
  if (!HeapTupleIsValid(function)) return result_if_dropped;
  const bool result = predicate(function);
  ReleaseSysCache(function);
  return result;
}

}  // namespace

bool can_function_act_outside(uint32_t function_id) {
  return has_property(function_id, can_act_outside, /*result_if_dropped=*/true);
}

bool is_tracked_function(uint32_t function_id) {
  const bool is_builtin = function_id < FirstGenbkiObjectId;
  if (is_builtin && known_tracked_builtins[function_id]) return true;
  const bool result = has_property(function_id, is_tracked, /*result_if_dropped=*/false);
  if (is_builtin) known_tracked_builtins[function_id] = result;
  return result;
}

bool is_stateless_input_function(uint32_t function_id) {
  return has_property(function_id, is_stateless_input, /*result_if_dropped=*/false);
}

}  // namespace baton::compute
