#include "roles/shared_catalogs.h"

#include <lz4.h>

#include "wal/ingest/cluster_state.h"
#include "wal/ingest/slru.h"
#include "wal/record/byte_reader.h"

extern "C" {
#include "access/toast_compression.h"
#include "common/pg_lzcompress.h"
#include "varatt.h"
}

namespace baton::roles {
namespace {

using Column = SharedCatalogs::Column;

/// It divides kStripeBlockCount.
constexpr uint32_t kBatchBlockCount = 64;
constexpr size_t kMaxCachedPageCount = 1024;
/// A multixact has at most one member for each backend's transaction and subtransactions.
constexpr uint32_t kMaxMemberCount = 1 << 20;

Status make_malformed_error(std::string_view object) {
  return make_error(StatusCode::kDataLoss, "a shared catalog has a malformed {}", object);
}

HeapTupleHeaderData read_header(std::string_view tuple) {
  return wal::ByteReader(tuple).read_value<HeapTupleHeaderData, SizeofHeapTupleHeader>();
}

/// Returns the size of the variable-length value with which `bytes` begin, or SIZE_MAX if it is invalid.
size_t get_varlena_size(std::string_view bytes) {
  uint32_t header = 0;
  bytes.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if ((header & 0xFF) == 1) return VARHDRSZ_EXTERNAL + sizeof(varatt_external);
  if ((header & 1) != 0) return (header & 0xFF) >> 1;
  return header >> 2 >= VARHDRSZ ? header >> 2 : SIZE_MAX;
}

StatusOr<std::vector<std::string_view>> split_columns(std::string_view tuple,
                                                      std::span<const Column> columns) {
  const HeapTupleHeaderData header = read_header(tuple);
  const size_t count = std::min<size_t>(HeapTupleHeaderGetNatts(&header), columns.size());
  const bool has_nulls = (header.t_infomask & HEAP_HASNULL) != 0;
  size_t offset = header.t_hoff;
  if (offset > tuple.size() || offset < SizeofHeapTupleHeader + (has_nulls ? BITMAPLEN(count) : 0))
    return make_malformed_error("tuple header");
  std::vector<std::string_view> values(columns.size());
  for (size_t index = 0; index < count; ++index) {
    if (has_nulls && (tuple[SizeofHeapTupleHeader + index / 8] >> index % 8 & 1) == 0) continue;
    const bool is_variable = columns[index].size_bytes == SharedCatalogs::kVariableSize;
    // Padding is zero, and none precedes a header of one byte.
    if (!is_variable || (offset < tuple.size() && tuple[offset] == 0))
      offset = std::min(TYPEALIGN(columns[index].alignment_bytes, offset), tuple.size());
    const size_t size_bytes =
        is_variable ? get_varlena_size(tuple.substr(offset)) : columns[index].size_bytes;
    if (size_bytes > tuple.size() - offset) return make_malformed_error("column");
    values[index] = tuple.substr(std::exchange(offset, offset + size_bytes), size_bytes);
  }
  return values;
}

/// `compressed` starts with the text's size and the compression method.
StatusOr<std::string> decompress_text(std::string_view compressed, size_t max_bytes) {
  wal::ByteReader reader(compressed);
  const auto description = reader.read_value<uint32_t>();
  if ((description & VARLENA_EXTSIZE_MASK) > max_bytes) return "";
  std::string text(description & VARLENA_EXTSIZE_MASK, '\0');
  const char* input = reader.get_remaining().data();
  const auto input_bytes = static_cast<int>(reader.get_remaining().size());
  const auto text_bytes = static_cast<int>(text.size());
  const int result =
      description >> VARLENA_EXTSIZE_BITS == TOAST_LZ4_COMPRESSION_ID
          ? LZ4_decompress_safe(input, text.data(), input_bytes, text_bytes)
          : pglz_decompress(input, input_bytes, text.data(), text_bytes, /*check_complete=*/true);
  if (result != text_bytes) return make_malformed_error("compressed value");
  return text;
}

}  // namespace

Status SharedCatalogs::scan_rows(uint32_t relation_oid, std::span<const Column> columns,
                                 const RowVisitor& visit) {
  return scan_tuples(relation_oid, [&](std::string_view tuple) -> Status {
    ASSIGN_OR_RETURN(const bool is_current, is_visible(tuple));
    if (!is_current) return OkStatus();
    ASSIGN_OR_RETURN(const auto values, split_columns(tuple, columns));
    return visit(values);
  });
}

StatusOr<std::string> SharedCatalogs::read_text(std::string_view stored, size_t max_bytes) {
  if (stored.empty()) return "";
  if (stored[0] == 1) {
    const auto pointer = load_value<varatt_external>(stored.data() + VARHDRSZ_EXTERNAL);
    const size_t size_bytes = VARATT_EXTERNAL_GET_EXTSIZE(pointer);
    if (size_bytes > max_bytes) return "";
    ASSIGN_OR_RETURN(std::string bytes, read_chunks(pointer.va_toastrelid, pointer.va_valueid, size_bytes));
    if (std::cmp_less(size_bytes + VARHDRSZ, pointer.va_rawsize)) return decompress_text(bytes, max_bytes);
    return bytes;
  }
  if ((stored[0] & 3) == 2) return decompress_text(stored.substr(VARHDRSZ), max_bytes);
  stored.remove_prefix((stored[0] & 1) != 0 ? VARHDRSZ_SHORT : VARHDRSZ);
  return std::string(stored.size() <= max_bytes ? stored : "");
}

StatusOr<PageKey> SharedCatalogs::find_main_fork(uint32_t relation_oid) const {
  const auto file = state_.cluster.files.find("global/pg_filenode.map");
  // A magic number, a count, and that many pairs of an oid and a file number.
  wal::ByteReader reader(file != state_.cluster.files.end() ? file->second : std::string_view());
  reader.read_value<uint32_t>();
  for (auto count = reader.read_value<uint32_t>(); count > 0 && !reader.has_overrun(); --count) {
    const auto [oid, file_number] = reader.read_value<std::array<uint32_t, 2>>();
    if (oid == relation_oid) return PageKey{.tablespace = GLOBALTABLESPACE_OID, .relation = file_number};
  }
  return make_error(StatusCode::kDataLoss, "the map of the shared catalogs lacks relation_oid={}",
                    relation_oid);
}

Status SharedCatalogs::scan_tuples(uint32_t relation_oid,
                                   const std::function<Status(std::string_view)>& visit) {
  ASSIGN_OR_RETURN(PageKey key, find_main_fork(relation_oid));
  ASSIGN_OR_RETURN(const std::optional<uint32_t> block_count, source_.read_block_count(key));
  if (!block_count) return make_error(StatusCode::kDataLoss, "relation_oid={} has no file", relation_oid);
  for (uint32_t count = 0; key.block < *block_count; key.block += count) {
    count = std::min(kBatchBlockCount, *block_count - key.block);
    ASSIGN_OR_RETURN(const std::string pages, source_.read_pages(key, count));
    if (pages.size() != count * kPageSize) return make_malformed_error("batch of pages");
    for (size_t page_offset = 0; page_offset < pages.size(); page_offset += kPageSize) {
      const std::string_view page = std::string_view(pages).substr(page_offset, kPageSize);
      const size_t items_end = load_value<LocationIndex>(page.data() + offsetof(PageHeaderData, pd_lower));
      if (items_end > kPageSize) return make_malformed_error("page header");
      for (size_t offset = SizeOfPageHeaderData; offset < items_end; offset += sizeof(ItemIdData)) {
        const auto item = load_value<ItemIdData>(page.data() + offset);
        if (!ItemIdIsNormal(&item)) continue;
        if (item.lp_len < SizeofHeapTupleHeader || size_t{item.lp_off} + item.lp_len > kPageSize)
          return make_malformed_error("line pointer");
        RETURN_IF_ERROR(visit(page.substr(item.lp_off, item.lp_len)));
      }
    }
  }
  return OkStatus();
}

StatusOr<bool> SharedCatalogs::is_visible(std::string_view tuple) {
  const HeapTupleHeaderData header = read_header(tuple);
  if (HeapTupleHeaderXminInvalid(&header)) return false;
  // A frozen tuple has this flag too.
  if (!HeapTupleHeaderXminCommitted(&header)) {
    ASSIGN_OR_RETURN(const bool is_inserted, is_committed(HeapTupleHeaderGetRawXmin(&header)));
    if (!is_inserted) return false;
  }
  if ((header.t_infomask & HEAP_XMAX_INVALID) != 0 || HEAP_XMAX_IS_LOCKED_ONLY(header.t_infomask))
    return true;
  uint32_t xid = HeapTupleHeaderGetRawXmax(&header);
  if ((header.t_infomask & HEAP_XMAX_IS_MULTI) != 0) {
    ASSIGN_OR_RETURN(xid, find_updater(xid));
  }
  ASSIGN_OR_RETURN(const bool is_deleted, is_committed(xid));
  return !is_deleted;
}

StatusOr<bool> SharedCatalogs::is_committed(uint32_t xid) {
  if (!TransactionIdIsNormal(xid)) return TransactionIdIsValid(xid);
  // Ingest sets the statuses of a transaction and of its subtransactions at one position.
  ASSIGN_OR_RETURN(const char* page, read_slru_page(KeyKind::kCommitLog, xid / wal::kXidsPerPage));
  return (page[xid % wal::kXidsPerPage / 4] >> xid % 4 * 2 & 3) == TRANSACTION_STATUS_COMMITTED;
}

StatusOr<uint32_t> SharedCatalogs::find_updater(uint32_t multixact) {
  const auto read_member_offset = [&](uint32_t id) -> StatusOr<uint32_t> {
    ASSIGN_OR_RETURN(const char* page,
                     read_slru_page(KeyKind::kMultiXactOffsets, id / wal::kMultiXactsPerPage));
    return load_value<uint32_t>(page + id % wal::kMultiXactsPerPage * sizeof(uint32_t));
  };
  ASSIGN_OR_RETURN(uint32_t offset, read_member_offset(multixact));
  ASSIGN_OR_RETURN(const uint32_t end_offset, read_member_offset(std::max(multixact + 1, FirstMultiXactId)));
  if (end_offset - offset > kMaxMemberCount) return make_malformed_error("multixact");
  for (; offset != end_offset; ++offset) {
    ASSIGN_OR_RETURN(const char* page,
                     read_slru_page(KeyKind::kMultiXactMembers, offset / wal::kMembersPerPage));
    const char* group =
        page + size_t{offset} % wal::kMembersPerPage / wal::kMembersPerGroup * wal::kMemberGroupSize;
    const uint32_t index = offset % wal::kMembersPerGroup;
    if (ISUPDATE_from_mxstatus(group[index]))
      return load_value<uint32_t>(group + wal::kMembersPerGroup + index * sizeof(uint32_t));
  }
  return InvalidTransactionId;
}

StatusOr<const char*> SharedCatalogs::read_slru_page(KeyKind kind, uint32_t page_number) {
  const PageKey key{.kind = kind, .block = page_number};
  if (const auto page = slru_pages_.find(key); page != slru_pages_.end()) return page->second.data();
  if (slru_pages_.size() == kMaxCachedPageCount) slru_pages_.clear();
  ASSIGN_OR_RETURN(std::string page, source_.read_pages(key, 1));
  if (page.size() != kPageSize) return make_malformed_error("batch of pages");
  return slru_pages_.emplace(key, std::move(page)).first->second.data();
}

StatusOr<std::string> SharedCatalogs::read_chunks(uint32_t toast_oid, uint32_t value_id, size_t size_bytes) {
  // chunk_id, chunk_seq and chunk_data.
  static constexpr Column kColumns[] = {{4, 4}, {4, 4}, {kVariableSize, 4}};
  std::map<uint32_t, std::string> chunks;
  size_t found_bytes = 0;
  // As in PostgreSQL, the chunks of a visible row need no check of their own visibility.
  RETURN_IF_ERROR(scan_tuples(toast_oid, [&](std::string_view tuple) -> Status {
    ASSIGN_OR_RETURN(const auto values, split_columns(tuple, kColumns));
    if (values[0] != view_bytes(value_id)) return OkStatus();
    if (values[1].empty() || values[2].size() <= VARHDRSZ) return make_malformed_error("TOAST chunk");
    found_bytes += values[2].size() - VARHDRSZ;
    if (found_bytes > size_bytes) return make_malformed_error("TOAST value");
    chunks.emplace(load_value<uint32_t>(values[1].data()), values[2].substr(VARHDRSZ));
    return OkStatus();
  }));
  std::string bytes;
  for (const auto& [index, chunk] : chunks) bytes += chunk;
  if (bytes.size() != size_bytes) return make_malformed_error("TOAST value");
  return bytes;
}

}  // namespace baton::roles
