#pragma once

#include <boost/asio/local/stream_protocol.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "agent/context.h"
#include "agent/process/compute_configuration.h"
#include "agent/process/file_writer.h"
#include "agent/process/gateway_client.h"
#include "agent/sql_connection.h"
#include "protocol/agent.pb.h"
#include "protocol/compute.pb.h"

namespace baton::agent {

/// One postmaster and its data directory. It starts at most once. Destroying the object kills the
/// processes and removes the directory.
///
/// A primary calls prestart, which needs no term, then install_archive and start. A replica omits prestart.
class Compute : public std::enable_shared_from_this<Compute> {
 public:
  using ReservationPtr = std::shared_ptr<const ResourcePool::Reservation>;

  Compute(Context& context, catalog::TenantPtr tenant, ReservationPtr reservation, bool is_replica,
          FallbackSettings fallback_settings = {});
  Compute(const Compute&) = delete;
  ~Compute();

  /// `handle_end` runs once, when the postmaster exits or is killed. The cause is InvalidArgument if the
  /// postmaster ended by itself before it was ready, which suggests that it cannot run with its settings.
  void set_end_handler(std::function<void(const Status& cause)> handle_end) {
    handle_end_ = std::move(handle_end);
  }

  /// Runs the postmaster up to its start gate (compute/start_gate.h), in the background. Idempotent. A
  /// failure ends the compute.
  void prestart();
  /// The same for a long wait, during which the postmaster allocates its buffers if the memory budget allows.
  void prestart_as_spare();
  /// Tells a spare the current routes and, if it has the memory, which pages to keep warm.
  void update_spare(const std::string& warm_cache_plan);
  /// Call it before prestart. The default is the tenant's log.
  void set_log_descriptor(int descriptor) { log_descriptor_ = descriptor; }
  Task<Status> wait_for_start_gate(TimePoint deadline = TimePoint::max());
  [[nodiscard]] bool has_reached_start_gate() const { return is_at_gate_; }
  /// Whether a prestarted compute is alive and has the parameters that `tenant` calls for.
  [[nodiscard]] bool can_serve(const proto::TenantRecord& tenant) const;

  /// Fills the data directory. `attach` is empty for a replica.
  Task<Status> install_archive(std::string archive, proto::AttachRequest attach, Lsn start_lsn);
  /// Returns the parameters that are too low for the archive's prepared transactions, with sufficient values.
  [[nodiscard]] PrimaryLimits find_exceeded_limits() const;
  /// Returns once the postmaster accepts connections, or with an error once it has ended.
  Task<Status> start(TimePoint deadline = TimePoint::max());
  /// Tells a primary that the keepers have published it as READY, which ends the lease of its start.
  void confirm_ready_term();
  /// Renews the primary's lease (common/agent_lease.h) until it ends or `is_needed` returns false.
  static Task<> renew_lease(std::weak_ptr<Compute> weak_self, std::function<bool(const Compute&)> is_needed);
  /// Kills all processes and returns the reservation. Does nothing once get_end_cause is an error.
  void kill(const Status& cause);
  void send_signal(int signal_number) const;

  /// In the background, rewrites the configuration and the spec from the catalog, and has the postmaster
  /// reload what changed.
  void update_tenant(catalog::TenantPtr tenant);
  /// The parameters are at least `limits`.
  void set_minimums(PrimaryLimits limits);
  /// Reloads the tenant's own settings. Parameters that need a restart keep their fallback values.
  void clear_fallback_settings();
  void set_autovacuum_expedited(bool is_expedited);
  /// Overrides the tenant's wal_level.
  void keep_logical_wal();
  /// Tells that the tenant's record was current after the start. Ends keep_logical_wal, and lets
  /// max_slot_wal_keep_size invalidate slots.
  void confirm_settings();
  /// Reserves `used_buffers_bytes`, within the memory range that the compute started with.
  void resize_reservation(uint64_t used_buffers_bytes);

