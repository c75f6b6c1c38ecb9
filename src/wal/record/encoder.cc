#include "wal/record/encoder.h"

#include "common/bytes.h"
#include "common/checksum.h"
#include "wal/postgres_headers.h"

namespace baton::wal {

std::string encode_main_data(std::string_view main_data) {
  std::string body;
  if (main_data.size() > UINT8_MAX) {
    append_value(body, uint8_t{XLR_BLOCK_ID_DATA_LONG});
    append_value(body, static_cast<uint32_t>(main_data.size()));
  } else if (!main_data.empty()) {
    append_value(body, uint8_t{XLR_BLOCK_ID_DATA_SHORT});
    append_value(body, static_cast<uint8_t>(main_data.size()));
  }
  return body.append(main_data);
}

void Encoder::add_record(uint8_t resource_manager, uint8_t info, uint32_t xid, std::string_view body) {
  XLogRecord header;
  std::memset(&header, 0, sizeof(header));
  header.xl_tot_len = kRecordHeaderSize + body.size();
  header.xl_xid = xid;
  header.xl_prev = previous_record_lsn_.value;
  header.xl_info = info;
  header.xl_rmid = resource_manager;
  header.xl_crc =
      compute_crc32c(view_bytes(header).substr(0, offsetof(XLogRecord, xl_crc)), compute_crc32c(body));
  std::string record(view_bytes(header));
  record.append(body).resize(align_size(header.xl_tot_len));

  previous_record_lsn_ = get_next_record_lsn();
  for (size_t offset = 0; offset < record.size();) {
    if (end_lsn_ == get_page_start(end_lsn_)) {
      append_bytes(offset == 0 ? make_page_header(system_identifier_, end_lsn_)
                               : make_page_header(system_identifier_, end_lsn_, XLP_FIRST_IS_CONTRECORD,
                                                  header.xl_tot_len - offset));
    }
    const auto fragment =
        std::string_view(record).substr(offset, kWalPageSize - end_lsn_.value % kWalPageSize);
    append_bytes(fragment);
    offset += fragment.size();
  }
}

void Encoder::overwrite_partial_record(Lsn record_lsn, int64_t postgres_time_us) {
  BATON_CHECK(end_lsn_ == get_page_start(end_lsn_), "end_lsn={}", end_lsn_);
  append_bytes(make_page_header(system_identifier_, end_lsn_, XLP_FIRST_IS_OVERWRITE_CONTRECORD));
  const xl_overwrite_contrecord data{.overwritten_lsn = record_lsn.value, .overwrite_time = postgres_time_us};
  add_record(RM_XLOG_ID, XLOG_OVERWRITE_CONTRECORD, InvalidTransactionId, encode_main_data(view_bytes(data)));
}

void Encoder::pad_switch_record(Lsn record_lsn) {
  previous_record_lsn_ = record_lsn;
  append_bytes(std::string((kWalSegmentSize - end_lsn_.value % kWalSegmentSize) % kWalSegmentSize, '\0'));
}

Lsn Encoder::get_next_record_lsn() const {
  return end_lsn_ == get_page_start(end_lsn_) ? end_lsn_ + get_page_header_size(end_lsn_) : end_lsn_;
}

void Encoder::append_bytes(std::string_view bytes) {
  wal_.append(bytes);
  end_lsn_.value += bytes.size();
}

}  // namespace baton::wal
