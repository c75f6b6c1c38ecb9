#include "pageserver/remote/branch.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "log_client/log_reader.h"
#include "pageserver/remote/family.h"
#include "pageserver/remote/history.h"
#include "pageserver/remote/intact_runs.h"
#include "pageserver/store/compaction.h"
#include "pageserver/store/merge_cursor.h"
#include "wal/ingest/ingester.h"

namespace baton::pageserver {
namespace {

constexpr Duration kWalWait = 200ms;
constexpr Duration kWalTimeout = 10s;

/// Reads what seals recorded anywhere in the source's retained history.
class SealReader {
 public:
  SealReader(const Storage& storage, ShardKey key, HistoryReader& history)
      : storage_(storage), key_(key), history_(history) {}

  StatusOr<ViewReader::Value> read_value(const PageKey& key, Lsn lsn) {
    ASSIGN_OR_RETURN(const RunInfoList runs, history_.read_runs(lsn));
    const View view{key_.timeline, key_.shard, decode_runs(runs, storage_.layers.get_cache())};
    ASSIGN_OR_RETURN(auto value, ViewReader(storage_, view, IoMode::kRemote).read_image(key, lsn));
    if (!value) return make_error(StatusCode::kDataLoss, "the source has no ingest state at lsn={}", lsn);
    return *std::move(value);
  }

 private:
  const Storage& storage_;
  ShardKey key_;
  HistoryReader& history_;
};

/// Returns the last sealed position in [`low`, `high`] without a commit after `time_us`.
StatusOr<Lsn> find_sealed_lsn_at_time(SealReader& reader, Lsn low, Lsn high, int64_t time_us) {
  std::optional<Lsn> found_lsn;
  // The first probe is at the end, where most branches start.
  for (Lsn probe = high; low <= high; probe = low + (high - low) / 2) {
    ASSIGN_OR_RETURN(const ViewReader::Value value, reader.read_value(kCommitTimeKey, probe));
    if (load_value<int64_t>(value.bytes.data()) <= time_us) {
      found_lsn = value.lsn;
      low = probe + 1;
    } else {
      high = Lsn(value.lsn.value - 1);
    }
  }
  if (!found_lsn)
    return make_error(StatusCode::kOutOfRange, "the time is before the source's retained history");
  return *found_lsn;
}

/// Returns the source's ingester at the last sealed position that precedes `point`, and gives `child` the
/// runs up to there.
StatusOr<std::unique_ptr<wal::Ingester>> restore_ingester(const Context& context, const ShardKey& parent_key,
                                                          const proto::Manifest& parent, BranchPoint point,
                                                          proto::Manifest& child) {
  const Lsn cutoff_lsn(parent.cutoff_lsn());
  if (point.lsn < cutoff_lsn && !point.is_repetition) {
    return make_error(StatusCode::kOutOfRange,
                      "lsn={} is before the source's retained history, which starts at {}", point.lsn,
                      cutoff_lsn);
  }
  HistoryReader history(*context.objects, parent);
  SealReader reader(context.storage, parent_key, history);
  Lsn lsn = std::min({point.lsn, point.tail_lsn, get_uploaded_lsn(parent)});
  if (point.time_us) {
    ASSIGN_OR_RETURN(lsn, find_sealed_lsn_at_time(reader, cutoff_lsn, lsn, *point.time_us));
  }
  ASSIGN_OR_RETURN(const ViewReader::Value snapshot, reader.read_value(kSnapshotKey, lsn));
  ASSIGN_OR_RETURN(*child.mutable_runs(), history.read_runs(snapshot.lsn));
  return wal::Ingester::restore(snapshot.bytes);
}

/// Falls back to read_intact_manifest only if the snapshot is missing.
StatusOr<proto::Manifest> read_available_manifest(ObjectStore& objects, const ShardKey& key) {
  StatusOr<StoredManifest> stored = read_active_manifest(objects, key);
  if (is_snapshot_missing(stored.status())) return read_intact_manifest(objects, key);
  RETURN_IF_ERROR(stored.status());
  return std::move(stored->manifest);
}

/// Returns the ingester at `position`, up to which the `parent` shard must be uploaded.
StatusOr<std::unique_ptr<wal::Ingester>> restore_sealed_ingester(const Context& context,
                                                                 const proto::SealedPosition& position,
                                                                 const ShardKey& parent_key,
                                                                 const proto::Manifest& parent) {
  const Lsn end_lsn(position.lsn());
  const ShardKey sealed_key{parent_key.timeline, {position.shard_index(), parent_key.shard.count}};
  ASSIGN_OR_RETURN(const proto::Manifest sealed, read_available_manifest(*context.objects, sealed_key));
  HistoryReader sealed_history(*context.objects, sealed);
  ASSIGN_OR_RETURN(const ViewReader::Value snapshot,
                   SealReader(context.storage, sealed_key, sealed_history).read_value(kSnapshotKey, end_lsn));
  ASSIGN_OR_RETURN(const RunInfoList runs, HistoryReader(*context.objects, parent).read_runs(end_lsn));
  if (snapshot.lsn != end_lsn || Lsn(runs.rbegin()->end_lsn()) != end_lsn) {
    return make_error(StatusCode::kDataLoss, "{} or {} is not uploaded up to lsn={}", to_string(sealed_key),
                      to_string(parent_key), end_lsn);
  }
  return wal::Ingester::restore(snapshot.bytes);
}

/// Turns the source's WAL into uploaded runs of the branch.
class TailBuilder {
 public:
  TailBuilder(Context& context, ShardKey key, proto::Manifest& manifest,
              std::unique_ptr<wal::Ingester> ingester)
      : context_(context), key_(key), manifest_(manifest), ingester_(std::move(ingester)) {}

