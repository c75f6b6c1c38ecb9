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

proto::DiskMarker make_marker(uint64_t incarnation, uint64_t sequence) {
  proto::DiskMarker marker;
  marker.set_incarnation(incarnation);
  marker.set_sequence(sequence);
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

/// Returns the answers of the peers that are active, intact but inactive, or stale.
PeerStates make_answers(const proto::LogMetadata& metadata, const std::string& active_ids,
                        const std::string& unverified_ids = {}, const std::string& stale_ids = {}) {
  PeerStates peers;
  for (const char id : fmt::format("{}{}{}", active_ids, unverified_ids, stale_ids)) {
    proto::PeerLogState& peer = peers[std::string(1, id)];
    *peer.mutable_metadata() = metadata;
    peer.set_is_intact(stale_ids.find(id) == std::string::npos);
    peer.set_is_active(active_ids.find(id) != std::string::npos);
  }
  return peers;
}

/// Returns the verdict of keeper a.
Verdict check_answers(const proto::LogMetadata& metadata, const PeerStates& peers,
                      bool is_open_in_etcd = true) {
  return RecoveryAnswers("a", metadata.configuration(), peers)
      .check_majorities(!metadata.is_stale(), [&](const proto::Exclusion&) { return is_open_in_etcd; });
}

bool has_target(const proto::LogMetadata& metadata, const auto&... ids) {
  return check_answers(metadata, make_answers(metadata, ids...)) == Verdict::make_current();
}

void add_certificate(proto::PeerLogState& peer, const std::string& owner_id, const std::string& excluded_id) {
  proto::Exclusion& exclusion = *peer.add_certificates()->mutable_exclusion();
  exclusion.set_owner_id(owner_id);
  exclusion.set_excluded_id(excluded_id);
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
  for (const auto& marker : {make_marker(7, 105), make_marker(3, 100)}) {
    EXPECT_TRUE(contains_marker(lineage, marker));
    EXPECT_FALSE(lacks_marker(lineage, marker));
  }
  for (const auto& marker : {make_marker(3, 101), make_marker(5, 1), make_marker(8, 1)})
    EXPECT_TRUE(lacks_marker(lineage, marker));
  EXPECT_FALSE(contains_marker(lineage, make_marker(2, 1)));
  EXPECT_FALSE(lacks_marker(lineage, make_marker(2, 1)));
}

TEST(RecoveryRuleTest, NeedsQuorumOfActivePeers) {
  EXPECT_FALSE(has_target(make_metadata("abc", "", true), "b"));
  EXPECT_TRUE(has_target(make_metadata("abc", "", true), "bc"));
  EXPECT_FALSE(has_target(make_metadata("abcde", "", true), "bc"));
  EXPECT_TRUE(has_target(make_metadata("abcde", "", true), "bcd"));
  EXPECT_FALSE(has_target(make_metadata("abc", "abd", true), "bc"));
  EXPECT_TRUE(has_target(make_metadata("bcd", "abc", true), "bc"));
}

TEST(RecoveryRuleTest, PairWithoutActiveKeeperNeedsTwoIntactDisks) {
  EXPECT_TRUE(has_target(make_metadata("abc", "", false), "", "bc"));
  EXPECT_TRUE(has_target(make_metadata("abc", "", false), "b", "c"));
  EXPECT_FALSE(has_target(make_metadata("abc", "", true), "", "bc"));
  EXPECT_FALSE(has_target(make_metadata("abc", "", false), "", "b", "c"));
  EXPECT_FALSE(has_target(make_metadata("abc", "", true), "b", "", "c"));
  EXPECT_FALSE(has_target(make_metadata("abc", "", false), "", "b"));
}

TEST(RecoveryRuleTest, CertificateClosesItsPairWhileEtcdListsTheExclusion) {
  const proto::LogMetadata metadata = make_metadata("abc", "", true);
  for (const auto& [owner_id, excluded_id] : {std::pair("a", "c"), std::pair("c", "a")}) {
    PeerStates peers = make_answers(metadata, "b");
    EXPECT_EQ(check_answers(metadata, peers), Verdict::make_unknown({"c"}));
    add_certificate(peers["b"], owner_id, excluded_id);
    EXPECT_EQ(check_answers(metadata, peers), Verdict::make_current());
    EXPECT_EQ(check_answers(metadata, peers, false), Verdict::make_unknown({"c"}));
  }
}

TEST(RecoveryRuleTest, TargetOmitsWalOfDamagedPeer) {
  const proto::LogMetadata metadata = make_metadata("abc", "", false);
  PeerStates peers = make_answers(metadata, "b", "", "c");
  peers["b"].set_flush_lsn(10);
  peers["c"].set_flush_lsn(20);
  EXPECT_EQ(RecoveryAnswers("a", metadata.configuration(), peers).get_target().position.flush_lsn, Lsn(10));
}

TEST(RecoveryRuleTest, JointConfigurationNeedsCertificateInEachMemberSet) {
  const proto::LogMetadata metadata = make_metadata("abc", "abd", false);
  PeerStates peers = make_answers(metadata, "cd");
  add_certificate(peers["c"], "a", "b");
  EXPECT_EQ(check_answers(metadata, peers), Verdict::make_unknown({"b"}));
  add_certificate(peers["d"], "a", "b");
  EXPECT_EQ(check_answers(metadata, peers), Verdict::make_current());
}

}  // namespace
}  // namespace baton::consensus
