#include "catalog/catalog_cache.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <thread>

#include "catalog/lineage.h"
#include "common/crypto.h"

namespace baton::catalog {
namespace {

using google::protobuf::util::MessageDifferencer;

constexpr Duration kReconnectDelay = 100ms;
/// With 10,000 tenants, the jitter grows from 2.5 s to 20 s.
constexpr size_t kTenantsPerJitterMs = 4;
constexpr int kMaxDoublingCount = 3;
constexpr Duration kWatchTimeout = 50ms;
constexpr Duration kVerificationInterval = 3s;
/// After saving the cache file, the next save waits this many times as long as that one took.
constexpr int kSaveDelayFactor = 10;

template <class Map, class Key>
typename Map::mapped_type find_record(const Map& records, const Key& key) {
  const auto record = records.find(key);
  return record == records.end() ? nullptr : record->second;
}

}  // namespace

struct CatalogCache::Implementation {
  std::shared_ptr<EtcdClient> etcd;
  std::filesystem::path cache_file;

  /// Serializes updates together with their listener calls. Its holder reads the records without
  /// `records_mutex`, which it takes only to change them.
  std::mutex update_mutex;
  std::vector<TenantListener> tenant_listeners;
  std::vector<std::function<void(NodePtr)>> node_listeners;
  /// The tenants whose record may be ahead of the watch.
  std::set<std::string> adopted_names;
  /// Whether the records came from etcd since the last failure, so that revisions are comparable.
  std::atomic<bool> is_synchronized = false;
  std::atomic<uint64_t> session = 0;

  mutable std::shared_mutex records_mutex;
  std::map<std::string, TenantPtr> tenants_by_name;
  absl::flat_hash_map<TimelineId, TenantPtr> tenants_by_timeline;
  std::map<std::string, NodePtr> nodes;
  std::atomic<int64_t> revision = 0;
  std::atomic<uint64_t> catalog_id = 0;
  std::atomic<uint32_t> restore_count = 0;
  std::atomic<int64_t> tenant_revision = 0;
  /// Separate from `records_mutex`, which a snapshot holds for long.
  mutable std::mutex lineage_mutex;
  google::protobuf::Map<uint64_t, int64_t> lineage;
  /// Set after the records, unlike catalog_id.
  std::atomic<bool> is_loaded = false;

  std::mutex refresh_mutex;
  std::atomic<uint64_t> refresh_count = 0;
  Status refresh_status;
  /// The latest revision at which the records are known to include every deletion.
  int64_t verified_revision = 0;

  std::mutex background_mutex;
  std::condition_variable background_event;
  /// The file has the first `saved_count` updates, unless `save_status` is an error.
  uint64_t update_count = 0;
  uint64_t saved_count = 0;
  uint64_t requested_count = 0;
  Status save_status;
  std::atomic<bool> is_stopping = false;
  std::thread watch_thread;
  std::thread verification_thread;
  std::thread save_thread;

  void set_tenant(const std::string& name, const TenantPtr& current) {
    TenantPtr previous = find_record(tenants_by_name, name);
    if (previous && current && previous->timeline() != current->timeline()) {
      set_tenant(name, nullptr);
      previous = nullptr;
    }
    if (previous == current || (previous && current && MessageDifferencer::Equals(*previous, *current)))
      return;
    {
      const std::lock_guard lock(records_mutex);
      if (current) {
        tenants_by_name[name] = tenants_by_timeline[TimelineId(current->timeline())] = current;
      } else {
        tenants_by_timeline.erase(TimelineId(previous->timeline()));
        tenants_by_name.erase(name);
      }
    }
    for (const TenantListener& listener : tenant_listeners) listener(previous, current);
  }

  void set_node(const std::string& id, const NodePtr& current) {
    const NodePtr previous = find_record(nodes, id);
    if (previous && current && MessageDifferencer::Equals(*previous, *current)) return;
    {
      const std::lock_guard lock(records_mutex);
      nodes.erase(id);
      if (!current) return;
      nodes.emplace(id, current);
    }
    for (const auto& listener : node_listeners) listener(current);
  }

  [[nodiscard]] bool has_later_options(const proto::TenantRecord& other) const {
    const TenantPtr known = find_record(tenants_by_timeline, TimelineId(other.timeline()));
    return known && known->options_version() > other.options_version();
  }

