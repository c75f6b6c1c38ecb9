#include "controller/api/audit_log.h"

#include <future>
#include <ranges>
#include <set>

#include "cluster_status/tenant_record.h"
#include "controller/api/handlers.h"
#include "controller/operation/audit_entry.h"
#include "controller/operation/executor.h"
#include "controller/tenant/retention_clock.h"

namespace baton::controller::api {
namespace {

using proto::AuditEntry;

/// An object's key continues with the cursors of its last and first entries, so objects are listed by their
/// end.
constexpr std::string_view kObjectPrefix = "audit.";
/// A copy of the entries that are in no other object yet, so that they outlast a loss of etcd.
constexpr const char* kRecentObjectKey = "catalog.backup.audit";
constexpr Duration kCopyInterval = 1s;
/// A copy rewrites all recent entries, so the next one waits this many times as long as it took.
constexpr int kCopyDelayFactor = 4;
constexpr std::chrono::microseconds kOperationRetention = 24h;
/// The end of a change can replace its unfinished entry only in etcd.
constexpr std::chrono::microseconds kUnfinishedUploadDelay = 24h;
constexpr size_t kMaxWritesPerTransaction = 100;
/// Requests for URLs have no budget, so this many entries leave etcd before their interval ends.
constexpr size_t kEarlyUploadEntryCount = 1000;
constexpr Duration kCountInterval = 10s;
constexpr size_t kMaxMessageBytes = 1000;
/// A year has 52,000 objects, and a filter may select few of their entries. A page ends after this many.
constexpr size_t kMaxObjectsPerPage = 2000;
constexpr size_t kConcurrentReadCount = 16;
/// A cursor begins with a time of this many digits.
constexpr size_t kTimeDigitCount = 16;

std::string get_cursor(const AuditEntry& entry) {
  return get_audit_key(entry).substr(std::strlen(kAuditPrefix));
}

struct RecentEntries {
  /// By cursor.
  std::map<std::string, AuditEntry> entries;
  /// Of the object kRecentObjectKey, if it exists.
  std::optional<std::string> etag;
};

/// Returns the entries of etcd and of their copy, which may have some that etcd has lost.
StatusOr<RecentEntries> read_recent_entries(const node::Node& node) {
  ASSIGN_OR_RETURN(const catalog::KeyRange range, node.etcd->get_prefix(kAuditPrefix));
  RecentEntries recent;
  proto::AuditEntryList list;
  if (node.object_store) {
    if (const StatusOr<object_store::Object> object = node.object_store->get(kRecentObjectKey); object.ok()) {
      recent.etag = object->etag;
      if (const Status status = decode_stored_message(object->content, list); !status.ok()) {
        spdlog::warn("ignoring object {}: {}", kRecentObjectKey, status);
        list.Clear();
      }
    } else if (!absl::IsNotFound(object.status())) {
      return object.status();
    }
  }
  for (const catalog::KeyValue& entry : range.entries)
    RETURN_IF_ERROR(add_context(decode_stored_message(entry.value, *list.add_entries()), entry.key));
  std::set<uint64_t> finished_ids;
  for (const AuditEntry& entry : list.entries()) {
    if (!entry.is_unfinished()) finished_ids.insert(entry.id());
  }
  for (const AuditEntry& entry : list.entries()) {
    if (!entry.is_unfinished() || !finished_ids.contains(entry.id()))
      recent.entries[get_cursor(entry)] = entry;
  }
  return recent;
}

Status store_recent_entries(object_store::ObjectStore& store, const RecentEntries& recent) {
  proto::AuditEntryList list;
  for (const auto& [cursor, entry] : recent.entries) *list.add_entries() = entry;
  return store.put_conditionally(kRecentObjectKey, encode_stored_message(list), recent.etag).status();
}

/// Does nothing unless etcd has an entry from `min_revision` on. Returns the next call's `min_revision`.
StatusOr<int64_t> copy_entries_to_object_storage(const node::Node& node, int64_t min_revision) {
  ASSIGN_OR_RETURN(const catalog::KeyRange range, node.etcd->get_prefix(kAuditPrefix, min_revision));
  if (!range.entries.empty()) {
    ASSIGN_OR_RETURN(const RecentEntries recent, read_recent_entries(node));
    RETURN_IF_ERROR(store_recent_entries(*node.object_store, recent));
  }
  return range.revision + 1;
}

Status remove_keys(catalog::EtcdClient& etcd, std::vector<catalog::ConditionalWrite> writes) {
  while (!writes.empty()) {
    const auto start =
        writes.end() - static_cast<ptrdiff_t>(std::min(writes.size(), kMaxWritesPerTransaction));
    RETURN_IF_ERROR(etcd.commit_writes({start, writes.end()}));
    writes.erase(start, writes.end());
  }
  return OkStatus();
}

Status move_entries_to_object_storage(const node::Node& node) {
  if (!node.object_store) return OkStatus();
  ASSIGN_OR_RETURN(RecentEntries recent, read_recent_entries(node));
  proto::AuditEntryList list;
  for (const auto& [cursor, entry] : recent.entries) {
    if (!entry.is_unfinished() || get_earliest_time_us() - entry.time_us() > kUnfinishedUploadDelay.count())
      *list.add_entries() = entry;
  }
  if (list.entries().empty()) return OkStatus();
  RETURN_IF_ERROR(
      node.object_store->put(fmt::format("{}{}.{}", kObjectPrefix, get_cursor(*list.entries().rbegin()),
                                         get_cursor(list.entries(0))),
                             encode_stored_message(list)));
  std::vector<catalog::ConditionalWrite> writes;
  for (const AuditEntry& entry : list.entries()) {
    recent.entries.erase(get_cursor(entry));
    writes.push_back({.key = get_audit_key(entry)});
  }
  // In this order, the copy keeps no unfinished entry whose replacement has left etcd.
  RETURN_IF_ERROR(store_recent_entries(*node.object_store, recent));
  return remove_keys(*node.etcd, std::move(writes));
}

Status remove_old_operations(catalog::EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const catalog::KeyRange range, etcd.get_prefix(kOperationPrefix));
  std::vector<catalog::ConditionalWrite> writes;
  for (const catalog::KeyValue& entry : range.entries) {
    proto::Operation operation;
    RETURN_IF_ERROR(add_context(decode_stored_message(entry.value, operation), entry.key));
    if (operation.step() == proto::Operation::DONE &&
        get_earliest_time_us() - operation.updated_at_us() > kOperationRetention.count())
      writes.push_back({.key = entry.key, .expected_revision = entry.revision});
  }
  return remove_keys(etcd, std::move(writes));
}

Json describe_entry(const AuditEntry& entry) {
  Json changes = Json::array();
  for (const proto::FieldChange& change : entry.changes()) {
    changes.push_back({{"field", change.field()},
                       {"old", Json::parse(change.old_value(), nullptr, false)},
                       {"new", Json::parse(change.new_value(), nullptr, false)}});
  }
  const Status status(static_cast<StatusCode>(entry.error_code()), entry.error_message());
  const std::string_view result = status.ok() ? "ok" : classify_error(status).name;
  return {{"time", cluster_status::describe_time(entry.time_us())},
          {"id", fmt::format("{:016x}", entry.id())},
          {"actor", entry.actor().name()},
          {"address", entry.actor().address()},
          {"action", entry.action()},
          {"tenant", entry.tenant_name().empty() ? Json() : Json(entry.tenant_name())},
          {"tenant_id", entry.tenant_id() == 0 ? Json() : Json(to_string(TenantId(entry.tenant_id())))},
          {"changes", changes},
          {"result", entry.is_unfinished() ? "unknown" : result},
          {"error", describe_error(status)}};
}

std::string get_first_cursor(const object_store::ObjectInfo& object) {
  return object.key.substr(object.key.rfind('.') + 1);
}

StatusOr<proto::AuditEntryList> read_object(object_store::ObjectStore* store, const std::string& key) {
  ASSIGN_OR_RETURN(const object_store::Object object, store->get(key));
  proto::AuditEntryList list;
  RETURN_IF_ERROR(add_context(decode_stored_message(object.content, list), key));
  return list;
}

StatusOr<Json> read_page(const Call& call) {
  const node::Node& node = call.cluster->node;
  const proto::ApiArguments& arguments = call.arguments;
  const int64_t start_time_us = arguments.has_since_seconds()
                                    ? get_cluster_time_us() - int64_t{arguments.since_seconds()} * 1'000'000
                                    : 0;
  const std::string start_cursor =
      std::max(arguments.after(), fmt::format("{:016x}", std::max<int64_t>(start_time_us, 0)));
  // By cursor, since an entry can be in several objects and in etcd.
  std::map<std::string, AuditEntry> entries;
  const auto add_entries = [&](const auto& new_entries) {
    for (const AuditEntry& entry : new_entries) {
      if (is_in_scope(call, entry.project()) &&
          (arguments.tenant().empty() || arguments.tenant() == entry.tenant_name()) &&
          get_cursor(entry) > start_cursor)
        entries[get_cursor(entry)] = entry;
      if (entries.size() > arguments.limit() + 1) entries.erase(std::prev(entries.end()));
    }
  };
  // An entry leaves etcd and its copy after its upload, so this order of reads misses none.
  ASSIGN_OR_RETURN(const RecentEntries recent, read_recent_entries(node));
  add_entries(std::views::values(recent.entries));
  std::vector<object_store::ObjectInfo> objects;
  if (node.object_store) {
    const std::string prefix(kObjectPrefix);
    ASSIGN_OR_RETURN(objects, node.object_store->list(prefix, prefix + start_cursor));
  }
  std::ranges::stable_sort(objects, {}, get_first_cursor);
  // If it is set, every entry before it has been read.
  std::string end_cursor;
  for (size_t index = 0; index < objects.size(); index += kConcurrentReadCount) {
    const std::string cursor = get_first_cursor(objects[index]).substr(0, kTimeDigitCount);
    if (entries.size() > arguments.limit() && cursor > entries.rbegin()->first) break;
    if (index >= kMaxObjectsPerPage && cursor > start_cursor) {
      end_cursor = cursor;
      entries.erase(entries.upper_bound(end_cursor), entries.end());
      break;
    }
    std::vector<std::future<StatusOr<proto::AuditEntryList>>> reads;
    for (size_t read_index = index; read_index < std::min(index + kConcurrentReadCount, objects.size());
         ++read_index)
      reads.push_back(
          std::async(std::launch::async, read_object, node.object_store.get(), objects[read_index].key));
    for (auto& read : reads) {
      ASSIGN_OR_RETURN(const proto::AuditEntryList list, read.get());
      add_entries(list.entries());
    }
  }
  std::map<std::string, Json> items;
  for (const auto& [cursor, entry] : entries) items[cursor] = describe_entry(entry);
  Json page = make_page(call, "entries", items);
  if (page["next"].is_null() && !end_cursor.empty()) page["next"] = end_cursor;
  return page;
}

}  // namespace

