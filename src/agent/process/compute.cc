#include "agent/process/compute.h"

#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/local/connect_pair.hpp>
#include <csignal>
#include <fstream>

#include "agent/process/control_file.h"
#include "agent/term/pageserver_client.h"
#include "catalog/tenant_size.h"
#include "common/address.h"
#include "common/agent_lease.h"
#include "common/cluster_time.h"
#include "common/crypto.h"
#include "common/hot_page_list.h"
#include "common/name_cache.h"
#include "wal/startup/startup.h"

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

constexpr Duration kHostsRefreshInterval = 500ms;
constexpr Duration kMaxHostLookupAge = 3s;
constexpr Duration kReadinessPollInterval = 1ms;
constexpr Duration kSlowReadinessPollInterval = 10ms;
constexpr int kFastReadinessPollCount = 500;
constexpr const char* kAuthorityFile = "authority.crt";
constexpr const char* kSpecFile = "baton.spec";
constexpr int kPidFileStatusLine = 8;
constexpr Duration kRemovalDelay = 200ms;
constexpr int kRemovalAttemptCount = 10;
/// The size of a lock in a prepared transaction's state file.
constexpr uint64_t kPreparedLockBytes = 32;

/// The delay keeps the removal off the swap path and lets killed backends stop creating files.
Task<> remove_data_directory(Executor blocking_executor, fs::path directory) {
  Status status;
  for (int attempt = 0; attempt < kRemovalAttemptCount; ++attempt) {
    co_await sleep_for(kRemovalDelay);
    status = co_await run_blocking(blocking_executor, [&] { return remove_tree(directory); });
    if (status.ok()) co_return;
  }
  spdlog::error("{}", status);
}

}  // namespace

Compute::Compute(Context& context, catalog::TenantPtr tenant, ReservationPtr reservation, bool is_replica,
                 FallbackSettings fallback_settings)
    : context_(context),
      tenant_(std::move(tenant)),
      reservation_(std::move(reservation)),
      gate_(context.node.executor),
      gate_reached_(context.node.executor) {
  const TimelineId timeline(tenant_->timeline());
  const std::string name =
      fmt::format("{}-{}", is_replica ? "replica" : "primary", encode_hex(generate_random_bytes(4)));
  local_ = {.label = fmt::format("{} {}", tenant_->name(), name),
            .listen_host = context.node.listen_host,
            .port = reservation_->port,
            .shared_buffers_bytes =
                find_shared_buffers_bytes(*tenant_, fallback_settings).value_or(min_buffers_bytes_),
            .private_memory_limit_bytes = context.private_memory_limit_bytes,
            .min_free_disk_bytes = context.min_free_disk_bytes,
            .is_replica = is_replica,
            .fallback_settings = std::move(fallback_settings)};
  directory_ = context.computes_directory / fmt::format("{}-{}", timeline, name);
  file_writer_ = std::make_shared<FileWriter>(context, directory_, [this](const FileWriter::Files& files) {
    if (is_ready_ && files.contains(kSpecFile)) send_signal(SIGHUP);
  });

  spec_.set_is_placeholder(true);
  spec_.set_timeline(timeline.value);
  spec_.set_is_replica(is_replica);
  spec_.set_compute_id(fmt::format("{}/{}", context.node.get_id(), name));
  spec_.set_timeline_token(context.node.secret.get_timeline_credential(timeline).token);
  spec_.set_agent_password(encode_hex(generate_random_bytes(32)));
  spec_.set_is_unconfined(!context.confinement.is_enabled);
  for (const std::string& path : context.confinement.shared_directories) spec_.add_shared_directories(path);
}

Compute::~Compute() {
  file_writer_->close();
  send_signal(SIGKILL);
  spawn(context_.node.executor, remove_data_directory(context_.node.blocking_executor, directory_));
}

void Compute::prestart() {
  if (!std::exchange(is_prestarted_, true))
    spawn(context_.node.executor, run_to_start_gate(shared_from_this()));
}

void Compute::prestart_as_spare() {
  spec_.set_preallocates_buffers(reservation_->is_within_budget);
  prestart();
}

void Compute::update_spare(const std::string& warm_cache_plan) {
  if (!is_at_gate_ || !spec_.preallocates_buffers() || warm_cache_plan.empty()) return;
  queue_changed_files();
  file_writer_->queue_files({{kWarmCachePlanFile, warm_cache_plan}});
}

