#pragma once

#include <array>
#include <bitset>

#include "wal/ingest/map_forks.h"
#include "wal/ingest/relation_sizes.h"
#include "wal/record/record.h"

namespace baton::wal {

/// Emits the versions of the relation pages that a record changes, and grows their forks. The members are
/// buffers; no state carries over between records.
class BlockVersionEmitter {
 public:
  Status emit_versions(const Record& record, RelationSizes& sizes, VersionSink& sink);

 private:
  Status grow_fork(const Record& record, const PageKey& fork, uint32_t old_size, RelationSizes& sizes,
                   VersionSink& sink);
  Status emit_block(const Record& record, const BlockReference& block, VersionSink& sink);
  void emit_unreferenced_visibility_changes(const Record& record, const RelationSizes& sizes,
                                            VersionSink& sink);
  std::string_view clear_log_fields(std::string_view record);
  std::string_view encode_visibility_changes(const PageKey& map_page);

  /// By block id: the blocks that the current record adds to their fork.
  std::bitset<kMaxBlockReferenceCount> is_new_block_;
  VisibilityChanges visibility_changes_;
  PageDelta delta_;
  /// A larger record gains too little from clear_log_fields to be copied.
  std::array<char, 512> record_copy_;
};

}  // namespace baton::wal
