#include "pageserver/layer/run_writer.h"

#include <google/protobuf/io/coded_stream.h>
#include <lz4.h>

#include <algorithm>

#include "common/crypto.h"

namespace baton::pageserver {
namespace {

/// Below kPageSize, so that a block of images holds one.
constexpr size_t kTargetBlockBytes = 8000;
/// A block grows up to this size while it has a record without the version that the record applies to, so
/// that one read serves the page. It covers the insertions that fill a page with the smallest rows.
constexpr size_t kMaxBlockBytes = 20'000;
/// journal/page-store-ingest.md compares the values.
constexpr int kLz4Acceleration = 4;
constexpr size_t kWriteBatchBytes = 512 * kKiB;

char* reserve_space(std::string& buffer, size_t used_bytes, size_t additional_bytes) {
  if (buffer.size() < used_bytes + additional_bytes) buffer.resize(used_bytes + additional_bytes);
  return buffer.data() + used_bytes;
}

char* write_varint(char* output, uint64_t value) {
  return reinterpret_cast<char*>(google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(
      value, reinterpret_cast<uint8_t*>(output)));
}

}  // namespace

RunWriter::RunWriter(DiskCache& cache, uint64_t max_layer_bytes, LayerHandler handle_layer)
    : cache_(cache), max_layer_bytes_(max_layer_bytes), handle_layer_(std::move(handle_layer)) {}

RunWriter::~RunWriter() {
  run_.discard_files();
  if (file_) file_->discard_if_unused();
}

void RunWriter::start_layer(const PageKey& first_key) {
  file_ = cache_.get_file(generate_random_id());
  file_->is_pinned = true;
  info_.Clear();
  info_.set_id(file_->id);
  info_.set_first_key(std::string(view_bytes(first_key)));
  blocks_.clear();
  key_hashes_.clear();
  written_bytes_ = 0;
}

Status RunWriter::add_version(const PageKey& key, const Version& version) {
  // The next key is taken to be as large as the last one.
  if (key != last_key_ && block_bytes_ + (block_bytes_ - last_key_offset_) > kTargetBlockBytes)
    RETURN_IF_ERROR(cut_block());
  if (!file_) start_layer(key);
  const bool is_new_key = key_hashes_.empty() || key != last_key_;
  if (!key_hashes_.empty()) {
    BATON_CHECK(is_new_key ? key > last_key_ : version.lsn < last_lsn_, "key={} lsn={} is out of order",
                to_string(key), version.lsn);
  }
  if (is_new_key) key_hashes_.push_back(hash_key(key));

  char* output = reserve_space(block_, block_bytes_, kMaxEntryHeaderBytes + version.bytes.size());
  const uint64_t tag = version.bytes.size() << kEntrySizeShift | static_cast<uint64_t>(version.kind);
  if (is_new_key || block_bytes_ == 0) {
    last_key_offset_ = block_bytes_;
    output = copy_bytes(write_varint(output, tag | kHasKeyFlag), view_bytes(key));
    output = copy_bytes(output, view_bytes(version.lsn));
  } else {
    output = write_varint(write_varint(output, tag), last_lsn_ - version.lsn);
  }
  last_key_ = key;
  last_lsn_ = version.lsn;
  block_bytes_ = copy_bytes(output, version.bytes) - block_.data();
  const size_t limit_bytes = version.kind == VersionKind::kRecord ? kMaxBlockBytes : kTargetBlockBytes;
  return block_bytes_ < limit_bytes ? OkStatus() : cut_block();
}

Status RunWriter::cut_block() {
  RETURN_IF_ERROR(finish_block());
  return written_bytes_ + output_bytes_ >= max_layer_bytes_ ? finish_layer() : OkStatus();
}

Status RunWriter::finish_block() {
  const int raw_bytes = static_cast<int>(std::exchange(block_bytes_, 0));
  last_key_offset_ = 0;
  const int max_stored_bytes = LZ4_compressBound(raw_bytes);
  char* stored = reserve_space(output_, output_bytes_, max_stored_bytes);
  const int stored_bytes =
      LZ4_compress_fast(block_.data(), stored, raw_bytes, max_stored_bytes, kLz4Acceleration);
  BATON_CHECK(stored_bytes > 0, "cannot compress a block of {} bytes", raw_bytes);
  output_bytes_ += stored_bytes;
  blocks_.push_back({.last_key = last_key_,
                     .end_offset = static_cast<uint32_t>(written_bytes_ + output_bytes_),
                     .last_lsn = last_lsn_.value,
                     .raw_bytes = static_cast<uint32_t>(raw_bytes),
                     .crc = compute_layer_crc(file_->id, std::string_view(stored, stored_bytes))});
  info_.set_raw_bytes(info_.raw_bytes() + raw_bytes);
  return output_bytes_ >= kWriteBatchBytes ? write_output() : OkStatus();
}

Status RunWriter::write_output() {
  RETURN_IF_ERROR(cache_.write(*file_, {output_.data(), output_bytes_}, written_bytes_));
  written_bytes_ += std::exchange(output_bytes_, 0);
  return OkStatus();
}

Status RunWriter::finish_layer() {
  if (block_bytes_ > 0) RETURN_IF_ERROR(finish_block());
  const std::string index_bytes = LayerIndex::encode(blocks_, key_hashes_);
  info_.set_last_key(std::string(view_bytes(last_key_)));
  info_.set_index_offset(written_bytes_ + output_bytes_);
  info_.set_index_crc(compute_layer_crc(file_->id, index_bytes));
  info_.set_size_bytes(info_.index_offset() + index_bytes.size());
  copy_bytes(reserve_space(output_, output_bytes_, index_bytes.size()), index_bytes);
  output_bytes_ += index_bytes.size();
  RETURN_IF_ERROR(write_output());

  ASSIGN_OR_RETURN(LayerIndex index, LayerIndex::decode(info_, index_bytes));
  cache_.set_index(*file_, std::make_shared<LayerIndex>(std::move(index)));
  ASSIGN_OR_RETURN(LayerPtr layer, handle_layer_(std::make_shared<Layer>(info_, file_)));
  run_.layers.push_back(std::move(layer));
  file_.reset();
  return OkStatus();
}

StatusOr<RunPtr> RunWriter::finish(Run run) {
  RETURN_IF_ERROR(cut_layer());
  run.layers = std::exchange(run_.layers, {});
  return std::make_shared<const Run>(std::move(run));
}

}  // namespace baton::pageserver
