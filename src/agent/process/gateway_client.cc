#include "agent/process/gateway_client.h"

#include "common/crypto.h"
#include "link/client/async_link.h"

namespace baton::agent {
namespace {

/// The time for connecting, and again for an answer beyond the command's own duration.
constexpr Duration kResponseTimeout = 2s;

template <class Command>
Task<StatusOr<proto::link::GatewayStatus>> run_command(GatewayAddress gateway, link::MessageType type,
                                                       Command command, Duration duration = {},
                                                       std::function<bool()> should_extend_wait = nullptr) {
  proto::link::Hello hello;
  hello.set_link_id(generate_random_id());
  hello.set_is_agent(true);
  CO_ASSIGN_OR_RETURN(
      link::Greeting greeting,
      co_await link::greet_compute(gateway.address, gateway.token, hello, {Clock::now() + kResponseTimeout}));
  link::append_protobuf(greeting.connection.get_batch(), type, 0, command);
  proto::link::GatewayStatus status;
  Status result;
  do {
    result = co_await link::receive_answer(&greeting.connection, link::MessageType::kGatewayStatus, &status,
                                           {Clock::now() + std::exchange(duration, {}) + kResponseTimeout});
  } while (absl::IsDeadlineExceeded(result) && should_extend_wait && should_extend_wait());
  CO_RETURN_IF_ERROR(result);
  if (!status.error().empty()) co_return absl::AbortedError(status.error());
  co_return status;
}

}  // namespace

Task<Status> drain_sessions(GatewayAddress gateway, Duration timeout, bool is_forced,
                            std::function<bool()> should_extend_wait, bool is_suspension) {
  proto::link::Drain drain;
  drain.set_is_suspension(is_suspension);
  drain.set_timeout_ms(to_milliseconds(timeout));
  drain.set_is_forced(is_forced);
  co_return (co_await run_command(std::move(gateway), link::MessageType::kDrain, drain, timeout + timeout / 2,
                                  std::move(should_extend_wait)))
      .status();
}

Task<Status> resume_sessions(GatewayAddress gateway) {
  co_return (co_await run_command(std::move(gateway), link::MessageType::kResume, proto::link::Resume()))
      .status();
}

Task<StatusOr<proto::link::GatewayStatus>> get_gateway_status(GatewayAddress gateway) {
  return run_command(std::move(gateway), link::MessageType::kGetStatus, proto::link::GetStatus());
}

}  // namespace baton::agent
