#include "link/client/async_link.h"

#include "common/address.h"
#include "rpc/connection.h"

namespace baton::link {

Task<StatusOr<Greeting>> greet_compute(std::string address, std::string token, proto::link::Hello hello,
                                       Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto endpoint, co_await rpc::resolve_address(address, deadline.time));
  const HostPort numeric_address{endpoint.address().to_string(), endpoint.port()};
  CO_ASSIGN_OR_RETURN(Connection connection,
                      Connection::connect(to_string(numeric_address), std::move(token), hello));
  proto::link::HelloReply reply;
  CO_RETURN_IF_ERROR(co_await receive_answer(&connection, MessageType::kHelloReply, &reply, deadline));
  if (!reply.refusal().empty()) co_return absl::FailedPreconditionError(reply.refusal());
  co_return Greeting{std::move(connection), reply};
}

Task<Status> receive_answer(Connection* connection, MessageType expected_type,
                            google::protobuf::MessageLite* answer, Deadline deadline) {
  DescriptorWaiter waiter(co_await asio::this_coro::executor, connection->get_descriptor());
  while (true) {
    CO_RETURN_IF_ERROR(connection->flush());
    CO_ASSIGN_OR_RETURN(const std::optional<Message> message, connection->read_message());
    if (message && message->type == expected_type) co_return parse_protobuf(message->body, *answer);
    if (message) {
      co_return make_error(StatusCode::kUnavailable, "the compute answered with type={}, expected {}",
                           static_cast<int>(message->type), answer->GetTypeName());
    }
    CO_RETURN_IF_ERROR(co_await waiter.wait(connection->has_pending_output(), deadline));
    CO_RETURN_IF_ERROR(connection->receive().status());
  }
}

}  // namespace baton::link
