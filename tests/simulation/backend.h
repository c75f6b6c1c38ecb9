#pragma once

#include "proxy/session/client_session.h"
#include "simulation/compute.h"

namespace baton::simulation {

/// One session's backend, which makes its commits visible before they are flushed. It takes simple queries:
///
///   read N, set N   No WAL. `set` changes the session's setting to N.
///   write N         Commits write N and changes the setting to N.
///   call N          Commits write N + 1, and later does the same as `write N`.
///   effect N        Has an effect outside the database, and then does the same as `write N`.
///   BEGIN, stage N, COMMIT, ROLLBACK   A transaction block that does the same as `write N` if it commits.
///
/// A result's command tag is "OK <previous setting> <last visible write> <count of visible writes> <term>".
class Backend : public std::enable_shared_from_this<Backend> {
 public:
  struct Reply {
    std::string bytes;
    Lsn dependency_lsn;
    uint64_t consumed_input_bytes = 0;
    std::optional<proxy::StateChange> state_change;
  };

  Backend(Compute& compute, uint64_t session_key, std::function<void(Reply)> send_reply)
      : compute_(compute),
        world_(compute.get_world()),
        session_key_(session_key),
        send_reply_(std::move(send_reply)) {}

  /// These run in the compute's process.
  void open(uint64_t request_number, const proxy::PortableState::Entries& state);
  void handle_data(std::string_view bytes);

 private:
  void execute_next_query();
  void execute_query(std::string_view query);
  void finish_outside_effect(uint64_t id, Lsn record_lsn);
  /// Appends a record whose request has work left, and returns its end.
  Lsn log_partial_record(uint64_t write_id);
  void commit_write(uint64_t write_id);
  void finish_read();
  void finish_request(const std::string& messages, Lsn dependency_lsn = {});
  [[nodiscard]] Term get_term() const { return compute_.get_proposer().get_term(); }

  Compute& compute_;
  World& world_;
  uint64_t session_key_;
  std::function<void(Reply)> send_reply_;
  uint64_t request_number_ = 0;
  std::string input_;
  uint64_t consumed_input_bytes_ = 0;
  bool is_executing_ = false;
  char transaction_status_ = 'I';
  uint64_t staged_write_id_ = 0;
  std::string setting_ = "0";
  std::string reported_setting_;
};

}  // namespace baton::simulation