  void store_records(const proto::CatalogSnapshot& records) {
    if (records.catalog_id() != 0) catalog_id = records.catalog_id();
    for (const auto& node : records.nodes())
      set_node(node.node().id(), std::make_shared<proto::NodeRecord>(node));
    for (const auto& tenant : records.tenants()) {
      if (adopted_names.contains(tenant.name()) && has_later_options(tenant)) continue;
      set_tenant(tenant.name(), std::make_shared<proto::TenantRecord>(tenant));
    }
    if (records.tenant_revision() != 0) tenant_revision = records.tenant_revision();
    for (const std::lock_guard lock(lineage_mutex); const auto& [id, change_revision] : records.lineage())
      lineage[id] = change_revision;
    if (records.restore_count() <= restore_count) return;
    // The revision of the lost etcd must never be seen with the new count.
    revision = 0;
    restore_count = records.restore_count();
  }

  void finish_update(int64_t new_revision) {
    revision = new_revision;
    is_loaded = catalog_id != 0;
    const std::lock_guard lock(background_mutex);
    ++update_count;
    background_event.notify_all();
  }

  void replace_records(const proto::CatalogSnapshot& snapshot) {
    auto removed_tenants = tenants_by_name;
    for (const auto& tenant : snapshot.tenants()) removed_tenants.erase(tenant.name());
    for (const auto& [name, tenant] : removed_tenants) set_tenant(name, nullptr);
    auto removed_nodes = nodes;
    for (const auto& node : snapshot.nodes()) removed_nodes.erase(node.node().id());
    for (const auto& [id, node] : removed_nodes) set_node(id, nullptr);
    tenant_revision = snapshot.tenant_revision();
    {
      const std::lock_guard lock(lineage_mutex);
      lineage = snapshot.lineage();
    }
    store_records(snapshot);
    finish_update(snapshot.revision());
  }

  Status check_catalog_id(uint64_t other_id) const {
    if (catalog_id == 0 || catalog_id == other_id) return OkStatus();
    return make_error(StatusCode::kFailedPrecondition,
                      "etcd has catalog_id={:x} but {} has catalog_id={:x}: etcd lost its data or belongs to "
                      "another cluster; see `baton catalog restore`",
                      other_id, cache_file.string(), catalog_id.load());
  }

  /// Requires refresh_mutex.
  Status load_all_records() {
    // The read is linearizable, so only a rollback makes it older than what was known before it.
    std::unique_lock lock(update_mutex);
    const proto::CatalogSnapshot known = get_header();
    lock.unlock();
    ASSIGN_OR_RETURN(const proto::CatalogSnapshot snapshot, read_catalog(*etcd));
    RETURN_IF_ERROR(reject_older_catalog(*etcd, snapshot, known, cache_file.string()));
    lock.lock();
    if (is_synchronized && snapshot.revision() < revision) return OkStatus();
    RETURN_IF_ERROR(check_catalog_id(snapshot.catalog_id()));
    if (is_loaded && !descends_from(snapshot, get_header()))
      return absl::UnavailableError("a later copy of the catalog was adopted during the read from etcd");
    if (snapshot.catalog_id() == 0 && snapshot.tenant_revision() != 0) {
      return absl::FailedPreconditionError(
          "etcd has tenant records but no identity: etcd lost its data, probably to an older copy; run "
          "`baton catalog restore`");
    }
    adopted_names.clear();
    replace_records(snapshot);
    verified_revision = snapshot.revision();
    if (!is_synchronized) ++session;
    is_synchronized = true;
    return OkStatus();
  }

  /// Requires update_mutex.
  [[nodiscard]] size_t count_known_keys() const {
    return tenants_by_name.size() + nodes.size() + (catalog_id != 0 ? 1 : 0) + lineage.size();
  }

  /// Returns false if the watch may have omitted a deletion. etcd 3.4 does so without an error if it compacts
  /// at exactly the revision that a lagging watch needs next. Requires refresh_mutex.
  StatusOr<bool> verify_key_count() {
    std::unique_lock lock(update_mutex);
    const int64_t known_revision = revision;
    const size_t expected_count = count_known_keys();
    lock.unlock();
    if (known_revision == verified_revision) return true;
    const StatusOr<size_t> key_count = etcd->count_keys(kCatalogPrefix, known_revision);
    if (absl::IsOutOfRange(key_count.status())) return false;
    RETURN_IF_ERROR(key_count.status());
    if (*key_count != expected_count) {
      is_synchronized = false;
      return false;
    }
    verified_revision = known_revision;
    return true;
  }

