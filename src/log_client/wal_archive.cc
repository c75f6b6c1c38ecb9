#include "log_client/wal_archive.h"

#include <algorithm>
#include <charconv>

#include "common/bytes.h"
#include "common/checksum.h"

namespace baton::log_client {
namespace {

struct SegmentHeader {
  uint32_t magic = 0x574e5442;  // "BTNW"
  uint32_t format_version = 2;
  uint64_t timeline = 0;
  uint64_t start_lsn = 0;
  uint32_t size_bytes = 0;
  uint32_t crc = 0;

  bool operator==(const SegmentHeader&) const = default;
};

/// Follows the SegmentHeader from format version 2 on.
struct TermHeader {
  uint64_t term = 0;
  uint64_t nonce = 0;
  uint32_t padding = 0;
  uint32_t crc = 0;
};

uint32_t compute_term_crc(const TermHeader& header) {
  return compute_crc32c(view_bytes(header).substr(0, offsetof(TermHeader, crc)));
}

constexpr size_t kLsnDigitCount = 16;
constexpr size_t kListPageCount = 1000;

SegmentHeader make_header(TimelineId timeline, Lsn start_lsn, std::string_view wal) {
  return {.timeline = timeline.value,
          .start_lsn = start_lsn.value,
          .size_bytes = static_cast<uint32_t>(wal.size()),
          .crc = compute_crc32c(wal)};
}

Lsn parse_key_lsn(std::string_view name, size_t index) {
  Lsn lsn;
  std::from_chars(name.data() + index, name.data() + index + kLsnDigitCount, lsn.value, 16);
  return lsn;
}

}  // namespace

WalArchive::WalArchive(std::shared_ptr<object_store::ObjectStore> store, TimelineId timeline)
    : store_(std::move(store)), timeline_(timeline), prefix_(fmt::format("{}/wal/", timeline)) {}

std::string WalArchive::get_key(const Segment& segment) const {
  return fmt::format("{}{:016x}-{:016x}", prefix_, segment.end_lsn.value, segment.start_lsn.value);
}

Status WalArchive::upload(Lsn start_lsn, std::string_view wal, EndTerm end_term) const {
  std::string content(kHeaderBytes, '\0');
  return upload_in_place(start_lsn, content.append(wal), 0, end_term);
}

Status WalArchive::upload_in_place(Lsn start_lsn, std::string& content, uint64_t rate_bytes,
                                   EndTerm end_term) const {
  static_assert(sizeof(SegmentHeader) + sizeof(TermHeader) == kHeaderBytes);
  const std::string_view wal = std::string_view(content).substr(kHeaderBytes);
  TermHeader term_header{.term = end_term.term.value, .nonce = end_term.nonce};
  term_header.crc = compute_term_crc(term_header);
  content.replace(0, sizeof(SegmentHeader), view_bytes(make_header(timeline_, start_lsn, wal)));
  content.replace(sizeof(SegmentHeader), sizeof(TermHeader), view_bytes(term_header));
  return store_->put_paced(get_key({start_lsn, start_lsn + wal.size()}), content, rate_bytes);
}

StatusOr<std::vector<WalArchive::Segment>> WalArchive::list_segments(Lsn lsn, size_t max_count) const {
  ASSIGN_OR_RETURN(const auto objects, store_->list(prefix_, get_key({Lsn(UINT64_MAX), lsn}), max_count));
  std::vector<Segment> segments;
  for (const auto& object : objects) {
    const std::string_view name = std::string_view(object.key).substr(prefix_.size());
    if (name.size() != 2 * kLsnDigitCount + 1) {
      return make_error(StatusCode::kDataLoss, "object {} is not a WAL segment", object.key);
    }
    segments.push_back({parse_key_lsn(name, kLsnDigitCount + 1), parse_key_lsn(name, 0), object.size_bytes});
  }
  return segments;
}

StatusOr<std::string> WalArchive::read_segment(const Segment& segment) const {
  ASSIGN_OR_RETURN(auto object, store_->get(get_key(segment)));
  std::string& content = object.content;
  const size_t wal_bytes = segment.end_lsn - segment.start_lsn;
  const size_t header_bytes = content.size() - std::min(content.size(), wal_bytes);
  SegmentHeader header =
      make_header(timeline_, segment.start_lsn, std::string_view(content).substr(header_bytes));
  if (header_bytes == sizeof(SegmentHeader)) header.format_version = 1;
  if ((header_bytes != sizeof(SegmentHeader) && header_bytes != kHeaderBytes) ||
      load_value<SegmentHeader>(content.data()) != header) {
    return make_error(StatusCode::kDataLoss, "object {} is damaged or has an unknown format",
                      get_key(segment));
  }
  content.erase(0, header_bytes);
  return std::move(content);
}

StatusOr<WalArchive::EndTerm> WalArchive::read_end_term(const Segment& segment) const {
  if (segment.object_bytes != kHeaderBytes + (segment.end_lsn - segment.start_lsn)) return EndTerm();
  ASSIGN_OR_RETURN(
      const auto object,
      store_->get(get_key(segment), object_store::ByteRange{sizeof(SegmentHeader), sizeof(TermHeader)}));
  const auto header = load_value<TermHeader>(object.content.data());
  return header.crc == compute_term_crc(header) ? EndTerm{Term(header.term), header.nonce} : EndTerm();
}

StatusOr<std::string> WalArchive::read_from(Lsn lsn) const {
  Status error =
      make_error(StatusCode::kNotFound, "object storage has no WAL of timeline {} at {}", timeline_, lsn);
  // Unless uploads overlapped, the first object that ends above `lsn` contains it.
  for (const size_t max_count : {size_t{1}, kListPageCount}) {
    ASSIGN_OR_RETURN(const auto segments, list_segments(lsn, max_count));
    for (const Segment& segment : segments) {
      if (segment.start_lsn > lsn) continue;
      auto wal = read_segment(segment);
      if (wal.ok()) return std::move(wal->erase(0, lsn - segment.start_lsn));
      if (is_retryable(wal.status())) return wal;
      error = wal.status();
    }
    if (segments.empty()) break;
  }
  return error;
}

StatusOr<Lsn> WalArchive::find_contiguous_end(Lsn lsn) const {
  ASSIGN_OR_RETURN(const auto segments, list_segments(lsn));
  for (const Segment& segment : segments) {
    if (segment.start_lsn <= lsn) lsn = segment.end_lsn;
  }
  return lsn;
}

StatusOr<Lsn> WalArchive::find_intact_end(Lsn lsn) const {
  ASSIGN_OR_RETURN(const Lsn end_lsn, find_contiguous_end(lsn));
  while (lsn < end_lsn) {
    StatusOr<std::string> wal = read_from(lsn);
    // The damage may have happened in transit.
    if (absl::IsDataLoss(wal.status())) wal = read_from(lsn);
    if (absl::IsDataLoss(wal.status())) break;
    RETURN_IF_ERROR(wal.status());
    lsn = lsn + wal->size();
  }
  return lsn;
}

Status WalArchive::remove_below(Lsn lsn) const {
  while (true) {
    ASSIGN_OR_RETURN(const auto segments, list_segments(Lsn(), kListPageCount));
    std::vector<std::string> keys;
    for (const Segment& segment : segments) {
      if (segment.end_lsn <= lsn) keys.push_back(get_key(segment));
    }
    if (!keys.empty()) RETURN_IF_ERROR(store_->remove(keys));
    if (keys.size() < kListPageCount) return OkStatus();
  }
}

}  // namespace baton::log_client
