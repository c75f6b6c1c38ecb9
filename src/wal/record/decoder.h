#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "wal/record/record.h"
#include "wal/segment.h"

namespace baton::wal {

/// The last complete record of a log.
struct LogPosition {
  uint64_t system_identifier = 0;
  Lsn record_start_lsn;
  Lsn record_end_lsn;
};

/// Splits a WAL byte stream into checked records. A record that lies within one WAL page and one input chunk
/// is not copied. After an error the decoder is unusable.
class Decoder {
 public:
  explicit Decoder(const LogPosition& position)
      : position_(position), received_lsn_(position.record_end_lsn) {}
  /// Starts at a record end or a page boundary about which nothing else is known. It skips the rest of a
  /// record that began earlier, and checks neither the first record's xl_prev nor the system identifier.
  explicit Decoder(Lsn start_lsn) : received_lsn_(start_lsn), has_unknown_origin_(true) {}

  /// Consumes `wal` up to the end of the next record and returns that record, which is valid until the next
  /// call and as long as the bytes of `wal`. Returns nullptr once `wal` is empty. An XLOG_SWITCH record ends
  /// with its segment. A large logical message is checked, but returned with its header only.
  StatusOr<const Record*> read_record(std::string_view& wal);

  [[nodiscard]] const LogPosition& get_position() const { return position_; }
  [[nodiscard]] Lsn get_received_lsn() const { return received_lsn_; }
  /// Returns the start of the record of which only a part has been received, if there is one.
  [[nodiscard]] std::optional<Lsn> get_partial_record_lsn() const;
  /// Returns whether that record is an XLOG_SWITCH of which only padding is missing.
  [[nodiscard]] bool is_in_switch_padding() const { return is_in_switch_padding_; }

 private:
  std::string_view consume_bytes(std::string_view& wal, uint64_t max_size_bytes);
  Status consume_page_header(std::string_view& wal);
  Status check_page_header();
  /// Returns whether the record is complete.
  StatusOr<bool> consume_fragment(std::string_view& wal);
  Status check_record_header(std::string_view header) const;
  Status check_and_parse(std::string_view bytes, uint32_t body_crc);
  [[nodiscard]] bool is_seeking_first_record() const {
    return has_unknown_origin_ && position_.record_start_lsn == Lsn();
  }
  [[nodiscard]] bool is_payload_discarded() const;
  const Record* finish_record();

  LogPosition position_;
  Lsn received_lsn_;
  std::array<char, kLongPageHeaderSize> page_header_{};
  /// The bytes of a record that is split, the count of those received and the CRC-32C of their body.
  std::string partial_record_;
  uint64_t partial_size_bytes_ = 0;
  uint32_t partial_body_crc_ = 0;
  bool is_in_switch_padding_ = false;
  bool has_unknown_origin_ = false;
  /// With an unknown origin: the bytes that follow and belong to a record that began earlier.
  uint64_t skip_size_bytes_ = 0;
  Record record_;
};

}  // namespace baton::wal