  /// Skips WAL that the shard already has. Blocks.
  Status ingest(const wal::SplitWal& wal) {
    if (wal.end_lsn <= ingester_->get_received_lsn()) return OkStatus();
    if (!wal.continues_from(ingester_->get_position())) {
      return make_error(StatusCode::kDataLoss, "the source's WAL has no record that ends at lsn={} of {}",
                        ingester_->get_record_end_lsn(), to_string(key_));
    }
    if (!memtable_) memtable_ = std::make_shared<Memtable>(key_.shard, ingester_->get_record_end_lsn());
    wal::ShardWal share;
    wal.append_share(key_.shard.index, share);
    if (share.omits_versions) memtable_->mark_ignored_version();
    RETURN_IF_ERROR(ingester_->ingest_share(share, *memtable_));
    // The tail exceeds a memtable only while the source's uploads lag.
    return memtable_->get_size_bytes() >= 2 * context_.options.memtable_bytes ? seal() : OkStatus();
  }

  /// Advances to `position` without WAL, by the versions of the `parent` shard and the snapshot of another
  /// shard, which is the same in all of them. Must precede `ingest`. Blocks.
  Status skip_to(const proto::SealedPosition& position, const ShardKey& parent_key,
                 const proto::Manifest& parent) {
    const Lsn start_lsn = ingester_->get_record_end_lsn();
    const Lsn end_lsn(position.lsn());
    if (end_lsn <= start_lsn) return OkStatus();
    ASSIGN_OR_RETURN(ingester_, restore_sealed_ingester(context_, position, parent_key, parent));
    ASSIGN_OR_RETURN(const RunInfoList runs, HistoryReader(*context_.objects, parent).read_runs(end_lsn));
    View view{parent_key.timeline, parent_key.shard, decode_runs(runs, context_.cache)};
    RunList new_runs = view.runs;
    std::erase_if(new_runs, [&](const RunPtr& run) { return run->end_lsn <= start_lsn; });
    memtable_ = std::make_shared<Memtable>(key_.shard, start_lsn);
    RETURN_IF_ERROR(copy_versions({context_.storage, view}, new_runs, end_lsn));
    return seal();
  }

  /// Uploads what has been ingested. Blocks.
  Status seal() {
    if (!memtable_ || ingester_->get_record_end_lsn() == memtable_->get_start_lsn()) return OkStatus();
    ASSIGN_OR_RETURN(const IngestState state, IngestState::capture(*ingester_));
    memtable_->freeze(state);
    const View view{key_.timeline, key_.shard, decode_runs(manifest_.runs(), context_.cache), {memtable_}};
    const RunJob job{context_.storage, view,
                     make_uploader(context_.layers, to_string(key_), {memtable_->get_end_lsn()}), false};
    ASSIGN_OR_RETURN(const RunPtr run, seal_memtable(job, *std::exchange(memtable_, nullptr)));
    // No local state refers to the files yet, so nothing would remove them with the branch.
    run->discard_files();
    *manifest_.add_runs() = run->encode();
    return OkStatus();
  }

