#pragma once

#include <memory>

#include "node/node.h"

namespace baton::pageserver {

/// The page server role; README.md in this directory describes it.
std::unique_ptr<node::Service> make_service(Settings& settings);

}  // namespace baton::pageserver
