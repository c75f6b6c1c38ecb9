#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace baton {

/// A 64-bit value that does not convert to values with another tag.
template <class Tag>
struct TaggedInteger {
  uint64_t value = 0;

  constexpr TaggedInteger() = default;
  constexpr explicit TaggedInteger(uint64_t initial_value) : value(initial_value) {}

  friend constexpr auto operator<=>(TaggedInteger, TaggedInteger) = default;
  friend constexpr TaggedInteger operator+(TaggedInteger base, uint64_t offset) {
    return TaggedInteger(base.value + offset);
  }
  friend constexpr uint64_t operator-(TaggedInteger left, TaggedInteger right) {
    return left.value - right.value;
  }
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, TaggedInteger integer) {
    return Hash::combine(std::move(hash), integer.value);
  }
};

/// A byte position in a timeline's WAL. Formats as PostgreSQL does: 0/16B3748.
using Lsn = TaggedInteger<struct LsnTag>;
using Term = TaggedInteger<struct TermTag>;
/// Random, never 0 and never reused. Formats as 16 hexadecimal digits.
using TimelineId = TaggedInteger<struct TimelineTag>;

std::string to_string(Lsn lsn);
std::string to_string(Term term);
std::string to_string(TimelineId timeline);
StatusOr<Lsn> parse_lsn(std::string_view text);
StatusOr<TimelineId> parse_timeline_id(std::string_view text);

/// Accepts 1 to 63 characters of [a-z0-9_-] that start with a letter, except reserved database names.
Status validate_tenant_name(std::string_view name);

/// The template from which every tenant starts defines these objects.
inline constexpr std::string_view kAdminRole = "postgres";
inline constexpr std::string_view kOwnerRole = "app";
/// The superuser that agents connect as. It has no password, and proxies refuse it.
inline constexpr std::string_view kAgentRole = "baton_agent";
/// The database that kOwnerRole owns. The agent renames it to the tenant's name.
inline constexpr uint32_t kTenantDatabaseOid = 16400;

}  // namespace baton

template <class Tag>
struct fmt::formatter<baton::TaggedInteger<Tag>> : fmt::formatter<std::string_view> {
  auto format(baton::TaggedInteger<Tag> integer, format_context& context) const {
    return fmt::formatter<std::string_view>::format(baton::to_string(integer), context);
  }
};
