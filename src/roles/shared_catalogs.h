#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "wal/ingest/ingester.h"

namespace baton::roles {

/// A timeline's pages at one position. Both functions may block.
struct PageSource {
  /// Returns `count` consecutive pages from `first`, all of one shard.
  std::function<StatusOr<std::string>(const PageKey& first, uint32_t count)> read_pages;
  /// Returns nullopt if the fork does not exist.
  std::function<StatusOr<std::optional<uint32_t>>(const PageKey& fork)> read_block_count;
};

/// Reads the committed rows of PostgreSQL's shared catalogs from their heap pages. A tenant's superuser can
/// write any bytes there, so malformed data is the error DataLoss.
class SharedCatalogs {
 public:
  struct Column {
    /// kVariableSize for text.
    size_t size_bytes;
    size_t alignment_bytes;
  };
  static constexpr size_t kVariableSize = 0;
  /// The stored bytes of each column; empty for NULL.
  using Row = std::span<const std::string_view>;
  using RowVisitor = std::function<Status(Row)>;

  /// `state` is the primary's state at the position of `source`.
  SharedCatalogs(const wal::StartupState& state, PageSource source)
      : state_(state), source_(std::move(source)) {}

  /// Visits the rows that a snapshot of a primary that starts at this position would see.
  Status scan_rows(uint32_t relation_oid, std::span<const Column> columns, const RowVisitor& visit);
  /// Returns the text that a column's `stored` bytes contain or refer to; empty for NULL and above
  /// `max_bytes`.
  StatusOr<std::string> read_text(std::string_view stored, size_t max_bytes);

 private:
  [[nodiscard]] StatusOr<PageKey> find_main_fork(uint32_t relation_oid) const;
  Status scan_tuples(uint32_t relation_oid, const std::function<Status(std::string_view)>& visit);
  StatusOr<bool> is_visible(std::string_view tuple);
  StatusOr<bool> is_committed(uint32_t xid);
  /// Returns 0 if all members only lock the row.
  StatusOr<uint32_t> find_updater(uint32_t multixact);
  StatusOr<const char*> read_slru_page(KeyKind kind, uint32_t page_number);
  StatusOr<std::string> read_chunks(uint32_t toast_oid, uint32_t value_id, size_t size_bytes);

  const wal::StartupState& state_;
  PageSource source_;
  std::map<PageKey, std::string> slru_pages_;
};

}  // namespace baton::roles
