#include "wal/request_record.h"

#include "wal/record/byte_reader.h"

#include "wal/postgres_headers.h"

namespace baton::wal {
namespace {

constexpr uint16_t kMagic = 0x5242;  // "BR"
constexpr uint16_t kVersion = 1;
constexpr uint16_t kAbsentSize = UINT16_MAX;
/// As the size of a state change's value: the actual size follows in 4 bytes.
constexpr uint16_t kLongValueSize = UINT16_MAX - 1;

/// Follows state changes that exceed kMaxFieldBytes. They precede the reply, and Footer calls them absent.
struct [[gnu::packed]] LongChangesFooter {
  uint32_t size_bytes = 0;
  /// The copy of this random number distinguishes these bytes from PostgreSQL's own main data.
  uint64_t session_key = 0;
};

/// Every version ends with the last three fields.
struct [[gnu::packed]] Footer {
  uint16_t reply_size = 0;
  uint16_t state_changes_size = 0;
  uint64_t request_number = 0;
  uint64_t session_key = 0;
  uint16_t version = kVersion;
  uint16_t magic = kMagic;
};
static_assert(sizeof(Footer) == 24);

uint16_t encode_size(std::optional<std::string_view> field) {
  if (!field) return kAbsentSize;
  BATON_CHECK(field->size() <= RequestRecord::kMaxFieldBytes, "size_bytes={}", field->size());
  return field->size();
}

size_t decode_size(uint16_t size) { return size == kAbsentSize ? 0 : size; }

std::optional<std::string_view> read_field(ByteReader& reader, uint16_t size) {
  return size == kAbsentSize ? std::nullopt : std::optional(reader.read_bytes(size));
}

std::optional<Footer> find_footer(std::string_view main_data) {
  if (main_data.size() < sizeof(Footer)) return std::nullopt;
  const auto footer = load_value<Footer>(main_data.data() + main_data.size() - sizeof(Footer));
  return footer.magic == kMagic ? std::optional(footer) : std::nullopt;
}

/// Returns the long state changes of the session `session_key` that end `bytes`, if there are any.
std::optional<std::string_view> find_long_changes(std::string_view bytes, uint64_t session_key) {
  if (bytes.size() < sizeof(LongChangesFooter)) return std::nullopt;
  const size_t end_offset = bytes.size() - sizeof(LongChangesFooter);
  const auto footer = load_value<LongChangesFooter>(bytes.data() + end_offset);
  if (footer.session_key != session_key || footer.size_bytes <= RequestRecord::kMaxFieldBytes ||
      footer.size_bytes > end_offset) {
    return std::nullopt;
  }
  return bytes.substr(end_offset - footer.size_bytes, footer.size_bytes);
}

}  // namespace

void append_request_record(const RequestRecord& record, std::string& output) {
  std::optional<std::string_view> changes = record.state_changes;
  if (changes && changes->size() > RequestRecord::kMaxFieldBytes) {
    output.append(*changes);
    append_value(output, LongChangesFooter{static_cast<uint32_t>(changes->size()), record.session_key});
    changes.reset();
  }
  output.append(record.reply.value_or("")).append(changes.value_or(""));
  append_value(output, Footer{.reply_size = encode_size(record.reply),
                              .state_changes_size = encode_size(changes),
                              .request_number = record.request_number,
                              .session_key = record.session_key});
}

bool append_state_change(std::string_view key, std::optional<std::string_view> value, std::string& output) {
  const size_t value_bytes = value.value_or("").size();
  const bool is_long = value_bytes > RequestRecord::kMaxFieldBytes;
  const size_t size_bytes =
      2 * sizeof(uint16_t) + (is_long ? sizeof(uint32_t) : 0) + key.size() + value_bytes;
  if (key.size() > RequestRecord::kMaxFieldBytes ||
      output.size() + size_bytes > RequestRecord::kMaxStateChangeBytes) {
    return false;
  }
  append_value(output, encode_size(key));
  output.append(key);
  append_value(output, is_long ? kLongValueSize : encode_size(value));
  if (is_long) append_value(output, static_cast<uint32_t>(value_bytes));
  output.append(value.value_or(""));
  return true;
}

std::optional<uint64_t> find_session_key(const Record& record) {
  if (!is_commit_record(record) && (record.resource_manager != RM_XLOG_ID || record.info != XLOG_NOOP))
    return std::nullopt;
  const std::optional<Footer> footer = find_footer(record.main_data);
  return footer ? std::optional(uint64_t{footer->session_key}) : std::nullopt;
}

bool is_commit_record(const Record& record) {
  return record.resource_manager == RM_XACT_ID && (record.info & XLOG_XACT_OPMASK) == XLOG_XACT_COMMIT;
}

StatusOr<RequestRecord> parse_request_record(std::string_view main_data) {
  const std::optional<Footer> footer = find_footer(main_data);
  if (!footer || footer->version != kVersion)
    return make_error(StatusCode::kDataLoss, "the main data has no request record of version {}", kVersion);
  const size_t size_bytes =
      decode_size(footer->reply_size) + decode_size(footer->state_changes_size) + sizeof(Footer);
  if (size_bytes > main_data.size()) {
    return make_error(StatusCode::kDataLoss, "a request record has {} bytes, but the main data has only {}",
                      size_bytes, main_data.size());
  }
  ByteReader reader(main_data.substr(main_data.size() - size_bytes));
  RequestRecord record{.session_key = footer->session_key,
                       .request_number = footer->request_number,
                       .reply = read_field(reader, footer->reply_size),
                       .state_changes = read_field(reader, footer->state_changes_size)};
  if (record.reply && !record.state_changes)
    record.state_changes =
        find_long_changes(main_data.substr(0, main_data.size() - size_bytes), record.session_key);
  return record;
}

StatusOr<StateChanges> parse_state_changes(std::string_view bytes) {
  StateChanges changes;
  ByteReader reader(bytes);
  while (!reader.get_remaining().empty()) {
    const std::string_view key = reader.read_bytes(reader.read_value<uint16_t>());
    const auto value_size = reader.read_value<uint16_t>();
    changes.emplace_back(key, value_size == kLongValueSize ? reader.read_bytes(reader.read_value<uint32_t>())
                                                           : read_field(reader, value_size));
  }
  if (reader.has_overrun())
    return make_error(StatusCode::kDataLoss, "state change {} of a request record is truncated",
                      changes.size());
  return changes;
}

}  // namespace baton::wal
