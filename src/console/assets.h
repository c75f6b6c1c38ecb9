#pragma once

#include <map>
#include <string>

namespace baton::console {

/// Returns the content of each file in assets/, by name.
std::map<std::string, std::string> get_assets();

}  // namespace baton::console
