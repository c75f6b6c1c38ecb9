#pragma once

#include "link/connection.h"
#include "runtime/descriptor_waiter.h"

// Coroutine I/O on a link that carries no sessions.

namespace baton::link {

struct Greeting {
  Connection connection;
  proto::link::HelloReply reply;
};

/// Connects to a compute and waits for its HelloReply. A refusal is FailedPrecondition.
Task<StatusOr<Greeting>> greet_compute(std::string address, std::string token, proto::link::Hello hello,
                                       Deadline deadline);

/// Sends the connection's batch, and parses the next message, which must have `expected_type`, into `answer`.
Task<Status> receive_answer(Connection* connection, MessageType expected_type,
                            google::protobuf::MessageLite* answer, Deadline deadline);

}  // namespace baton::link
