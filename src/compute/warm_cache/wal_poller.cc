#include "compute/warm_cache/wal_poller.h"

namespace baton::compute {
namespace {

constexpr uint32_t kMaxReplyBytes = 2 * kMiB;
constexpr Duration kKeeperWait = 100ms;

}  // namespace

std::string_view WalPoller::read_wal(Lsn start_lsn, Duration timeout, Duration hedge_delay) {
  const auto& members = get_spec().keepers().members();
  for (int index = 0; index < members.size(); ++index) connections_.set_node(index, &members[index]);
  wal_.clear();
  const TimePoint deadline = Clock::now() + timeout;
  for (TimePoint now = Clock::now(); wal_.empty() && now < deadline; now = Clock::now()) {
    connections_.connect_nodes(now);
    if (std::exchange(requested_lsn_, start_lsn) != start_lsn) {
      send_request();
    } else if (now >= request_time_ + hedge_delay) {
      keeper_index_ = (keeper_index_ + 1) % members.size();
      send_request();
    }
    connections_.flush_all();
    connections_.poll(std::min(deadline, request_time_ + hedge_delay) - now);
  }
  return wal_;
}

void WalPoller::send_request() {
  request_time_ = Clock::now();
  rpc::Channel* channel = connections_.find_writable_channel(keeper_index_);
  if (channel == nullptr) return;
  proto::ReadWalRequest request;
  request.set_timeline(get_spec().timeline());
  request.set_start_lsn(requested_lsn_.value);
  request.set_max_bytes(kMaxReplyBytes);
  request.set_wait_ms(to_milliseconds(kKeeperWait));
  channel->queue_request(requested_lsn_.value, request);
}

Status WalPoller::handle_frame(size_t index, const rpc::Frame& frame, TimePoint /*now*/) {
  proto::ReadWalReply reply;
  if (frame.request_id != requested_lsn_.value || !frame.parse(reply).ok()) return OkStatus();
  commit_lsn_ = std::max(commit_lsn_, Lsn(reply.commit_lsn()));
  if (frame.payload.size() <= wal_.size()) return OkStatus();
  wal_ = frame.payload;
  keeper_index_ = index;
  return OkStatus();
}

}  // namespace baton::compute
