#include "simulation/client.h"

#include <array>
#include <sstream>

#include "proxy/pg_protocol.h"

namespace baton::simulation {
namespace {

constexpr std::array kAutocommitCommands = {"read",  "read", "write", "write",
                                            "write", "set",  "call",  "effect"};

}  // namespace

std::string Client::take_requests() {
  if (!requests_.empty()) return {};
  if (transaction_status_ == 'E') return add_request("ROLLBACK", 0);
  if (transaction_status_ == 'T' && staged_write_id_ != 0) return add_request("COMMIT", staged_write_id_);
  if (transaction_status_ == 'T')
    return add_request("stage", staged_write_id_ = world_.database.allocate_id());
  staged_write_id_ = 0;
  if (world_.pick_event(6)) return add_request("BEGIN", 0);
  std::string bytes;
  do {
    bytes += add_request(kAutocommitCommands[world_.pick_index(kAutocommitCommands.size())],
                         world_.database.allocate_id());
    // Reserves the second write of a call.
    world_.database.allocate_id();
  } while (world_.pick_event(3));
  return bytes;
}

std::string Client::add_request(std::string_view command, uint64_t id) {
  requests_.push_back(
      {std::string(command), id, world_.database.get_shown_write_count(), world_.checker.get_commit_term()});
  return proxy::encode_message(proxy::frontend::kQuery, fmt::format("{} {}", command, id) + '\0');
}

void Client::handle_replies(std::string_view bytes) {
  while (!bytes.empty()) {
    const char type = bytes[0];
    const size_t size_bytes = 1 + proxy::load_uint32(&bytes[1]);
    const std::string_view body = bytes.substr(0, size_bytes).substr(proxy::kMessageHeaderBytes);
    bytes.remove_prefix(size_bytes);
    if (type == proxy::backend::kError) {
      handle_error(proxy::find_error_field(body, proxy::error_field::kSqlState));
    } else if (requests_.empty()) {
      world_.checker.report_violation(
          fmt::format("a client got a message of type {} without a request", type));
    } else if (type == proxy::backend::kCommandComplete) {
      handle_result(requests_.front(), body);
    } else if (type == proxy::backend::kReadyForQuery) {
      transaction_status_ = body[0];
      requests_.pop_front();
    }
  }
}

void Client::handle_result(const Request& request, std::string_view tag) {
  world_.record_event("client_result", request.id);
  if (request.command == "set") setting_ = request.id;
  if (request.command == "set" || request.id == 0) return;
  std::string prefix;
  uint64_t setting = 0;
  uint64_t last_write_id = 0;
  uint64_t write_count = 0;
  Term term;
  std::istringstream(std::string(tag)) >> prefix >> setting >> last_write_id >> write_count >> term.value;
  const bool is_write = request.command != "read" && request.command != "stage";
  Checker& checker = world_.checker;
  if (is_write && last_write_id != request.id)
    checker.report_violation(fmt::format("P1: write {} was acknowledged, but not executed", request.id));
  if (setting != setting_)
    checker.report_violation(
        fmt::format("request {} ran with the setting {} instead of {}", request.id, setting, setting_));
  if (write_count < request.min_write_count)
    checker.report_violation(
        fmt::format("P3: request {} saw {} of {} writes", request.id, write_count, request.min_write_count));
  checker.check_read(term, request.min_term);
  world_.database.record_shown_write(last_write_id, write_count);
  if (is_write) setting_ = request.id;
}

void Client::handle_error(std::string_view sqlstate) {
  if (sqlstate == proxy::sqlstate::kOutcomeUnknown) return world_.record_event("client_unknown_outcome");
  const bool is_fatal = sqlstate != proxy::sqlstate::kSerializationFailure;
  if (is_fatal && !sqlstate.starts_with("57P"))
    world_.checker.report_violation(fmt::format("a client got the unexpected SQLSTATE {}", sqlstate));
  world_.record_event(is_fatal ? "client_disconnect" : "client_rollback");
  for (const Request& request : requests_) {
    world_.database.record_refused_write(request.id);
    if (request.command == "call") world_.database.record_refused_write(request.id + 1);
    if (!is_fatal) break;
  }
}

}  // namespace baton::simulation