  [[nodiscard]] const wal::Ingester& get_ingester() const { return *ingester_; }

 private:
  /// Adds the versions of `runs` from the memtable's start to `end_lsn`.
  Status copy_versions(const RunJob& job, const RunList& runs, Lsn end_lsn) {
    MergeCursor cursor(job, runs, /*should_read_bulk_layers=*/true);
    while (true) {
      ASSIGN_OR_RETURN(const bool has_key, cursor.advance_key());
      if (!has_key) return OkStatus();
      std::vector<std::tuple<Lsn, VersionKind, std::string>> versions;
      while (true) {
        ASSIGN_OR_RETURN(const Version* version, cursor.read_version());
        if (version == nullptr || version->lsn <= memtable_->get_start_lsn()) break;
        if (version->lsn <= end_lsn) versions.emplace_back(version->lsn, version->kind, version->bytes);
      }
      for (const auto& [lsn, kind, bytes] : std::views::reverse(versions))
        memtable_->add_version(cursor.get_key(), {lsn, kind, bytes});
    }
  }

  Context& context_;
  ShardKey key_;
  proto::Manifest& manifest_;
  std::unique_ptr<wal::Ingester> ingester_;
  std::shared_ptr<Memtable> memtable_;
};

/// One shard of a new branch. It has no builder if it exists.
struct BranchShard {
  ShardKey key;
  StoredManifest stored;
  std::optional<TailBuilder> builder;
  /// The source's runs at the branch point are not intact, so it starts from earlier ones.
  bool omits_runs = false;
};

/// Decodes the source's WAL once for all shards.
struct TailSplitter {
  /// Returns whether point.lsn has been reached. Blocks.
  StatusOr<bool> ingest(std::string_view wal, BranchPoint point) {
    ASSIGN_OR_RETURN(const wal::SplitWal split, ingester->split(wal.substr(0, point.lsn - get_received_lsn()),
                                                                shards.front().key.shard.count));
    for (BranchShard& shard : shards) {
      if (shard.builder) RETURN_IF_ERROR(shard.builder->ingest(split));
    }
    return get_received_lsn() >= point.lsn;
  }
  [[nodiscard]] Lsn get_received_lsn() const { return ingester->get_received_lsn(); }

  std::span<BranchShard> shards;
  /// Starts at the position of the earliest shard.
  std::unique_ptr<wal::Ingester> ingester;
};

/// Reads the source's WAL up to the first transaction that ended after a time.
struct TimeScanner final : wal::VersionSink {
  explicit TimeScanner(std::unique_ptr<wal::Ingester> restored_ingester)
      : ingester(std::move(restored_ingester)) {}

  /// Returns whether that transaction or point.lsn has been reached.
  StatusOr<bool> ingest(std::string_view wal, BranchPoint point) {
    wal = wal.substr(0, point.lsn - get_received_lsn());
    ASSIGN_OR_RETURN(const bool is_stopped, ingester->ingest_until_time(wal, *point.time_us, *this));
    return is_stopped || get_received_lsn() >= point.lsn;
  }
  [[nodiscard]] Lsn get_received_lsn() const { return ingester->get_received_lsn(); }
  void add_version(const PageKey& /*key*/, const Version& /*version*/) override {}

  std::unique_ptr<wal::Ingester> ingester;
};

/// Collects the versions of some keys from the source's WAL.
struct VersionCollector final : wal::VersionSink {
  /// Returns whether point.lsn has been reached.
  StatusOr<bool> ingest(std::string_view wal, BranchPoint point) {
    RETURN_IF_ERROR(ingester->ingest(wal.substr(0, point.lsn - get_received_lsn()), *this));
    return get_received_lsn() >= point.lsn;
  }
  [[nodiscard]] Lsn get_received_lsn() const { return ingester->get_received_lsn(); }
  void add_version(const PageKey& key, const Version& version) override {
    if (is_needed(key)) memtable->add_version(key, version);
  }

