#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/units.h"

namespace baton {

/// A node's configuration: the keys of a TOML file, overridden by --key=value flags.
/// A getter returns its default for an invalid value and records an error for `validate`.
class Settings {
 public:
  /// Keys of TOML tables are joined with dots. In flags, '-' and '_' are equivalent.
  static StatusOr<Settings> load(const std::filesystem::path& file, const std::vector<std::string>& flags);

  std::string get_string(const std::string& key, const std::string& default_value);
  std::string get_required_string(const std::string& key);
  /// A TOML array or a comma-separated string.
  std::vector<std::string> get_list(const std::string& key);
  int64_t get_integer(const std::string& key, int64_t default_value, int64_t minimum, int64_t maximum);
  bool get_boolean(const std::string& key, bool default_value);
  uint64_t get_size(const std::string& key, uint64_t default_bytes);
  Duration get_duration(const std::string& key, Duration default_value);

  /// Returns every key with its value as text.
  [[nodiscard]] std::map<std::string, std::string> get_values() const;

  /// Records that the value of `key` is invalid because of `cause`.
  void reject(const std::string& key, std::string_view cause);

  /// Returns the first invalid value or unknown key, naming its file, key and value. Call it after
  /// the last getter and before the first side effect.
  Status validate() const;

 private:
  struct Entry {
    std::string value;
    std::string origin;
  };
  template <class Value, class Parser>
  Value get_parsed(const std::string& key, Value default_value, Parser parse);

  /// What an error about a missing key names.
  std::string default_origin_ = "command line";
  std::map<std::string, Entry> entries_;
  std::set<std::string> known_keys_;
  Status error_;
};

}  // namespace baton
