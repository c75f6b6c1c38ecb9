#include "rpc/reconnection.h"

namespace baton::rpc {
namespace {

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kReconnectDelay = 50ms;

}  // namespace

Task<> maintain_connection(std::function<std::optional<std::string>()> find_address, Credential credential,
                           std::shared_ptr<const Router> router,
                           std::function<Task<>(ConnectionPtr)> use_connection) {
  while (const std::optional<std::string> address = find_address()) {
    const auto connection = co_await Connection::connect(*address, credential, kConnectTimeout, router);
    if (connection.ok() && find_address()) co_await use_connection(*connection);
    if (connection.ok() && (*connection)->is_open())
      (*connection)->close(absl::CancelledError("the connection is no longer needed"));
    if (find_address()) co_await sleep_for(kReconnectDelay);
  }
}

}  // namespace baton::rpc
