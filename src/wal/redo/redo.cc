#include "wal/redo/redo.h"

#include <algorithm>

#include "wal/native/native_redo.h"
#include "wal/redo/page_delta.h"
#include "wal/redo/redo_process.h"

namespace baton::wal {
namespace {

/// Writes the page to which the records of `versions` apply, and returns those records.
StatusOr<std::span<const Version>> load_base_page(std::span<const Version> versions, PageBytes page) {
  if (!versions.empty() && versions.front().kind == VersionKind::kRecord) {
    return make_error(StatusCode::kDataLoss, "the record at {} has no base version", versions.front().lsn);
  }
  const bool has_image = !versions.empty() && versions.front().kind == VersionKind::kImage;
  const std::string_view image = has_image ? versions.front().bytes : std::string_view();
  if (image.empty()) {
    std::ranges::fill(page, 0);
  } else if (image.size() == kPageSize) {
    image.copy(page.data(), kPageSize);
  } else {
    return make_error(StatusCode::kDataLoss, "the image at {} has {} bytes", versions.front().lsn,
                      image.size());
  }
  return versions.subspan(has_image ? 1 : 0);
}

bool is_native(const PageKey& key, const Version& version) {
  return version.kind == VersionKind::kImage || has_page_deltas(key.kind) || has_native_redo(version.bytes);
}

Status apply_natively(const PageKey& key, std::span<const Version> records, PageBytes page) {
  for (const Version& record : records) {
    RETURN_IF_ERROR(has_page_deltas(key.kind) ? apply_page_delta(key.kind, record.bytes, record.lsn, page)
                                              : apply_native_record(key, record, page));
  }
  return OkStatus();
}

}  // namespace

struct PageRebuilder::Implementation {
  Implementation(PostgresRuntime runtime, Duration idle_timeout)
      : processes(std::move(runtime), idle_timeout) {}

  Status rebuild_page(TimelineId timeline, const PageKey& key, std::span<const Version> versions,
                      PageBytes page) {
    ASSIGN_OR_RETURN(const std::span<const Version> records, load_base_page(versions, page));
    const auto first =
        std::ranges::find_if(records, [&](const Version& record) { return !is_native(key, record); });
    RETURN_IF_ERROR(apply_natively(key, {records.begin(), first}, page));
    if (first == records.end()) return OkStatus();
    // A round trip costs as much as many records, so one request spans all records that need the process.
    auto end = records.end();
    while (is_native(key, end[-1])) --end;
    RETURN_IF_ERROR(processes.apply_records(timeline, key, {first, end}, page));
    return apply_natively(key, {end, records.end()}, page);
  }

  RedoProcessPool processes;
};

PageRebuilder::PageRebuilder(PostgresRuntime runtime, Duration idle_timeout)
    : implementation_(std::make_unique<Implementation>(std::move(runtime), idle_timeout)) {}

PageRebuilder::~PageRebuilder() = default;

Status PageRebuilder::rebuild_page(TimelineId timeline, const PageKey& key, std::span<const Version> versions,
                                   std::span<char, kPageSize> page) {
  Status status = implementation_->rebuild_page(timeline, key, versions, page);
  if (status.ok()) return status;
  return add_context(status, fmt::format("cannot rebuild {} of timeline {} at {}", to_string(key), timeline,
                                         versions.back().lsn));
}

bool PageRebuilder::needs_redo_process(const PageKey& key, std::span<const Version> versions) {
  return !std::ranges::all_of(versions, [&](const Version& version) { return is_native(key, version); });
}

}  // namespace baton::wal
