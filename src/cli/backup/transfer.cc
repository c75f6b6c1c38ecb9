#include "cli/backup/transfer.h"

#include "catalog/records.h"

namespace baton::cli {

Task<std::vector<Status>> Transfer::run_for_each(size_t count, std::function<Task<Status>(size_t)> action) {
  std::vector<Status> results(count);
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<Status> {
    while (next_index < count) {
      const size_t index = next_index++;
      results[index] = co_await action(index);
    }
    co_return OkStatus();
  };
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(count, job_count_)) workers.push_back(run_worker());
  co_await await_all(std::move(workers));
  co_return results;
}

Task<Status> Transfer::copy_objects(std::vector<std::string> keys,
                                    std::function<StatusOr<size_t>(const std::string&)> copy_object) {
  Status error;
  co_await run_for_each(keys.size(), [&](size_t index) -> Task<Status> {
    if (!error.ok() && !absl::IsNotFound(error)) co_return error;
    const StatusOr<size_t> size_bytes = co_await run_job([&] { return copy_object(keys[index]); });
    if (!size_bytes.ok() && (error.ok() || absl::IsNotFound(error))) error = size_bytes.status();
    copied_bytes += size_bytes.value_or(0);
    if (Clock::now() >= report_time_) {
      fmt::print(stderr, "copied {} MiB\n", copied_bytes / kMiB);
      report_time_ = Clock::now() + kReportInterval;
    }
    co_return size_bytes.status();
  });
  co_return error;
}

StatusOr<proto::CatalogSnapshot> Transfer::read_catalog() const {
  catalog::EtcdClient etcd = cluster.make_etcd_client(10s);
  return catalog::read_catalog_with_deletions(etcd);
}

StatusOr<proto::TimelineInventory> Transfer::read_inventory(const proto::BackupEntry& entry) const {
  ASSIGN_OR_RETURN(const std::string content, backup.read_object(entry.inventory_key()));
  proto::TimelineInventory inventory;
  RETURN_IF_ERROR(add_context(decode_stored_message(content, inventory), entry.inventory_key()));
  return inventory;
}

bool is_restorable(const proto::BackupEntry& entry) {
  return !entry.record().has_history_end() || catalog::is_retained(entry.record());
}

absl::flat_hash_set<uint64_t> list_known_timelines(const proto::CatalogSnapshot& catalog) {
  absl::flat_hash_set<uint64_t> timelines;
  const auto add_timelines = [&](const proto::TenantRecord& record) {
    // A creation that is unfinished or has failed replaces nothing.
    if (record.start_lsn() == 0) return;
    timelines.insert(record.timeline());
    timelines.insert(record.former_timelines().begin(), record.former_timelines().end());
  };
  std::ranges::for_each(catalog.tenants(), add_timelines);
  std::ranges::for_each(catalog.deletions(), add_timelines, &proto::Deletion::tenant);
  return timelines;
}

size_t print_errors(const std::vector<proto::BackupEntry>& entries, const std::vector<Status>& results) {
  size_t error_count = 0;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].ok()) continue;
    const proto::TenantRecord& record = entries[index].record();
    fmt::print(stderr, "baton: tenant {}, timeline {}: {}\n", record.name(), TimelineId(record.timeline()),
               results[index]);
    ++error_count;
  }
  return error_count;
}

}  // namespace baton::cli
