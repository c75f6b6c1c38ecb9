#include "controller/operation/executor.h"

#include <google/protobuf/util/message_differencer.h>

#include "catalog/records.h"
#include "catalog/token_key.h"
#include "controller/operation/audit_entry.h"

namespace baton::controller {
namespace {

using proto::Operation;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kEtcdTimeout = 5s;
/// An operation that is not stuck usually ends before it is preempted.
constexpr Duration kPreemptionDelay = 5s;
constexpr Duration kSubmissionTimeout = 60s;
/// After a longer effect, the placement may have changed, or another executor may have taken over.
constexpr Duration kMaxRecordAge = 1s;
/// How long a primary stays stopped for a commit step whose outcome is unknown.
constexpr Duration kMaxStopExtension = 60s;

/// Returns what a client or a repeated request needs of `operation`. Its size does not depend on the
/// request's.
Operation summarize_operation(Operation operation) {
  operation.clear_previous_record();
  operation.clear_changes();
  if (operation.has_creation()) operation.mutable_creation()->clear_options();
  if (operation.has_update()) operation.mutable_update()->clear_options();
  return operation;
}

std::string get_token_key(const Operation& operation) {
  return catalog::kTokenPrefix + operation.actor().name();
}

}  // namespace

Task<StatusOr<Operation>> OperationExecutor::submit_operation(Operation operation) {
  if (operation.id() == 0) operation.set_id(environment_.generate_id());
  const Attempt attempt = begin_attempt(operation);
  const int64_t start_time_us = environment_.get_time_us();
  operation.set_updated_at_us(start_time_us);
  bool stores_refusal = !operation.request_hash().empty();
  for (int64_t reply_time_us = start_time_us;; co_await environment_.wait_for_notification(kPollInterval)) {
    StatusOr<Operation> stored = co_await attempt_submission(
        operation, get_elapsed_time(start_time_us) >= kPreemptionDelay, &stores_refusal);
    if (stored.ok() && stored->is_refused()) co_return get_error(*stored);
    if (stored.ok() && stored->executor_id() == *attempt)
      spawn(co_await asio::this_coro::executor, run_attempt(operation.tenant_name(), attempt));
    if (absl::IsAborted(stored.status())) {
      if (operation.is_internal() || get_elapsed_time(start_time_us) >= kSubmissionTimeout) {
        if (!stores_refusal) co_return stored;
        if (operation.error_code() == 0) set_error(stored.status(), operation);
      }
      reply_time_us = environment_.get_time_us();
    } else if (!is_retryable(stored.status()) || get_elapsed_time(reply_time_us) >= kEtcdTimeout) {
      co_return stored;
    }
  }
}

Task<StatusOr<Operation>> OperationExecutor::wait_for_operation(uint64_t id, Duration timeout) {
  const int64_t start_time_us = environment_.get_time_us();
  for (int64_t reply_time_us = start_time_us;;) {
    const auto stored = co_await read_record<Operation>(get_operation_key(id));
    if (!stored.ok() && (!is_retryable(stored.status()) || get_elapsed_time(reply_time_us) >= kEtcdTimeout))
      co_return add_context(stored.status(), fmt::format("the outcome of operation {:016x} is unknown", id));
    if (stored.ok()) {
      if (!*stored) co_return make_error(StatusCode::kNotFound, "operation {:016x} does not exist", id);
      if ((*stored)->step() == Operation::DONE || get_elapsed_time(start_time_us) >= timeout)
        co_return **stored;
    }
    do {
      co_await environment_.wait_for_notification(kPollInterval);
    } while (stored.ok() && is_running((*stored)->executor_id()) &&
             get_elapsed_time(start_time_us) < timeout);
    if (stored.ok()) reply_time_us = environment_.get_time_us();
  }
}

Task<Status> OperationExecutor::resume_operations(bool includes_others) {
  resumed_at_us_ = get_resumption_time_us();
  active_at_us_ = environment_.get_time_us();
  CO_ASSIGN_OR_RETURN(const catalog::KeyRange range,
                      co_await environment_.read_prefix(kRunningOperationPrefix));
  const auto resume_operation = [&](catalog::KeyValue entry) -> Task<Status> {
    VersionedRecords records;
    records.revisions[entry.key] = entry.revision;
    CO_RETURN_IF_ERROR(add_context(decode_stored_message(entry.value, records.operation), entry.key));
    if (!includes_others && records.operation.controller_id() != controller_id_) co_return OkStatus();
    if (!co_await is_abandoned(records.operation)) co_return OkStatus();
    co_return co_await take_over_operation(records, "");
  };
  std::vector<Task<Status>> resumptions;
  std::ranges::transform(range.entries, std::back_inserter(resumptions), std::cref(resume_operation));
  for (const Status& status : co_await await_all(std::move(resumptions))) CO_RETURN_IF_ERROR(status);
  co_return OkStatus();
}

OperationExecutor::Attempt OperationExecutor::begin_attempt(Operation& operation) {
  operation.set_controller_id(controller_id_);
  operation.set_executor_id(environment_.generate_id());
  const auto position = executor_ids_.insert(operation.executor_id()).first;
  return {&*position, [this, position](const uint64_t*) { executor_ids_.erase(position); }};
}

template <class Record>
Task<StatusOr<std::optional<Record>>> OperationExecutor::read_record(std::string key,
                                                                     VersionedRecords* records) {
  CO_ASSIGN_OR_RETURN(const auto entry, co_await environment_.read_key(key));
  if (records != nullptr) records->revisions[key] = entry ? entry->revision : 0;
  std::optional<Record> record;
  if (entry) CO_RETURN_IF_ERROR(add_context(decode_stored_message(entry->value, record.emplace()), key));
  co_return record;
}

Task<StatusOr<OperationExecutor::VersionedRecords>> OperationExecutor::read_records(std::string name) {
  // The operation is read first, so its revision also covers the later reads.
  VersionedRecords records;
  CO_ASSIGN_OR_RETURN(const auto operation,
                      co_await read_record<Operation>(kRunningOperationPrefix + name, &records));
  records.operation = operation.value_or(Operation());
  CO_ASSIGN_OR_RETURN(records.tenant,
                      co_await read_record<proto::TenantRecord>(catalog::get_tenant_key(name), &records));
  if (!records.operation.is_committed()) records.token_status = co_await check_token(records.operation);
  if (!absl::IsUnauthenticated(records.token_status)) CO_RETURN_IF_ERROR(records.token_status);
  if (!needs_deletions(records)) co_return records;
  CO_ASSIGN_OR_RETURN(const catalog::KeyRange range,
                      co_await environment_.read_prefix(catalog::kDeletionPrefix));
  for (const catalog::KeyValue& entry : range.entries) {
    proto::Deletion deletion;
    CO_RETURN_IF_ERROR(add_context(decode_stored_message(entry.value, deletion), entry.key));
    if (deletion.tenant().name() != name) continue;
    records.deletions.push_back(std::move(deletion));
    records.revisions[entry.key] = entry.revision;
  }
  co_return records;
}

Task<Status> OperationExecutor::store_transition(const VersionedRecords& records, Transition transition) {
  std::vector<catalog::ConditionalWrite> writes;
  const auto add_write = [&](const std::string& key, const google::protobuf::Message* record) {
    catalog::ConditionalWrite& write = writes.emplace_back(catalog::ConditionalWrite{.key = key});
    if (record != nullptr) write.value = encode_stored_message(*record);
    if (records.revisions.contains(key)) write.expected_revision = records.revisions.at(key);
  };
  Operation& operation = transition.operation;
  const auto& tenant = transition.tenant;
  if (tenant && records.tenant ? !google::protobuf::util::MessageDifferencer::Equals(*tenant, *records.tenant)
                               : tenant || records.tenant) {
    add_write(catalog::get_tenant_key(operation.tenant_name()), tenant ? &*tenant : nullptr);
    record_changes(records.tenant, tenant, operation);
  }
  for (const proto::Deletion& deletion : transition.deletions)
    add_write(catalog::get_deletion_key(deletion.tenant()), &deletion);
  const bool is_done = operation.step() == Operation::DONE;
  add_write(kRunningOperationPrefix + operation.tenant_name(), is_done ? nullptr : &operation);
  const Operation summary = summarize_operation(operation);
  if (!operation.is_internal()) add_write(get_operation_key(operation.id()), &summary);
  if (is_done && (!operation.is_internal() || !operation.changes().empty())) {
    proto::AuditEntry entry = make_audit_entry(operation, records.tenant);
    entry.set_time_us(environment_.read_clocks().cluster_us);
    add_write(get_audit_key(entry), &entry);
  }
  std::vector<catalog::RevisionCondition> conditions;
  if (operation.token_revision() != 0 && operation.is_committed() && !records.operation.is_committed())
    conditions.push_back({get_token_key(operation), operation.token_revision()});
  return environment_.commit_writes(std::move(writes), std::move(conditions));
}

Task<Status> OperationExecutor::check_token(Operation operation) {
  if (operation.token_revision() == 0) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const auto entry, co_await environment_.read_key(get_token_key(operation)));
  const int64_t expires_at_us = operation.token_expires_at_us();
  if (entry && entry->revision == operation.token_revision() &&
      (expires_at_us == 0 || expires_at_us > environment_.read_clocks().cluster_us))
    co_return OkStatus();
  co_return make_error(StatusCode::kUnauthenticated,
                       "token {:?} was revoked or has expired during the request", operation.actor().name());
}

