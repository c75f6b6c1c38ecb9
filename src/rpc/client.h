#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "rpc/connection.h"

namespace baton::rpc {

/// Calls other nodes over one connection per address, opened on demand. It belongs to one event loop
/// and must outlive its calls. It never retries. A timeout during which the peer sent nothing closes
/// the connection, so that the next call starts afresh.
class Client {
 public:
  Client(Executor executor, Credential credential)
      : executor_(std::move(executor)), credential_(std::move(credential)) {}
  Client(const Client&) = delete;
  ~Client();

  /// `timeout` includes connecting.
  template <class Reply, class Request>
  Task<StatusOr<Response<Reply>>> call_with_payload(std::string address, Request request, Duration timeout) {
    const TimePoint deadline = Clock::now() + timeout;
    CO_ASSIGN_OR_RETURN(const ConnectionPtr connection, co_await get_connection(std::move(address), timeout));
    const uint64_t frame_count = connection->get_received_frame_count();
    auto response =
        co_await connection->call_with_payload<Reply>(std::move(request), deadline - Clock::now());
    if (absl::IsDeadlineExceeded(response.status()) &&
        connection->get_received_frame_count() == frame_count) {
      connection->close(response.status());
    }
    co_return response;
  }
  template <class Reply, class Request>
  Task<StatusOr<Reply>> call(std::string address, Request request, Duration timeout) {
    CO_ASSIGN_OR_RETURN(auto response,
                        co_await call_with_payload<Reply>(std::move(address), std::move(request), timeout));
    co_return std::move(response.message);
  }

  /// Returns the open connection to `address`; concurrent callers share one attempt.
  Task<StatusOr<ConnectionPtr>> get_connection(std::string address, Duration timeout);
  /// Returns the open connection to `address`, or null. It starts no attempt.
  [[nodiscard]] Connection* find_connection(const std::string& address) const;

  [[nodiscard]] const Executor& get_executor() const { return executor_; }
  [[nodiscard]] const Credential& get_credential() const { return credential_; }

 private:
  struct Peer;

  Executor executor_;
  Credential credential_;
  absl::flat_hash_map<std::string, std::shared_ptr<Peer>> peers_;
};

}  // namespace baton::rpc
