#include "simulation/nodes.h"

#include "keeper/testing/cluster_fixture.h"

namespace baton::simulation {

Nodes::Nodes(World& world) : world_(world) {
  world.network.max_jitter = world.pick_duration(10us, 5ms);
  // Small limits make short schedules reach segment reuse, cache misses, uploads, trimming and skipping.
  const uint64_t upload_bytes = kKiB << world.pick_index(8);
  const Duration peer_silence_timeout = world.pick_duration(20ms, keeper::Options().peer_silence_timeout);
  for (SimulatedHost& host : world.hosts) {
    host.options.segment_bytes = 64 * kKiB;
    host.options.spare_segment_count = 3;
    host.options.cache_bytes = world.pick_index(2) * 512 * kKiB;
    host.options.upload_bytes = upload_bytes;
    host.options.max_blocking_lag_bytes = kKiB << world.pick_index(8);
    host.options.etcd_wait_timeout = world.pick_duration(10ms, host.options.etcd_wait_timeout);
    host.options.peer_silence_timeout = peer_silence_timeout;
    host.sync_latency = world.pick_duration(100us, 5ms);
    host.start();
  }
  create_log();
  for (uint64_t index = world.pick_event(3) ? 1 + world.pick_index(3) : 0; index > 0; --index)
    neighbor_logs.emplace_back(world, TimelineId(kTimeline.value + index));
  world.handle_catalog_change = [this] { publish_catalog(); };
  for (size_t index = Agent::kCount; index-- > 0;) start_processes(index);
}

void Nodes::start_processes(size_t index) {
  const size_t machine_index = World::kKeeperCount + index;
  const auto is_down = [](const Process* process) { return process == nullptr || !process->is_running(); };
  if (is_down(agents[index])) agents[index] = &all_agents_.emplace_back(world_, index, cached_configuration_);
  if (index >= kReplicaCount) return;
  if (is_down(proxies[index]))
    proxies[index] = &all_proxies_.emplace_back(world_, machine_index, agents, cached_configuration_);
  if (is_down(readers_[index])) readers_[index] = &all_readers_.emplace_back(world_, machine_index);
  if (is_down(controllers_[index]))
    controllers_[index] = &all_controllers_.emplace_back(world_, machine_index);
}

std::vector<Process*> Nodes::list_processes(size_t index) {
  std::vector<Process*> processes{agents[index]};
  if (index < kReplicaCount)
    processes.insert(processes.end(), {proxies[index], readers_[index], controllers_[index]});
  for (Compute* compute : agents[index]->list_computes()) processes.push_back(compute);
  std::erase_if(processes, [](const Process* process) { return !process->is_running(); });
  return processes;
}

std::vector<Compute*> Nodes::list_computes() {
  std::vector<Compute*> computes;
  for (Agent* agent : agents) std::ranges::copy(agent->list_computes(), std::back_inserter(computes));
  return computes;
}

void Nodes::publish_catalog() {
  if (world_.has_control_plane_outage) return;
  const proto::TenantRecord& tenant = world_.get_tenant();
  cached_configuration_ = tenant.keepers();
  for (SimulatedHost& host : world_.hosts) {
    if (!host.is_running() || host.has_witness_outage) continue;
    host.schedule(world_.pick_duration(1ms, 2s),
                  [&host, tenant] { host.get_keeper().handle_tenant(tenant); });
  }
  for (size_t index = 0; index < Agent::kCount; ++index) {
    world_.schedule(world_.pick_duration(1ms, 2s), [this, index] {
      agents[index]->update_configuration(cached_configuration_);
      if (index < kReplicaCount) proxies[index]->update_configuration(cached_configuration_);
    });
  }
}

Reader& Nodes::add_reader(const std::string& keeper_id) {
  return all_readers_.emplace_back(world_, World::kKeeperCount, keeper_id);
}

void Nodes::create_log() {
  cached_configuration_ = keeper::ClusterFixture::make_configuration(1, {0, 1, 2});
  proto::CreateLogRequest request;
  request.set_timeline(kTimeline.value);
  request.set_start_lsn(kStartLsn.value);
  request.set_is_new(true);
  *request.mutable_configuration() = cached_configuration_;
  world_.run_for(50ms);
  for (size_t index = 0; index < 3; ++index) {
    BATON_CHECK(world_.call(index, &Keeper::handle_create_log, request).ok());
  }
  proto::TenantRecord& tenant = world_.get_tenant();
  tenant.set_timeline(kTimeline.value);
  tenant.set_state(proto::TenantRecord::ACTIVE);
  tenant.set_start_lsn(kStartLsn.value);
  *tenant.mutable_keepers() = cached_configuration_;
}

}  // namespace baton::simulation
