#include "wal/ingest/block_versions.h"

#include <algorithm>

#include "wal/page_layout.h"
#include "wal/postgres_headers.h"

namespace baton::wal {
namespace {

/// A larger extension is sparse. CREATE DATABASE and hash indexes extend by up to 2^32 blocks in one record.
constexpr uint32_t kMaxZeroedBlockCount = 256;

/// PostgreSQL can log a new page before the storage manager refuses to extend its fork that far.
bool exceeds_size_limit(const PageKey& page) { return page.block >= MaxBlockNumber; }

bool is_same_fork(const PageKey& left, const PageKey& right) {
  return get_size_key(left) == get_size_key(right);
}

/// A compute logs the extension of a fork as XLOG_FPI_FOR_HINT without an image.
bool changes_page(const Record& record, const BlockReference& block) {
  return record.resource_manager != RM_XLOG_ID || block.applies_image;
}

/// GiST and hash redo modify some pages after restoring them.
bool is_image_final(const Record& record) {
  return record.resource_manager != RM_GIST_ID && record.resource_manager != RM_HASH_ID;
}

const BlockReference* find_reference(const Record& record, const PageKey& key) {
  const auto blocks = record.get_blocks();
  const auto found = std::ranges::find(blocks, key, &BlockReference::key);
  return found == blocks.end() ? nullptr : &*found;
}

/// No record creates the map forks: they exist from their first reference on.
bool is_created_implicitly(const PageKey& fork, const RelationSizes& sizes) {
  PageKey main_fork = fork;
  main_fork.kind = KeyKind::kMainFork;
  return has_page_deltas(fork.kind) && sizes.find_size(main_fork).has_value();
}

}  // namespace

Status BlockVersionEmitter::emit_versions(const Record& record, RelationSizes& sizes, VersionSink& sink) {
  RETURN_IF_ERROR(find_visibility_changes(record, visibility_changes_));
  is_new_block_.reset();
  for (const BlockReference& block : record.get_blocks()) {
    if (record.block_count > 1 && find_reference(record, block.key) != &block) [[unlikely]] {
      return make_malformed_error(record);
    }
    const std::optional<uint32_t> size = sizes.find_size(block.key);
    if (!size || block.key.block >= *size) {
      // The image of a free space map page can follow the drop of its relation.
      if (!size && !is_created_implicitly(block.key, sizes)) continue;
      if (exceeds_size_limit(block.key)) continue;
      RETURN_IF_ERROR(grow_fork(record, block.key, size.value_or(0), sizes, sink));
    }
    if (changes_page(record, block)) RETURN_IF_ERROR(emit_block(record, block, sink));
  }
  if (visibility_changes_.count > 0) emit_unreferenced_visibility_changes(record, sizes, sink);
  return OkStatus();
}

Status BlockVersionEmitter::grow_fork(const Record& record, const PageKey& fork, uint32_t old_size,
                                      RelationSizes& sizes, VersionSink& sink) {
  uint32_t new_size = old_size;
  for (const BlockReference& block : record.get_blocks()) {
    if (!is_same_fork(block.key, fork) || block.key.block < old_size || exceeds_size_limit(block.key))
      continue;
    is_new_block_.set(block.id);
    new_size = std::max(new_size, block.key.block + 1);
  }
  // Deltas of the visibility map need a base version, and that fork is small.
  const bool is_visibility_map = fork.kind == KeyKind::kVisibilityMapFork;
  if (is_visibility_map && new_size - 1 > get_visibility_map_block(MaxBlockNumber))
    return make_malformed_error(record);
  sizes.set_size(fork, new_size, record.end_lsn, sink);
  if (new_size - old_size > kMaxZeroedBlockCount && !is_visibility_map) {
    sink.add_version(get_sparse_growth_key(fork),
                     {record.end_lsn, VersionKind::kImage, view_bytes(old_size)});
    return OkStatus();
  }
  PageKey page = fork;
  for (page.block = old_size; page.block < new_size; ++page.block) {
    const BlockReference* const reference = find_reference(record, page);
    if (reference == nullptr || !changes_page(record, *reference)) {
      sink.add_version(page, {record.end_lsn, VersionKind::kImage, {}});
    }
  }
  return OkStatus();
}

Status BlockVersionEmitter::emit_block(const Record& record, const BlockReference& block, VersionSink& sink) {
  if (block.applies_image && is_image_final(record)) {
    std::array<char, kPageSize> page;
    RETURN_IF_ERROR(restore_image(block, record.end_lsn, page));
    sink.add_version(block.key, {record.end_lsn, VersionKind::kImage, {page.data(), page.size()}});
    return OkStatus();
  }
  const std::string_view bytes =
      has_page_deltas(block.key.kind) ? encode_visibility_changes(block.key) : clear_log_fields(record.bytes);
  if (bytes.empty()) {
    return make_error(StatusCode::kUnimplemented,
                      "unsupported change of {} by resource_manager={} info={:#04x}", to_string(block.key),
                      record.resource_manager, record.info);
  }
  const bool is_initial = block.will_initialize || block.applies_image || is_new_block_[block.id];
  sink.add_version(block.key,
                   {record.end_lsn, is_initial ? VersionKind::kInitialRecord : VersionKind::kRecord, bytes});
  return OkStatus();
}

void BlockVersionEmitter::emit_unreferenced_visibility_changes(const Record& record,
                                                               const RelationSizes& sizes,
                                                               VersionSink& sink) {
  const PageKey* previous_page = nullptr;
  for (const VisibilityChange& change : visibility_changes_.get_all()) {
    const PageKey& page = change.map_page;
    const bool is_emitted =
        find_reference(record, page) != nullptr || (previous_page != nullptr && *previous_page == page);
    if (!is_emitted && page.block < sizes.find_size(page).value_or(0)) {
      sink.add_version(page, {record.end_lsn, VersionKind::kRecord, encode_visibility_changes(page)});
    }
    previous_page = &page;
  }
}

/// Redo needs neither field. They are the least compressible 12 bytes of a small record.
std::string_view BlockVersionEmitter::clear_log_fields(std::string_view record) {
  if (record.size() > record_copy_.size()) return record;
  std::memcpy(record_copy_.data(), record.data(), record.size());
  store_value(record_copy_.data() + offsetof(XLogRecord, xl_prev), XLogRecPtr{0});
  store_value(record_copy_.data() + offsetof(XLogRecord, xl_crc), pg_crc32c{0});
  return {record_copy_.data(), record.size()};
}

std::string_view BlockVersionEmitter::encode_visibility_changes(const PageKey& map_page) {
  delta_.clear();
  for (const VisibilityChange& change : visibility_changes_.get_all()) {
    if (change.map_page == map_page) delta_.write_bits(change.offset, change.mask, change.value);
  }
  return delta_.get_bytes();
}

}  // namespace baton::wal
