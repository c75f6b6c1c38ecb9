#pragma once

#include <mutex>

#include "common/status.h"
#include "protocol/blob.pb.h"

namespace baton::blob {

using Faults = proto::SetBlobFaultsRequest;

/// Returns true with `probability`.
bool draw_outcome(double probability);

/// The currently injected faults. Thread-safe.
class FaultSettings {
 public:
  /// Changes nothing if a value is out of range.
  Status update_faults(const proto::SetBlobFaultsRequest& request);
  [[nodiscard]] Faults get_faults() const;

 private:
  mutable std::mutex mutex_;
  Faults faults_;
};

}  // namespace baton::blob