Task<Status> Compute::wait_for_start_gate(TimePoint deadline) {
  if (!co_await gate_reached_.wait_until([&] { return is_at_gate_ || !end_cause_.ok(); }, deadline)) {
    kill(absl::DeadlineExceededError("the postmaster did not initialize its shared memory in time"));
  }
  co_return end_cause_;
}

bool Compute::can_serve(const proto::TenantRecord& tenant) const {
  return end_cause_.ok() && !context_.reaper.get_stop_time(pid_) &&
         make_compute_parameters(tenant, local_) == make_compute_parameters(*tenant_, local_);
}

Task<Status> Compute::install_archive(std::string archive, proto::AttachRequest attach, Lsn start_lsn) {
  if (!is_replica()) CO_RETURN_IF_ERROR(co_await wait_for_start_gate());
  CO_RETURN_IF_ERROR(co_await run_blocking(context_.node.blocking_executor, [&]() -> Status {
    if (is_replica()) RETURN_IF_ERROR(create_directory());
    RETURN_IF_ERROR(wal::extract_archive(archive, directory_));
    proto::OmittedFiles omitted_files;
    const Status status = read_message_file(directory_ / wal::kOmittedFilesPath, omitted_files);
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
    has_omitted_unlogged_relations_ = !omitted_files.unlogged_filter().empty();
    return context_.runtime.transfer_ownership(directory_);
  }));
  spec_.set_is_placeholder(false);
  spec_.set_start_lsn(start_lsn.value);
  const auto secrets = context_.node.secret.list_accepted_secrets();
  const TimelineId timeline(spec_.timeline());
  const Term term(attach.writer().term());
  if (is_replica()) replica_nonce_ = generate_random_id();
  spec_.set_proxy_token(secrets[0].get_proxy_token(timeline, term, replica_nonce_));
  if (secrets.size() > 1)
    spec_.set_second_proxy_token(secrets[1].get_proxy_token(timeline, term, replica_nonce_));
  if (!is_replica()) {
    *spec_.mutable_keepers() = attach.configuration();
    *spec_.mutable_attach() = std::move(attach);
  }
  co_return OkStatus();
}

bool Compute::may_have_unlogged_relations() const {
  if (has_omitted_unlogged_relations_) return true;
  std::error_code error;
  for (fs::recursive_directory_iterator file(directory_, error), end; file != end; file.increment(error)) {
    if (file->path().native().ends_with("_init")) return true;
  }
  return static_cast<bool>(error);
}

PrimaryLimits Compute::find_exceeded_limits() const {
  int transaction_count = 0;
  uint64_t state_bytes = 0;
  std::error_code error;
  for (const auto& file : fs::directory_iterator(directory_ / "pg_twophase", error)) {
    ++transaction_count;
    state_bytes += file.file_size(error);
  }
  PrimaryLimits limits;
  if (transaction_count == 0) return limits;
  catalog::Parameters parameters = make_compute_parameters(*tenant_, local_);
  const auto require_value = [&](const std::string& name, int minimum) {
    const auto value = static_cast<int>(std::strtod(parameters[name].c_str(), nullptr));
    if (value < minimum) limits[name] = minimum;
    return std::max(value, minimum);
  };
  const int owner_count =
      require_value("max_prepared_transactions", transaction_count) + require_value("max_connections", 1);
  require_value("max_locks_per_transaction",
                static_cast<int>(state_bytes / kPreparedLockBytes / owner_count));
  return limits;
}

Task<Status> Compute::start(TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await write_changed_files());
  spawn(context_.node.executor, refresh_hosts_file(weak_from_this()));
  if (is_replica()) {
    CO_RETURN_IF_ERROR(spawn_postmaster(-1));
  } else {
    // If this fails the postmaster has exited, which the reaper reports.
    (void)co_await gate_.async_write_some(asio::buffer("", 1), asio::as_tuple(asio::use_awaitable));
    spawn(context_.node.executor,
          renew_lease(weak_from_this(), [](const Compute& compute) { return !compute.is_term_ready_; }));
  }
  for (int poll_count = 0; !is_postmaster_ready(); ++poll_count) {
    co_await sleep_for(poll_count < kFastReadinessPollCount ? kReadinessPollInterval
                                                            : kSlowReadinessPollInterval);
    if (Clock::now() >= deadline) kill(absl::DeadlineExceededError("the postmaster did not become ready"));
    CO_RETURN_IF_ERROR(end_cause_);
  }
  // From now on the kernel frees the segment, even if this process and the compute are both killed.
  remove_shared_memory_segment(pid_);
  system_pids_ = list_child_processes(pid_);
  if (group_) group_->add_processes(pid_, system_pids_);
  is_ready_ = true;
  update_tenant(tenant_);
  co_return OkStatus();
}

