#include "controller/tenant/archive_assessment.h"

#include <gtest/gtest.h>

#include <random>

namespace baton::controller {
namespace {

constexpr int kSeedCount = 3000;
constexpr int kRoundCount = 12;
constexpr uint64_t kStartLsn = 10;

/// Ways to take missing evidence for proof, each of which the model has to detect.
enum class PlantedBug {
  kNone,
  kSilentPageServerIsRetired,
  kSilentKeeperIsRetired,
  kUploadIsRemembered,
  kOwnersOnly
};

/// A SEALED timeline whose nodes were restored to different positions. In each round some nodes fail, and the
/// bucket may be replaced by an older copy.
class ArchivalModel {
 public:
  ArchivalModel(int seed, PlantedBug bug) : random_(seed), bug_(bug) {
    for (const char* node_id : {"k1", "k2", "k3"}) {
      tenant_.mutable_keepers()->add_members()->set_id(node_id);
      keeper_lsns_[node_id] = draw_lsn();
    }
    for (uint64_t count = 1 + random_() % 2; count > 0; --count) {
      Shard& shard = shards_.emplace_back(Shard{.bucket_lsn = draw_lsn()});
      proto::ShardPlacement& placement = *tenant_.add_shards();
      const uint64_t owner_index = random_() % 3;
      for (const uint64_t index : {owner_index, (owner_index + 1) % 3}) {
        placement.add_pageservers(fmt::format("p{}", index));
        shard.local_lsns[fmt::format("p{}", index)] = draw_lsn();
      }
    }
    if (draw_boolean(30)) retired_ids_ = {draw_boolean(50) ? "k1" : tenant_.shards(0).pageservers(1)};
    for (const proto::ShardPlacement& placement : tenant_.shards())
      retired_ids_.erase(placement.pageservers(0));
  }

  /// Returns DataLoss if a node may drop what the bucket lacks, and DeadlineExceeded if the timeline stays
  /// SEALED after the faults have ended, although every shard survives up to the greatest end.
  Status run_rounds() {
    for (int round = 0; round < kRoundCount; ++round) {
      fault_percent_ = round < kRoundCount - 3 ? 20 : 0;
      const ArchiveAssessment assessment = assess_archive(tenant_, collect_evidence());
      RETURN_IF_ERROR(check_assessment(assessment));
      if (assessment.is_archived()) return OkStatus();
      if (tenant_.history_end().lsn() != 0) tenant_.mutable_history_end()->set_lsn(assessment.end_lsn.value);
      for (const auto& [index, node_id] : assessment.new_owner_ids)
        tenant_.mutable_shards(index)->mutable_pageservers()->SwapElements(0, 1);
    }
    const bool is_complete = std::ranges::all_of(shards_, [&](const Shard& shard) {
      return std::max({get_max_lsn(keeper_lsns_), get_max_lsn(shard.local_lsns), shard.bucket_lsn}) >=
             get_end_lsn();
    });
    return is_complete ? absl::DeadlineExceededError("the timeline stays SEALED") : OkStatus();
  }

 private:
  using LsnsByNode = std::map<std::string, uint64_t>;

  struct Shard {
    uint64_t bucket_lsn = 0;
    uint64_t remembered_lsn = 0;
    LsnsByNode local_lsns;
  };

  bool draw_boolean(uint64_t percent) { return random_() % 100 < percent; }
  uint64_t draw_lsn() { return kStartLsn + random_() % 4; }

  [[nodiscard]] uint64_t get_max_lsn(const LsnsByNode& lsns) const {
    uint64_t max_lsn = 0;
    for (const auto& [node_id, lsn] : lsns)
      max_lsn = std::max(max_lsn, retired_ids_.contains(node_id) ? 0 : lsn);
    return max_lsn;
  }

  [[nodiscard]] uint64_t get_end_lsn() const {
    uint64_t lsn = std::max(tenant_.history_end().lsn(), get_max_lsn(keeper_lsns_));
    for (const Shard& shard : shards_) lsn = std::max(lsn, get_max_lsn(shard.local_lsns));
    return lsn;
  }