  /// Returns whether the watch delivers the catalog's last change in time. It costs etcd one key, whereas
  /// even a filtered range makes etcd read every record.
  StatusOr<bool> wait_for_last_change() {
    ASSIGN_OR_RETURN(const std::optional<KeyValue> last_change, etcd->get(kLastChangeKey));
    std::unique_lock lock(background_mutex);
    return last_change &&
           background_event.wait_for(lock, kWatchTimeout, [&] { return revision >= last_change->revision; });
  }

  /// Transfers only the modified records. Returns false if the key count reveals a deletion.
  StatusOr<bool> load_modified_records() {
    if (const StatusOr<bool> is_current = wait_for_last_change(); is_current.value_or(true))
      return is_current;
    const int64_t known_revision = revision;
    ASSIGN_OR_RETURN(const KeyRange range, etcd->get_prefix(kCatalogPrefix, known_revision + 1));
    ASSIGN_OR_RETURN(const proto::CatalogSnapshot records, decode_catalog(range));
    const std::lock_guard lock(update_mutex);
    if (range.revision <= revision) return true;
    size_t key_count = count_known_keys();
    for (const auto& [id, change_revision] : records.lineage()) key_count += lineage.contains(id) ? 0 : 1;
    for (const auto& tenant : records.tenants()) key_count += tenants_by_name.contains(tenant.name()) ? 0 : 1;
    for (const auto& node : records.nodes()) key_count += nodes.contains(node.node().id()) ? 0 : 1;
    if (key_count != range.key_count || records.catalog_id() != 0) return false;
    store_records(records);
    finish_update(range.revision);
    return true;
  }

  Status refresh() {
    const uint64_t earlier_refresh_count = refresh_count;
    const std::lock_guard lock(refresh_mutex);
    if (refresh_count > earlier_refresh_count) return refresh_status;
    ++refresh_count;
    StatusOr<bool> is_current = is_synchronized ? load_modified_records() : false;
    if (is_current.value_or(false)) is_current = verify_key_count();
    refresh_status = !is_current.ok() || *is_current ? is_current.status() : load_all_records();
    return refresh_status;
  }

  Status apply_events(const std::vector<WatchEvent>& events) {
    const std::lock_guard lock(update_mutex);
    if (!is_synchronized) return absl::UnavailableError("another node's copy has replaced etcd's");
    const int64_t known_revision = revision;
    for (const auto& [entry, is_deleted] : events) {
      if (entry.revision <= known_revision) continue;
      const std::string name = entry.key.substr(entry.key.rfind('/') + 1);
      if (!is_deleted) {
        ASSIGN_OR_RETURN(const proto::CatalogSnapshot records, decode_catalog({.entries = {entry}}));
        store_records(records);
      } else if (entry.key.starts_with(kTenantPrefix)) {
        set_tenant(name, nullptr);
      } else if (entry.key.starts_with(kNodePrefix)) {
        set_node(name, nullptr);
      } else if (entry.key == kIdentityKey) {
        return check_catalog_id(0);
      }
    }
    finish_update(std::max(known_revision, events.back().entry.revision));
    return OkStatus();
  }

  Status watch_changes() {
    Status status;
    RETURN_IF_ERROR(etcd->watch_prefix(
        kCatalogPrefix, revision + 1,
        [&](const std::vector<WatchEvent>& events) {
          if (status.ok()) status = apply_events(events);
        },
        [&] { return is_stopping || !is_synchronized || !status.ok(); }));
    return status;
  }

  /// Returns false if the cache is being destroyed.
  bool wait_for_delay(Duration delay) {
    std::unique_lock lock(background_mutex);
    return !background_event.wait_for(lock, delay, [this] { return is_stopping.load(); });
  }

