#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace baton::controller {

/// Counts the tenants that each pair of hosts shares. Preferring hosts that already share tenants divides a
/// fleet into cells, whose tenants share connections and packets (journal/placement.md).
class HostAffinity {
 public:
  explicit HostAffinity(size_t host_count = 0) : host_count_(host_count), counts_(host_count * host_count) {}

  /// `hosts` are the distinct host indexes of one tenant; `sign` is 1 or -1.
  void count_tenant(std::span<const size_t> hosts, int sign) {
    for (const size_t left : hosts) {
      for (const size_t right : hosts) counts_[left * host_count_ + right] += sign;
    }
  }

  /// Returns 2 if `host` is one of `hosts`. Otherwise returns its mean overlap with them: from 0 if it shares
  /// no tenant, to 1 if one host of each pair has only tenants of the other.
  [[nodiscard]] double get_affinity(size_t host, std::span<const size_t> hosts) const {
    double sum = 0;
    for (const size_t other : hosts) {
      if (other == host) return 2;
      const int smaller_count = std::min(get_count(host, host), get_count(other, other));
      if (smaller_count > 0) sum += static_cast<double>(get_count(host, other)) / smaller_count;
    }
    return hosts.empty() ? 0 : sum / static_cast<double>(hosts.size());
  }

 private:
  [[nodiscard]] int get_count(size_t left, size_t right) const { return counts_[left * host_count_ + right]; }

  size_t host_count_;
  std::vector<int> counts_;
};

}  // namespace baton::controller
