#pragma once

#include <array>
#include <span>
#include <string_view>

#include "wal/redo/page_delta.h"
#include "wal/version.h"

// The layouts of the commit log and the multixact logs, which PostgreSQL defines outside its headers.
namespace baton::wal {

inline constexpr uint32_t kXidsPerPage = kPageSize * 4;
inline constexpr uint32_t kMultiXactsPerPage = kPageSize / sizeof(uint32_t);
/// Members are stored in groups: four status bytes, then four xids.
inline constexpr uint32_t kMembersPerGroup = 4;
inline constexpr uint32_t kMemberGroupSize = kMembersPerGroup * (1 + sizeof(uint32_t));
inline constexpr uint32_t kMembersPerPage = kPageSize / kMemberGroupSize * kMembersPerGroup;

/// The assignment of such an id zeroes its commit log page. Ids below 3 are never assigned.
constexpr bool is_first_xid_of_page(uint32_t xid) {
  return xid == 3 || (xid % kXidsPerPage == 0 && xid != 0);
}

struct Slru {
  KeyKind kind;
  std::string_view directory;
  uint32_t entries_per_page;
};

inline constexpr Slru kCommitLog{KeyKind::kCommitLog, "pg_xact", kXidsPerPage};
inline constexpr Slru kMultiXactOffsets{KeyKind::kMultiXactOffsets, "pg_multixact/offsets",
                                        kMultiXactsPerPage};
inline constexpr Slru kMultiXactMembers{KeyKind::kMultiXactMembers, "pg_multixact/members", kMembersPerPage};

/// Emits the SLRU versions of one record: one delta per page. Writes to a page must be consecutive.
class SlruWriter {
 public:
  /// `delta` is a buffer that outlives the record, which saves an allocation.
  SlruWriter(KeyKind kind, Lsn lsn, PageDelta& delta, VersionSink& sink)
      : key_{.kind = kind}, lsn_(lsn), delta_(delta), sink_(sink) {
    delta_.clear();
  }
  SlruWriter(const SlruWriter&) = delete;
  ~SlruWriter() { emit_delta(); }

  void set_transaction_status(uint32_t xid, uint8_t status) {
    const int shift = static_cast<int>(xid % 4 * 2);
    select_page(xid / kXidsPerPage).write_bits(xid % kXidsPerPage / 4, 3 << shift, status << shift);
  }

  void set_member_offset(uint32_t multixact, uint32_t member_offset) {
    select_page(multixact / kMultiXactsPerPage)
        .write_word(multixact % kMultiXactsPerPage * sizeof(uint32_t), member_offset);
  }

  void set_member(uint32_t member_offset, uint32_t xid, uint8_t status) {
    const uint32_t group_start = member_offset % kMembersPerPage / kMembersPerGroup * kMemberGroupSize;
    const uint32_t index = member_offset % kMembersPerGroup;
    PageDelta& delta = select_page(member_offset / kMembersPerPage);
    delta.write_bits(group_start + index, 0xFF, status);
    delta.write_word(group_start + kMembersPerGroup + index * sizeof(uint32_t), xid);
  }

 private:
  PageDelta& select_page(uint32_t page_number) {
    if (page_number != key_.block) emit_delta();
    key_.block = page_number;
    return delta_;
  }

  void emit_delta() {
    if (!delta_.get_bytes().empty())
      sink_.add_version(key_, {lsn_, VersionKind::kRecord, delta_.get_bytes()});
    delta_.clear();
  }

  PageKey key_;
  Lsn lsn_;
  PageDelta& delta_;
  VersionSink& sink_;
};

}  // namespace baton::wal
