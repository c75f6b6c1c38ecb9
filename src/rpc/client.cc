#include "rpc/client.h"

namespace baton::rpc {

struct Client::Peer {
  explicit Peer(const Executor& executor) : attempt_finished(executor) {}

  /// The result of the last attempt.
  StatusOr<ConnectionPtr> connection;
  bool is_connecting = false;
  AsyncCondition attempt_finished;
};

Client::~Client() {
  for (const auto& [address, peer] : peers_) {
    if (peer->connection.ok()) (*peer->connection)->close(absl::CancelledError("the client was destroyed"));
  }
}

Task<StatusOr<ConnectionPtr>> Client::get_connection(std::string address, Duration timeout) {
  // A short limit on each attempt avoids TCP's exponential backoff after a partition.
  constexpr Duration kConnectTimeout = 2s;
  auto& entry = peers_[address];
  if (entry == nullptr) entry = std::make_shared<Peer>(executor_);
  const std::shared_ptr<Peer> peer = entry;
  if (peer->connection.ok() && (*peer->connection)->is_open()) co_return peer->connection;

  if (!peer->is_connecting) {
    peer->is_connecting = true;
    peer->connection = co_await Connection::connect(address, credential_, std::min(timeout, kConnectTimeout));
    peer->is_connecting = false;
    peer->attempt_finished.notify_all();
  } else if (!co_await peer->attempt_finished.wait(Clock::now() + timeout)) {
    co_return make_error(StatusCode::kUnavailable, "cannot connect to {}: timed out", address);
  }
  co_return peer->connection;
}

Connection* Client::find_connection(const std::string& address) const {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || !entry->second->connection.ok()) return nullptr;
  Connection* connection = entry->second->connection->get();
  return connection->is_open() ? connection : nullptr;
}

}  // namespace baton::rpc
