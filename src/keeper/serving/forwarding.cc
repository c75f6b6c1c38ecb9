#include "keeper/serving/forwarding.h"

#include "consensus/quorum.h"

namespace baton::keeper {
namespace {

/// A larger append would delay other tenants on the shared connection.
constexpr size_t kMaxForwardedBytes = 32 * kKiB;
/// After this time without a copy, the writer is told to send each append itself.
constexpr Duration kForwardingTimeout = 100ms;

}  // namespace

void forward_append(Environment& environment, const std::string& own_keeper_id, const Log& log,
                    const proto::Append& append, std::string_view wal) {
  if (wal.size() > kMaxForwardedBytes) return;
  proto::ForwardedAppend message;
  *message.mutable_append() = append;
  for (const proto::NodeAddress& keeper : log.acceptor.get_configuration().members()) {
    if (keeper.id() != own_keeper_id) environment.forward_append(keeper, message, wal);
  }
}

bool record_forwarded_append(Log& log, const proto::Append& append, std::string_view wal, TimePoint now) {
  const Lsn start_lsn(append.start_lsn());
  if (start_lsn <= log.acceptor.get_end_lsn()) log.forwarding_expiry_time = now + kForwardingTimeout;
  return start_lsn + wal.size() > log.acceptor.get_end_lsn();
}

}  // namespace baton::keeper
