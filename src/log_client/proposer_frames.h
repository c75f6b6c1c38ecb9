#pragma once

#include "consensus/proposer.h"
#include "rpc/frame.h"

// What the drivers of a Proposer share. It is inline, because computes do not link this library.

namespace baton::log_client {

/// Keepers answer every heartbeat. A new connection avoids TCP's backoff after a partition.
inline constexpr Duration kProposerReceiveTimeout = 3s;
/// An AttachRequest is the only request on a proposer's connection.
inline constexpr uint64_t kAttachRequestId = 1;

/// Passes a frame from the keeper with `index` to `proposer`.
inline Status dispatch_keeper_frame(consensus::Proposer& proposer, size_t index, const rpc::Frame& frame,
                                    TimePoint now) {
  if (frame.holds<proto::AppendAck>()) [[likely]] {
    proto::AppendAck ack;
    RETURN_IF_ERROR(frame.parse(ack));
    proposer.handle_ack(index, ack, now);
  } else if (frame.kind == rpc::FrameKind::kError) {
    proposer.handle_attach_error(index, now);
  } else {
    proto::LogState state;
    RETURN_IF_ERROR(frame.parse(state));
    if (frame.kind == rpc::FrameKind::kReply) {
      proposer.handle_attach_reply(index, state, now);
    } else {
      proposer.handle_state_notification(index, state);
    }
  }
  return OkStatus();
}

}  // namespace baton::log_client
