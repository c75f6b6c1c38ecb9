#include "compute/gateway/mailbox.h"

#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "common/bytes.h"

namespace baton::compute::gateway {
namespace {

/// The receiving and the sending end.
int descriptors[2] = {-1, -1};

struct Datagram {
  struct {
    uint64_t session_key = 0;
    int64_t signal_number = 0;
  } payload;
  iovec vector = {&payload, sizeof(payload)};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr header = {
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof(control)};
};

}  // namespace

Status open_mailbox() {
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors) == 0) return OkStatus();
  return make_errno_error(errno, "cannot create the gateway's socket pair");
}

void send_link_socket(int descriptor) {
  Datagram datagram;
  cmsghdr* control = CMSG_FIRSTHDR(&datagram.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
  TEMP_FAILURE_RETRY(sendmsg(descriptors[1], &datagram.header, MSG_NOSIGNAL));
}

void send_session_signal(uint64_t session_key, int signal_number) {
  const Datagram datagram{.payload = {session_key, signal_number}};
  TEMP_FAILURE_RETRY(send(descriptors[1], &datagram.payload, sizeof(datagram.payload), MSG_NOSIGNAL));
}

int get_mailbox_descriptor() { return descriptors[0]; }

std::optional<MailboxMessage> receive_mailbox_message() {
  Datagram datagram;
  if (recvmsg(descriptors[0], &datagram.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) <= 0) return std::nullopt;
  MailboxMessage message{.session_key = datagram.payload.session_key,
                         .signal_number = static_cast<int>(datagram.payload.signal_number)};
  if (cmsghdr* control = CMSG_FIRSTHDR(&datagram.header)) {
    message.link_socket = FileDescriptor(load_value<int>(reinterpret_cast<char*>(CMSG_DATA(control))));
  }
  return message;
}

}  // namespace baton::compute::gateway
