#pragma once

#include <deque>

#include "simulation/world.h"

namespace baton::simulation {

/// An application on one connection. It sends the queries of backend.h, never repeats one, and checks each
/// reply.
class Client {
 public:
  explicit Client(World& world) : world_(world) {}

  /// Returns the next query or a pipeline of queries, or nothing while replies are outstanding.
  std::string take_requests();
  /// `bytes` are whole messages.
  void handle_replies(std::string_view bytes);

 private:
  struct Request {
    std::string command;
    uint64_t id = 0;
    /// The writes that any client had been shown when the request was sent.
    uint64_t min_write_count = 0;
    /// The latest term that had committed WAL by then.
    Term min_term;
  };

  std::string add_request(std::string_view command, uint64_t id);
  void handle_result(const Request& request, std::string_view tag);
  void handle_error(std::string_view sqlstate);

  World& world_;
  /// The first request is the start of the session.
  std::deque<Request> requests_ = {{.command = "connect"}};
  char transaction_status_ = 'I';
  uint64_t staged_write_id_ = 0;
  uint64_t setting_ = 0;
};

}  // namespace baton::simulation