  ArchiveEvidence collect_evidence() {
    ArchiveEvidence evidence{.retired_ids = retired_ids_};
    uint64_t log_lsn = 0;
    for (const auto& [node_id, lsn] : keeper_lsns_) {
      if (!retired_ids_.contains(node_id) && !draw_boolean(fault_percent_)) {
        evidence.keeper_lsns[node_id] = Lsn(lsn);
        log_lsn = std::max(log_lsn, lsn);
      } else if (bug_ == PlantedBug::kSilentKeeperIsRetired) {
        evidence.retired_ids.insert(node_id);
      }
    }
    if (tenant_.history_end().lsn() == 0 && evidence.keeper_lsns.size() >= 2)
      tenant_.mutable_history_end()->set_lsn(log_lsn);
    for (int index = 0; index < tenant_.shards_size(); ++index) add_shard_reports(index, log_lsn, evidence);
    return evidence;
  }

  void add_shard_reports(int index, uint64_t log_lsn, ArchiveEvidence& evidence) {
    Shard& shard = shards_[index];
    if (draw_boolean(fault_percent_)) shard.bucket_lsn = kStartLsn;
    std::vector<ShardReport>& reports = evidence.shard_reports.emplace_back();
    for (const std::string& node_id : tenant_.shards(index).pageservers()) {
      const bool is_owner = node_id == tenant_.shards(index).pageservers(0);
      if (retired_ids_.contains(node_id) || draw_boolean(fault_percent_)) {
        reports.push_back({node_id, draw_boolean(80) ? absl::UnavailableError("") : absl::DataLossError("")});
        if (bug_ == PlantedBug::kSilentPageServerIsRetired) evidence.retired_ids.insert(node_id);
        continue;
      }
      uint64_t& local_lsn = shard.local_lsns[node_id];
      if (!draw_boolean(fault_percent_)) local_lsn = std::max(local_lsn, log_lsn);
      if (is_owner && !draw_boolean(fault_percent_)) shard.bucket_lsn = std::max(shard.bucket_lsn, local_lsn);
      shard.remembered_lsn = std::max(shard.remembered_lsn, shard.bucket_lsn);
      proto::ShardCoverage coverage;
      coverage.set_local_lsn(is_owner || bug_ != PlantedBug::kOwnersOnly ? local_lsn : 0);
      coverage.set_uploaded_lsn(shard.bucket_lsn);
      coverage.set_covered_lsn(bug_ == PlantedBug::kUploadIsRemembered ? shard.remembered_lsn
                                                                       : shard.bucket_lsn);
      reports.push_back({node_id, coverage});
    }
  }

  [[nodiscard]] Status check_assessment(const ArchiveAssessment& assessment) const {
    for (const Shard& shard : shards_) {
      for (const auto& [node_id, lsn] : shard.local_lsns) {
        if (assessment.settled_ids.contains(node_id) && lsn > shard.bucket_lsn)
          return make_error(StatusCode::kDataLoss, "{} is settled, but only it has lsn={}", node_id, lsn);
      }
      if (assessment.is_archived() &&
          (assessment.end_lsn.value < get_end_lsn() || shard.bucket_lsn < assessment.end_lsn.value ||
           shard.bucket_lsn < assessment.pages_position.lsn())) {
        return make_error(StatusCode::kDataLoss, "archived at lsn={} with end_lsn={} and bucket_lsn={}",
                          assessment.end_lsn.value, get_end_lsn(), shard.bucket_lsn);
      }
    }
    return OkStatus();
  }

  std::mt19937_64 random_;
  PlantedBug bug_;
  uint64_t fault_percent_ = 0;
  proto::TenantRecord tenant_;
  LsnsByNode keeper_lsns_;
  std::vector<Shard> shards_;
  std::set<std::string> retired_ids_;
};

TEST(ArchiveAssessmentTest, ArchivesExactlyWhenTheBucketCoversEveryNode) {
  for (int seed = 0; seed < kSeedCount; ++seed)
    ASSERT_EQ(ArchivalModel(seed, PlantedBug::kNone).run_rounds(), OkStatus()) << "seed=" << seed;
}

TEST(ArchiveAssessmentTest, DetectsPlantedDataLoss) {
  for (const PlantedBug bug : {PlantedBug::kSilentPageServerIsRetired, PlantedBug::kSilentKeeperIsRetired,
                               PlantedBug::kUploadIsRemembered, PlantedBug::kOwnersOnly}) {
    int seed = 0;
    while (seed < kSeedCount && !absl::IsDataLoss(ArchivalModel(seed, bug).run_rounds())) ++seed;
    EXPECT_LT(seed, kSeedCount) << "no seed detects bug=" << static_cast<int>(bug);
  }
}

}  // namespace
}  // namespace baton::controller
