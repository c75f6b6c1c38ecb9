#include "compute/session/entry_format.h"

#include <algorithm>

#include "compute/postgres_api.h"

namespace baton::compute::session {

std::string_view make_key(EntryKind kind, std::string_view suffix) {
  static std::string key;
  return key.assign(1, static_cast<char>(kind)).append(suffix);
}

std::string_view EntryReader::read_bytes(size_t size_bytes) {
  if (size_bytes > remaining_.size()) {
    ereport(FATAL, errcode(ERRCODE_PROTOCOL_VIOLATION),
            errmsg("cannot read session state: a field has %zu bytes, but only %zu remain", size_bytes,
                   remaining_.size()));
  }
  const std::string_view bytes = remaining_.substr(0, size_bytes);
  remaining_.remove_prefix(size_bytes);
  return bytes;
}

const char* EntryReader::read_text() {
  return read_bytes(std::min(remaining_.find('\0'), remaining_.size()) + 1).data();
}

}  // namespace baton::compute::session
