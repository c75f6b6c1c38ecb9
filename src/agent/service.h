#pragma once

#include <memory>

#include "node/node.h"

namespace baton::agent {

std::unique_ptr<node::Service> make_service(Settings& settings);

}  // namespace baton::agent
