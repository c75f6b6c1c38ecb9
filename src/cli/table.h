#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace baton::cli {

using Json = nlohmann::ordered_json;

void print_json(const Json& document);

/// Prints the members `columns` of each object of `rows` as aligned text, under uppercase headings.
void print_table(const Json& rows, const std::vector<std::string>& columns);

}  // namespace baton::cli
