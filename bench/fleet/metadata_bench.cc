// Builds the catalog and the manifests of a 200 TB fleet in memory, and prints their sizes and coding times.

#include "common/crypto.h"
#include "common/file.h"
#include "common/page_key.h"
#include "common/units.h"
#include "protocol/catalog.pb.h"
#include "protocol/manifest.pb.h"

namespace baton::bench {
namespace {

constexpr double kTerabyte = 1e12;
/// A bulk layer of one memtable. Other layers have up to 64 MiB.
constexpr double kLayerBytes = 28 * kMiB;
/// The limits on the history in a manifest.
constexpr int kHistoryLayerCount = 256;
constexpr int kHistoryObjectCount = 64;
/// The largest shard that docs/capacity.md recommends.
constexpr double kMaxShardBytes = 0.32 * kTerabyte;

template <class Message>
void print_costs(std::string_view name, const Message& message) {
  const TimePoint start_time = Clock::now();
  const std::string bytes = encode_stored_message(message);
  const TimePoint encoded_time = Clock::now();
  Message copy;
  BATON_CHECK(decode_stored_message(bytes, copy).ok());
  fmt::print("{}: {:.2f} MB stored, {:.1f} MB in memory, encode {} ms, decode {} ms\n", name,
             static_cast<double>(bytes.size()) / 1e6, static_cast<double>(copy.SpaceUsedLong()) / 1e6,
             to_milliseconds(encoded_time - start_time), to_milliseconds(Clock::now() - encoded_time));
}

std::string make_node_id(std::string_view role) {
  return fmt::format("{}-machine{}-example-net", role, generate_random_id() % 100);
}

/// The tenant of rank r holds 23 TB / r: 200 TB for 3,000 tenants.
proto::CatalogSnapshot make_catalog(int tenant_count) {
  proto::CatalogSnapshot catalog;
  for (int rank = 1; rank <= tenant_count; ++rank) {
    proto::TenantRecord& tenant = *catalog.add_tenants();
    tenant.set_name(fmt::format("tenant{}", rank));
    tenant.set_timeline(generate_random_id());
    tenant.set_created_at_us(get_unix_time_us());
    tenant.set_owner_password(std::string(32, 'x'));
    tenant.set_admin_password(std::string(32, 'x'));
    tenant.set_controller_id(make_node_id("controller"));
    for (int index = 0; index < 3; ++index) {
      proto::NodeAddress& keeper = *tenant.mutable_keepers()->add_members();
      keeper.set_id(make_node_id("keeper"));
      keeper.set_address("machine10.example.net:6442");
      keeper.set_zone("eu-west-1a");
      tenant.add_agents(make_node_id("agent"));
    }
    int shard_count = 1;
    while (shard_count < 64 && 23 * kTerabyte / rank / shard_count > kMaxShardBytes) shard_count *= 2;
    for (int index = 0; index < shard_count; ++index) {
      proto::ShardPlacement& shard = *tenant.add_shards();
      shard.add_pageservers(make_node_id("pageserver"));
      shard.add_pageservers(make_node_id("pageserver"));
    }
  }
  return catalog;
}

/// An upper bound for any retention: no compression, small layers, and current runs of twice the data.
proto::Manifest make_manifest(double data_bytes) {
  proto::Manifest manifest;
  const std::string object_key =
      fmt::format("{0:016x}/shard-10-64/layer-{0:016x}-00000100-{0:016x}", UINT64_MAX);
  for (int index = 0; index < kHistoryObjectCount; ++index) {
    proto::HistoryInfo& history = *manifest.add_history();
    history.set_object_key(object_key);
    history.set_start_lsn(UINT64_MAX);
    history.set_end_lsn(UINT64_MAX);
    history.set_min_layer_lsn(UINT64_MAX);
    history.set_max_layer_lsn(UINT64_MAX);
  }
  proto::RunInfo& run = *manifest.add_runs();
  const int layer_count = static_cast<int>(2 * data_bytes / kLayerBytes) + kHistoryLayerCount;
  for (int index = 0; index < layer_count; ++index) {
    proto::LayerInfo& layer = *run.add_layers();
    layer.set_id(generate_random_id());
    layer.set_object_key(object_key);
    layer.set_first_key(std::string(sizeof(PageKey), 'a'));
    layer.set_last_key(std::string(sizeof(PageKey), 'z'));
    layer.set_size_bytes(64 * kMiB);
    layer.set_raw_bytes(64 * kMiB);
    layer.set_index_offset(63 * kMiB);
    layer.set_bulk_start_lsn(kGiB * kMiB);
    layer.set_bulk_end_lsn(kGiB * kMiB);
    layer.set_index_crc(UINT32_MAX);
  }
  return manifest;
}

}  // namespace
}  // namespace baton::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an exception should terminate the benchmark.
int main() {
  using namespace baton::bench;
  print_costs("catalog of 3,000 tenants", make_catalog(3000));
  for (const int shard_gb : {1, 67, 320})
    print_costs(fmt::format("manifest of a shard of {} GB", shard_gb), make_manifest(shard_gb * 1e9));
}
