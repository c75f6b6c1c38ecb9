#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "catalog/catalog_cache.h"
#include "pageserver/fair_pool.h"
#include "pageserver/full_disk_detector.h"
#include "pageserver/options.h"
#include "pageserver/remote/family.h"
#include "pageserver/store/view_reader.h"
#include "pageserver/swap_priority.h"
#include "runtime/metrics.h"

namespace baton::pageserver {

class Distributor;
class TenantTemplate;

/// What the timelines of one page server share. Thread-safe; lives until the process exits.
/// Each kind of blocking work has its own pool, so that an object storage outage or a long compaction
/// cannot take the threads of another kind.
struct Context {
  Context(Options node_options, const std::filesystem::path& data_directory,
          std::shared_ptr<object_store::ObjectStore> object_store, std::unique_ptr<Redo> page_redo);

  const Options options;
  std::string node_id;
  std::string zone;
  catalog::CatalogCache* catalog = nullptr;
  catalog::EtcdClient* etcd = nullptr;
  Distributor* distributor = nullptr;
  TenantTemplate* tenant_template = nullptr;
  MemberCheck check_members;
  /// As node::CatalogProof::check_current.
  std::function<Task<Status>()> prove_catalog;
  const std::filesystem::path timeline_directory;
  const std::shared_ptr<object_store::ObjectStore> objects;
  const std::unique_ptr<Redo> redo;
  DiskCache cache;
  LayerStore layers;
  ValueCache values;
  const Storage storage;

  /// Redo processes, and the disk reads that no io_uring takes.
  FairPool read_pool{"ps-read", 16};
  /// Object requests that a client waits for.
  FairPool download_pool{"ps-download", 48, 0, 512};
  /// Manifests, uploads and deletions.
  FairPool upload_pool{"ps-upload", 16};
  /// Downloads that nothing waits for.
  FairPool warming_pool{"ps-warm", 4, 10, 24};
  FairPool seal_pool;
  FairPool startup_pool;
  FairPool compaction_pool;
  /// Set when a manifest was found rolled back, so that the registry attaches the idle shards too.
  std::atomic<bool> should_check_manifests = false;
  SwapList swaps;
  FullDiskDetector full_disk;
  prometheus::Counter& rollback_counter = metrics::get_counter(
      "baton_pageserver_manifest_rollbacks_total", "Manifests found older than this node had seen them");
  std::atomic<size_t> attached_timeline_count = 0;
};

/// Repeats `read`, on the caller's event loop or on a worker thread, until it no longer misses. The ranges
/// that an attempt lacks are fetched concurrently. `missing_ranges` are those of an attempt with
/// IoMode::kNonBlocking.
Task<Status> read_with_io(Context* context, ViewPtr view, std::function<Status(ViewReader&)> read,
                          std::vector<MissingRange> missing_ranges = {});

}  // namespace baton::pageserver
