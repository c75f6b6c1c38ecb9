#include "rpc/server.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/asio/redirect_error.hpp>

#include "common/address.h"
#include "runtime/metrics.h"

namespace baton::rpc {

using asio::ip::tcp;

StatusOr<tcp::acceptor> open_listener(const Executor& executor, std::string_view address) {
  ASSIGN_OR_RETURN(const HostPort local, parse_address(address));
  try {
    const auto results = tcp::resolver(executor).resolve(local.host, std::to_string(local.port),
                                                         tcp::resolver::numeric_service);
    return tcp::acceptor(executor, results.begin()->endpoint());
  } catch (const boost::system::system_error& error) {
    return make_error(StatusCode::kFailedPrecondition, "cannot listen on {}: {}", address,
                      error.code().message());
  }
}

Task<> accept_sockets(std::shared_ptr<tcp::acceptor> listener, std::vector<Executor> executors,
                      std::function<void(tcp::socket)> handle_socket) {
  for (size_t index = 0; listener->is_open(); ++index) {
    const Executor& executor = executors[index % executors.size()];
    tcp::socket socket(executor);
    boost::system::error_code error;
    co_await listener->async_accept(socket, asio::redirect_error(asio::use_awaitable, error));
    if (!error) {
      asio::post(executor,
                 [handle_socket, socket = std::move(socket)]() mutable { handle_socket(std::move(socket)); });
    } else if (listener->is_open()) {
      spdlog::warn("cannot accept a connection: {}", error.message());
      co_await sleep_for(100ms);
    }
  }
}

Task<> serve(std::shared_ptr<tcp::acceptor> listener, std::vector<Executor> executors, ClusterSecret secret,
             std::shared_ptr<const Router> router, size_t max_connection_count) {
  const auto count = std::make_shared<std::atomic<size_t>>();
  const auto handle_socket = [secret = std::move(secret), router = std::move(router), count,
                              max_connection_count](tcp::socket socket) {
    if (++*count <= max_connection_count) {
      Connection::accept(std::move(socket), secret, router)->add_close_handler([count](const Status&) {
        --*count;
      });
      return;
    }
    --*count;
    metrics::get_counter("baton_rpc_refused_connections_total", "Connections beyond max_rpc_connections.")
        .Increment();
    send_refusal(socket, make_error(StatusCode::kUnavailable, "the node has reached max_rpc_connections={}",
                                    max_connection_count));
  };
  return accept_sockets(std::move(listener), std::move(executors), handle_socket);
}

}  // namespace baton::rpc
