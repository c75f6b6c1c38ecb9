#pragma once

#include "simulation/world.h"

namespace baton::simulation {

/// Reads the log from its start, as a page server or a replica does, and has every byte checked.
class Reader : public Process {
 public:
  /// With `keeper_id` it reads only from that keeper. Otherwise it changes keepers at random.
  Reader(World& world, size_t machine_index, std::optional<std::string> keeper_id = std::nullopt);

  [[nodiscard]] Lsn get_read_lsn() const { return read_lsn_; }

 private:
  void send_read();
  void handle_reply(bool is_ok, std::string_view wal);
  void pick_keeper();

  bool is_pinned_;
  std::string keeper_id_;
  uint64_t end_term_ = 0;
  Lsn read_lsn_ = kStartLsn;
};

}  // namespace baton::simulation
