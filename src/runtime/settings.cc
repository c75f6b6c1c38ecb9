#include "runtime/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "common/file.h"

namespace baton {
namespace {

std::string format_value(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* array = node.as_array()) {
    return absl::StrJoin(*array, ",",
                         [](std::string* output, const toml::node& item) { *output += format_value(item); });
  }
  std::ostringstream stream;
  node.visit([&](const auto& value) { stream << value; });
  return stream.str();
}

void flatten_table(const toml::table& table, const std::string& prefix,
                   std::map<std::string, std::string>& values) {
  for (const auto& [key, node] : table) {
    const std::string name = prefix + std::string(key.str());
    if (node.is_table()) {
      flatten_table(*node.as_table(), name + ".", values);
    } else {
      values[name] = format_value(node);
    }
  }
}

StatusOr<std::map<std::string, std::string>> read_toml_file(const std::filesystem::path& file) {
  ASSIGN_OR_RETURN(const std::string content, read_file(file));
  std::map<std::string, std::string> values;
  try {
    flatten_table(toml::parse(content), "", values);
  } catch (const toml::parse_error& error) {
    return make_error(StatusCode::kInvalidArgument, "{}:{}: invalid TOML: {}", file.string(),
                      error.source().begin.line, error.description());
  }
  return values;
}

}  // namespace

StatusOr<Settings> Settings::load(const std::filesystem::path& file, const std::vector<std::string>& flags) {
  Settings settings;
  if (!file.empty()) {
    settings.default_origin_ = file.string();
    ASSIGN_OR_RETURN(const auto values, read_toml_file(file));
    for (const auto& [key, value] : values) settings.entries_[key] = {value, file.string()};
  }
  for (size_t index = 0; index < flags.size(); ++index) {
    const std::string& flag = flags[index];
    const size_t equals_index = flag.find('=');
    const bool has_value = equals_index != std::string::npos;
    if (!flag.starts_with("--") || (!has_value && index + 1 == flags.size())) {
      return make_error(StatusCode::kInvalidArgument, "expected --KEY=VALUE, found {:?}", flag);
    }
    std::string key = flag.substr(0, equals_index).substr(2);
    std::ranges::replace(key, '-', '_');
    settings.entries_[key] = {has_value ? flag.substr(equals_index + 1) : flags[++index], "command line"};
  }
  return settings;
}

template <class Value, class Parser>
Value Settings::get_parsed(const std::string& key, Value default_value, Parser parse) {
  known_keys_.insert(key);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return default_value;
  StatusOr<Value> value = parse(entry->second.value);
  if (!value.ok()) reject(key, std::string(value.status().message()));
  return std::move(value).value_or(std::move(default_value));
}

std::string Settings::get_string(const std::string& key, const std::string& default_value) {
  return get_parsed(key, default_value, [](const std::string& text) { return text; });
}

std::string Settings::get_required_string(const std::string& key) {
  std::string value = get_string(key, "");
  if (value.empty()) reject(key, "a value is required");
  return value;
}

std::vector<std::string> Settings::get_list(const std::string& key) {
  return absl::StrSplit(get_string(key, ""), absl::ByAnyChar(", "), absl::SkipEmpty());
}

int64_t Settings::get_integer(const std::string& key, int64_t default_value, int64_t minimum,
                              int64_t maximum) {
  return get_parsed(key, default_value, [&](const std::string& text) -> StatusOr<int64_t> {
    if (int64_t value = 0; absl::SimpleAtoi(text, &value) && value >= minimum && value <= maximum)
      return value;
    return make_error(StatusCode::kInvalidArgument, "{:?} is not an integer from {} to {}", text, minimum,
                      maximum);
  });
}

bool Settings::get_boolean(const std::string& key, bool default_value) {
  return get_parsed(key, default_value, [](const std::string& text) -> StatusOr<bool> {
    if (bool value = false; absl::SimpleAtob(text, &value)) return value;
    return make_error(StatusCode::kInvalidArgument, "{:?} is neither true nor false", text);
  });
}

uint64_t Settings::get_size(const std::string& key, uint64_t default_bytes) {
  return get_parsed(key, default_bytes, parse_size);
}

Duration Settings::get_duration(const std::string& key, Duration default_value) {
  return get_parsed(key, default_value, parse_duration);
}

std::map<std::string, std::string> Settings::get_values() const {
  std::map<std::string, std::string> values;
  for (const auto& [key, entry] : entries_) values[key] = entry.value;
  return values;
}

void Settings::reject(const std::string& key, std::string_view cause) {
  const auto entry = entries_.find(key);
  const std::string origin = entry == entries_.end() ? default_origin_ : entry->second.origin;
  error_.Update(make_error(StatusCode::kInvalidArgument, "{}: key {}: {}", origin, key, cause));
}

Status Settings::validate() const {
  // An unknown key comes first, because a misspelled key also causes a missing one.
  for (const auto& [key, entry] : entries_) {
    if (!known_keys_.contains(key)) {
      return make_error(StatusCode::kInvalidArgument, "{}: unknown key {}; the valid keys are {}",
                        entry.origin, key, absl::StrJoin(known_keys_, ", "));
    }
  }
  return error_;
}

}  // namespace baton
