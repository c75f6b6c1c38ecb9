#include "wal/record/record.h"

#include "wal/postgres_headers.h"
#include "wal/record/byte_reader.h"

namespace baton::wal {
namespace {

static_assert(kRecordHeaderSize == SizeOfXLogRecord && kMaxBlockReferenceCount == XLR_MAX_BLOCK_ID + 1);
static_assert(kPageSize == BLCKSZ);

/// The sizes of a block's two payloads, which follow all headers of the record.
struct PayloadSizes {
  uint16_t image;
  uint16_t data;
};

bool parse_image_header(ByteReader& reader, BlockReference& block, uint16_t& image_size) {
  image_size = reader.read_value<uint16_t>();
  block.hole_offset = reader.read_value<uint16_t>();
  block.image_flags = reader.read_value<uint8_t>();
  block.applies_image = (block.image_flags & BKPIMAGE_APPLY) != 0;
  if (BKPIMAGE_COMPRESSED(block.image_flags)) {
    block.hole_size = (block.image_flags & BKPIMAGE_HAS_HOLE) != 0 ? reader.read_value<uint16_t>() : 0;
  } else {
    block.hole_size = kPageSize - image_size;
  }
  return image_size > 0 && image_size <= kPageSize &&
         size_t{block.hole_offset} + block.hole_size <= kPageSize;
}

bool parse_block_header(ByteReader& reader, uint8_t id, const BlockReference* previous, BlockReference& block,
                        PayloadSizes& sizes) {
  const auto flags = reader.read_value<uint8_t>();
  sizes = {.image = 0, .data = reader.read_value<uint16_t>()};
  block.id = id;
  block.will_initialize = (flags & BKPBLOCK_WILL_INIT) != 0;
  block.applies_image = false;
  if ((flags & BKPBLOCK_HAS_IMAGE) != 0 && !parse_image_header(reader, block, sizes.image)) return false;
  if ((flags & BKPBLOCK_SAME_REL) == 0) {
    const auto locator = reader.read_value<RelFileLocator>();
    block.key = {.tablespace = locator.spcOid, .database = locator.dbOid, .relation = locator.relNumber};
  } else if (previous != nullptr) {
    block.key = previous->key;
  } else {
    return false;
  }
  block.key.kind = static_cast<KeyKind>(flags & BKPBLOCK_FORK_MASK);
  block.key.block = reader.read_value<uint32_t>();
  return block.key.kind <= KeyKind::kInitFork && block.key.block != InvalidBlockNumber &&
         ((flags & BKPBLOCK_HAS_DATA) != 0) == (sizes.data > 0);
}

bool parse_body(ByteReader reader, Record& record) {
  std::array<PayloadSizes, kMaxBlockReferenceCount> sizes;
  size_t block_payload_size = 0;
  size_t main_data_size = 0;
  const BlockReference* previous = nullptr;
  while (reader.get_remaining().size() > block_payload_size) {
    const auto id = reader.read_value<uint8_t>();
    if (id <= XLR_MAX_BLOCK_ID) {
      // Increasing ids bound block_count.
      if (previous != nullptr && id <= previous->id) return false;
      PayloadSizes& block_sizes = sizes[record.block_count];
      BlockReference& block = record.block_storage[record.block_count++];
      if (!parse_block_header(reader, id, previous, block, block_sizes)) return false;
      block_payload_size += block_sizes.image + block_sizes.data;
      previous = &block;
    } else if (id == XLR_BLOCK_ID_DATA_SHORT || id == XLR_BLOCK_ID_DATA_LONG) {
      main_data_size =
          id == XLR_BLOCK_ID_DATA_SHORT ? reader.read_value<uint8_t>() : reader.read_value<uint32_t>();
      break;
    } else if (id == XLR_BLOCK_ID_ORIGIN) {
      record.origin = reader.read_value<RepOriginId>();
    } else if (id == XLR_BLOCK_ID_TOPLEVEL_XID) {
      reader.read_value<TransactionId>();
    } else {
      return false;
    }
  }
  for (size_t index = 0; index < record.block_count; ++index) {
    record.block_storage[index].image = reader.read_bytes(sizes[index].image);
    record.block_storage[index].data = reader.read_bytes(sizes[index].data);
  }
  record.main_data = reader.read_bytes(main_data_size);
  return !reader.has_overrun() && reader.get_remaining().empty();
}

}  // namespace

void parse_record_header(std::string_view bytes, Record& record) {
  const auto header = load_value<XLogRecord>(bytes.data());
  record.bytes = bytes;
  record.xid = header.xl_xid;
  record.resource_manager = header.xl_rmid;
  record.info = header.xl_info & XLR_RMGR_INFO_MASK;
  record.origin = InvalidRepOriginId;
  record.main_data = {};
  record.block_count = 0;
}

Status parse_record(std::string_view bytes, Record& record) {
  if (bytes.size() < kRecordHeaderSize || load_value<uint32_t>(bytes.data()) != bytes.size()) [[unlikely]] {
    return make_error(StatusCode::kDataLoss, "xl_tot_len differs from the record's size of {} bytes",
                      bytes.size());
  }
  parse_record_header(bytes, record);
  if (!parse_body(ByteReader(bytes.substr(kRecordHeaderSize)), record)) [[unlikely]] {
    return make_malformed_error(record);
  }
  return OkStatus();
}

Status make_malformed_error(const Record& record) {
  return make_error(StatusCode::kDataLoss,
                    "malformed record with resource_manager={} info={:#04x} size_bytes={}",
                    record.resource_manager, record.info, record.bytes.size());
}

}  // namespace baton::wal
