#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace baton::proxy {

/// A key and its new value. An absent value erases the key.
using StateChange = std::pair<std::string, std::optional<std::string>>;

/// Returns the memory that a change or an entry occupies.
inline size_t measure_entry_bytes(const std::string& key, const std::string& value) {
  return sizeof(StateChange) + key.size() + value.size();
}
inline size_t measure_entry_bytes(const std::string& key, const std::optional<std::string>& value) {
  return value ? measure_entry_bytes(key, *value) : measure_entry_bytes(key, std::string());
}

/// The entries from which another compute restores a session. Only computes interpret them.
class PortableState {
 public:
  using Entries = absl::btree_map<std::string, std::string>;

  /// A change stays pending while its transaction can be repeated, because a repetition makes it again. It
  /// replaces the pending change of the same key.
  void add_change(StateChange change) { pending_changes_.assign_value(std::move(change)); }
  void discard_pending_changes() { pending_changes_.clear(); }
  /// Keeps the changes of the attempt that the client has seen, in case their repetition fails.
  void save_pending_changes() { saved_changes_ = std::exchange(pending_changes_, {}); }
  void restore_pending_changes() { pending_changes_ = std::exchange(saved_changes_, {}); }
  void discard_saved_changes() { saved_changes_.clear(); }
  void apply_pending_changes() {
    for (auto& [key, value] : pending_changes_.map) {
      if (value) {
        entries_.assign_value({key, *std::move(value)});
      } else {
        erase_entry(key);
      }
    }
    pending_changes_.clear();
  }

  void erase_entry(const std::string& key) { entries_.erase_key(key); }

  [[nodiscard]] const Entries& get_entries() const { return entries_.map; }
  [[nodiscard]] size_t get_memory_bytes() const {
    return entries_.memory_bytes + pending_changes_.memory_bytes + saved_changes_.memory_bytes;
  }

 private:
  /// A map, and the sum of measure_entry_bytes over its elements.
  template <class Map>
  struct MeasuredMap {
    void assign_value(std::pair<std::string, typename Map::mapped_type> element) {
      memory_bytes += measure_entry_bytes(element.first, element.second);
      const auto [position, is_new] = map.try_emplace(std::move(element.first));
      if (!is_new) memory_bytes -= measure_entry_bytes(position->first, position->second);
      // An assignment would keep the capacity of the previous value.
      position->second.swap(element.second);
    }
    void erase_key(const std::string& key) {
      const auto position = map.find(key);
      if (position == map.end()) return;
      memory_bytes -= measure_entry_bytes(position->first, position->second);
      map.erase(position);
    }
    void clear() {
      map.clear();
      memory_bytes = 0;
    }

    Map map;
    size_t memory_bytes = 0;
  };
  using Changes = MeasuredMap<absl::flat_hash_map<std::string, std::optional<std::string>>>;

  MeasuredMap<Entries> entries_;
  Changes pending_changes_;
  Changes saved_changes_;
};

}  // namespace baton::proxy
