#pragma once

#include "simulation/controller.h"
#include "simulation/neighbor_log.h"
#include "simulation/proxy.h"
#include "simulation/reader.h"

namespace baton::simulation {

/// The processes of a schedule. Keepers have a machine each. Each further machine has an agent with its
/// computes; the first two of them also have a proxy, a reader and a controller.
class Nodes {
 public:
  static constexpr size_t kMachineCount = World::kKeeperCount + Agent::kCount;
  static constexpr size_t kReplicaCount = 2;

  /// Starts everything, and creates the main log on the first three keepers and up to three further logs.
  explicit Nodes(World& world);

  /// Starts each process of the machine World::kKeeperCount + `index` that is not running.
  void start_processes(size_t index);
  /// Returns the running processes of that machine.
  std::vector<Process*> list_processes(size_t index);
  std::vector<Compute*> list_computes();
  /// Tells every node of the tenant's record, each after a random delay.
  void publish_catalog();
  /// Returns a reader on the first agent's machine that reads only from `keeper_id`.
  Reader& add_reader(const std::string& keeper_id);

  /// The latest process of each machine.
  std::vector<Agent*> agents{Agent::kCount};
  std::vector<Proxy*> proxies{kReplicaCount};
  std::list<NeighborLog> neighbor_logs;

 private:
  void create_log();

  World& world_;
  std::vector<Reader*> readers_{kReplicaCount};
  std::vector<Controller*> controllers_{kReplicaCount};
  /// What a node has in its catalog cache during an outage.
  proto::Configuration cached_configuration_;
  /// Ended processes remain, because events refer to them.
  std::list<Agent> all_agents_;
  std::list<Proxy> all_proxies_;
  std::list<Reader> all_readers_;
  std::list<Controller> all_controllers_;
};

}  // namespace baton::simulation
