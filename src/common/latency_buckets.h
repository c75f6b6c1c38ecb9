#pragma once

#include <array>

namespace baton {

/// The upper bounds, in seconds, of a compute's latency histograms. One further bucket has no bound.
inline constexpr std::array kLatencyBucketBounds = {100e-6, 200e-6, 350e-6, 500e-6, 750e-6, 1e-3,  1.5e-3,
                                                    2e-3,   3e-3,   5e-3,   7.5e-3, 10e-3,  20e-3, 50e-3,
                                                    0.1,    0.25,   0.5,    1.0,    2.5,    10.0};
inline constexpr size_t kLatencyBucketCount = kLatencyBucketBounds.size() + 1;

}  // namespace baton
