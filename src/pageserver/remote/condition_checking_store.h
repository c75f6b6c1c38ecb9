#pragma once

#include <memory>
#include <string>

#include "object_store/object_store.h"

namespace baton::pageserver {

/// Returns a store that precedes each conditional write and each deletion in `objects` with check_condition
/// on `check_key`, and fails with Unavailable instead if the condition is ignored. A store can lose that
/// support at any time, for example behind a new gateway, and a former owner could then replace a newer
/// manifest.
std::shared_ptr<object_store::ObjectStore> make_condition_checking_store(
    std::shared_ptr<object_store::ObjectStore> objects, std::string check_key);

}  // namespace baton::pageserver
