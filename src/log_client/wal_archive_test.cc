#include "log_client/wal_archive.h"

#include "common/testing.h"
#include "object_store/memory_store.h"

namespace baton::log_client {
namespace {

class WalArchiveTest : public testing::Test {
 protected:
  std::shared_ptr<object_store::MemoryStore> store_ = std::make_shared<object_store::MemoryStore>();
  WalArchive archive_{store_, TimelineId(1)};
};

TEST_F(WalArchiveTest, ReadsAcrossOverlappingObjectsAndStopsAtAGap) {
  ASSERT_OK(archive_.upload(Lsn(10), "abcdef"));
  ASSERT_OK(archive_.upload(Lsn(12), "cd"));
  ASSERT_OK(archive_.upload(Lsn(14), "efgh"));
  ASSERT_OK(archive_.upload(Lsn(20), "kl"));
  EXPECT_EQ(*archive_.read_from(Lsn(11)), "bcdef");
  EXPECT_EQ(*archive_.read_from(Lsn(16)), "gh");
  EXPECT_EQ(archive_.read_from(Lsn(18)).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(*archive_.find_contiguous_end(Lsn(10)), Lsn(18));
}

TEST_F(WalArchiveTest, DamagedObjectIsAnError) {
  ASSERT_OK(archive_.upload(Lsn(10), "abcdef"));
  const std::string key = store_->list("")->front().key;
  std::string content = store_->get(key)->content;
  content.back() ^= 1;
  ASSERT_OK(store_->put(key, content));
  EXPECT_EQ(archive_.read_from(Lsn(10)).status().code(), StatusCode::kDataLoss);
}

TEST_F(WalArchiveTest, ObjectNamesTheTermOfItsEndUnlessThatFieldIsDamaged) {
  ASSERT_OK(archive_.upload(Lsn(10), "abcdef", {Term(3), 77}));
  const WalArchive::Segment segment = archive_.list_segments(Lsn())->front();
  EXPECT_EQ(archive_.read_end_term(segment)->term, Term(3));
  EXPECT_EQ(archive_.read_end_term(segment)->nonce, 77);
  const std::string key = store_->list("")->front().key;
  std::string content = store_->get(key)->content;
  content[32] ^= 1;
  ASSERT_OK(store_->put(key, content));
  EXPECT_EQ(archive_.read_end_term(segment)->term, Term());
}

TEST_F(WalArchiveTest, ReadsFormatVersion1) {
  ASSERT_OK(archive_.upload(Lsn(10), "abcdef", {Term(3), 77}));
  const std::string key = store_->list("")->front().key;
  std::string content = store_->get(key)->content.erase(32, 24);
  content[4] = 1;
  ASSERT_OK(store_->put(key, content));
  EXPECT_EQ(*archive_.read_from(Lsn(10)), "abcdef");
  EXPECT_EQ(archive_.read_end_term(archive_.list_segments(Lsn())->front())->term, Term());
}

TEST_F(WalArchiveTest, IntactEndPrecedesADamagedObjectUnlessAnotherOneHasItsWal) {
  ASSERT_OK(archive_.upload(Lsn(10), "ab"));
  ASSERT_OK(archive_.upload(Lsn(12), "cd"));
  ASSERT_OK(archive_.upload(Lsn(14), "ef"));
  EXPECT_EQ(*archive_.find_intact_end(Lsn(11)), Lsn(16));
  ASSERT_OK(store_->put(store_->list("")->at(1).key, "damaged"));
  EXPECT_EQ(*archive_.find_intact_end(Lsn(11)), Lsn(12));
  ASSERT_OK(archive_.upload(Lsn(12), "cde"));
  EXPECT_EQ(*archive_.find_intact_end(Lsn(11)), Lsn(16));
}

TEST_F(WalArchiveTest, RemovalKeepsTheObjectThatContainsTheCutoff) {
  ASSERT_OK(archive_.upload(Lsn(10), "ab"));
  ASSERT_OK(archive_.upload(Lsn(12), "cd"));
  ASSERT_OK(archive_.remove_below(Lsn(13)));
  EXPECT_FALSE(archive_.read_from(Lsn(10)).ok());
  EXPECT_EQ(*archive_.read_from(Lsn(13)), "d");
}

}  // namespace
}  // namespace baton::log_client
