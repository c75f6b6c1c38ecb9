#include "common/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "common/status.h"

namespace baton {

uint32_t compute_crc32c(std::string_view data, uint32_t previous_crc) {
  BATON_CHECK(data.size() <= INT_MAX);
  auto* bytes = reinterpret_cast<unsigned char*>(const_cast<char*>(data.data()));
  return ~crc32_iscsi(bytes, static_cast<int>(data.size()), ~previous_crc);
}

}  // namespace baton
