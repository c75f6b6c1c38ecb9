#pragma once

#include <memory>

#include "node/node.h"

namespace baton::controller {

/// The settings are described in docs/configuration/controller.md.
std::unique_ptr<node::Service> make_service(Settings& settings);

}  // namespace baton::controller