  /// Every watch starts from a full read, which covers compaction and a restored etcd alike.
  void follow_etcd() {
    StatusCode reported_code = StatusCode::kOk;
    int failure_count = 0;
    do {
      Status status = refresh();
      if (status.ok()) {
        if (std::exchange(reported_code, StatusCode::kOk) != StatusCode::kOk)
          spdlog::info("the catalog is current");
        failure_count = 0;
        status = watch_changes();
      }
      is_synchronized = false;
      if (std::exchange(reported_code, status.code()) != status.code() && !status.ok()) {
        spdlog::warn("using the cached catalog: {}", status);
      }
    } while (wait_for_delay(choose_reconnect_delay(failure_count++)));
  }

  /// All nodes lose their watches at once. The delay spreads their reloads in proportion to the cost for
  /// etcd.
  [[nodiscard]] Duration choose_reconnect_delay(int failure_count) const {
    const std::shared_lock lock(records_mutex);
    const uint64_t max_jitter_ms = (tenants_by_name.size() / kTenantsPerJitterMs)
                                   << std::min(failure_count, kMaxDoublingCount);
    return kReconnectDelay + std::chrono::milliseconds(generate_random_id() % (max_jitter_ms + 1));
  }

  /// follow_etcd reports the errors.
  void verify_watch() {
    while (wait_for_delay(kVerificationInterval)) {
      if (is_synchronized) refresh().IgnoreError();
    }
  }

  void save_changes() {
    while (true) {
      std::unique_lock lock(background_mutex);
      background_event.wait(lock, [this] { return update_count > saved_count || is_stopping; });
      const uint64_t included_count = update_count;
      if (included_count == saved_count) return;
      lock.unlock();
      const TimePoint start_time = Clock::now();
      const Status status = write_message_file(cache_file, get_snapshot());
      if (!status.ok()) spdlog::warn("cannot save the catalog: {}", status);
      lock.lock();
      saved_count = included_count;
      save_status = status;
      background_event.wait_for(lock, std::min<Duration>(kSaveDelayFactor * (Clock::now() - start_time), 2s),
                                [this] { return requested_count > saved_count || is_stopping; });
    }
  }

  [[nodiscard]] proto::CatalogSnapshot get_header() const {
    proto::CatalogSnapshot header;
    header.set_restore_count(restore_count);
    header.set_revision(revision);
    header.set_tenant_revision(tenant_revision);
    header.set_catalog_id(catalog_id);
    const std::lock_guard lock(lineage_mutex);
    *header.mutable_lineage() = lineage;
    return header;
  }

