#pragma once

#include <cmath>
#include <vector>

namespace baton::bench {

/// The same definition as in support/statistics.py. `sorted_values` must not be empty.
template <class Value>
Value get_quantile(const std::vector<Value>& sorted_values, double quantile) {
  return sorted_values.at(std::lrint(quantile * static_cast<double>(sorted_values.size() - 1)));
}

}  // namespace baton::bench
