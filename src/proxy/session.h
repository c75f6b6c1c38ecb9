#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <string>

#include "consensus/term_check.h"
#include "proxy/protocol_tracker.h"
#include "proxy/session_registry.h"
#include "proxy/transport.h"

namespace baton::proxy {

/// A client connection whose compute has accepted the start-up packet.
struct SessionSetup {
  std::unique_ptr<Transport> client;
  std::unique_ptr<Transport> compute;
  std::string compute_address;
  /// What the compute has sent and the client has not yet received.
  std::string first_reply;
  std::string tenant_name;
  TimelineId timeline;
  /// 0 for a replica, whose replies need no term check.
  Term term;
  proto::Configuration keepers;
};

/// Relays one connection in both directions, and holds the compute's bytes until the term check covers
/// every client byte that the compute could have seen. Each direction buffers a bounded amount; beyond
/// it the session stops reading. It belongs to one relay loop.
class Session {
 public:
  /// `primary` is null for a replica. All references must outlive the session.
  Session(SessionSetup setup, consensus::TermCheck& term_check, consensus::TermCheck::Primary* primary,
          SessionRegistry& registry);
  Session(const Session&) = delete;
  ~Session();

  /// Does at most one read and one write per direction, using `scratch` as the read buffer.
  /// Returns whether more can be done without a further event.
  bool relay(std::span<char> scratch);

  /// Disconnects from the compute and discards unconfirmed replies. The client gets a fatal error with
  /// `cause` and the SQLSTATE that is truthful at this point. Call relay afterwards.
  void terminate(std::string_view cause);
  /// Frees buffers that a large transfer has left behind.
  void shrink_buffers();

  [[nodiscard]] Transport& get_client() { return *setup_.client; }
  /// Null once the session is terminating.
  [[nodiscard]] Transport* get_compute() { return setup_.compute.get(); }
  [[nodiscard]] const std::string& get_tenant_name() const { return setup_.tenant_name; }
  [[nodiscard]] TimelineId get_timeline() const { return setup_.timeline; }
  [[nodiscard]] const ProtocolTracker& get_tracker() const { return tracker_; }
  [[nodiscard]] bool has_held_replies() const { return !held_replies_.empty(); }
  [[nodiscard]] bool is_terminating() const { return setup_.compute == nullptr; }
  /// The client has everything, and the session only waits for it to close.
  [[nodiscard]] bool is_flushed() const { return is_client_output_closed_; }
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] uint64_t get_last_ticket() const { return last_ticket_; }

 private:
  struct HeldReply {
    size_t size_bytes = 0;
    uint64_t ticket = 0;
  };

  [[nodiscard]] bool can_read_requests() const;
  [[nodiscard]] bool can_read_replies() const;
  void forward_requests(std::span<char> scratch);
  void queue_reply(std::string_view bytes);
  void release_replies();
  void write_replies();

  SessionSetup setup_;
  consensus::TermCheck& term_check_;
  consensus::TermCheck::Primary* primary_;
  SessionRegistry& registry_;
  ProtocolTracker tracker_;
  uint64_t last_ticket_ = 0;

  /// Client bytes that the compute's socket did not accept.
  std::string unsent_requests_;

  /// Bytes for the client: first the released ones, then a confirmed but incomplete message, then the
  /// held ones.
  std::string replies_;
  size_t released_end_ = 0;
  size_t confirmed_end_ = 0;
  absl::InlinedVector<HeldReply, 2> held_replies_;

  bool is_cancel_key_registered_ = false;
  bool is_compute_output_closed_ = false;
  bool is_client_output_closed_ = false;
};

}  // namespace baton::proxy