  [[nodiscard]] proto::CatalogSnapshot get_snapshot() const {
    const std::shared_lock lock(records_mutex);
    proto::CatalogSnapshot snapshot = get_header();
    for (const auto& [id, node] : nodes) *snapshot.add_nodes() = *node;
    for (const auto& [name, tenant] : tenants_by_name) *snapshot.add_tenants() = *tenant;
    return snapshot;
  }
};

CatalogCache::CatalogCache(std::shared_ptr<EtcdClient> etcd, std::filesystem::path cache_file)
    : implementation_(new Implementation{std::move(etcd), std::move(cache_file)}) {
  Implementation& cache = *implementation_;
  proto::CatalogSnapshot snapshot;
  if (const Status status = read_message_file(cache.cache_file, snapshot); status.ok()) {
    cache.replace_records(snapshot);
    cache.saved_count = cache.update_count;
  } else if (!absl::IsNotFound(status)) {
    spdlog::warn("ignoring the cached catalog: {}", status);
  }
  cache.watch_thread = std::thread([&cache] { cache.follow_etcd(); });
  cache.verification_thread = std::thread([&cache] { cache.verify_watch(); });
  cache.save_thread = std::thread([&cache] { cache.save_changes(); });
}

CatalogCache::~CatalogCache() {
  {
    const std::lock_guard lock(implementation_->background_mutex);
    implementation_->is_stopping = true;
  }
  implementation_->background_event.notify_all();
  implementation_->watch_thread.join();
  implementation_->verification_thread.join();
  implementation_->save_thread.join();
}

TenantPtr CatalogCache::find_tenant(const std::string& name) const {
  const std::shared_lock lock(implementation_->records_mutex);
  return find_record(implementation_->tenants_by_name, name);
}

TenantPtr CatalogCache::find_tenant(TimelineId timeline) const {
  const std::shared_lock lock(implementation_->records_mutex);
  return find_record(implementation_->tenants_by_timeline, timeline);
}

NodePtr CatalogCache::find_node(const std::string& id) const {
  const std::shared_lock lock(implementation_->records_mutex);
  return find_record(implementation_->nodes, id);
}

std::vector<TenantPtr> CatalogCache::list_tenants() const {
  const std::shared_lock lock(implementation_->records_mutex);
  std::vector<TenantPtr> tenants;
  tenants.reserve(implementation_->tenants_by_name.size());
  for (const auto& [name, tenant] : implementation_->tenants_by_name) tenants.push_back(tenant);
  return tenants;
}

std::vector<NodePtr> CatalogCache::list_nodes(const std::string& role) const {
  const std::shared_lock lock(implementation_->records_mutex);
  std::vector<NodePtr> nodes;
  for (const auto& [id, node] : implementation_->nodes) {
    if (node->role() == role) nodes.push_back(node);
  }
  return nodes;
}

proto::CatalogSnapshot CatalogCache::get_snapshot() const {
  // During an update, the header does not describe the records.
  const std::lock_guard lock(implementation_->update_mutex);
  return implementation_->get_snapshot();
}

bool CatalogCache::is_loaded() const { return implementation_->is_loaded; }

proto::CatalogSnapshot CatalogCache::get_header() const { return implementation_->get_header(); }

bool CatalogCache::is_current() const { return implementation_->is_synchronized && is_loaded(); }

uint64_t CatalogCache::get_session() const { return is_current() ? implementation_->session.load() : 0; }

Status CatalogCache::refresh() { return implementation_->refresh(); }

void CatalogCache::add_tenant_listener(TenantListener listener) {
  const std::lock_guard lock(implementation_->update_mutex);
  for (const auto& [name, tenant] : implementation_->tenants_by_name) listener(nullptr, tenant);
  implementation_->tenant_listeners.push_back(std::move(listener));
}

void CatalogCache::add_node_listener(std::function<void(NodePtr)> listener) {
  const std::lock_guard lock(implementation_->update_mutex);
  for (const auto& [id, node] : implementation_->nodes) listener(node);
  implementation_->node_listeners.push_back(std::move(listener));
}

void CatalogCache::adopt_tenant(const proto::TenantRecord& tenant) {
  Implementation& cache = *implementation_;
  const std::lock_guard lock(cache.update_mutex);
  const TenantPtr known = find_record(cache.tenants_by_timeline, TimelineId(tenant.timeline()));
  if (!known || known->options_version() >= tenant.options_version()) return;
  cache.set_tenant(tenant.name(), std::make_shared<proto::TenantRecord>(tenant));
  cache.adopted_names.insert(tenant.name());
  cache.finish_update(cache.revision);
}

uint64_t CatalogCache::request_save() {
  Implementation& cache = *implementation_;
  // A reader can see a record before its update is counted.
  const std::scoped_lock lock(cache.update_mutex, cache.background_mutex);
  if (!cache.save_status.ok() && cache.saved_count == cache.update_count) ++cache.update_count;
  cache.requested_count = cache.update_count;
  cache.background_event.notify_all();
  return cache.update_count;
}

std::optional<Status> CatalogCache::get_save_result(uint64_t update_count) const {
  const std::lock_guard lock(implementation_->background_mutex);
  if (implementation_->saved_count < update_count) return std::nullopt;
  return implementation_->save_status;
}

bool CatalogCache::is_superseded_by(const proto::CatalogSnapshot& other) const {
  const proto::CatalogSnapshot header = get_header();
  return is_loaded() && !is_current() && header.catalog_id() == other.catalog_id() &&
         descends_from(other, header) && !descends_from(header, other);
}

void CatalogCache::adopt_snapshot(const proto::CatalogSnapshot& snapshot) {
  Implementation& cache = *implementation_;
  const std::lock_guard lock(cache.update_mutex);
  if ((cache.is_loaded && !is_superseded_by(snapshot)) || snapshot.catalog_id() == 0) return;
  // If etcd has lost its data, its revisions are not comparable with this copy's.
  cache.is_synchronized = false;
  cache.adopted_names.clear();
  // A copy that is later than this one can still precede a record that this node has adopted and confirmed.
  for (const proto::TenantRecord& tenant : snapshot.tenants()) {
    if (snapshot.restore_count() == cache.restore_count && cache.has_later_options(tenant))
      cache.adopted_names.insert(tenant.name());
  }
  cache.replace_records(snapshot);
}

}  // namespace baton::catalog