Task<StatusOr<Operation>> OperationExecutor::refuse_operation(Operation operation, Status cause) {
  operation = summarize_operation(std::move(operation));
  set_error(cause, operation);
  operation.set_is_refused(true);
  operation.set_step(Operation::DONE);
  const std::vector<catalog::ConditionalWrite> writes = {{.key = get_operation_key(operation.id()),
                                                          .value = encode_stored_message(operation),
                                                          .expected_revision = 0}};
  CO_RETURN_IF_ERROR(co_await environment_.commit_writes(writes, {}));
  co_return operation;
}

Task<bool> OperationExecutor::is_abandoned(Operation operation) {
  if (operation.controller_id() == controller_id_) co_return !is_running(operation.executor_id());
  co_return !co_await environment_.is_executor_running(operation);
}

Task<Status> OperationExecutor::take_over_operation(VersionedRecords records, std::string abort_reason) {
  Transition transition{prepare_takeover(records.operation, environment_.get_time_us()), records.tenant};
  if (!abort_reason.empty()) transition.operation.set_abort_reason(abort_reason);
  const Attempt attempt = begin_attempt(transition.operation);
  CO_RETURN_IF_ERROR(co_await store_transition(records, transition));
  spawn(co_await asio::this_coro::executor, run_attempt(records.operation.tenant_name(), attempt));
  co_return OkStatus();
}

