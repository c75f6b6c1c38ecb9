#include "common/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "common/bytes.h"

namespace baton {
namespace {

#if defined(__x86_64__)
/// Below this size ISA-L's set-up costs more than its vector loop saves (journal/wal-ingest.md).
constexpr size_t kMinVectorizedSize = 256;

[[gnu::target("crc32")]] uint32_t compute_short_crc32c(std::string_view data, uint32_t previous_crc) {
  uint32_t crc = ~previous_crc;
  for (; data.size() >= 8; data.remove_prefix(8))
    crc = __builtin_ia32_crc32di(crc, load_value<uint64_t>(data.data()));
  if (data.size() >= 4) {
    crc = __builtin_ia32_crc32si(crc, load_value<uint32_t>(data.data()));
    data.remove_prefix(4);
  }
  for (const char byte : data) crc = __builtin_ia32_crc32qi(crc, byte);
  return ~crc;
}
#endif

}  // namespace

uint32_t compute_crc32c(std::string_view data, uint32_t previous_crc) {
#if defined(__x86_64__)
  if (data.size() < kMinVectorizedSize) return compute_short_crc32c(data, previous_crc);
#endif
  for (; data.size() > INT_MAX; data.remove_prefix(INT_MAX))
    previous_crc = compute_crc32c(data.substr(0, INT_MAX), previous_crc);
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~previous_crc);
}

}  // namespace baton
