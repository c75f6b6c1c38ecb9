#include "log_client/stored_ends.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "consensus/term_history.h"

namespace baton::log_client {
namespace {

constexpr uint64_t kStartLsn = 100;

/// A log whose WAL is all committed.
struct ModelLog {
  ModelLog() {
    state.set_start_lsn(kStartLsn);
    state.set_flush_lsn(kStartLsn);
  }

  void write_term(uint64_t nonce, size_t size_bytes) {
    state.set_term(state.term() + 1);
    proto::TermStart& entry = *state.add_history();
    entry.set_term(state.term());
    entry.set_nonce(nonce);
    entry.set_start_lsn(state.flush_lsn());
    wal.append(size_bytes, static_cast<char>(nonce));
    state.set_flush_lsn(kStartLsn + wal.size());
    state.set_commit_lsn(state.flush_lsn());
  }

  [[nodiscard]] proto::StoredEnds make_report(size_t size_bytes) const {
    proto::StoredEnds report;
    report.add_ends();
    // One read spans all terms, and a second one has the last byte.
    for (const uint64_t lsn : {kStartLsn + size_bytes - 1, kStartLsn + size_bytes}) {
      const proto::TermStart& entry = consensus::find_end_term(state.history(), Lsn(lsn));
      proto::CommittedPosition end;
      end.set_lsn(lsn);
      end.set_term(entry.term());
      end.set_nonce(entry.nonce());
      for (const proto::TermStart& earlier : state.history()) {
        if (entry.term() != report.ends(0).term() && earlier.start_lsn() < lsn) *end.add_history() = earlier;
      }
      advance_position(*report.mutable_ends(0), end);
    }
    return report;
  }

  proto::LogState state;
  /// Each byte identifies the election whose winner wrote it.
  std::string wal;
};

/// Each term continues any earlier backup, so term numbers and positions recur with other WAL.
std::vector<ModelLog> generate_backups() {
  std::vector<ModelLog> backups(1);
  for (uint64_t nonce = 1; nonce <= 6; ++nonce) {
    backups.push_back(backups[*rc::gen::inRange<size_t>(0, backups.size())]);
    backups.back().write_term(nonce, *rc::gen::inRange(1, 4));
  }
  return backups;
}

RC_GTEST_PROP(StoredEndsTest, RestoredLogIsCurrentExactlyIfEveryStoreAnswersWithAPrefix, ()) {
  const std::vector<ModelLog> backups = generate_backups();
  const AwaitedNodes stores = {"owner", "follower", kAwaitedObjectStorage};
  StoreReports all_reports;
  std::map<std::string, std::string> stored_wal;
  for (const std::string& store : stores) {
    const ModelLog& source = backups[*rc::gen::inRange<size_t>(0, backups.size())];
    stored_wal[store] = source.wal.substr(0, *rc::gen::inRange<size_t>(0, source.wal.size() + 1));
    all_reports[store] = source.make_report(stored_wal[store].size());
  }
  for (const ModelLog& log : backups) {
    for (unsigned silent_mask = 0; silent_mask < 8; ++silent_mask) {
      StoreReports reports;
      AwaitedNodes silent_stores;
      bool is_behind = false;
      bool is_forked = false;
      for (unsigned index = 0; const auto& [store, wal] : stored_wal) {
        if ((silent_mask >> index++ & 1) != 0) {
          silent_stores.insert(store);
          continue;
        }
        reports[store] = all_reports[store];
        is_behind |= !log.wal.starts_with(wal);
        is_forked |= !log.wal.starts_with(wal) && !wal.starts_with(log.wal);
      }
      const Verdict verdict = compare_with_stores(log.state, stores, reports);
      RC_ASSERT((verdict.get_kind() == Verdict::kBehind) == is_behind);
      RC_ASSERT(is_behind || verdict.get_awaited_nodes() == silent_stores);
      RC_ASSERT(find_fork_with_stores(log.state, reports).has_value() == is_forked);
    }
  }
}

TEST(StoredEndsTest, UncommittedTailOfAnotherTermIsNoFork) {
  ModelLog log;
  log.write_term(1, 5);
  ModelLog successor = log;
  log.write_term(2, 5);
  log.state.set_commit_lsn(kStartLsn + 5);
  successor.write_term(3, 2);
  const StoreReports reports = {{"owner", successor.make_report(7)}};

  EXPECT_EQ(compare_with_stores(log.state, {"owner"}, reports), Verdict::make_behind());
  EXPECT_FALSE(find_fork_with_stores(log.state, reports));
}

TEST(StoredEndsTest, CompactedHistoryContainsItsForgottenTerms) {
  ModelLog log;
  for (uint64_t nonce = 1; nonce <= 5; ++nonce) log.write_term(nonce, 2);
  proto::CommittedPosition end = log.make_report(3).ends(0);
  consensus::compact_history(*log.state.mutable_history(), Lsn(log.state.commit_lsn()), 2);

  EXPECT_TRUE(contains_end(log.state, end));
  end.set_term(4);
  EXPECT_FALSE(contains_end(log.state, end));
}

}  // namespace
}  // namespace baton::log_client
