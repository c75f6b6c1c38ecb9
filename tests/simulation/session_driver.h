#pragma once

#include "simulation/backend.h"
#include "simulation/client.h"

namespace baton::simulation {

/// Connects a Client to Backends through a production ClientSession, in a proxy's process. When the session
/// closes, it starts another one.
class SessionDriver : private proxy::ClientSession::Output {
 public:
  /// `poll` runs after each event of this session, and calls `advance` and TermCheck::poll. With
  /// `waits_for_swaps`, the client sends requests only when a new term has committed WAL.
  SessionDriver(Process& proxy, consensus::TermCheck& term_check, bool waits_for_swaps,
                std::function<void()> poll);

  [[nodiscard]] bool needs_compute() const { return session_->needs_compute(); }
  /// Does nothing if the session has learned that the term of `primary` has ended.
  void attach(Compute& compute, consensus::TermCheck::Primary& primary);
  /// Does nothing unless the session is attached to `primary`.
  void handle_compute_loss(const consensus::TermCheck::Primary& primary);
  /// Passes the replies that can be released to the client.
  void advance();

 private:
  void send_open(uint64_t next_request_number, const proxy::PortableState::Entries& state) override;
  void send_data(std::string_view bytes) override;
  void send_cancel(uint64_t /*request_number*/) override {}
  void send_credit(size_t /*size_bytes*/) override {}
  void send_close() override {}
  void report_error(std::string_view /*sqlstate*/) override {}

  void start_session();
  void run_client();
  /// Delivers in order. `arrival_time` is that of the previous message.
  void transmit(Process& sender, Process& receiver, TimePoint& arrival_time, std::function<void()> action);
  void handle_reply(uint64_t session_key, const Backend::Reply& reply, Lsn flush_lsn);
  void resolve_requests(Term term);
  void finish_resolution(Term term, Lsn end_lsn);

  World& world_;
  Process& proxy_;
  consensus::TermCheck& term_check_;
  bool waits_for_swaps_;
  Term idle_term_;
  std::function<void()> poll_;
  std::optional<Client> client_;
  std::optional<proxy::ClientSession> session_;
  Term ended_term_;
  Compute* compute_ = nullptr;
  consensus::TermCheck::Primary* primary_ = nullptr;
  std::shared_ptr<Backend> backend_;
  TimePoint request_arrival_time_;
};

}  // namespace baton::simulation