Task<Status> store_audit_entry(Cluster* cluster, AuditEntry entry, std::optional<AuditEntry> unfinished) {
  entry.set_error_message(entry.error_message().substr(0, kMaxMessageBytes));
  co_return co_await cluster->call_etcd(
      [&](catalog::EtcdClient& etcd) { return write_audit_entry(etcd, entry, unfinished); });
}

Task<StatusOr<Json>> list_audit_entries(Call* call) {
  return run_blocking(call->cluster->node.blocking_executor, [call] { return read_page(*call); });
}

Task<> archive_audit_log(Cluster* cluster, const LeaderElection* election, Duration interval) {
  const node::Node& node = cluster->node;
  TimePoint due_time = Clock::now() + interval;
  TimePoint count_time = Clock::now() + kCountInterval;
  uint64_t session = 0;
  int64_t min_revision = 0;
  for (Duration delay = kCopyInterval;; co_await sleep_for(std::exchange(delay, kCopyInterval))) {
    if (!election->is_leader()) continue;
    // The revisions of a restored etcd start anew.
    if (const uint64_t current = node.catalog->get_session(); std::exchange(session, current) != current)
      min_revision = 0;
    if (node.object_store) {
      const TimePoint start_time = Clock::now();
      const StatusOr<int64_t> revision = co_await run_blocking(
          node.blocking_executor, [&] { return copy_entries_to_object_storage(node, min_revision); });
      min_revision = revision.value_or(min_revision);
      if (revision.ok())
        delay = std::clamp(kCopyDelayFactor * (Clock::now() - start_time), delay, kCountInterval);
    }
    Status status;
    if (Clock::now() >= due_time) {
      due_time = Clock::now() + interval;
      status = co_await cluster->call_etcd(remove_old_operations);
    } else {
      if (Clock::now() < count_time) continue;
      count_time = Clock::now() + kCountInterval;
      const auto count = co_await cluster->call_etcd(
          [](catalog::EtcdClient& etcd) { return etcd.count_keys(kAuditPrefix, 0); });
      if (count.value_or(0) < kEarlyUploadEntryCount) continue;
    }
    status.Update(
        co_await run_blocking(node.blocking_executor, [&] { return move_entries_to_object_storage(node); }));
    if (!status.ok()) spdlog::warn("cannot archive the audit log yet: {}", status);
  }
}

}  // namespace baton::controller::api
