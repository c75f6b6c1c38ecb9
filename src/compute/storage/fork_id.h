#pragma once

#include <cstdint>

#include "common/page_key.h"

namespace baton::compute {

/// Names one fork of a relation or, if `relation` is 0, the SLRU whose KeyKind is `fork`.
struct ForkId {
  uint32_t tablespace = 0;
  uint32_t database = 0;
  uint32_t relation = 0;
  uint32_t fork = 0;

  friend constexpr bool operator==(const ForkId&, const ForkId&) = default;

  [[nodiscard]] constexpr ForkId get_main_fork() const { return {tablespace, database, relation, 0}; }
  [[nodiscard]] constexpr PageKey get_page_key(uint32_t block) const {
    return {static_cast<KeyKind>(fork), tablespace, database, relation, block};
  }

  /// The result is the same in every process.
  [[nodiscard]] constexpr uint64_t compute_hash(uint32_t block = 0) const {
    uint64_t hash = mix_bits(uint64_t{tablespace} << 32 | database);
    hash = mix_bits(hash ^ (uint64_t{relation} << 32 | fork));
    return mix_bits(hash ^ block);
  }

 private:
  static constexpr uint64_t mix_bits(uint64_t value) {
    const auto product = static_cast<unsigned __int128>(value ^ 0xD6E8FEB86659FD93) * 0x9E3779B97F4A7C15;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }
};

}  // namespace baton::compute
