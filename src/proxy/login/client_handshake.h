#pragma once

#include "proxy/async_socket.h"
#include "proxy/login/startup_packet.h"

namespace baton::proxy {

/// Negotiates encryption and returns the client's start-up packet or cancel request. `tls_context` is
/// null if the proxy has no certificate.
Task<StatusOr<StartupPacket>> receive_startup_packet(AsyncSocket* client, TlsContext tls_context,
                                                     Deadline deadline);

}  // namespace baton::proxy
