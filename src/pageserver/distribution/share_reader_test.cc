#include "pageserver/distribution/share_reader.h"

#include "common/testing.h"

namespace baton::pageserver {
namespace {

TEST(ShareReaderTest, OwnerAndFollowerPreferDifferentDistributors) {
  const std::vector<std::string> node_ids = {"a", "b", "c", "d"};
  for (const std::string& owner_id : node_ids) {
    for (const std::string& follower_id : node_ids) {
      if (owner_id == follower_id) continue;
      proto::TenantRecord tenant;
      for (const auto& ids : {std::vector<std::string>{"a", "b"}, std::vector{owner_id, follower_id}})
        tenant.add_shards()->mutable_pageservers()->Assign(ids.begin(), ids.end());
      const auto get_source_id = [&](const std::string& node_id) {
        const auto ids = list_distributors(tenant, {1, 2}, node_id);
        return ids.empty() ? node_id : ids.front();
      };

      EXPECT_THAT((std::vector{get_source_id(owner_id), get_source_id(follower_id)}),
                  testing::UnorderedElementsAre("a", "b"));
    }
  }
}

TEST(ShareReaderTest, PositionsOfForkedLogsAreInconsistent) {
  const auto make_position = [](uint64_t lsn, uint64_t term, uint64_t nonce = 1) {
    proto::CommittedPosition position;
    position.set_lsn(lsn);
    position.set_term(term);
    position.set_nonce(nonce);
    return position;
  };
  const proto::CommittedPosition known = make_position(100, 5);

  for (const auto& other :
       {make_position(200, 0), make_position(50, 5), make_position(99, 4), make_position(101, 6)})
    EXPECT_TRUE(are_terms_consistent(known, other)) << other.ShortDebugString();
  for (const auto& other : {make_position(100, 4), make_position(100, 6), make_position(200, 5, 2)})
    EXPECT_FALSE(are_terms_consistent(known, other)) << other.ShortDebugString();
}

}  // namespace
}  // namespace baton::pageserver