void Compute::confirm_ready_term() {
  is_term_ready_ = true;
  send_lease_byte(kTermReadyByte);
}

Task<> Compute::renew_lease(std::weak_ptr<Compute> weak_self, std::function<bool(const Compute&)> is_needed) {
  for (;; co_await sleep_for(kLeaseRenewalInterval)) {
    const auto self = weak_self.lock();
    if (!self || !self->end_cause_.ok() || !is_needed(*self)) co_return;
    self->send_lease_byte(kLeaseRenewalByte);
  }
}

/// A failure means that the proposer has ended or reads nothing, and so sends no heartbeats either.
void Compute::send_lease_byte(char byte) {
  send(gate_.native_handle(), &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void Compute::kill(const Status& cause) {
  if (!end_cause_.ok()) return;
  end_cause_ = cause;
  send_signal(SIGKILL);
  file_writer_->close();
  reservation_.reset();
  gate_reached_.notify_all();
  if (handle_end_) std::exchange(handle_end_, nullptr)(end_cause_);
}

void Compute::send_signal(int signal_number) const {
  if (is_running_) ::kill(pid_, signal_number);
}

bool Compute::has_stopped_process() const {
  return is_running_ && (context_.reaper.get_stop_time(pid_) ||
                         std::ranges::count(list_child_processes(pid_), 'T', read_process_state) > 0);
}

void Compute::update_tenant(catalog::TenantPtr tenant) {
  tenant_ = std::move(tenant);
  update_group_limits();
  // `start` catches up on changes, because SIGHUP terminates a postmaster that has no handler yet.
  if (is_ready_ && end_cause_.ok()) queue_changed_files();
}

void Compute::set_minimums(PrimaryLimits limits) {
  if (std::exchange(local_.minimums, std::move(limits)) != local_.minimums) update_tenant(tenant_);
}

void Compute::clear_fallback_settings() {
  if (std::exchange(local_.fallback_settings, std::nullopt)) update_tenant(tenant_);
}

void Compute::set_autovacuum_expedited(bool is_expedited) {
  if (std::exchange(local_.is_autovacuum_expedited, is_expedited) != is_expedited) update_tenant(tenant_);
}

void Compute::keep_logical_wal() { local_.keeps_logical_wal = true; }

void Compute::confirm_settings() {
  local_.keeps_logical_wal = false;
  update_tenant(tenant_);
  // The version is known only once the configuration is written.
  spec_.set_confirmed_configuration_version(configuration_version_);
  update_tenant(tenant_);
}

void Compute::resize_reservation(uint64_t used_buffers_bytes) {
  if (!reservation_) return;
  reserved_buffers_bytes_ =
      std::max(min_buffers_bytes_, std::min(used_buffers_bytes, local_.shared_buffers_bytes));
  context_.resources.resize_reservation(*reservation_, reserved_buffers_bytes_);
}

SqlConnection::Target Compute::get_control_target() const {
  const bool is_wildcard = local_.listen_host == "0.0.0.0" || local_.listen_host == "::";
  const std::string loopback_host = local_.listen_host == "::" ? "::1" : "127.0.0.1";
  const std::string host = is_wildcard ? loopback_host : local_.listen_host;
  return {"", host, local_.port, spec_.proxy_token(), directory_ / kAuthorityFile, spec_.agent_password()};
}

GatewayAddress Compute::get_gateway_address() const {
  return {to_string(HostPort{get_control_target().host, local_.port}), spec_.proxy_token()};
}

SqlConnection Compute::make_connection(std::string database) const {
  SqlConnection::Target target = get_control_target();
  target.database = std::move(database);
  return {context_.node.executor, std::move(target),
          [self = shared_from_this()](int /*interval_count*/) { return self->end_cause_; }};
}

proto::ComputeInfo Compute::get_info() const {
  proto::ComputeInfo info;
  info.mutable_system_pids()->Assign(system_pids_.begin(), system_pids_.end());
  info.set_timeline(spec_.timeline());
  info.set_is_replica(is_replica());
  info.set_term(spec_.attach().writer().term());
  info.set_replica_nonce(replica_nonce_);
  info.set_pid(pid_);
  info.set_address(to_string(HostPort{context_.node.advertised_host, local_.port}));
  info.set_data_directory(directory_);
  return info;
}

Task<> Compute::run_to_start_gate(std::shared_ptr<Compute> self) {
  Status status = co_await run_blocking(self->context_.node.blocking_executor, [&]() -> Status {
    RETURN_IF_ERROR(self->create_directory());
    RETURN_IF_ERROR(write_placeholder_files(self->directory_));
    return self->context_.runtime.transfer_ownership(self->directory_);
  });
  asio::local::stream_protocol::socket child_socket(self->context_.node.executor);
  boost::system::error_code error;
  if (asio::local::connect_pair(self->gate_, child_socket, error))
    status.Update(make_errno_error(error.value(), "cannot create a socket pair"));
  status.Update(self->end_cause_);
  if (status.ok()) status = co_await self->write_changed_files();
  if (status.ok()) status = self->spawn_postmaster(child_socket.native_handle());
  if (!status.ok()) {
    self->kill(status);
    co_return;
  }
  child_socket.close();
  char byte = 0;
  const auto [read_error, size_bytes] =
      co_await self->gate_.async_read_some(asio::buffer(&byte, 1), asio::as_tuple(asio::use_awaitable));
  self->is_at_gate_ = !read_error;
  self->gate_reached_.notify_all();
}

Status Compute::create_directory() const {
  RETURN_IF_ERROR(context_.runtime.create_private_directory(directory_));
  RETURN_IF_ERROR(
      write_file_atomically(directory_ / "pg_hba.conf", make_hba_configuration(), Durability::kUnsynced));
  ASSIGN_OR_RETURN(const TlsIdentity identity,
                   context_.node.secret.get_compute_identity(TimelineId(spec_.timeline())));
  RETURN_IF_ERROR(
      write_file_atomically(directory_ / "server.crt", identity.certificate, Durability::kUnsynced));
  RETURN_IF_ERROR(
      write_file_atomically(directory_ / "server.key", identity.private_key, Durability::kUnsynced));
  RETURN_IF_ERROR(write_file_atomically(directory_ / kAuthorityFile, identity.authority_certificate,
                                        Durability::kUnsynced));
  // PostgreSQL logs the absence of these.
  RETURN_IF_ERROR(write_file_atomically(directory_ / "pg_ident.conf", "", Durability::kUnsynced));
  return write_file_atomically(directory_ / "postgresql.auto.conf", "", Durability::kUnsynced);
}

Status Compute::spawn_postmaster(int input_descriptor) {
  ProcessOptions options =
      context_.runtime.make_options("postgres", {"-D", PostgresRuntime::kDataDirectory}, directory_);
  options.input_descriptor = input_descriptor;
  FileDescriptor log_pipe;
  if (log_descriptor_ < 0) {
    ASSIGN_OR_RETURN(log_pipe, context_.tenant_logs.open_pipe(TimelineId(spec_.timeline())));
  }
  options.error_descriptor = log_pipe.is_open() ? log_pipe.get() : log_descriptor_;
  // An immediate shutdown, unlike SIGKILL, also ends the backends.
  options.parent_death_signal = SIGQUIT;
  const auto handle_exit = [weak_self = weak_from_this()](const std::string& description, bool is_killed) {
    if (const auto self = weak_self.lock()) {
      self->is_running_ = false;
      const StatusCode code =
          self->is_ready_ || is_killed ? StatusCode::kUnavailable : StatusCode::kInvalidArgument;
      self->kill(make_error(code, "the postmaster {}", description));
    }
  };
  ASSIGN_OR_RETURN(pid_, context_.reaper.spawn(options, handle_exit));
  is_running_ = true;
  has_started_with_logical_wal_ = make_compute_parameters(*tenant_, local_).at("wal_level") == "logical";
  if (context_.delegated_group) {
    group_.emplace(context_.control_group_pool.get_executor(), *context_.delegated_group,
                   directory_.filename());
    group_->add_processes(pid_, {});
    update_group_limits();
  }
  return OkStatus();
}

void Compute::update_group_limits() const {
  if (!group_) return;
  std::optional<uint64_t> limit_bytes = catalog::find_non_buffer_memory_bytes(*tenant_);
  // Until a swap applies a new size, the compute keeps the buffers that it started with.
  if (limit_bytes) *limit_bytes += local_.shared_buffers_bytes;
  group_->set_limits(catalog::get_cpu_weight(*tenant_), limit_bytes);
}

Task<Status> Compute::write_changed_files() {
  // The tenant can change during a write.
  for (queue_changed_files(); !file_writer_->is_idle(); queue_changed_files())
    CO_RETURN_IF_ERROR(co_await file_writer_->wait_for_writes());
  co_return end_cause_;
}

void Compute::queue_changed_files() {
  if (tenant_->keepers().generation() >= spec_.keepers().generation())
    *spec_.mutable_keepers() = tenant_->keepers();
  spec_.set_has_replicas(!tenant_->replica_agents().empty());
  spec_.set_retention_seconds(tenant_->retention_seconds());
  spec_.clear_shards();
  for (proto::ShardRoute& route : make_shard_routes(*context_.node.catalog, *tenant_)) {
    *spec_.add_shards() = std::move(route);
  }
  update_clock_offset();
  queue_hosts_file();
  std::string spec = encode_stored_message(spec_);
  std::string configuration = catalog::render_configuration(make_compute_parameters(*tenant_, local_));
  // A postmaster that has read its configuration can be told of a new one only once it is ready.
  if (is_running_ && !is_ready_) configuration = written_configuration_;
  if (spec == written_spec_ && configuration == written_configuration_) return;
  if (configuration != written_configuration_) ++configuration_version_;
  file_writer_->queue_files({{kSpecFile, spec},
                             {"postgresql.conf", fmt::format("{}baton.configuration_version = {}\n",
                                                             configuration, configuration_version_)}});
  written_spec_ = std::move(spec);
  written_configuration_ = std::move(configuration);
}

bool Compute::update_clock_offset() {
  const std::optional<ClockOffset> offset = find_cluster_clock_offset();
  if (is_replica() || spec_.is_placeholder() || !offset ||
      !offset->differs_from({.min_us = spec_.min_clock_offset_us(),
                             .max_us = spec_.max_clock_offset_us(),
                             .local_us = spec_.local_clock_offset_us()}))
    return false;
  spec_.set_min_clock_offset_us(offset->min_us);
  spec_.set_max_clock_offset_us(offset->max_us);
  spec_.set_local_clock_offset_us(offset->local_us);
  return true;
}

void Compute::queue_hosts_file() {
  std::set<std::string> hosts;
  const auto add_hosts = [&](const auto& nodes) {
    for (const proto::NodeAddress& node : nodes) {
      const auto address = parse_address(node.address());
      if (address.ok() && !is_ip_address(address->host)) hosts.insert(address->host);
    }
  };
  add_hosts(spec_.keepers().members());
  add_hosts(spec_.keepers().new_members());
  add_hosts(spec_.keepers().learners());
  for (const proto::ShardRoute& route : spec_.shards()) add_hosts(route.pageservers());
  std::string content = render_hosts_file(hosts, kMaxHostLookupAge);
  if (content == written_hosts_) return;
  file_writer_->queue_files({{"baton.hosts", content}});
  written_hosts_ = std::move(content);
}

Task<> Compute::refresh_hosts_file(std::weak_ptr<Compute> weak_self) {
  // The first intervals are short, because the start can depend on a lookup that is still running.
  for (Duration interval = 10ms;; interval = std::min(2 * interval, kHostsRefreshInterval)) {
    co_await sleep_for(interval);
    const auto self = weak_self.lock();
    if (!self || !self->end_cause_.ok()) co_return;
    self->queue_hosts_file();
    if (self->update_clock_offset()) self->update_tenant(self->tenant_);
  }
}

bool Compute::is_postmaster_ready() const {
  std::ifstream file(directory_ / "postmaster.pid");
  std::string line;
  for (int line_number = 0; line_number < kPidFileStatusLine; ++line_number) {
    if (!std::getline(file, line)) return false;
  }
  return line.starts_with("ready");
}

}  // namespace baton::agent
