#pragma once

#include "node/node.h"

namespace baton::keeper {

std::unique_ptr<node::Service> make_service(Settings& settings);

}  // namespace baton::keeper
