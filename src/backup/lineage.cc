#include "backup/lineage.h"

#include <algorithm>
#include <set>

#include "common/cluster_time.h"

namespace baton::backup {
namespace {

using proto::TenantRecord;

constexpr std::chrono::microseconds kMaxClockOffset = 1h;

int64_t get_end_time_us(const TenantRecord& record) {
  return record.has_history_end() ? record.history_end().time_us() : INT64_MAX;
}

}  // namespace

bool is_being_adopted(const TenantRecord& record) {
  return record.history_end().time_us() > get_cluster_time_us() + kMaxClockOffset.count();
}

Status check_is_not_being_adopted(const TenantRecord& record) {
  if (!is_being_adopted(record)) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "the restoration of tenant {:?} is unfinished: repeat `baton backup restore`",
                    record.name());
}

bool includes_timeline(const TenantRecord& record, uint64_t timeline) {
  return record.timeline() == timeline || std::ranges::count(record.former_timelines(), timeline) > 0;
}

bool is_later_history(const TenantRecord& record, const TenantRecord& other) {
  if (includes_timeline(other, record.timeline())) return false;
  // A purged record has no end either.
  const bool is_other_purged = !other.has_history_end() && other.state() == TenantRecord::DELETING;
  return includes_timeline(record, other.timeline()) || is_other_purged ||
         get_end_time_us(record) > get_end_time_us(other);
}

std::map<TenantId, TenantRecord> find_last_records(const Records& records) {
  std::set<uint64_t> former_timelines;
  for (const auto& [timeline, record] : records)
    former_timelines.insert(record.former_timelines().begin(), record.former_timelines().end());
  std::map<TenantId, TenantRecord> last_records;
  for (const auto& [timeline, record] : records) {
    if (former_timelines.contains(timeline)) continue;
    const auto [last, is_first] = last_records.try_emplace(catalog::get_tenant_id(record), record);
    if (!is_first && is_later_history(record, last->second)) last->second = record;
  }
  return last_records;
}

}  // namespace baton::backup
