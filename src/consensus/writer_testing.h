#pragma once

#include <gtest/gtest.h>

#include <initializer_list>
#include <string>
#include <utility>

#include "common/units.h"
#include "protocol/keeper.pb.h"

/// Messages for the tests of the writer's state machines.
namespace baton::consensus::writer_testing {

inline constexpr TimePoint kStartTime = TimePoint(1h);

using History = std::initializer_list<std::pair<uint64_t, uint64_t>>;

inline proto::Configuration make_configuration(uint64_t generation = 1,
                                               std::initializer_list<const char*> members = {"a", "b", "c"},
                                               std::initializer_list<const char*> new_members = {}) {
  proto::Configuration configuration;
  configuration.set_generation(generation);
  for (const char* keeper_id : members) configuration.add_members()->set_id(keeper_id);
  for (const char* keeper_id : new_members) configuration.add_new_members()->set_id(keeper_id);
  return configuration;
}

/// `history` holds (term, start_lsn) pairs; its last term is the writer's.
inline proto::LogState make_state(const std::string& keeper_id, uint64_t term, uint64_t flush_lsn = 100,
                                  History history = {},
                                  proto::Writer::Phase phase = proto::Writer::STARTING) {
  proto::LogState state;
  state.set_keeper_id(keeper_id);
  state.set_status(proto::LogState::ACTIVE);
  *state.mutable_configuration() = make_configuration();
  state.set_term(term);
  state.set_flush_lsn(flush_lsn);
  for (const auto& [history_term, start_lsn] : history) {
    proto::TermStart& entry = *state.add_history();
    entry.set_term(history_term);
    entry.set_start_lsn(start_lsn);
    state.set_last_log_term(history_term);
    state.mutable_writer()->set_term(history_term);
    state.mutable_writer()->set_phase(phase);
  }
  return state;
}

inline proto::AppendAck make_ack(uint64_t term, uint64_t flush_lsn, uint64_t generation = 1) {
  proto::AppendAck ack;
  ack.set_term(term);
  ack.set_generation(generation);
  ack.set_flush_lsn(flush_lsn);
  return ack;
}

}  // namespace baton::consensus::writer_testing
