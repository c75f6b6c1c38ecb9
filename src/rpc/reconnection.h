#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "rpc/connection.h"

namespace baton::rpc {

/// Keeps one connection open, as ChannelSet does for processes without an Asio event loop. It returns once
/// `find_address` returns nullopt. `use_connection` returns when its connection is closed.
Task<> maintain_connection(std::function<std::optional<std::string>()> find_address, Credential credential,
                           std::shared_ptr<const Router> router,
                           std::function<Task<>(ConnectionPtr)> use_connection);

}  // namespace baton::rpc
