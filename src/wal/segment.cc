#include "wal/segment.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/bytes.h"
#include "common/file.h"
#include "wal/postgres_headers.h"

namespace baton::wal {

static_assert(kWalPageSize == XLOG_BLCKSZ && kWalSegmentSize == size_t{DEFAULT_XLOG_SEG_SIZE});
static_assert(kShortPageHeaderSize == SizeOfXLogShortPHD && kLongPageHeaderSize == SizeOfXLogLongPHD);

std::string get_segment_file_name(Lsn lsn) {
  return fmt::format("{:08X}{:08X}{:08X}", kPostgresTimeline, lsn.value >> 32,
                     static_cast<uint32_t>(lsn.value) / kWalSegmentSize);
}

std::string make_page_header(uint64_t system_identifier, Lsn page_start, uint16_t flags,
                             uint32_t remaining_size_bytes) {
  const uint64_t size_bytes = get_page_header_size(page_start);
  XLogLongPageHeaderData header;
  std::memset(&header, 0, sizeof(header));
  header.std.xlp_magic = XLOG_PAGE_MAGIC;
  header.std.xlp_info = flags | XLP_BKP_REMOVABLE | (size_bytes == kLongPageHeaderSize ? XLP_LONG_HEADER : 0);
  header.std.xlp_tli = kPostgresTimeline;
  header.std.xlp_pageaddr = page_start.value;
  header.std.xlp_rem_len = remaining_size_bytes;
  header.xlp_sysid = system_identifier;
  header.xlp_seg_size = kWalSegmentSize;
  header.xlp_xlog_blcksz = kWalPageSize;
  return std::string(view_bytes(header).substr(0, size_bytes));
}

std::string make_segment_prefix(uint64_t system_identifier, Lsn log_start) {
  const Lsn segment_start = get_segment_start(log_start);
  std::string prefix(log_start - segment_start, '\0');
  uint32_t remaining_size_bytes = 0;
  for (Lsn end = log_start; end > segment_start;) {
    const Lsn page_start = get_page_start(Lsn(end.value - 1));
    remaining_size_bytes += end - page_start - get_page_header_size(page_start);
    const std::string header =
        make_page_header(system_identifier, page_start, XLP_FIRST_IS_CONTRECORD, remaining_size_bytes);
    prefix.replace(page_start - segment_start, header.size(), header);
    end = page_start;
  }
  return prefix;
}

Status write_segment_files(const std::filesystem::path& directory, Lsn lsn, std::string_view wal) {
  while (!wal.empty()) {
    const std::filesystem::path path = directory / get_segment_file_name(lsn);
    ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT));
    if (::ftruncate(file.get(), kWalSegmentSize) != 0)
      return make_errno_error(errno, "resize " + path.string());
    const uint64_t offset = lsn - get_segment_start(lsn);
    const std::string_view bytes = wal.substr(0, kWalSegmentSize - offset);
    RETURN_IF_ERROR(add_context(write_at(file.get(), bytes, offset), path.string()));
    wal.remove_prefix(bytes.size());
    lsn = lsn + bytes.size();
  }
  return OkStatus();
}

}  // namespace baton::wal
