#pragma once

#include <memory>

#include "node/node.h"

namespace baton::blob {

/// The settings are described in docs/configuration/blob.md.
std::unique_ptr<node::Service> make_service(Settings& settings);

}  // namespace baton::blob
