#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/status.h"
#include "protocol/environment.pb.h"

// Operations on a tenant's list of requirements. None performs I/O. README.md has the invariant.

namespace baton::environment {

using Kind = proto::Requirement::Kind;

/// A locale, an extension or a file that a machine may provide.
struct Resource {
  Kind kind{};
  std::string name;

  auto operator<=>(const Resource&) const = default;
};
using Resources = std::set<Resource>;

/// Unset if the machine lacks the resource, and empty for a kind that only has to exist.
using Fingerprint = std::optional<std::string>;
using FingerprintReader = absl::FunctionRef<Fingerprint(const Resource&)>;

/// The owner of what pg_database and pg_db_role_setting require.
inline constexpr uint32_t kSharedCatalogsOwner = 0;
/// The owner of what the tenant's settings require.
inline constexpr uint32_t kSettingsOwner = UINT32_MAX;

/// The parameter that names the agent whose machine replaces the recorded fingerprints.
inline constexpr const char* kUpgradeAgentParameter = "baton.upgrade_agent";

/// The name of the TIME_ZONE_RULES of a conversion whose zone is not constant.
inline constexpr const char* kAllTimeZones = "*";

/// The parameters whose resources have a fingerprint.
inline constexpr std::array<std::pair<const char*, Kind>, 3> kLocaleParameters = {
    {{"lc_monetary", proto::Requirement::LOCALE_MONETARY},
     {"lc_numeric", proto::Requirement::LOCALE_NUMERIC},
     {"lc_time", proto::Requirement::LOCALE_TIME}}};

inline Resource get_resource(const proto::Requirement& entry) { return {entry.kind(), entry.name()}; }
proto::Requirement make_requirement(const Resource& resource, const std::string& fingerprint = "");
bool has_owner(const proto::Requirement& entry, uint32_t owner);
Resources list_owned_resources(const proto::Requirements& requirements, uint32_t owner);

/// An entry of such a kind without a fingerprint gets it from the first machine that has the locale.
bool is_locale_category(Kind kind);
/// Ignores the locales C, POSIX and C.UTF-8, which PostgreSQL also treats as unversioned.
void add_locale(Kind kind, std::string_view name, Resources& resources);
/// Adds the LC_CTYPE of a locale such as C.UTF-8, which add_locale ignores.
void add_character_classes(std::string_view name, Resources& resources);
/// Adds what a conversion with the zone argument `name` depends on. Ignores UTC and names that no file has.
void add_time_zone_rules(std::string_view name, Resources& resources);
/// Adds what PostgreSQL reads from the machine for the parameter `name` with `value`.
void add_setting_resources(std::string_view name, std::string_view value, Resources& resources);
/// The same for kLocaleParameters alone.
void add_setting_locale(std::string_view name, std::string_view value, Resources& resources);

/// Returns FailedPrecondition, naming the resource, unless a machine with `actual` meets `entry`.
Status check_requirement(const proto::Requirement& entry, const Fingerprint& actual);

/// Bounds the work of a start, and the messages between agents.
Status check_size_limit(const proto::Requirements& requirements);

/// Parses wal::kRequirementsFile. Empty `content` is that of a timeline without the file.
StatusOr<proto::Requirements> parse_requirements(std::string_view content);

/// Returns what a compute with `settings` requires: their resources, and the entries of `recorded` except
/// those of earlier settings.
proto::Requirements apply_settings(proto::Requirements recorded,
                                   const std::map<std::string, std::string>& settings);

/// Makes `owner` require `resources` too. An existing entry keeps its fingerprint. A resource that the
/// machine lacks is not added, and leaves `owner` unscanned.
void add_requirements(uint32_t owner, const Resources& resources, FingerprintReader read_fingerprint,
                      proto::Requirements& requirements);
/// The same for the result of a complete scan: `owner` no longer requires anything else.
void replace_requirements(uint32_t owner, const Resources& resources, FingerprintReader read_fingerprint,
                          proto::Requirements& requirements);
void mark_unscanned(uint32_t owner, proto::Requirements& requirements);

/// Makes a new database require everything that its template may require, until it is scanned.
void inherit_requirements(uint32_t database, proto::Requirements& requirements);
/// Removes the databases that are not in `databases`. A list that is not initialized gets all as unscanned.
void set_databases(const std::set<uint32_t>& databases, proto::Requirements& requirements);

/// Replaces every fingerprint with the machine's. Removes the entries that it lacks, and marks their owners.
void adopt_fingerprints(FingerprintReader read_fingerprint, proto::Requirements& requirements);

}  // namespace baton::environment
