#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "http/message.h"

namespace baton::http {

/// Percent-encodes every byte except RFC 3986's unreserved characters and those in `preserved`.
std::string encode_percent(std::string_view text, std::string_view preserved = {});
StatusOr<std::string> decode_percent(std::string_view text);

/// Returns "name=value" pairs joined by '&', encoded and sorted by name.
std::string encode_query(const Fields& parameters);
StatusOr<Fields> decode_query(std::string_view query);

}  // namespace baton::http