Task<StatusOr<Operation>> OperationExecutor::attempt_submission(Operation operation, bool may_preempt,
                                                                bool* stores_refusal) {
  CO_ASSIGN_OR_RETURN(VersionedRecords records, co_await read_records(operation.tenant_name()));
  CO_ASSIGN_OR_RETURN(const auto stored,
                      co_await read_record<Operation>(get_operation_key(operation.id()), &records));
  if (stored && stored->request_hash() != operation.request_hash())
    co_return absl::InvalidArgumentError("the idempotency key belongs to another request");
  if (stored) co_return *stored;
  CO_RETURN_IF_ERROR(co_await check_token(operation));
  const Operation& running = records.operation;
  const bool is_name_free = running.id() == 0;
  Status refusal = get_error(operation);
  if (is_name_free || (operation.has_creation() && !running.has_deletion()))
    refusal.Update(check_request(operation, records.tenant));
  if (!refusal.ok() && !*stores_refusal) co_return refusal;
  if (!refusal.ok()) co_return co_await refuse_operation(operation, refusal);
  if (is_name_free) {
    operation.set_accepted_at_us(environment_.get_time_us());
    const Transition transition{operation, records.tenant};
    const Status status = co_await store_transition(records, transition);
    // Unless it is Aborted, the write can still reach etcd. Only a stored refusal makes its condition fail.
    if (!absl::IsAborted(status) && !operation.is_internal()) *stores_refusal = true;
    CO_RETURN_IF_ERROR(status);
    co_return operation;
  }
  if (may_preempt && preempts_operation(operation, records)) {
    CO_RETURN_IF_ERROR(co_await take_over_operation(
        records,
        fmt::format("another request, `tenant {}`, has ended the operation", get_kind_name(operation))));
  } else if (!operation.is_internal() && running.takeover_count() == 0 && co_await is_abandoned(running)) {
    // Further takeovers are the leader's, which may only be unreachable from here.
    CO_RETURN_IF_ERROR(co_await take_over_operation(records, ""));
  }
  co_return make_error(StatusCode::kAborted,
                       "operation {:016x}, `tenant {}`, is still running on tenant {:?}", running.id(),
                       get_kind_name(running), running.tenant_name());
}

