#pragma once

#include <boost/asio/use_future.hpp>

#include "http/stream.h"
#include "node/node.h"
#include "node/node_options.h"

namespace baton::node {

/// Serves /health, /metrics and Node::http_routes at options.http_address, and sets the record's
/// http_address.
Status start_http_endpoint(Node& node, const Service& service, const NodeOptions& options);

/// Returns a context whose certificate names the node's advertised host and derives from the cluster secret.
StatusOr<http::TlsContext> derive_tls_context(const Node& node);

/// Runs `task` on an event loop and blocks. After `timeout` the task continues, so it must own its state.
template <class Result>
StatusOr<Result> wait_for_task(const Executor& executor, Task<Result> task, Duration timeout) {
  auto future = asio::co_spawn(executor, std::move(task), asio::use_future);
  if (future.wait_for(timeout) == std::future_status::ready) return future.get();
  return make_error(StatusCode::kUnavailable, "the event loop gave no result within {} s",
                    to_seconds(timeout));
}

inline http::Response make_text_response(int status, std::string_view text) {
  return {status, {{"content-type", "text/plain; charset=utf-8"}}, fmt::format("{}\n", text)};
}

}  // namespace baton::node
