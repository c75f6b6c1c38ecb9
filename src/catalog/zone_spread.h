#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

namespace baton::catalog {

/// `zones` has the zone of each node of a group, of which `required_count` must be live. Returns a zone whose
/// loss leaves fewer.
inline std::optional<std::string> find_critical_zone(const std::vector<std::string>& zones,
                                                     size_t required_count) {
  const auto zone = std::ranges::find_if(zones, [&](const std::string& candidate) {
    return zones.size() - std::ranges::count(zones, candidate) < required_count;
  });
  return zone == zones.end() ? std::nullopt : std::optional(*zone);
}

}  // namespace baton::catalog
