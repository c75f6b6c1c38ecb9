#pragma once

#include <map>
#include <string>

namespace baton::http {

/// Header fields by lower-case name, or decoded query parameters.
using Fields = std::map<std::string, std::string>;

/// Returns the value of `name`, or an empty string.
inline std::string get_field(const Fields& fields, const std::string& name) {
  const auto field = fields.find(name);
  return field == fields.end() ? std::string() : field->second;
}

struct Response {
  int status = 200;
  Fields headers;
  std::string body;
};

}  // namespace baton::http
