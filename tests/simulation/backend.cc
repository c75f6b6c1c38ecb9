#include "simulation/backend.h"

#include <sstream>

#include "common/lost_transaction.h"
#include "wal/request_record.h"

namespace baton::simulation {
namespace {

constexpr char kSettingKey[] = "setting";
constexpr uint64_t kRecordBytes = 64;

std::string encode_tag(const std::string& tag) {
  return proxy::encode_message(proxy::backend::kCommandComplete, tag + '\0');
}

}  // namespace

void Backend::open(uint64_t request_number, const proxy::PortableState::Entries& state) {
  if (state.contains(kSettingKey)) setting_ = state.at(kSettingKey);
  finish_request("");
  request_number_ = request_number;
}

void Backend::handle_data(std::string_view bytes) {
  input_ += bytes;
  execute_next_query();
}

void Backend::execute_next_query() {
  if (input_.empty() || std::exchange(is_executing_, true)) return;
  const size_t size_bytes = 1 + proxy::load_uint32(&input_[1]);
  const std::string query = &input_[proxy::kMessageHeaderBytes];
  input_.erase(0, size_bytes);
  consumed_input_bytes_ += size_bytes;
  compute_.schedule(world_.pick_duration(10us, 20ms),
                    [self = shared_from_this(), query] { self->execute_query(query); });
}

void Backend::execute_query(std::string_view query) {
  std::string command;
  uint64_t id = 0;
  std::istringstream(std::string(query)) >> command >> id;
  const bool is_setup_query =
      query == kLostTransactionQuery || query == kReportedLossQuery || query == kFailedTransactionQuery;
  if (is_setup_query || (transaction_status_ == 'E' && command != "ROLLBACK")) {
    transaction_status_ = command == "COMMIT" ? 'I' : 'E';
    finish_request(
        proxy::encode_error("ERROR", is_setup_query ? "40001" : "25P02", "the transaction has failed"));
  } else if (command == "BEGIN" || command == "ROLLBACK") {
    transaction_status_ = command == "BEGIN" ? 'T' : 'I';
    finish_request(encode_tag(command));
  } else if (command == "COMMIT") {
    if (std::exchange(transaction_status_, 'I') != 'T') return finish_request(encode_tag(command));
    commit_write(staged_write_id_);
  } else if (command == "write") {
    commit_write(id);
  } else if (command == "call") {
    log_partial_record(id + 1);
    compute_.schedule(world_.pick_duration(100us, 100ms),
                      [self = shared_from_this(), id] { self->commit_write(id); });
  } else if (command == "effect") {
    finish_outside_effect(id, log_partial_record(0));
  } else if (command == "set") {
    setting_ = std::to_string(id);
    finish_request(encode_tag("SET"));
  } else {
    staged_write_id_ = id;
    finish_read();
  }
}

void Backend::finish_outside_effect(uint64_t id, Lsn record_lsn) {
  if (compute_.get_proposer().get_commit_lsn() < record_lsn) {
    return compute_.schedule(
        20ms, [self = shared_from_this(), id, record_lsn] { self->finish_outside_effect(id, record_lsn); });
  }
  world_.database.record_outside_effect(id);
  commit_write(id);
}

Lsn Backend::log_partial_record(uint64_t write_id) {
  std::string record;
  wal::append_request_record({session_key_, request_number_}, record);
  const Lsn end_lsn = compute_.append_wal(kRecordBytes);
  world_.database.add_record({get_term(), end_lsn, write_id, record});
  return end_lsn;
}

void Backend::commit_write(uint64_t write_id) {
  const size_t write_count = world_.database.get_visible_writes(get_term()).size() + 1;
  const std::string reply =
      encode_tag(fmt::format("OK {} {} {} {}", setting_, write_id, write_count, get_term()));
  setting_ = std::to_string(write_id);
  std::string changes;
  wal::append_state_change(kSettingKey, setting_, changes);
  const bool is_reply_logged = !world_.pick_event(8);
  std::string record;
  wal::append_request_record(
      {session_key_, request_number_, is_reply_logged ? std::optional<std::string_view>(reply) : std::nullopt,
       changes},
      record);
  const Lsn end_lsn = compute_.append_wal(kRecordBytes);
  world_.database.add_record({get_term(), end_lsn, write_id, record});
  // The commit can outlive a reply that is still in the compute.
  compute_.schedule(world_.pick_duration(1us, 50ms),
                    [self = shared_from_this(), reply, end_lsn] { self->finish_request(reply, end_lsn); });
}

void Backend::finish_read() {
  const std::vector<Database::Record>& writes = world_.database.get_visible_writes(get_term());
  const Database::Record last_write = writes.empty() ? Database::Record() : writes.back();
  finish_request(
      encode_tag(fmt::format("OK {} {} {} {}", setting_, last_write.write_id, writes.size(), get_term())),
      last_write.end_lsn);
}

void Backend::finish_request(const std::string& messages, Lsn dependency_lsn) {
  Reply reply{
      .bytes = messages + proxy::encode_message(proxy::backend::kReadyForQuery, {&transaction_status_, 1}),
      .dependency_lsn = dependency_lsn > compute_.get_proposer().get_commit_lsn() ? dependency_lsn : Lsn(),
      .consumed_input_bytes = consumed_input_bytes_};
  if (std::exchange(reported_setting_, setting_) != setting_) reply.state_change = {kSettingKey, setting_};
  send_reply_(std::move(reply));
  ++request_number_;
  is_executing_ = false;
  execute_next_query();
}

}  // namespace baton::simulation
