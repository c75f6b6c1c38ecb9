#include "pageserver/layer/run_cursor.h"

#include <algorithm>

namespace baton::pageserver {
namespace {

constexpr uint64_t kLocalWindowBytes = 512 * kKiB;
constexpr uint64_t kRemoteWindowBytes = 4 * kMiB;

}  // namespace

RunCursor::RunCursor(LayerStore& store, RunPtr run, LayerSpan layers, const PageKey& start_key)
    : store_(store),
      run_(std::move(run)),
      layers_(find_layers(layers, start_key).begin(), layers.end()),
      start_key_(start_key) {}

bool RunCursor::is_entry_visible() const {
  const Layer& layer = *layers_.front();
  const uint64_t lsn = get_version().lsn.value;
  return run_->contains(Lsn(lsn)) && get_key() >= start_key_ &&
         (!layer.is_bulk() || (lsn > layer.info.bulk_start_lsn() && lsn <= layer.info.bulk_end_lsn()));
}

Status RunCursor::advance() {
  while (!is_at_end()) {
    if (!entries_.advance()) {
      RETURN_IF_ERROR(entries_.check_end());
      RETURN_IF_ERROR(load_next_block());
    } else if (is_entry_visible()) {
      break;
    }
  }
  return OkStatus();
}

Status RunCursor::load_next_block() {
  const Layer& layer = *layers_.front();
  if (!index_) {
    ASSIGN_OR_RETURN(index_, store_.get_index(layer, IoMode::kRemote));
    next_block_index_ = index_->find_block(start_key_, Lsn(UINT64_MAX));
    window_offset_ = 0;
    window_.clear();
  }
  if (next_block_index_ == index_->get_block_count()) {
    index_.reset();
    layers_ = layers_.subspan(1);
    return OkStatus();
  }
  if (decode_from_window(layer).ok()) return OkStatus();
  if (fill_window(layer, false).ok() && decode_from_window(layer).ok()) return OkStatus();
  if (!layer.is_uploaded()) {
    // Reports the loss in the form that callers recognize.
    const LayerRange range = index_->get_block_range(next_block_index_);
    ASSIGN_OR_RETURN(window_, store_.read_range(layer, range, IoMode::kLocal));
    window_offset_ = range.offset;
    return decode_from_window(layer);
  }
  RETURN_IF_ERROR(fill_window(layer, true));
  return add_context(decode_from_window(layer), "object " + layer.info.object_key());
}

Status RunCursor::fill_window(const Layer& layer, bool is_remote) {
  window_offset_ = index_->get_offset(next_block_index_);
  const uint64_t size_bytes = std::min(std::max(is_remote ? kRemoteWindowBytes : kLocalWindowBytes,
                                                index_->get_stored_bytes(next_block_index_)),
                                       layer.info.index_offset() - window_offset_);
  if (is_remote) {
    ASSIGN_OR_RETURN(window_, store_.read_remote(layer, window_offset_, size_bytes));
    return OkStatus();
  }
  window_.resize(size_bytes);
  return store_.read_local(layer, window_offset_, window_, IoMode::kLocal);
}

Status RunCursor::decode_from_window(const Layer& layer) {
  const BlockEntry& entry = index_->get_block(next_block_index_);
  if (entry.end_offset > window_offset_ + window_.size()) return make_miss();
  const std::string_view stored = std::string_view(window_).substr(
      index_->get_offset(next_block_index_) - window_offset_, index_->get_stored_bytes(next_block_index_));
  ASSIGN_OR_RETURN(const std::string_view block, decode_block(layer.info.id(), entry, stored, block_));
  entries_ = BlockCursor(block);
  ++next_block_index_;
  return OkStatus();
}

}  // namespace baton::pageserver