  std::unique_ptr<wal::Ingester> ingester;
  std::shared_ptr<Memtable> memtable;
  bool (*is_needed)(const PageKey&) = nullptr;
};

/// Returns the source's WAL at `lsn`, which is below point.lsn, or nothing if it is not available yet.
Task<StatusOr<std::string>> read_source_wal(Context* context, log_client::LogReader* reader,
                                            TimelineId source, Lsn lsn, BranchPoint point) {
  if (lsn >= point.tail_lsn) co_return std::string(point.tail_wal.substr(lsn - point.tail_lsn));
  CO_ASSIGN_OR_RETURN(auto chunk, co_await reader->read(lsn, kWalWait));
  if (chunk.wal.empty()) {
    // The only keeper that is left may be behind object storage.
    const log_client::WalArchive archive(context->objects, source);
    chunk.wal =
        (co_await context->download_pool.run(source, [&] { return archive.read_from(lsn); })).value_or("");
  }
  chunk.wal.resize(std::min<uint64_t>(chunk.wal.size(), point.tail_lsn - lsn));
  co_return std::move(chunk.wal);
}

template <class Consumer>
Task<Status> replay_source_wal(Context* context, log_client::LogReader* reader, Consumer* consumer,
                               TimelineId source, TimelineId timeline, BranchPoint point) {
  TimePoint deadline = Clock::now() + kWalTimeout;
  for (bool is_done = consumer->get_received_lsn() >= point.lsn; !is_done;) {
    CO_ASSIGN_OR_RETURN(const std::string wal, co_await read_source_wal(context, reader, source,
                                                                        consumer->get_received_lsn(), point));
    if (!wal.empty()) {
      CO_ASSIGN_OR_RETURN(
          is_done, co_await context->upload_pool.run(timeline, [&] { return consumer->ingest(wal, point); }));
      deadline = Clock::now() + kWalTimeout;
    } else if (Clock::now() > deadline) {
      co_return make_error(StatusCode::kOutOfRange,
                           "the source's WAL is known to be committed only up to {}, and the branch point "
                           "may be later; a keeper quorum and an agent can commit the rest",
                           consumer->get_received_lsn());
    }
  }
  co_return OkStatus();
}

/// Returns the highest cutoff_lsn among the shards of the timeline of `key`.
StatusOr<Lsn> read_highest_cutoff_lsn(ObjectStore& objects, ShardKey key) {
  Lsn lsn;
  for (key.shard.index = 0; key.shard.index < key.shard.count; ++key.shard.index) {
    ASSIGN_OR_RETURN(const StoredManifest stored, read_manifest_or_header(objects, to_string(key)));
    lsn = std::max(lsn, Lsn(stored.manifest.cutoff_lsn()));
  }
  return lsn;
}

/// Returns the end of the last transaction up to point.time_us. The records between it and the next one have
/// no timestamps, and some take effect without a commit, such as those of DROP DATABASE and setval.
Task<StatusOr<Lsn>> find_lsn_at_time(Context* context, log_client::LogReader* reader, TimelineId timeline,
                                     ShardKey parent_key, const proto::Manifest* parent, BranchPoint point) {
  CO_ASSIGN_OR_RETURN(auto ingester, co_await context->download_pool.run(timeline, [&] {
    proto::Manifest unused_child;
    return restore_ingester(*context, parent_key, *parent, point, unused_child);
  }));
  TimeScanner scanner(std::move(ingester));
  CO_RETURN_IF_ERROR(
      co_await replay_source_wal(context, reader, &scanner, parent_key.timeline, timeline, point));
  Lsn cutoff_lsn(parent->cutoff_lsn());
  if (parent_key.shard.count > 1) {
    CO_ASSIGN_OR_RETURN(cutoff_lsn, co_await context->download_pool.run(timeline, [&] {
      return read_highest_cutoff_lsn(*context->objects, parent_key);
    }));
  }
  if (cutoff_lsn > scanner.ingester->get_record_end_lsn())
    co_return make_error(StatusCode::kOutOfRange, "the time is before the source's retained history");
  co_return std::max(scanner.ingester->get_last_transaction_end_lsn(), cutoff_lsn);
}

/// Inherits the runs of `parent` up to a sealed position. Replaces a time in `point` by its LSN.
Task<Status> inherit_runs(Context* context, log_client::LogReader* reader, ShardKey parent_key,
                          const proto::Manifest* parent, BranchPoint* point, BranchShard* shard) {
  const ShardKey key = shard->key;
  if (point->time_us) {
    CO_ASSIGN_OR_RETURN(point->lsn,
                        co_await find_lsn_at_time(context, reader, key.timeline, parent_key, parent, *point));
    point->time_us.reset();
  }
  CO_ASSIGN_OR_RETURN(auto ingester, co_await context->download_pool.run(key.timeline, [&] {
    return restore_ingester(*context, parent_key, *parent, *point, shard->stored.manifest);
  }));
  shard->builder.emplace(*context, key, shard->stored.manifest, std::move(ingester));
  co_return OkStatus();
}

/// Like start_inheritance, but a `parent` whose snapshot cannot be rebuilt is returned without runs. Blocks.
StatusOr<Inheritance> join_source_family(ObjectStore& objects, const ShardKey& key,
                                         const ShardKey& parent_key) {
  StatusOr<Inheritance> inheritance = start_inheritance(objects, key, parent_key);
  if (!is_snapshot_missing(inheritance.status())) return inheritance;
  ASSIGN_OR_RETURN(const StoredManifest header, read_manifest_or_header(objects, to_string(parent_key)));
  ASSIGN_OR_RETURN(StoredManifest child, join_family(objects, TimelineId(header.manifest.family()), key));
  return Inheritance{std::move(child), {}};
}

/// Returns whether the runs that `child` has inherited lack a layer. A branch at the end of `parent` keeps
/// them unless WAL replaces them, so that a damaged tenant can still be recovered and undeleted. Blocks.
StatusOr<bool> should_omit_runs(ObjectStore& objects, const ShardKey& parent_key,
                                const proto::Manifest& parent, const BranchPoint& point,
                                const proto::Manifest& child) {
  const bool is_at_end = std::min(point.lsn, point.tail_lsn) >= get_uploaded_lsn(parent);
  if (is_at_end && point.sealed_position.lsn() != 0) return false;
  ASSIGN_OR_RETURN(const LayerInfos absent_infos, find_absent_layers(objects, child.runs()));
  if (absent_infos.empty()) return false;
  spdlog::warn("object storage lacks {}, which {} lists", absent_infos.begin()->first, to_string(parent_key));
  if (!is_at_end) return true;
  const StatusOr<proto::Manifest> intact = read_intact_manifest(objects, parent_key);
  if (absl::IsDataLoss(intact.status())) return false;
  RETURN_IF_ERROR(intact.status());
  ASSIGN_OR_RETURN(const Lsn wal_end_lsn,
                   find_archived_wal_end(objects, parent_key.timeline, get_uploaded_lsn(*intact)));
  return wal_end_lsn >= get_uploaded_lsn(child);
}

/// Joins the family, and inherits the source's intact runs. Replaces a time in `point` by its LSN.
Task<Status> start_shard(Context* context, log_client::LogReader* reader, catalog::TenantPtr source,
                         BranchPoint* point, BranchShard* shard) {
  const ShardKey key = shard->key;
  const auto source_count = static_cast<uint32_t>(source->shards_size());
  const ShardKey parent_key{TimelineId(source->timeline()), {key.shard.index % source_count, source_count}};
  ObjectStore& objects = *context->objects;
  FairPool& pool = context->download_pool;
  CO_ASSIGN_OR_RETURN(Inheritance inheritance, co_await pool.run(key.timeline, [&] {
    return join_source_family(objects, key, parent_key);
  }));
  shard->stored = std::move(inheritance.child);
  if (shard->stored.manifest.state() == proto::Manifest::ACTIVE) co_return OkStatus();

  proto::Manifest& parent = inheritance.parent;
  // Only a repetition can follow a split of the source, whose later layers lack pages of this shard.
  const std::optional<ShardId> required_shard =
      source_count > key.shard.count ? std::optional(key.shard) : std::nullopt;
  shard->omits_runs = parent.runs().empty() || required_shard;
  if (!shard->omits_runs) {
    const Status status = co_await inherit_runs(context, reader, parent_key, &parent, point, shard);
    shard->omits_runs = absl::IsNotFound(status) || absl::IsDataLoss(status);
    if (!shard->omits_runs) {
      CO_RETURN_IF_ERROR(status);
      CO_ASSIGN_OR_RETURN(shard->omits_runs, co_await pool.run(key.timeline, [&] {
        return should_omit_runs(objects, parent_key, parent, *point, shard->stored.manifest);
      }));
    }
  }
  if (shard->omits_runs) {
    CO_ASSIGN_OR_RETURN(parent, co_await pool.run(key.timeline, [&] {
      return read_intact_manifest(objects, parent_key, required_shard);
    }));
    CO_RETURN_IF_ERROR(co_await inherit_runs(context, reader, parent_key, &parent, point, shard));
  }
  if (point->sealed_position.lsn() == 0) co_return OkStatus();
  co_return co_await context->upload_pool.run(
      key.timeline, [&] { return shard->builder->skip_to(point->sealed_position, parent_key, parent); });
}

/// Returns a shard of `source` that has a run that ends at `lsn`, or a position with lsn=0. Blocks.
proto::SealedPosition find_sealed_position(ObjectStore& objects, const proto::TenantRecord& source, Lsn lsn) {
  proto::SealedPosition position;
  const auto shard_count = static_cast<uint32_t>(source.shards_size());
  for (ShardId shard{0, shard_count}; shard.index < shard_count; ++shard.index) {
    const StatusOr<proto::Manifest> manifest =
        read_intact_manifest(objects, {TimelineId(source.timeline()), shard});
    if (!manifest.ok() || std::ranges::count(manifest->runs(), lsn.value, &proto::RunInfo::end_lsn) == 0)
      continue;
    position.set_lsn(lsn.value);
    position.set_shard_index(shard.index);
    break;
  }
  return position;
}

Status explain_omitted_runs(const std::vector<BranchShard>& shards, const Status& status) {
  if (std::ranges::none_of(shards, &BranchShard::omits_runs)) return status;
  return add_context(
      status,
      "object storage lacks layers of the source at that point. `tenant flush` uploads those that "
      "a page server has, and names the intact positions");
}

/// Returns the shard's start LSN. Blocks.
StatusOr<Lsn> finish_shard(ObjectStore& objects, BranchShard& shard, const BranchPoint& point) {
  proto::Manifest& manifest = shard.stored.manifest;
  if (!shard.builder) return Lsn(manifest.start_lsn());
  RETURN_IF_ERROR(shard.builder->seal());
  const Lsn start_lsn = get_uploaded_lsn(manifest);
  if (point.is_repetition && start_lsn != point.lsn)
    return make_error(StatusCode::kDataLoss, "the source's WAL has no record that ends at lsn={}", point.lsn);
  if (point.is_repetition) {
    ASSIGN_OR_RETURN(const uint64_t generation, find_new_generation_series(objects, shard.key));
    manifest.set_generation(generation);
  }
  manifest.set_start_lsn(start_lsn.value);
  manifest.set_cutoff_lsn(start_lsn.value);
  manifest.set_reclaimed_lsn(start_lsn.value);
  ASSIGN_OR_RETURN(const StoredManifest stored, activate_manifest(objects, shard.key, shard.stored));
  return Lsn(stored.manifest.start_lsn());
}

}  // namespace

Task<StatusOr<std::vector<StatusOr<Lsn>>>> create_branch_shards(Context* context, rpc::Client* client,
                                                                std::vector<ShardKey> keys,
                                                                catalog::TenantPtr source,
                                                                BranchPoint point) {
  BATON_CHECK(keys.size() == 1 || !point.time_us);
  const TimelineId source_timeline(source->timeline());
  log_client::LogReader reader(client, log_client::WalArchive(context->objects, source_timeline),
                               context->download_pool.get_executor(), source_timeline, source->keepers(),
                               context->zone);
  std::vector<BranchShard> shards(keys.size());
  std::vector<Task<Status>> starts;
  for (size_t index = 0; index < keys.size(); ++index) {
    shards[index].key = keys[index];
    starts.push_back(start_shard(context, &reader, source, &point, &shards[index]));
  }
  for (const Status& status : co_await await_all(std::move(starts)))
    CO_RETURN_IF_ERROR(explain_omitted_runs(shards, status));

  TailSplitter splitter{.shards = shards};
  for (const BranchShard& shard : shards) {
    if (!shard.builder) continue;
    const wal::Ingester& ingester = shard.builder->get_ingester();
    if (!splitter.ingester || ingester.get_received_lsn() < splitter.get_received_lsn())
      splitter.ingester = ingester.clone();
  }
  if (splitter.ingester) {
    const Status status = co_await replay_source_wal(context, &reader, &splitter, source_timeline,
                                                     keys.front().timeline, point);
    // Shards seal at different positions. Without the WAL, one shard's ingest state serves the others.
    if (!status.ok() && source->shards_size() > 1 && point.sealed_position.lsn() == 0) {
      point.sealed_position = co_await context->download_pool.run(
          keys.front().timeline, [&] { return find_sealed_position(*context->objects, *source, point.lsn); });
      if (point.sealed_position.lsn() != 0)
        co_return co_await create_branch_shards(context, client, keys, source, point);
    }
    CO_RETURN_IF_ERROR(explain_omitted_runs(shards, status));
  }

  std::vector<Task<StatusOr<Lsn>>> finishes;
  finishes.reserve(shards.size());
  for (BranchShard& shard : shards) {
    finishes.push_back(context->upload_pool.run(shard.key.timeline, [context, &shard, &point] {
      return finish_shard(*context->objects, shard, point);
    }));
  }
  co_return co_await await_all(std::move(finishes));
}

Task<StatusOr<BranchView>> build_branch_view(Context* context, rpc::Client* client, ShardKey key,
                                             catalog::TenantPtr source, BranchPoint point,
                                             bool (*is_needed)(const PageKey&)) {
  const ShardKey parent_key{TimelineId(source->timeline()), key.shard};
  FairPool& pool = context->download_pool;
  CO_ASSIGN_OR_RETURN(const StoredManifest parent, co_await pool.run(key.timeline, [&] {
    return read_active_manifest(*context->objects, parent_key);
  }));
  proto::Manifest manifest;
  VersionCollector collector;
  CO_ASSIGN_OR_RETURN(collector.ingester, co_await pool.run(key.timeline, [&] {
    return restore_ingester(*context, parent_key, parent.manifest, point, manifest);
  }));
  if (const Lsn sealed_lsn(point.sealed_position.lsn());
      sealed_lsn > collector.ingester->get_record_end_lsn()) {
    CO_RETURN_IF_ERROR(co_await pool.run(key.timeline, [&]() -> Status {
      ASSIGN_OR_RETURN(collector.ingester,
                       restore_sealed_ingester(*context, point.sealed_position, parent_key, parent.manifest));
      ASSIGN_OR_RETURN(*manifest.mutable_runs(),
                       HistoryReader(*context->objects, parent.manifest).read_runs(sealed_lsn));
      return OkStatus();
    }));
  }
  collector.memtable = std::make_shared<Memtable>(key.shard, collector.ingester->get_record_end_lsn());
  collector.is_needed = is_needed;
  log_client::LogReader reader(client, log_client::WalArchive(context->objects, parent_key.timeline),
                               pool.get_executor(), parent_key.timeline, source->keepers(), context->zone);
  CO_RETURN_IF_ERROR(
      co_await replay_source_wal(context, &reader, &collector, parent_key.timeline, key.timeline, point));
  collector.memtable->publish();
  View view{key.timeline, key.shard, decode_runs(manifest.runs(), context->cache)};
  view.memtables.push_back(collector.memtable);
  co_return BranchView{std::make_shared<View>(std::move(view)), collector.ingester->get_record_end_lsn(),
                       collector.ingester->get_primary_state()};
}

Status create_split_shard(ObjectStore& objects, const ShardKey& key, uint32_t split_factor,
                          uint64_t generation) {
  const uint32_t parent_count = key.shard.count / split_factor;
  ASSIGN_OR_RETURN(
      Inheritance inheritance,
      start_inheritance(objects, key, {key.timeline, {key.shard.index % parent_count, parent_count}}));
  proto::Manifest& manifest = inheritance.child.manifest;
  if (manifest.state() == proto::Manifest::ACTIVE) return OkStatus();
  const uint64_t sequence = manifest.sequence();
  manifest = std::move(inheritance.parent);
  manifest.set_sequence(sequence);
  manifest.set_generation(generation);
  manifest.clear_owner_epoch();
  manifest.clear_unlinked_objects();
  manifest.clear_pending_runs();
  return activate_manifest(objects, key, std::move(inheritance.child)).status();
}

}  // namespace baton::pageserver
