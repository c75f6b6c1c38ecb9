#include "simulation/reader.h"

#include "consensus/quorum.h"

namespace baton::simulation {
namespace {

constexpr uint32_t kWaitMs = 200;
constexpr Duration kReadTimeout = 500ms;
constexpr Duration kRetryDelay = 20ms;

}  // namespace

Reader::Reader(World& world, size_t machine_index, std::optional<std::string> keeper_id)
    : Process(world, machine_index), is_pinned_(keeper_id.has_value()), keeper_id_(keeper_id.value_or("")) {
  pick_keeper();
  send_read();
}

void Reader::send_read() {
  proto::ReadWalRequest request;
  request.set_timeline(kTimeline.value);
  request.set_start_lsn(read_lsn_.value);
  request.set_max_bytes(32 * kKiB);
  request.set_wait_ms(kWaitMs);
  request.set_previous_term(end_term_);
  world_.find_host(keeper_id_)
      .call_from<proto::ReadWalReply>(
          *this, kReadTimeout,
          [this](const auto& reply, std::string_view wal) {
            if (!wal.empty()) end_term_ = reply->end_term();
            handle_reply(reply.ok(), wal);
          },
          [request](Keeper& keeper, const auto& send_reply) { keeper.handle_read_wal(request, send_reply); });
}

void Reader::handle_reply(bool is_ok, std::string_view wal) {
  world_.checker.check_wal(keeper_id_, read_lsn_, wal);
  read_lsn_ = read_lsn_ + wal.size();
  world_.ingested_lsn = std::max(world_.ingested_lsn, read_lsn_);
  if (!wal.empty()) world_.record_event("wal_read", get_machine_index(), read_lsn_.value);
  if (wal.empty() || world_.pick_event(4)) pick_keeper();
  is_ok ? send_read() : schedule(kRetryDelay, [this] { send_read(); });
}

void Reader::pick_keeper() {
  if (is_pinned_) return;
  const std::vector<proto::NodeAddress> keepers = consensus::list_keepers(world_.get_tenant().keepers());
  keeper_id_ = keepers[world_.pick_index(keepers.size())].id();
}

}  // namespace baton::simulation
