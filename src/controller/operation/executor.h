#pragma once

#include <set>

#include "catalog/etcd_client.h"
#include "controller/operation/state_machine.h"
#include "runtime/async.h"

namespace baton::controller {

/// By tenant name: the operation that has not ended.
inline constexpr const char* kRunningOperationPrefix = "/baton/operations/running/";
/// By id: each operation that a client may ask for.
inline constexpr const char* kOperationPrefix = "/baton/operations/all/";

inline std::string get_operation_key(uint64_t id) { return fmt::format("{}{:016x}", kOperationPrefix, id); }

/// All I/O of an OperationExecutor. The simulation replaces it.
class OperationEnvironment {
 public:
  virtual ~OperationEnvironment() = default;

  virtual int64_t get_time_us() = 0;
  virtual ClockReadings read_clocks() = 0;
  virtual uint64_t generate_id() = 0;
  /// Returns after `timeout`, or earlier after notify_waiters.
  virtual Task<> wait_for_notification(Duration timeout) = 0;
  virtual void notify_waiters() = 0;

  /// As in catalog::EtcdClient.
  virtual Task<StatusOr<std::optional<catalog::KeyValue>>> read_key(std::string key) = 0;
  virtual Task<StatusOr<catalog::KeyRange>> read_prefix(std::string prefix) = 0;
  virtual Task<Status> commit_writes(std::vector<catalog::ConditionalWrite> writes,
                                     std::vector<catalog::RevisionCondition> conditions) = 0;

  /// Asks the controller of `operation`. A wrong answer only delays or restarts the operation.
  virtual Task<bool> is_executor_running(proto::Operation operation) = 0;
  virtual Task<Status> run_effect(Effect effect, const Records* records, Observations* observations) = 0;
};

/// Stores operations and carries out the actions of get_next_action. Belongs to one event loop, and must
/// outlive it.
class OperationExecutor {
 public:
  OperationExecutor(OperationEnvironment& environment, std::string controller_id)
      : environment_(environment), controller_id_(std::move(controller_id)) {}

  /// Waits until the tenant has no other operation, stores `operation` and starts it. If one with its id is
  /// stored already, returns that one. An `operation` that has an error is refused with it. The refusal of
  /// one with a request_hash is stored, and so applies to its repetitions. So is a refusal that follows an
  /// acceptance with an unknown outcome.
  Task<StatusOr<proto::Operation>> submit_operation(proto::Operation operation);
  /// Returns the stored operation once it is DONE, or after `timeout`.
  Task<StatusOr<proto::Operation>> wait_for_operation(uint64_t id, Duration timeout);
  /// Takes over the operations without a running executor: this controller's, or with `includes_others` all.
  /// The time between two calls counts as an interruption of this controller.
  Task<Status> resume_operations(bool includes_others);

  [[nodiscard]] bool is_running(uint64_t executor_id) const { return executor_ids_.contains(executor_id); }

 private:
  struct VersionedRecords : Records {
    /// By key.
    std::map<std::string, int64_t> revisions;
  };
  /// Keeps its id in executor_ids_.
  using Attempt = std::shared_ptr<const uint64_t>;

  Attempt begin_attempt(proto::Operation& operation);
  template <class Record>
  Task<StatusOr<std::optional<Record>>> read_record(std::string key, VersionedRecords* records = nullptr);
  /// The operation's id is 0 if the name has none.
  Task<StatusOr<VersionedRecords>> read_records(std::string name);
  Task<Status> store_transition(const VersionedRecords& records, Transition transition);
  Task<Status> check_token(proto::Operation operation);
  Task<StatusOr<proto::Operation>> refuse_operation(proto::Operation operation, Status cause);
  Task<bool> is_abandoned(proto::Operation operation);
  Task<Status> take_over_operation(VersionedRecords records, std::string abort_reason);
  /// Returns Aborted if it should be called again.
  Task<StatusOr<proto::Operation>> attempt_submission(proto::Operation operation, bool may_preempt,
                                                      bool* stores_refusal);
  Task<> run_attempt(std::string name, Attempt attempt);
  Duration get_elapsed_time(int64_t start_time_us);
  /// See Observations::resumed_at_us.
  int64_t get_resumption_time_us();

  OperationEnvironment& environment_;
  std::string controller_id_;
  std::set<uint64_t> executor_ids_;
  /// The latest call of resume_operations.
  int64_t active_at_us_ = 0;
  int64_t resumed_at_us_ = 0;
};

}  // namespace baton::controller