  /// Searches the data directory, so it blocks but needs no answer from the compute.
  [[nodiscard]] bool may_have_unlogged_relations() const;
  /// Whether a signal has stopped the postmaster or one of its children.
  [[nodiscard]] bool has_stopped_process() const;
  /// OK until the compute has ended.
  [[nodiscard]] const Status& get_end_cause() const { return end_cause_; }
  [[nodiscard]] const catalog::TenantPtr& get_tenant() const { return tenant_; }
  [[nodiscard]] const std::string& get_label() const { return local_.label; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] pid_t get_pid() const { return pid_; }
  /// The postmaster's children from before any client could connect, such as the proposer.
  [[nodiscard]] const std::vector<pid_t>& get_system_pids() const { return system_pids_; }
  [[nodiscard]] bool keeps_logical_wal() const { return local_.keeps_logical_wal; }
  [[nodiscard]] bool has_started_with_logical_wal() const { return has_started_with_logical_wal_; }
  [[nodiscard]] bool is_replica() const { return local_.is_replica; }
  /// With a memory range, this is the part that is in use.
  [[nodiscard]] uint64_t get_shared_buffers_bytes() const { return reserved_buffers_bytes_; }
  [[nodiscard]] Lsn get_start_lsn() const { return Lsn(spec_.start_lsn()); }
  /// The value of baton.configuration_version in postgresql.conf.
  [[nodiscard]] uint32_t get_configuration_version() const { return configuration_version_; }
  [[nodiscard]] SqlConnection::Target get_control_target() const;
  [[nodiscard]] GatewayAddress get_gateway_address() const;
  /// Returns a closed connection whose operations wait until the compute ends.
  [[nodiscard]] SqlConnection make_connection(std::string database) const;
  /// Leaves is_ready unset.
  [[nodiscard]] proto::ComputeInfo get_info() const;

 private:
  static Task<> run_to_start_gate(std::shared_ptr<Compute> self);
  [[nodiscard]] Status create_directory() const;
  Status spawn_postmaster(int input_descriptor);
  void queue_changed_files();
  /// Returns once the files are current.
  Task<Status> write_changed_files();
  /// Gives the compute the addresses of its keepers' and page servers' host names.
  void queue_hosts_file();
  /// Returns whether it has changed `spec_`.
  bool update_clock_offset();
  /// Also keeps the spec's clock offset current.
  static Task<> refresh_hosts_file(std::weak_ptr<Compute> weak_self);
  void update_group_limits() const;
  void send_lease_byte(char byte);
  [[nodiscard]] bool is_postmaster_ready() const;

  Context& context_;
  catalog::TenantPtr tenant_;
  ReservationPtr reservation_;
  const uint64_t min_buffers_bytes_ = reservation_->shared_buffers_bytes;
  uint64_t reserved_buffers_bytes_ = min_buffers_bytes_;
  std::function<void(const Status&)> handle_end_;
  LocalParameters local_;
  proto::ComputeSpec spec_;
  std::filesystem::path directory_;
  std::shared_ptr<FileWriter> file_writer_;
  std::string written_configuration_;
  std::string written_spec_;
  std::string written_hosts_;
  uint32_t configuration_version_ = 0;
  int log_descriptor_ = -1;
  asio::local::stream_protocol::socket gate_;
  AsyncCondition gate_reached_;
  bool is_prestarted_ = false;
  bool is_at_gate_ = false;
  pid_t pid_ = 0;
  uint64_t replica_nonce_ = 0;
  std::vector<pid_t> system_pids_;
  std::optional<ComputeGroup> group_;
  bool is_running_ = false;
  bool is_ready_ = false;
  bool is_term_ready_ = false;
  bool has_started_with_logical_wal_ = false;
  bool has_omitted_unlogged_relations_ = false;
  Status end_cause_;
};

}  // namespace baton::agent
