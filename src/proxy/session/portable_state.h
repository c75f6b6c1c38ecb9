#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace baton::proxy {

/// A key and its new value. An absent value erases the key.
using StateChange = std::pair<std::string, std::optional<std::string>>;

/// The entries from which another compute restores a session. Only computes interpret them.
class PortableState {
 public:
  using Entries = absl::btree_map<std::string, std::string>;

  /// A change stays pending while its transaction can be repeated, because a repetition makes it again.
  void add_change(StateChange change) { pending_changes_.push_back(std::move(change)); }
  void discard_pending_changes() { pending_changes_.clear(); }
  /// Keeps the changes of the attempt that the client has seen, in case their repetition fails.
  void save_pending_changes() { saved_changes_ = std::exchange(pending_changes_, {}); }
  void restore_pending_changes() { pending_changes_ = std::exchange(saved_changes_, {}); }
  void apply_pending_changes() {
    for (auto& [key, value] : pending_changes_) {
      if (value) {
        entries_.insert_or_assign(std::move(key), *std::move(value));
      } else {
        entries_.erase(key);
      }
    }
    pending_changes_.clear();
  }

  void erase_entry(const std::string& key) { entries_.erase(key); }

  [[nodiscard]] const Entries& get_entries() const { return entries_; }

 private:
  Entries entries_;
  std::vector<StateChange> pending_changes_;
  std::vector<StateChange> saved_changes_;
};

}  // namespace baton::proxy
