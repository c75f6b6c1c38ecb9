#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "rpc/router.h"

namespace baton::rpc {

/// Binds a TCP listener to "host:port". The error names the address and the cause.
StatusOr<asio::ip::tcp::acceptor> open_listener(const Executor& executor, std::string_view address);

/// Accepts connections until `listener` closes. They go to `executors` in rotation, and
/// `handle_socket` runs on the socket's executor.
Task<> accept_sockets(std::shared_ptr<asio::ip::tcp::acceptor> listener, std::vector<Executor> executors,
                      std::function<void(asio::ip::tcp::socket)> handle_socket);

/// Serves `router` to the peers that connect to `listener` with a credential derived from `secret`.
/// A connection beyond `max_connection_count` is closed at once.
Task<> serve(std::shared_ptr<asio::ip::tcp::acceptor> listener, std::vector<Executor> executors,
             ClusterSecret secret, std::shared_ptr<const Router> router,
             size_t max_connection_count = SIZE_MAX);

}  // namespace baton::rpc
