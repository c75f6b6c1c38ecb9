#include "wal/record/decoder.h"

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/units.h"
#include "wal/postgres_headers.h"

namespace baton::wal {
namespace {

/// A larger buffer is released after its record. Logical messages above this size are not buffered.
constexpr size_t kRetainedBufferSize = 512 * kKiB;

uint32_t get_total_size(std::string_view header) { return load_value<uint32_t>(header.data()); }

}  // namespace

StatusOr<const Record*> Decoder::read_record(std::string_view& wal) {
  if (partial_size_bytes_ == 0 && partial_record_.capacity() > kRetainedBufferSize) [[unlikely]] {
    std::string().swap(partial_record_);
  }
  while (!wal.empty()) {
    if (skip_size_bytes_ > 0) [[unlikely]] {
      skip_size_bytes_ -= consume_bytes(wal, skip_size_bytes_).size();
      continue;
    }
    const uint64_t page_offset = received_lsn_.value % kWalPageSize;
    if (is_in_switch_padding_) [[unlikely]] {
      consume_bytes(wal, kWalSegmentSize - received_lsn_.value % kWalSegmentSize);
    } else if (page_offset < get_page_header_size(received_lsn_)) [[unlikely]] {
      RETURN_IF_ERROR(consume_page_header(wal));
      continue;
    } else if (partial_size_bytes_ == 0 && wal.size() >= kRecordHeaderSize &&
               align_size(get_total_size(wal)) <= std::min(wal.size(), kWalPageSize - page_offset)) {
      record_.start_lsn = received_lsn_;
      RETURN_IF_ERROR(check_record_header(wal));
      const std::string_view bytes = wal.substr(0, get_total_size(wal));
      consume_bytes(wal, align_size(bytes.size()));
      RETURN_IF_ERROR(check_and_parse(bytes, compute_crc32c(bytes.substr(kRecordHeaderSize))));
    } else {
      ASSIGN_OR_RETURN(const bool is_complete, consume_fragment(wal));
      if (!is_complete) continue;
      RETURN_IF_ERROR(check_and_parse(partial_record_, partial_body_crc_));
    }
    if (!is_in_switch_padding_ || received_lsn_ == get_segment_start(received_lsn_)) return finish_record();
  }
  return nullptr;
}

std::optional<Lsn> Decoder::get_partial_record_lsn() const {
  if (partial_size_bytes_ == 0 && !is_in_switch_padding_) return std::nullopt;
  return record_.start_lsn;
}

std::string_view Decoder::consume_bytes(std::string_view& wal, uint64_t max_size_bytes) {
  const std::string_view bytes = wal.substr(0, max_size_bytes);
  wal.remove_prefix(bytes.size());
  received_lsn_.value += bytes.size();
  return bytes;
}

Status Decoder::consume_page_header(std::string_view& wal) {
  const uint64_t offset = received_lsn_.value % kWalPageSize;
  const uint64_t missing_size = get_page_header_size(received_lsn_) - offset;
  const std::string_view bytes = consume_bytes(wal, missing_size);
  bytes.copy(page_header_.data() + offset, bytes.size());
  return bytes.size() == missing_size ? check_page_header() : OkStatus();
}

Status Decoder::check_page_header() {
  const Lsn page_start = get_page_start(received_lsn_);
  const auto long_header = load_value<XLogLongPageHeaderData>(page_header_.data());
  const XLogPageHeaderData& header = long_header.std;
  const bool is_long = page_start == get_segment_start(page_start);
  const bool is_before_first_record = is_seeking_first_record() && partial_size_bytes_ == 0;
  if (is_before_first_record && header.xlp_magic == 0 && !is_long) {
    // The padding of an XLOG_SWITCH record.
    skip_size_bytes_ = kWalSegmentSize - received_lsn_.value % kWalSegmentSize;
    return OkStatus();
  }
  if (has_unknown_origin_ && is_long) position_.system_identifier = long_header.xlp_sysid;
  if (header.xlp_magic != XLOG_PAGE_MAGIC || (header.xlp_info & ~XLP_ALL_FLAGS) != 0 ||
      ((header.xlp_info & XLP_LONG_HEADER) != 0) != is_long || header.xlp_tli != kPostgresTimeline ||
      header.xlp_pageaddr != page_start.value) {
    return make_error(
        StatusCode::kDataLoss,
        "invalid WAL page header at {}: xlp_magic={:#x} xlp_info={:#x} xlp_tli={} xlp_pageaddr={}",
        page_start, header.xlp_magic, header.xlp_info, header.xlp_tli, Lsn(header.xlp_pageaddr));
  }
  if (is_long &&
      (long_header.xlp_sysid != position_.system_identifier || long_header.xlp_seg_size != kWalSegmentSize ||
       long_header.xlp_xlog_blcksz != kWalPageSize)) {
    return make_error(
        StatusCode::kDataLoss,
        "WAL segment at {} is from another system: xlp_sysid={} xlp_seg_size={} xlp_xlog_blcksz={}",
        page_start, long_header.xlp_sysid, long_header.xlp_seg_size, long_header.xlp_xlog_blcksz);
  }
  if (is_before_first_record) {
    skip_size_bytes_ =
        std::min(align_size(header.xlp_rem_len), kWalPageSize - received_lsn_.value % kWalPageSize);
    return OkStatus();
  }
  if ((header.xlp_info & XLP_FIRST_IS_OVERWRITE_CONTRECORD) != 0) partial_size_bytes_ = 0;
  const uint64_t expected_size =
      partial_size_bytes_ == 0 ? 0 : get_total_size(partial_record_) - partial_size_bytes_;
  const bool is_continuation = (header.xlp_info & XLP_FIRST_IS_CONTRECORD) != 0;
  if (is_continuation != (partial_size_bytes_ > 0) || header.xlp_rem_len != expected_size) {
    return make_error(
        StatusCode::kDataLoss,
        "WAL page at {} has xlp_info={:#x} xlp_rem_len={}, but {} bytes of a record are missing", page_start,
        header.xlp_info, header.xlp_rem_len, expected_size);
  }
  return OkStatus();
}

StatusOr<bool> Decoder::consume_fragment(std::string_view& wal) {
  const uint64_t page_remainder = kWalPageSize - received_lsn_.value % kWalPageSize;
  if (partial_size_bytes_ == 0) {
    record_.start_lsn = received_lsn_;
    partial_record_.clear();
    partial_body_crc_ = 0;
  }
  if (partial_size_bytes_ < kRecordHeaderSize) {
    partial_record_.append(
        consume_bytes(wal, std::min(page_remainder, kRecordHeaderSize - partial_size_bytes_)));
    partial_size_bytes_ = partial_record_.size();
    if (partial_size_bytes_ < kRecordHeaderSize) return false;
    RETURN_IF_ERROR(check_record_header(partial_record_));
    return get_total_size(partial_record_) == kRecordHeaderSize;
  }
  const uint64_t total_size = get_total_size(partial_record_);
  const std::string_view bytes =
      consume_bytes(wal, std::min(page_remainder, align_size(total_size) - partial_size_bytes_));
  const std::string_view body = bytes.substr(0, total_size - std::min(total_size, partial_size_bytes_));
  partial_body_crc_ = compute_crc32c(body, partial_body_crc_);
  if (!is_payload_discarded()) partial_record_.append(body);
  partial_size_bytes_ += bytes.size();
  return partial_size_bytes_ == align_size(total_size);
}

bool Decoder::is_payload_discarded() const {
  const auto header = load_value<XLogRecord>(partial_record_.data());
  return header.xl_rmid == RM_LOGICALMSG_ID && header.xl_tot_len > kRetainedBufferSize;
}

Status Decoder::check_record_header(std::string_view header_bytes) const {
  const auto header = load_value<XLogRecord>(header_bytes.data());
  if (header.xl_tot_len < kRecordHeaderSize || header.xl_tot_len > uint32_t{XLogRecordMaxSize} ||
      (header.xl_prev != position_.record_start_lsn.value && !is_seeking_first_record())) [[unlikely]] {
    return make_error(
        StatusCode::kDataLoss,
        "invalid WAL record header at {}: xl_tot_len={} xl_prev={}, the previous record is at {}",
        record_.start_lsn, header.xl_tot_len, Lsn(header.xl_prev), position_.record_start_lsn);
  }
  return OkStatus();
}

Status Decoder::check_and_parse(std::string_view bytes, uint32_t body_crc) {
  constexpr size_t kCrcOffset = offsetof(XLogRecord, xl_crc);
  if (compute_crc32c(bytes.substr(0, kCrcOffset), body_crc) !=
      load_value<uint32_t>(bytes.data() + kCrcOffset)) [[unlikely]] {
    return make_error(StatusCode::kDataLoss, "checksum mismatch in the WAL record at {}", record_.start_lsn);
  }
  if (partial_size_bytes_ > 0 && is_payload_discarded()) [[unlikely]] {
    parse_record_header(bytes, record_);
  } else if (const Status status = parse_record(bytes, record_); !status.ok()) [[unlikely]] {
    return add_context(status, fmt::format("cannot parse the WAL record at {}", record_.start_lsn));
  }
  if (record_.resource_manager == RM_XLOG_ID && record_.info == XLOG_SWITCH) [[unlikely]] {
    // The record is returned by a later call, when the caller's bytes may be gone.
    partial_record_ = std::string(bytes.substr(0, kRecordHeaderSize));
    parse_record_header(partial_record_, record_);
    is_in_switch_padding_ = true;
  }
  return OkStatus();
}

const Record* Decoder::finish_record() {
  partial_size_bytes_ = 0;
  is_in_switch_padding_ = false;
  record_.end_lsn = received_lsn_;
  position_.record_start_lsn = record_.start_lsn;
  position_.record_end_lsn = received_lsn_;
  return &record_;
}

}  // namespace baton::wal
