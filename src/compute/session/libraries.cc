#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/strings/str_split.h>
#include <dlfcn.h>

#include <algorithm>
#include <filesystem>

#include "compute/session/libraries.h"
#include "compute/session/settings.h"

extern "C" {
#include "access/parallel.h"
}

namespace baton::compute::session {
namespace {

/// Bundled libraries whose variables hold only constants and caches.
constexpr std::string_view kStatelessLibraries[] = {
    "_int", "amcheck", "autoinc", "baton", "bloom", "btree_gin", "btree_gist", "citext", "cube", "dict_int",
    "dict_snowball", "dict_xsyn", "earthdistance", "euc2004_sjis2004", "file_fdw", "fuzzystrmatch", "hstore",
    "insert_username", "libpqwalreceiver", "llvmjit", "lo", "ltree", "moddatetime", "pageinspect",
    "pg_buffercache", "pg_freespacemap", "pg_stat_statements", "pg_surgery", "pg_visibility", "pg_walinspect",
    "pgcrypto", "pgrowlocks", "pgstattuple", "pgxml", "seg", "sslinfo", "tablefunc", "tcn", "test_decoding",
    "tsm_system_rows", "tsm_system_time", "unaccent", "uuid-ossp",
    // These have state only after a call of one of kStatefulFunctions.
    "dblink", "isn"};
/// The same, but they define settings.
constexpr std::string_view kLibrariesWithSettings[] = {"auth_delay", "auto_explain", "pg_prewarm", "pg_trgm",
                                                       "plpgsql"};
/// Those of scripts/build-extensions, which count as listed in baton.stateless_libraries.
constexpr std::string_view kExtensionLibraries[] = {"pg_cron", "pgaudit", "postgis-3", "postgis_topology-3",
                                                    "vector",  "wal2json"};
constexpr const char* kVectorPrefixes[] = {"hnsw", "ivfflat"};
constexpr std::string_view kStatefulFunctions[] = {"dblink_connect", "accept_weak_input"};
/// The names of PostgreSQL's encoding conversions, such as utf8_and_win, start with one of these.
constexpr std::string_view kConversionPrefixes[] = {"utf8_and_", "euc_", "latin_and_", "latin2_and_",
                                                    "cyrillic_and_"};

struct Library {
  std::string name;
  Pin pin = Pin::kNone;
  bool has_settings = false;
  /// The last session that is known to list this library in its entry.
  uint64_t user_session_id = 0;
};

struct Function {
  Library* library;
  bool is_stateful;
};

char* additional_stateless_libraries = nullptr;
/// The libraries that sessions have used in this backend, by name.
absl::node_hash_map<std::string, Library> libraries;
absl::flat_hash_map<void*, Function> functions;
Pin library_pin = Pin::kNone;
const char* pinning_library = "";
bool has_entry_changed = false;
/// An entry whose libraries are all loaded.
std::string loaded_entry;

Library classify_library(const std::string& name) {
  if (std::ranges::count(kStatelessLibraries, name) != 0 ||
      std::ranges::any_of(kConversionPrefixes,
                          [&](std::string_view prefix) { return name.starts_with(prefix); })) {
    return {.name = name};
  }
  const std::vector<std::string> additional_names =
      absl::StrSplit(additional_stateless_libraries, absl::ByAnyChar(", "));
  if (std::ranges::count(kLibrariesWithSettings, name) != 0 ||
      std::ranges::count(kExtensionLibraries, name) != 0 || std::ranges::count(additional_names, name) != 0) {
    return {.name = name, .has_settings = true};
  }
  // No other session may use their cached connections or publications, but they rebuild those by themselves.
  return {.name = name,
          .pin = name == "postgres_fdw" || name == "pgoutput" ? Pin::kMovable : Pin::kImmovable};
}

Library* find_library(const char* path) {
  const std::string name = std::filesystem::path(path).stem();
  auto found = libraries.find(name);
  if (found == libraries.end()) found = libraries.emplace(name, classify_library(name)).first;
  return &found->second;
}

bool is_listed_by_session(std::string_view name) {
  for (EntryReader reader(attached_session->libraries); !reader.is_at_end();) {
    if (name == reader.read_text()) return true;
  }
  return false;
}

void raise_pin(Pin pin, const Library& library) {
  if (pin <= library_pin) return;
  library_pin = pin;
  pinning_library = library.name.c_str();
}

void record_use(Library* library) {
  if (attached_session == nullptr) return;
  raise_pin(library->pin, *library);
  if (!library->has_settings ||
      std::exchange(library->user_session_id, attached_session->id) == attached_session->id ||
      is_listed_by_session(library->name)) {
    return;
  }
  attached_session->libraries.append(library->name).push_back('\0');
  has_entry_changed = true;
  mark_settings_changed();
  // If another session loaded the library, its _PG_init has not seen this session's placeholders.
  if (std::ranges::count(kLibrariesWithSettings, library->name) != 0 && has_placeholder(library->name)) {
    MarkGUCPrefixReserved(library->name.c_str());
  }
  for (const char* prefix : kVectorPrefixes) {
    if (library->name == "vector" && has_placeholder(prefix)) MarkGUCPrefixReserved(prefix);
  }
}

void use_library(const char* path) {
  // Its _PG_init may have replaced or removed placeholders.
  mark_settings_changed();
  record_use(find_library(path));
}

void use_function(void* address) {
  auto found = functions.find(address);
  if (found == functions.end()) {
    Dl_info symbol = {};
    dladdr(address, &symbol);
    const std::string_view name = symbol.dli_sname != nullptr ? symbol.dli_sname : "";
    found = functions
                .emplace(address,
                         Function{find_library(symbol.dli_fname != nullptr ? symbol.dli_fname : "unknown"),
                                  std::ranges::count(kStatefulFunctions, name) != 0})
                .first;
  }
  if (found->second.is_stateful) raise_pin(Pin::kImmovable, *found->second.library);
  record_use(found->second.library);
}

bool is_prefix_reserved(const char* prefix) {
  // A worker has every library of its leader's backend, and does not know which ones the session has used.
  if (IsParallelWorker()) return false;
  const std::string name =
      std::ranges::count(kVectorPrefixes, std::string_view(prefix)) != 0 ? "vector" : prefix;
  const auto found = libraries.find(name);
  return attached_session == nullptr || found == libraries.end() || !found->second.has_settings ||
         is_listed_by_session(name);
}

}  // namespace

void init_libraries() {
  DefineCustomStringVariable(
      "baton.stateless_libraries", "Further libraries that keep no session state besides their settings.",
      "A session that uses any other unknown library keeps its backend.", &additional_stateless_libraries, "",
      PGC_POSTMASTER, GUC_LIST_INPUT, nullptr, nullptr, nullptr);
  session_hooks.is_prefix_reserved = is_prefix_reserved;
}

void install_library_hooks() {
  session_hooks.use_library = use_library;
  session_hooks.use_function = use_function;
}

void attach_libraries() {
  has_entry_changed = false;
  const std::string_view entry = attached_session->libraries;
  if (entry.empty() || entry == loaded_entry) return;
  for (EntryReader reader(entry); !reader.is_at_end();) {
    const char* name = reader.read_text();
    if (libraries.contains(name)) continue;
    // The library would otherwise send warnings about the previous session's placeholders.
    clear_settings();
    run_in_transaction([&] { load_file(psprintf("$libdir/%s", name), /*restricted=*/false); });
  }
  loaded_entry = entry;
}

void report_libraries(ChangeVisitor visit_change, ReportMode mode) {
  if (!has_entry_changed) return;
  if (mode == ReportMode::kCollect) has_entry_changed = false;
  visit_change(make_key(EntryKind::kLibraries), attached_session->libraries);
}

Pin get_library_pin() { return library_pin; }

const char* get_pinning_library() { return pinning_library; }

}  // namespace baton::compute::session
