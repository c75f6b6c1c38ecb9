#pragma once

#include <cstdint>
#include <optional>

#include "common/file.h"

// A socket pair through which any backend reaches the gateway.

namespace baton::compute::gateway {

/// Either a new link, or a signal for a session.
struct MailboxMessage {
  FileDescriptor link_socket;
  uint64_t session_key = 0;
  int signal_number = 0;
};

/// Call it in the postmaster.
Status open_mailbox();

/// These block while the mailbox is full.
void send_link_socket(int descriptor);
void send_session_signal(uint64_t session_key, int signal_number);

int get_mailbox_descriptor();
/// Does not block.
std::optional<MailboxMessage> receive_mailbox_message();

}  // namespace baton::compute::gateway
