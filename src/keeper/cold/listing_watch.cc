#include "keeper/cold/listing_watch.h"

#include "keeper/recovery/bucket_witness.h"
#include "keeper/recovery/etcd_control_plane.h"

namespace baton::keeper {
namespace {

constexpr Duration kPollInterval = 250ms;
/// From the start of one read to the end of the next. A release, a commit and a restore of the bucket within
/// this time would be missed.
constexpr Duration kMaxReadGap = 3s;
constexpr Duration kWatchDuration = 10s;

bool lists_exclusion(const StatusOr<proto::WitnessRecord>& record, const proto::Exclusion& exclusion) {
  return record.ok() && std::ranges::count(record->exclusions(), exclusion.id(), &proto::Exclusion::id) > 0;
}

}  // namespace

void ListingWatch::watch_certificate(const proto::Certificate& certificate) {
  const auto [entry, is_new] = watches_.try_emplace(certificate.id());
  entry->second.stop_time = Clock::now() + kWatchDuration;
  if (is_new) spawn(node_.executor, run_session(certificate));
}

uint64_t ListingWatch::get_session_id(const proto::Certificate& certificate) const {
  const auto entry = watches_.find(certificate.id());
  return entry != watches_.end() && Clock::now() < entry->second.expiry_time ? entry->second.session_id : 0;
}

Task<> ListingWatch::run_session(proto::Certificate certificate) {
  const proto::Exclusion& exclusion = certificate.exclusion();
  Watch& watch = watches_.at(certificate.id());
  for (bool is_first = true; Clock::now() < watch.stop_time; is_first = false) {
    const TimePoint request_time = Clock::now();
    const bool is_listed = co_await run_blocking(thread_pool_.get_executor(), [&] {
      if (!lists_exclusion(read_bucket_record(*node_.object_store, exclusion.owner_id()), exclusion))
        return false;
      if (!is_first) return true;
      EtcdControlPlane control_plane(node_.etcd, node_.catalog, node_.get_id());
      return lists_exclusion(control_plane.read_witness_record(exclusion.owner_id()), exclusion);
    });
    if (!is_listed || (!is_first && Clock::now() >= watch.expiry_time)) break;
    watch.expiry_time = request_time + kMaxReadGap;
    if (is_first) {
      watch.session_id = ++last_session_id_;
      handle_new_session_();
    }
    co_await sleep_for(kPollInterval);
  }
  watch.session_id = 0;
  co_await sleep_for(kPollInterval);
  watches_.erase(certificate.id());
}

}  // namespace baton::keeper
