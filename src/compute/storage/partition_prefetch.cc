#include "compute/storage/partition_prefetch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "compute/storage/fork_sizes.h"
#include "compute/storage/page_reader.h"
#include "compute/storage/shared_state.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/parallel.h"
#include "access/relation.h"
#include "access/xact.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/plancat.h"
#include "partitioning/partdesc.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

constexpr int kMinPartitionCount = 8;
constexpr int kDistancePartitions = 40;
constexpr size_t kMaxForksPerPartition = 16;
constexpr size_t kMaxLinkCount = 100'000;
constexpr std::array<uint32_t, 8> kFirstBlocks = {0, 1, 2, 3, 4, 5, 6, 7};
/// The metapage of a B-tree, and its root at one or two levels.
constexpr uint32_t kIndexBlockCount = 4;

struct Link {
  /// The table, or the index of the same rank, in the next partition.
  ForkId successor;
  bool is_table = false;
  /// The start of the last statement that read from a predecessor.
  TimestampTz statement_time = 0;
};

/// Only a hint, from the latest plans of this process.
absl::flat_hash_map<PageKey, Link>& get_links() {
  static auto* links = new absl::flat_hash_map<PageKey, Link>();
  return *links;
}

Link* find_link(const ForkId& fork) {
  const auto entry = get_links().find(fork.get_page_key(0));
  return entry == get_links().end() ? nullptr : &entry->second;
}

/// Links the forks of consecutive partitions, and fetches their sizes. Has a trivial destructor.
class PartitionLinker {
 public:
  PartitionLinker() {
    if (get_links().size() > kMaxLinkCount) get_links().clear();
  }

  /// Rank 0 is the table, and its indexes follow.
  void add_relation(Relation relation, size_t rank) {
    if (relation == nullptr || !RelationIsPermanent(relation) || rank >= kMaxForksPerPartition) return;
    const ForkId fork = make_fork_id(relation->rd_locator, MAIN_FORKNUM);
    if (Link* link = find_link(std::exchange(previous_forks_[rank], fork))) link->successor = fork;
    get_links()[fork.get_page_key(0)] = {.is_table = rank == 0};
    if (pending_count_ == pending_forks_.size()) fetch_sizes();
    pending_forks_[pending_count_++] = fork;
  }

  void fetch_sizes() { prefetch_fork_sizes({pending_forks_.data(), std::exchange(pending_count_, 0)}); }

 private:
  std::array<ForkId, kMaxForksPerPartition> previous_forks_;
  std::array<ForkId, kMaxSizeBatchCount> pending_forks_;
  size_t pending_count_ = 0;
};

/// Takes the locks that the planner is about to take, in the same order.
void link_partitions(PlannerInfo* root, const RelOptInfo& parent) {
  const RangeTblEntry& entry = *root->simple_rte_array[parent.relid];
  Relation parent_table = relation_open(entry.relid, NoLock);
  const PartitionDescData& partitions =
      *PartitionDirectoryLookup(root->glob->partition_directory, parent_table);
  relation_close(parent_table, NoLock);
  PartitionLinker linker;
  for (int index = -1;
       (index = bms_next_member(parent.live_parts, index)) >= 0 && partitions.is_leaf[index];) {
    Relation table = try_relation_open(partitions.oids[index], entry.rellockmode);
    if (table == nullptr) continue;
    if (table->rd_rel->relkind == RELKIND_RELATION) {
      linker.add_relation(table, 0);
      List* index_oids = table->rd_rel->relhasindex ? RelationGetIndexList(table) : NIL;
      for (int rank = 0; rank < list_length(index_oids); ++rank) {
        Relation table_index = relation_open(list_nth_oid(index_oids, rank), entry.rellockmode);
        linker.add_relation(table_index, rank + 1);
        relation_close(table_index, NoLock);
      }
      list_free(index_oids);
    }
    relation_close(table, NoLock);
  }
  linker.fetch_sizes();
}

get_relation_info_hook_type previous_planner_hook = nullptr;

void handle_planned_relation(PlannerInfo* root, Oid relation_oid, bool is_parent, RelOptInfo* relation) {
  if (previous_planner_hook != nullptr) previous_planner_hook(root, relation_oid, is_parent, relation);
  const RelOptInfo* parent = relation->parent;
  if (parent == nullptr || parent->part_rels == nullptr || parent->live_parts == nullptr) return;
  const bool is_first_partition = parent->all_partrels == nullptr;
  if (is_first_partition && bms_num_members(parent->live_parts) >= kMinPartitionCount)
    link_partitions(root, *parent);
}

/// A parallel Append has its own order, and its workers have not planned the query.
bool link_parallel_scans(PlanState* node, void*) {
  if (IsA(node, AppendState) && node->plan->parallel_aware) {
    const auto& append = *reinterpret_cast<AppendState*>(node);
    PartitionLinker linker;
    for (PlanState* child : std::span(append.appendplans, append.as_nplans)) {
      if (IsA(child, IndexScanState)) {
        linker.add_relation(reinterpret_cast<IndexScanState*>(child)->iss_RelationDesc, 1);
      } else if (IsA(child, IndexOnlyScanState)) {
        linker.add_relation(reinterpret_cast<IndexOnlyScanState*>(child)->ioss_RelationDesc, 1);
      } else if (!IsA(child, SeqScanState)) {
        continue;
      }
      linker.add_relation(reinterpret_cast<ScanState*>(child)->ss_currentRelation, 0);
    }
    linker.fetch_sizes();
  }
  return planstate_tree_walker_impl(node, link_parallel_scans, nullptr);
}

ExecutorStart_hook_type previous_executor_hook = nullptr;

void start_executor(QueryDesc* query, int flags) {
  (previous_executor_hook != nullptr ? previous_executor_hook : standard_ExecutorStart)(query, flags);
  if (query->plannedstmt->parallelModeNeeded || IsParallelWorker())
    link_parallel_scans(query->planstate, nullptr);
}

}  // namespace

void init_partition_prefetch() {
  previous_planner_hook = std::exchange(get_relation_info_hook, handle_planned_relation);
  previous_executor_hook = std::exchange(ExecutorStart_hook, start_executor);
}

void prefetch_next_partitions(const ForkId& fork, uint32_t block) {
  Link* link = block < kIndexBlockCount ? find_link(fork) : nullptr;
  if (link == nullptr || (link->is_table && block > 0)) return;
  const TimestampTz statement_time = GetCurrentStatementStartTimestamp();
  const bool is_in_order = link->statement_time == statement_time;
  const uint32_t max_block_count = link->is_table ? kFirstBlocks.size() : 1;
  for (int distance = 0; distance < kDistancePartitions; ++distance) {
    const ForkId successor = link->successor;
    link = find_link(successor);
    if (link == nullptr) return;
    link->statement_time = statement_time;
    if (!is_in_order) continue;
    const uint32_t size_blocks = storage.size_cache->find_size(successor).value_or(ForkSize()).block_count;
    if (block >= size_blocks) continue;
    prefetch_listed_pages(
        successor, std::span(kFirstBlocks).subspan(block, std::min(max_block_count, size_blocks - block)));
  }
}

}  // namespace baton::compute
