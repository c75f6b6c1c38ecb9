#include "compute/environment/requirement_recorder.h"

#include <algorithm>

#include "compute/environment/catalog_scan.h"
#include "compute/environment/requirements_file.h"
#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/commit_hook.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_authid_d.h"
#include "catalog/pg_collation_d.h"
#include "catalog/pg_database_d.h"
#include "catalog/pg_db_role_setting_d.h"
#include "catalog/pg_largeobject_d.h"
#include "libpq/auth.h"
#include "storage/lmgr.h"
#include "utils/snapmgr.h"
}

namespace baton::compute {
namespace {

using environment::kSharedCatalogsOwner;
using environment::Resources;

enum ScanRequest : uint8_t { kNoScan, kSharedScan, kDatabaseScan, kUpgradeStart, kUpgradeEnd };
constexpr config_enum_entry kScanRequests[] = {{"none", kNoScan, false},
                                               {"shared", kSharedScan, false},
                                               {"database", kDatabaseScan, false},
                                               {"start_upgrade", kUpgradeStart, false},
                                               {"end_upgrade", kUpgradeEnd, false},
                                               {nullptr, 0, false}};

/// What the current transaction has changed and found. Rolled back subtransactions only cause further scans.
struct Findings {
  bool has_shared_changes = false;
  bool has_database_changes = false;
  /// Catalog and oid.
  std::set<std::pair<Oid, Oid>> changed_objects;
  Oid created_database = InvalidOid;
  Oid dropped_database = InvalidOid;
  Resources dropped_resources;
  Resources database_resources;
  Resources shared_resources;
  Resources setting_resources;
  std::set<uint32_t> databases;
};

Findings findings;
int scan_request = kNoScan;
object_access_hook_type previous_access_hook = nullptr;
void (*previous_commit_hook)() = nullptr;

/// Fetches the pages that the commit will scan, so that a failed read fails the statement instead.
void fetch_dependency_pages() {
  scan_dependencies(findings.database_resources);
  findings.database_resources.clear();
}

void note_change(bool is_drop, bool is_creation, Oid class_id, Oid object_id) {
  if (class_id == DatabaseRelationId || class_id == DbRoleSettingRelationId || class_id == AuthIdRelationId) {
    findings.has_shared_changes |= is_drop || class_id != AuthIdRelationId;
    if (class_id == DatabaseRelationId && is_creation) findings.created_database = object_id;
    if (class_id == DatabaseRelationId && is_drop) findings.dropped_database = object_id;
  } else if (class_id != LargeObjectRelationId && object_id != InvalidOid) {
    if (is_drop && !findings.has_database_changes) fetch_dependency_pages();
    findings.has_database_changes = true;
    if (is_drop) return scan_object(class_id, object_id, findings.dropped_resources);
    findings.changed_objects.emplace(class_id, object_id);
  }
}

void handle_object_access(ObjectAccessType access, Oid class_id, Oid object_id, int sub_id, void* argument) {
  if (access == OAT_POST_CREATE || access == OAT_POST_ALTER || access == OAT_DROP)
    note_change(access == OAT_DROP, access == OAT_POST_CREATE, class_id, object_id);
  if (previous_access_hook != nullptr) previous_access_hook(access, class_id, object_id, sub_id, argument);
}

void add_shared_findings(proto::Requirements& requirements) {
  environment::add_requirements(kSharedCatalogsOwner, findings.shared_resources, compute_local_fingerprint,
                                requirements);
  if (findings.created_database != InvalidOid)
    environment::inherit_requirements(findings.created_database, requirements);
  if (environment::list_owned_resources(requirements, kSharedCatalogsOwner) != findings.shared_resources ||
      (findings.dropped_database != InvalidOid &&
       !environment::list_owned_resources(requirements, findings.dropped_database).empty()))
    environment::mark_unscanned(kSharedCatalogsOwner, requirements);
}

void add_database_findings(proto::Requirements& requirements) {
  environment::add_requirements(MyDatabaseId, findings.database_resources, compute_local_fingerprint,
                                requirements);
  for (const auto& resource : environment::list_owned_resources(requirements, MyDatabaseId)) {
    if (!findings.database_resources.contains(resource) &&
        (!needs_object_scan(resource) || findings.dropped_resources.contains(resource)))
      environment::mark_unscanned(MyDatabaseId, requirements);
  }
}

/// Only adds requirements, because the transaction may still abort.
void record_changes() {
  CommandCounterIncrement();
  if (findings.has_shared_changes) scan_shared_catalogs(findings.shared_resources, findings.databases);
  if (findings.has_database_changes) scan_dependencies(findings.database_resources);
  for (const auto& [class_id, object_id] : findings.changed_objects) {
    if (is_replaced_function(class_id, object_id)) {
      scan_all_objects(findings.database_resources);
      break;
    }
    scan_object(class_id, object_id, findings.database_resources);
  }
  // It is held until the changes are visible, by a prepared transaction too.
  LockSharedObject(CollationRelationId, InvalidOid, 0, RowExclusiveLock);
  bool needs_lock = findings.has_shared_changes;
  update_requirements_file([&](proto::Requirements& requirements) {
    if (findings.has_shared_changes) add_shared_findings(requirements);
    if (findings.has_database_changes) add_database_findings(requirements);
    needs_lock |= !environment::list_owned_resources(requirements, MyDatabaseId).empty();
  });
  if (!needs_lock) UnlockSharedObject(CollationRelationId, InvalidOid, 0, RowExclusiveLock);
}

/// SQL accepts only a locale that exists, so a missing one was on an earlier primary's machine. PostgreSQL
/// would refuse its database, or ignore its setting. An upgrade lets the operator remove such objects.
environment::Fingerprint compute_shared_fingerprint(const environment::Resource& resource) {
  const bool is_required = environment::is_locale_category(resource.kind) &&
                           *GetConfigOption(environment::kUpgradeAgentParameter, false, false) == '\0';
  const environment::Fingerprint fingerprint = compute_local_fingerprint(resource);
  return is_required ? fingerprint.value_or("") : fingerprint;
}

void scan_requested_catalogs() {
  InvalidateCatalogSnapshot();
  findings = {};
  if (scan_request == kDatabaseScan) {
    scan_dependencies(findings.database_resources);
    return scan_all_objects(findings.database_resources);
  }
  scan_shared_catalogs(findings.shared_resources, findings.databases);
  for (const auto& [name, kind] : environment::kLocaleParameters)
    environment::add_locale(kind, GetConfigOption(name, false, false), findings.setting_resources);
}

/// Removes requirements only while no transaction has recorded changes that the scan cannot see.
void record_complete_scan() {
  // The first pass fetches the pages, so that commits wait only for a scan of cached ones.
  scan_requested_catalogs();
  const bool is_complete = ConditionalLockSharedObject(CollationRelationId, InvalidOid, 0, ShareLock);
  if (is_complete) scan_requested_catalogs();
  update_requirements_file([&](proto::Requirements& requirements) {
    const auto record = is_complete ? environment::replace_requirements : environment::add_requirements;
    if (scan_request == kDatabaseScan)
      return record(MyDatabaseId, findings.database_resources, compute_local_fingerprint, requirements);
    record(kSharedCatalogsOwner, findings.shared_resources, compute_shared_fingerprint, requirements);
    environment::replace_requirements(environment::kSettingsOwner, findings.setting_resources,
                                      compute_local_fingerprint, requirements);
    if (is_complete) environment::set_databases(findings.databases, requirements);
  });
}

void run_requested_scan() {
  if (scan_request == kUpgradeStart) {
    update_requirements_file([](proto::Requirements& requirements) {
      environment::adopt_fingerprints(compute_local_fingerprint, requirements);
      requirements.set_upgrade_timeline(get_spec().timeline());
    });
  } else if (scan_request == kUpgradeEnd) {
    update_requirements_file(
        [](proto::Requirements& requirements) { requirements.clear_upgrade_timeline(); });
  } else {
    record_complete_scan();
  }
  findings = {};
  // The transaction has no commit record.
  XLogFlush(XactLastRecEnd);
}

bool has_changes() { return findings.has_shared_changes || findings.has_database_changes; }

/// It can fail, so it precedes the commits of foreign servers.
void record_before_commit() {
  if (has_changes()) record_changes();
  // A transaction with an id might hide rows from the scan and then abort.
  if (scan_request != kNoScan && GetTopTransactionIdIfAny() == InvalidTransactionId) run_requested_scan();
  if (previous_commit_hook != nullptr) previous_commit_hook();
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT || (!has_changes() && event != XACT_EVENT_ABORT)) return;
  if (event == XACT_EVENT_PRE_PREPARE) record_changes();
  findings = {};
}

bool check_scan_request(int* value, void** /*extra*/, GucSource /*source*/) {
  return *value == kNoScan || IsPrivilegedSession;
}

}  // namespace

void init_requirement_recorder() {
  DefineCustomEnumVariable("baton.requirement_scan",
                           "Set by the agent to record requirements at the next commit.", nullptr,
                           &scan_request, kNoScan, kScanRequests, PGC_SUSET,
                           GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE, check_scan_request, nullptr, nullptr);
  previous_access_hook = std::exchange(object_access_hook, handle_object_access);
  previous_commit_hook = std::exchange(before_commit_callbacks_hook, record_before_commit);
  RegisterXactCallback(handle_transaction_event, nullptr);
}

}  // namespace baton::compute
