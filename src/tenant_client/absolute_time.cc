#include "tenant_client/absolute_time.h"

#include <absl/time/time.h>

namespace baton::tenant_client {

StatusOr<int64_t> parse_absolute_time_us(const std::string& text) {
  for (const char* separator : {" ", "%ET"}) {
    for (const char* seconds : {":%E*S", ""}) {
      for (const char* zone : {"%Ez", "UTC"}) {
        absl::Time time;
        if (absl::ParseTime(fmt::format("%E4Y-%m-%d{}%H:%M{} {}", separator, seconds, zone), text, &time,
                            nullptr))
          return absl::ToUnixMicros(time);
      }
    }
  }
  return absl::InvalidArgumentError("expected a time with a UTC offset, such as \"2027-01-31 14:05:00+01\"");
}

}  // namespace baton::tenant_client
