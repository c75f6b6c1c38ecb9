#include "keeper/recovery/marker_watch.h"

#include "common/file.h"

namespace baton::keeper {
namespace {

constexpr Duration kReconnectDelay = 250ms;

}  // namespace

MarkerWatch::MarkerWatch(std::shared_ptr<catalog::EtcdClient> etcd, std::string witness_key)
    : etcd_(std::move(etcd)),
      witness_key_(std::move(witness_key)),
      thread_([this](const std::stop_token& stop_token) { run_sessions(stop_token); }) {}

EtcdSession MarkerWatch::get_session() const {
  const std::lock_guard lock(mutex_);
  return session_;
}

void MarkerWatch::run_sessions(const std::stop_token& stop_token) {
  for (uint64_t session_id = 1; !stop_token.stop_requested(); ++session_id) {
    // DiskVerifier reports an unreachable etcd.
    watch_markers(session_id, stop_token).IgnoreError();
    set_session({});
    std::this_thread::sleep_for(kReconnectDelay);
  }
}

Status MarkerWatch::watch_markers(uint64_t session_id, const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const catalog::KeyRange range, etcd_->get_prefix(witness_key_));
  const auto handle_events = [&](const std::vector<catalog::WatchEvent>& events) {
    for (const auto& [entry, is_deleted] : events) {
      proto::WitnessRecord record;
      if (entry.key == witness_key_ && decode_stored_message(entry.value, record).ok() &&
          !record.markers().empty())
        set_session({session_id, *record.markers().rbegin()});
    }
  };
  return etcd_->watch_prefix(witness_key_, range.revision + 1, handle_events,
                             [&] { return stop_token.stop_requested(); });
}

void MarkerWatch::set_session(EtcdSession session) {
  const std::lock_guard lock(mutex_);
  session_ = std::move(session);
}

}  // namespace baton::keeper
