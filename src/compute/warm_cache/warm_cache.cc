#include "compute/warm_cache/warm_cache.h"

#include <unistd.h>

#include <bit>

#include "common/bytes.h"
#include "common/hot_page_list.h"
#include "compute/spec.h"
#include "compute/storage/remote_calls.h"
#include "protocol/compute_control.pb.h"

#include "compute/postgres_api.h"

namespace baton::compute {
namespace {

constexpr Duration kPlanCheckInterval = 200ms;
/// Bounds the delay at the start gate.
constexpr Duration kReadTimeout = 5ms;
/// A keeper would otherwise answer once per commit.
constexpr Duration kReadInterval = 10ms;
constexpr Duration kHedgeDelay = 100ms;
constexpr Duration kFinalHedgeDelay = 15ms;
constexpr Duration kFinishTimeout = 250ms;
/// More cannot be replayed within kFinishTimeout.
constexpr uint64_t kMaxFinalLagBytes = 128 * kMiB;
/// Pages are fetched only while replay is this close to the commit position.
constexpr uint64_t kMaxFetchLagBytes = 2 * kMiB;
/// A spare that is further behind starts again with empty buffers.
constexpr uint64_t kMaxLagBytes = 512 * kMiB;
/// With kReadInterval these limit loading to 100 MB/s, because a new primary needs the same page servers.
constexpr size_t kMaxFetchBlockCount = 32;
constexpr size_t kConcurrentFetchCount = 4;
constexpr Duration kFetchTimeout = 1s;

}  // namespace

Duration WarmCache::advance() {
  if (Clock::now() >= plan_check_time_) load_plan();
  if (!decoder_) return kPlanCheckInterval;
  if (!running_fetches_.empty()) {
    receive_fetch();
    return {};
  }
  const std::string_view wal = wal_poller_.read_wal(decoder_->get_received_lsn(), kReadTimeout, kHedgeDelay);
  const bool is_behind =
      decoder_->get_received_lsn() + wal.size() + kMaxFetchLagBytes < wal_poller_.get_commit_lsn();
  apply_wal(wal);
  if (!is_behind) start_fetches();
  return is_behind ? Duration() : kReadInterval;
}

void WarmCache::finish(Lsn start_lsn) {
  cancel_fetches();
  if (decoder_ && decoder_->get_received_lsn() + kMaxFinalLagBytes < start_lsn) discard_pages();
  const TimePoint deadline = Clock::now() + kFinishTimeout;
  while (buffers_.get_page_count() > 0 && decoder_->get_received_lsn() < start_lsn &&
         Clock::now() < deadline) {
    const Lsn lsn = decoder_->get_received_lsn();
    apply_wal(
        wal_poller_.read_wal(lsn, deadline - Clock::now(), kFinalHedgeDelay).substr(0, start_lsn - lsn));
  }
  if (buffers_.get_page_count() == 0) return;
  if (decoder_->get_position().record_end_lsn != start_lsn) discard_pages();
  ereport(LOG, errmsg("starting with %zu warm pages", buffers_.get_page_count()));
}

size_t WarmCache::get_required_buffer_count() const {
  return buffers_.get_page_count() + running_fetches_.size() * kMaxFetchBlockCount;
}

void WarmCache::load_plan() {
  plan_check_time_ = Clock::now() + kPlanCheckInterval;
  proto::WarmCachePlan plan;
  if (!read_message_file(kWarmCachePlanFile, plan).ok()) return;
  unlink(kWarmCachePlanFile);
  reload_spec();
  if (std::exchange(spec_version_, get_spec_version()) != get_spec_version())
    pageservers_.configure(get_spec());
  const proto::LogPosition& position = plan.log_position();
  if (decoder_ && decoder_->get_received_lsn() + kMaxLagBytes < Lsn(position.record_end_lsn()))
    discard_pages();
  if (!decoder_) {
    decoder_.emplace(wal::LogPosition{position.system_identifier(), Lsn(position.record_start_lsn()),
                                      Lsn(position.record_end_lsn())});
  }
  if (std::exchange(hot_pages_, plan.hot_pages()) != plan.hot_pages()) buffers_.age_hot_pages();
  queue_missing_pages(hot_pages_);
}

void WarmCache::queue_missing_pages(std::string_view hot_pages) {
  cancel_fetches();
  if (!hot_pages.starts_with(view_bytes(kHotPageListVersion))) return;
  hot_pages.remove_prefix(sizeof(kHotPageListVersion));
  for (; hot_pages.size() >= sizeof(HotPageExtent); hot_pages.remove_prefix(sizeof(HotPageExtent))) {
    const auto extent = load_value<HotPageExtent>(hot_pages.data());
    if (extent.tier != 0 || extent.fork != 0) continue;
    const PageKey fork{KeyKind::kMainFork, extent.tablespace, extent.database, extent.relation, 0};
    for (uint64_t mask = extent.block_mask; mask != 0; mask &= mask - 1) {
      PageKey key = fork;
      key.block = extent.first_block + std::countr_zero(mask);
      if (buffers_.mark_page(key)) continue;
      const uint32_t shard_index = get_shard_index(key, pageservers_.get_shard_count());
      const Fetch* last = queued_fetches_.empty() ? nullptr : &queued_fetches_.back();
      if (last == nullptr || last->fork != fork || last->shard_index != shard_index ||
          last->blocks.size() == kMaxFetchBlockCount)
        queued_fetches_.push_back({fork, shard_index});
      queued_fetches_.back().blocks.push_back(key.block);
    }
  }
}

void WarmCache::apply_wal(std::string_view wal) {
  while (!wal.empty()) {
    const StatusOr<const wal::Record*> record = decoder_->read_record(wal);
    if (!record.ok()) {
      ereport(LOG, errmsg("discarding the warm pages: %s", record.status().ToString().c_str()));
      return discard_pages();
    }
    if (*record != nullptr) buffers_.apply_record(**record);
  }
}

void WarmCache::start_fetches() {
  fetch_deadline_ = Clock::now() + kFetchTimeout;
  while (!queued_fetches_.empty() && running_fetches_.size() < kConcurrentFetchCount && !buffers_.is_full()) {
    Fetch& fetch = running_fetches_.emplace_back(std::move(queued_fetches_.front()));
    queued_fetches_.pop_front();
    proto::GetPagesRequest request;
    fill_fork(*request.mutable_fork(), {fetch.fork.tablespace, fetch.fork.database, fetch.fork.relation});
    request.mutable_position()->set_request_lsn(decoder_->get_position().record_end_lsn.value);
    request.mutable_position()->set_not_modified_since(request.position().request_lsn());
    request.mutable_blocks()->Assign(fetch.blocks.begin(), fetch.blocks.end());
    request.set_is_prefetch(true);
    fetch.call_id = pageservers_.start_call(fetch.shard_index, std::move(request));
  }
}

void WarmCache::receive_fetch() {
  const Fetch& fetch = running_fetches_.front();
  const PageServerClient::CallState state = pageservers_.advance_call(fetch.call_id);
  if (state == PageServerClient::CallState::kPending && Clock::now() < fetch_deadline_) return;
  // The next plan queues the missing pages again.
  if (state != PageServerClient::CallState::kSucceeded) return cancel_fetches();
  std::string_view pages = pageservers_.get_reply(fetch.call_id).payload;
  for (PageKey key = fetch.fork; const uint32_t block : fetch.blocks) {
    key.block = block;
    if (!buffers_.mark_page(key)) buffers_.insert_page(key, pages.substr(0, kPageSize));
    pages.remove_prefix(kPageSize);
  }
  pageservers_.erase_call(fetch.call_id);
  running_fetches_.pop_front();
}

void WarmCache::cancel_fetches() {
  for (const Fetch& fetch : running_fetches_) pageservers_.erase_call(fetch.call_id);
  running_fetches_.clear();
  queued_fetches_.clear();
}

void WarmCache::discard_pages() {
  cancel_fetches();
  buffers_.evict_all();
  decoder_.reset();
}

}  // namespace baton::compute
