#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/bytes.h"

namespace baton::compute::session {

/// Sessions move between computes of different releases, so a change of any entry's format needs a
/// new version. The identity entry carries it.
inline constexpr uint8_t kEntryFormatVersion = 2;

/// The first byte of an entry's key.
enum class EntryKind : char {
  kIdentity = 'i',
  kSettings = 's',
  kLibraries = 'l',
  /// The statement's name follows.
  kNamedStatement = 'p',
  kUnnamedStatement = 'u',
  /// The record's key follows.
  kLiteralRecord = 't',
  /// The sequence's oid follows.
  kSequenceValue = 'c',
  kLastSequence = 'v',
  kRandomState = 'r',
  kListenChannels = 'n',
};

/// The result is valid until the next call.
std::string_view make_key(EntryKind kind, std::string_view suffix = {});

/// Appends `text` and its terminating zero byte.
inline void append_text(std::string& output, const char* text) { output.append(text).push_back('\0'); }

/// Reads the fields of an entry. Raises FATAL if the entry is truncated.
class EntryReader {
 public:
  explicit EntryReader(std::string_view bytes) : remaining_(bytes) {}

  std::string_view read_bytes(size_t size_bytes);
  const char* read_text();

  template <class Value>
  Value read_value() {
    return load_value<Value>(read_bytes(sizeof(Value)).data());
  }

  std::string_view get_remaining() const { return remaining_; }
  bool is_at_end() const { return remaining_.empty(); }

 private:
  std::string_view remaining_;
};

}  // namespace baton::compute::session
