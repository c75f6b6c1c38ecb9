#include "consensus/recovery.h"

#include "common/testing.h"

namespace baton::consensus {
namespace {

TermHistory make_history(const std::vector<std::pair<uint64_t, uint64_t>>& entries) {
  TermHistory history;
  for (const auto& [term, start_lsn] : entries) {
    proto::TermStart& entry = *history.Add();
    entry.set_term(term);
    entry.set_start_lsn(start_lsn);
  }
  return history;
}

proto::DiskMarker make_marker(uint64_t incarnation, uint64_t sequence, bool is_clean_shutdown = false) {
  proto::DiskMarker marker;
  marker.set_incarnation(incarnation);
  marker.set_sequence(sequence);
  marker.set_is_clean_shutdown(is_clean_shutdown);
  return marker;
}

/// Each character of `members` and `new_members` is a keeper's identifier.
proto::LogMetadata make_metadata(const std::string& members, const std::string& new_members, bool is_stale) {
  proto::LogMetadata metadata;
  proto::Configuration& configuration = *metadata.mutable_configuration();
  configuration.set_generation(1);
  for (const char id : members) configuration.add_members()->set_id(std::string(1, id));
  for (const char id : new_members) configuration.add_new_members()->set_id(std::string(1, id));
  metadata.set_is_stale(is_stale);
  return metadata;
}

/// Returns whether keeper a has a target, given the peers that answered as active, unverified or stale.
bool has_target(const proto::LogMetadata& metadata, const std::string& active_ids,
                const std::string& unverified_ids = {}, const std::string& stale_ids = {}) {
  PeerStates peers;
  for (const char id : fmt::format("{}{}{}", active_ids, unverified_ids, stale_ids)) {
    proto::PeerLogState& peer = peers[std::string(1, id)];
    *peer.mutable_metadata() = metadata;
    peer.mutable_metadata()->set_is_stale(stale_ids.find(id) != std::string::npos);
    peer.set_is_active(active_ids.find(id) != std::string::npos);
  }
  return find_recovery_target("a", metadata, peers).has_value();
}

TEST(TermHistoryTest, LogsDivergeAtEarlierEndOfLastCommonTerm) {
  const TermHistory history = make_history({{1, 10}, {2, 50}, {4, 90}});
  EXPECT_EQ(find_divergence_lsn(history, history), kMaxLsn);
  EXPECT_EQ(find_divergence_lsn(history, make_history({{1, 10}, {2, 50}})), Lsn(90));
  EXPECT_EQ(find_divergence_lsn(history, make_history({{1, 10}, {3, 40}})), Lsn(40));
  EXPECT_EQ(find_divergence_lsn(history, make_history({{3, 10}})), Lsn());
}

TEST(TermHistoryTest, PositionIgnoresTermsBeyondFlushPosition) {
  const TermHistory history = make_history({{1, 10}, {2, 50}});
  EXPECT_EQ(get_log_position(history, Lsn(49)).last_log_term, Term(1));
  EXPECT_EQ(get_log_position(history, Lsn(50)).last_log_term, Term(2));
}

TEST(RecoveryRuleTest, ClassifiesDiskByLineage) {
  DiskLineage lineage;
  *lineage.Add() = make_marker(3, 100);
  *lineage.Add() = make_marker(7, 105);
  EXPECT_EQ(classify_disk(lineage, std::nullopt), DiskVerdict::kUnknown);
  EXPECT_EQ(classify_disk(lineage, make_marker(7, 105, true)), DiskVerdict::kVerified);
  EXPECT_EQ(classify_disk(lineage, make_marker(7, 105)), DiskVerdict::kUnverified);
  EXPECT_EQ(classify_disk(lineage, make_marker(3, 100, true)), DiskVerdict::kUnverified);
  EXPECT_EQ(classify_disk(lineage, make_marker(3, 101)), DiskVerdict::kStale);
  EXPECT_EQ(classify_disk(lineage, make_marker(5, 1)), DiskVerdict::kStale);
  EXPECT_EQ(classify_disk(lineage, make_marker(8, 1)), DiskVerdict::kStale);
}

TEST(RecoveryRuleTest, NeedsQuorumOfActivePeers) {
  EXPECT_FALSE(has_target(make_metadata("abc", "", true), "b"));
  EXPECT_TRUE(has_target(make_metadata("abc", "", true), "bc"));
  EXPECT_FALSE(has_target(make_metadata("abcde", "", true), "bc"));
  EXPECT_TRUE(has_target(make_metadata("abcde", "", true), "bcd"));
  EXPECT_FALSE(has_target(make_metadata("abc", "abd", true), "bc"));
  EXPECT_TRUE(has_target(make_metadata("bcd", "abc", true), "bc"));
}

TEST(RecoveryRuleTest, AllVotersSufficeUnlessMajorityIsStale) {
  EXPECT_TRUE(has_target(make_metadata("abc", "", true), "", "bc"));
  EXPECT_TRUE(has_target(make_metadata("abc", "", false), "", "b", "c"));
  EXPECT_FALSE(has_target(make_metadata("abc", "", true), "b", "", "c"));
  EXPECT_FALSE(has_target(make_metadata("abc", "", false), "", "b"));
}

}  // namespace
}  // namespace baton::consensus
