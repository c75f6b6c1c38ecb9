#pragma once

#include <absl/time/time.h>

#include "object_store/object_store.h"

namespace baton::object_store {

/// Gives each object below `prefix` of a versioned bucket the content that it had at `time`, and returns the
/// number of changed objects. It only adds versions, so it works under Object Lock and can be undone. Objects
/// that did not exist at `time` stay.
///
/// `index_key` names the only object that is ever replaced with other content, and is written last. Nothing
/// changes unless the listing shows which of its versions was current at `time`.
StatusOr<size_t> roll_back_objects(const S3Options& options, const std::string& prefix,
                                   const std::string& index_key, absl::Time time);

}  // namespace baton::object_store
