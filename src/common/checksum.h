#pragma once

#include <cstdint>
#include <string_view>

namespace baton {

/// Returns the CRC-32C of `data`, continuing from the CRC-32C of the bytes before it.
uint32_t compute_crc32c(std::string_view data, uint32_t previous_crc = 0);

}  // namespace baton