Task<> OperationExecutor::run_attempt(std::string name, Attempt attempt) {
  Observations observations;
  // etcd would reject the same transaction again.
  std::string rejection;
  bool is_write_unresolved = false;
  // After kEtcdTimeout without etcd, the attempt ends, so that another controller can take over.
  for (int64_t progress_time_us = environment_.get_time_us();
       get_elapsed_time(progress_time_us) < kEtcdTimeout;) {
    StatusOr<VersionedRecords> records = co_await read_records(name);
    Status status = records.status();
    while (status.ok() && records->operation.executor_id() == *attempt) {
      observations.time_us = environment_.get_time_us();
      observations.clocks = environment_.read_clocks();
      observations.resumed_at_us = get_resumption_time_us();
      if (!rejection.empty()) records->operation.set_abort_reason(rejection);
      if (observations.has_stop_expired && observations.has_stop_expired())
        observations.results.erase(Effect::kSaveUnloggedRelations);
      Action action = get_next_action(*records, observations);
      if (auto* transition = std::get_if<Transition>(&action)) {
        status = co_await store_transition(*records, std::move(*transition));
        if (absl::IsInvalidArgument(status)) rejection = std::string(status.message());
        is_write_unresolved = is_retryable(status);
        break;
      }
      const Effect effect = std::get<Effect>(action);
      const Status result = co_await environment_.run_effect(effect, &*records, &observations);
      observations.results[effect] = result;
      if (get_elapsed_time(observations.time_us) >= kMaxRecordAge)
        records = (co_await read_records(name)).value_or(*records);
      progress_time_us = environment_.get_time_us();
    }
    if (records.ok() && records->operation.executor_id() != *attempt) break;
    if (status.ok() || absl::IsAborted(status)) {
      progress_time_us = environment_.get_time_us();
    } else {
      co_await environment_.wait_for_notification(kPollInterval);
    }
  }
  const uint64_t executor_id = *attempt;
  attempt.reset();
  environment_.notify_waiters();
  // Until a takeover, etcd can still apply a write that has timed out.
  for (const int64_t end_time_us = environment_.get_time_us();
       is_write_unresolved && observations.has_stop_expired &&
       get_elapsed_time(end_time_us) < kMaxStopExtension;
       co_await environment_.wait_for_notification(kPollInterval)) {
    const StatusOr<VersionedRecords> records = co_await read_records(name);
    is_write_unresolved = !records.ok() || records->operation.executor_id() == executor_id;
  }
}

Duration OperationExecutor::get_elapsed_time(int64_t start_time_us) {
  return std::chrono::microseconds(environment_.get_time_us() - start_time_us);
}

int64_t OperationExecutor::get_resumption_time_us() {
  const int64_t time_us = environment_.get_time_us();
  // After the clock was set back, a resumption in its future would cancel every operation.
  return get_elapsed_time(active_at_us_) > kMaxInterruption ? time_us : std::min(resumed_at_us_, time_us);
}

}  // namespace baton::controller
