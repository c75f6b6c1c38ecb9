#include "wal/testing/test_records.h"

#include "wal/postgres_headers.h"

namespace baton::wal {

std::string encode_block_references(const std::vector<PageKey>& blocks, std::string_view main_data) {
  std::string body;
  uint8_t id = 0;
  for (const PageKey& key : blocks) {
    append_value(body, XLogRecordBlockHeader{id++, static_cast<uint8_t>(key.kind), 0});
    append_value(body, RelFileLocator{key.tablespace, key.database, key.relation});
    append_value(body, key.block);
  }
  return body + encode_main_data(main_data);
}

std::string make_record(uint8_t resource_manager, uint8_t info, std::string_view body) {
  const XLogRecord header{.xl_tot_len = static_cast<uint32_t>(kRecordHeaderSize + body.size()),
                          .xl_info = info,
                          .xl_rmid = resource_manager};
  return std::string(view_bytes(header)).append(body);
}

void fill_log(Encoder& encoder, Lsn end_lsn) {
  uint64_t record_size = end_lsn - encoder.get_end_lsn();
  for (Lsn page = get_page_start(encoder.get_end_lsn() + (kWalPageSize - 1)); page < end_lsn;
       page = page + kWalPageSize) {
    record_size -= get_page_header_size(page);
  }
  // The message starts with a terminated prefix, which pg_waldump prints.
  std::string data(record_size - kRecordHeaderSize - SizeOfXLogRecordDataHeaderLong, '\0');
  data[offsetof(xl_logical_message, prefix_size)] = 1;
  encoder.add_record(RM_LOGICALMSG_ID, XLOG_LOGICAL_MESSAGE, InvalidTransactionId, encode_main_data(data));
  BATON_CHECK(encoder.get_end_lsn() == end_lsn, "the log ends at {}, not {}", encoder.get_end_lsn(), end_lsn);
}

void mutate_record(std::string& record, std::mt19937_64& random) {
  if (record.size() == kRecordHeaderSize) return;
  for (uint64_t count = 1 + random() % 3; count > 0; --count) {
    // Lengths and offsets are near both ends of a record.
    const size_t distance =
        random() % std::min<size_t>(record.size() - kRecordHeaderSize, random() % 2 == 0 ? 48 : SIZE_MAX);
    const size_t offset = random() % 2 == 0 ? kRecordHeaderSize + distance : record.size() - 1 - distance;
    record[offset] = static_cast<char>(random() % 2 == 0 ? random() : record[offset] ^ (1 << random() % 8));
  }
}

}  // namespace baton::wal
