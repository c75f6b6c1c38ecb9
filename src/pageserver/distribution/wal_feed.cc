#include "pageserver/distribution/wal_feed.h"

namespace baton::pageserver {
namespace {

/// Other feeds of the event loop get a turn after this much WAL.
constexpr size_t kSliceBytes = 512 * kKiB;
/// A chunk ends with the slice that reaches this size.
constexpr size_t kChunkBytes = 512 * kKiB;
/// Exceeds the WAL by which writers may be ahead of ingest.
constexpr uint64_t kMaxBufferBytes = 96 * kMiB;
/// While all feeds together exceed kMaxTotalBufferBytes, each keeps kMinBufferBytes.
constexpr uint64_t kMaxTotalBufferBytes = 512 * kMiB;
constexpr uint64_t kMinBufferBytes = 4 * kMiB;
/// Covers the timeout after which a shard turns to its other distributor.
constexpr Duration kBufferDuration = 2s;
constexpr Duration kStallTimeout = 100ms;

std::atomic<uint64_t> total_buffered_bytes = 0;

}  // namespace

bool are_terms_consistent(const proto::CommittedPosition& left, const proto::CommittedPosition& right) {
  if (left.term() == 0 || right.term() == 0) return true;
  if (left.term() == right.term()) return left.nonce() == right.nonce();
  return left.term() < right.term() ? left.lsn() < right.lsn() : left.lsn() > right.lsn();
}

WalFeed::WalFeed(Context& context, rpc::Client& client, const proto::Configuration& keepers,
                 const proto::ReadShardWalRequest& request, std::unique_ptr<wal::Ingester> ingester)
    : reader_(&client, log_client::WalArchive(context.objects, TimelineId(request.timeline())),
              context.download_pool.get_executor(), TimelineId(request.timeline()), keepers, context.zone),
      keeper_generation_(keepers.generation()),
      shard_count_(request.shard().count()),
      ingester_(std::move(ingester)),
      position_(ingester_->get_position()),
      changed_(client.get_executor()),
      read_position_(request.read_position()) {
  reader_.set_previous_end(Lsn(read_position_.lsn()), Term(read_position_.term()));
  reader_.set_access_handler([this](bool has_access) {
    if (std::exchange(has_keeper_access_, has_access) != has_access) changed_.notify_all();
  });
}

WalFeed::~WalFeed() { total_buffered_bytes -= buffered_bytes_; }

void WalFeed::update_keepers(const proto::Configuration& keepers) {
  if (keepers.generation() <= keeper_generation_) return;
  keeper_generation_ = keepers.generation();
  reader_.set_configuration(keepers);
}

std::deque<WalFeed::Slice>::const_iterator WalFeed::find_slice(Lsn received_lsn) const {
  return std::ranges::upper_bound(slices_, received_lsn, {},
                                  [](const Slice& slice) { return slice.wal.end_lsn; });
}

bool WalFeed::can_serve(const proto::ReadShardWalRequest& request) const {
  const auto slice = find_slice(Lsn(request.received_lsn()));
  return slice != slices_.end() &&
         slice->wal.continues_from({Lsn(request.record_end_lsn()), Lsn(request.received_lsn())}) &&
         are_terms_consistent(request.read_position(), slice->previous_read_position) &&
         are_terms_consistent(request.read_position(), slice->read_position);
}

ShardChunk WalFeed::read_chunk(const proto::ReadShardWalRequest& request) {
  ShardChunk chunk{.commit_lsn = commit_lsn_, .background_rate_bytes = background_rate_bytes_};
  if (!can_serve(request)) return chunk;
  read_time_ = Clock::now();
  for (auto slice = find_slice(Lsn(request.received_lsn()));
       slice != slices_.end() && chunk.wal.get_size_bytes() < kChunkBytes; ++slice) {
    slice->wal.append_share(request.shard().index(), chunk.wal);
    chunk.read_position = slice->read_position;
  }
  if (chunk.read_position.term() != request.read_position().term())
    *chunk.read_position.mutable_history() = history_;
  return chunk;
}

void WalFeed::start_step(Duration wait) {
  if (step_deadline_ != TimePoint::max()) return;
  step_deadline_ = Clock::now() + wait + kStallTimeout;
  spawn(reader_.get_executor(), [](std::shared_ptr<WalFeed> self, Duration step_wait) -> Task<> {
    // The caller starts to wait before the step can end.
    co_await asio::post(self->reader_.get_executor(), asio::use_awaitable);
    if (!absl::IsInvalidArgument(self->error_)) self->error_ = co_await self->decode_next_slice(step_wait);
    self->step_deadline_ = TimePoint::max();
    self->step_end_time_ = Clock::now();
    ++self->finished_step_count_;
    self->changed_.notify_all();
  }(shared_from_this(), wait));
}

Task<Status> WalFeed::decode_next_slice(Duration wait) {
  static auto& read_bytes = metrics::get_counter(
      "baton_pageserver_feed_read_bytes_total", "WAL of sharded tenants read from keepers or object storage");
  if (wal_.empty()) {
    CO_ASSIGN_OR_RETURN(auto chunk, co_await reader_.read(position_.received_lsn, wait));
    commit_lsn_ = chunk.commit_lsn;
    background_rate_bytes_ = chunk.background_rate_bytes;
    if (chunk.wal.empty()) co_return OkStatus();
    wal_ = std::move(chunk.wal);
    decoded_bytes_ = 0;
    read_bytes.Increment(static_cast<double>(wal_.size()));
    previous_read_position_ = read_position_;
    read_position_.set_lsn(position_.received_lsn.value + wal_.size());
    read_position_.set_term(chunk.end_term.value);
    read_position_.set_nonce(chunk.end_nonce);
    if (!chunk.history.empty()) history_ = std::move(chunk.history);
  }
  auto split = ingester_->split(std::string_view(wal_).substr(decoded_bytes_, kSliceBytes), shard_count_);
  if (!split.ok()) co_return make_error(StatusCode::kInvalidArgument, "{}", split.status());
  decoded_bytes_ += kSliceBytes;
  if (decoded_bytes_ >= wal_.size()) std::string().swap(wal_);
  position_ = ingester_->get_position();
  trim_buffer();
  buffered_bytes_ += split->get_memory_bytes();
  total_buffered_bytes += split->get_memory_bytes();
  slices_.push_back({*std::move(split), read_position_, previous_read_position_, Clock::now()});
  co_return OkStatus();
}

void WalFeed::trim_buffer() {
  const TimePoint min_creation_time = Clock::now() - kBufferDuration;
  while (!slices_.empty()) {
    const uint64_t max_bytes =
        total_buffered_bytes > kMaxTotalBufferBytes ? kMinBufferBytes : kMaxBufferBytes;
    const uint64_t slice_bytes = slices_.front().wal.get_memory_bytes();
    if (buffered_bytes_ - slice_bytes < max_bytes && slices_.front().creation_time > min_creation_time)
      return;
    buffered_bytes_ -= slice_bytes;
    total_buffered_bytes -= slice_bytes;
    slices_.pop_front();
  }
}

bool WalFeed::is_expired() const {
  return step_deadline_ == TimePoint::max() && Clock::now() > step_end_time_ + kBufferDuration;
}

}  // namespace baton::pageserver
