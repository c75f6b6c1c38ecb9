#pragma once

#include <string>
#include <string_view>

#include "wal/record/decoder.h"

namespace baton::wal {

/// Returns the body of a record without block references.
std::string encode_main_data(std::string_view main_data);

/// Appends records to a log, with the page headers between them.
class Encoder {
 public:
  /// The first byte is written at `log_end`; `position` supplies the first xl_prev.
  Encoder(const LogPosition& position, Lsn log_end)
      : system_identifier_(position.system_identifier),
        previous_record_lsn_(position.record_start_lsn),
        end_lsn_(log_end) {}

  /// `body` is everything after the record header.
  void add_record(uint8_t resource_manager, uint8_t info, uint32_t xid, std::string_view body);

  /// Cancels the partial record at `record_lsn`. The log ends at a page boundary inside that record.
  void overwrite_partial_record(Lsn record_lsn, int64_t postgres_time_us);

  /// Completes the XLOG_SWITCH record at `record_lsn`: writes zeros up to the end of the segment.
  void pad_switch_record(Lsn record_lsn);

  [[nodiscard]] Lsn get_next_record_lsn() const;
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  [[nodiscard]] const std::string& get_wal() const { return wal_; }

 private:
  void append_bytes(std::string_view bytes);

  uint64_t system_identifier_;
  Lsn previous_record_lsn_;
  Lsn end_lsn_;
  std::string wal_;
};

}  // namespace baton::wal
