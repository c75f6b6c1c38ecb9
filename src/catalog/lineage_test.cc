#include "catalog/lineage.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <array>
#include <set>

namespace baton::catalog {
namespace {

struct State {
  proto::CatalogSnapshot header;
  /// Unique numbers of the changes that this state has.
  std::set<int> changes;
};

/// As EtcdClient writes a tenant record.
void write_change(State& etcd, LineageWriter& writer, int change, bool is_reply_lost) {
  auto& lineage = *etcd.header.mutable_lineage();
  LineageWriter::Entry entry = writer.get_entry();
  if ((lineage.contains(entry.id) ? lineage.at(entry.id) : 0) < entry.min_revision) {
    writer.abandon_id(entry.id);
    entry = writer.get_entry();
  }
  const int64_t revision = etcd.header.tenant_revision() + 1;
  etcd.header.set_tenant_revision(lineage[entry.id] = revision);
  etcd.changes.insert(change);
  is_reply_lost ? writer.abandon_id(entry.id) : writer.record_write(entry.id, revision);
}

// The writers survive each restore, after which the same revisions recur.
RC_GTEST_PROP(LineageTest, CopyDescendsExactlyFromCopiesWhoseChangesItHas, ()) {
  std::array<LineageWriter, 2> writers;
  State etcd;
  std::vector<State> copies = {etcd};
  for (int change = 0; change < 40; ++change) {
    if (*rc::gen::element(true, false, false)) etcd = copies[*rc::gen::inRange<size_t>(0, copies.size())];
    write_change(etcd, writers[*rc::gen::element(0, 1)], change,
                 *rc::gen::element(true, false, false, false));
    copies.push_back(etcd);
  }
  for (const State& copy : copies) {
    for (const State& other : copies)
      RC_ASSERT(descends_from(copy.header, other.header) ==
                std::ranges::includes(copy.changes, other.changes));
  }
}

TEST(LineageTest, LaterChangeDoesNotHideThatEtcdIsOlderThanACopyWithoutLineage) {
  proto::CatalogSnapshot backup;
  backup.set_tenant_revision(20);
  proto::CatalogSnapshot etcd;
  etcd.set_tenant_revision(30);
  etcd.mutable_lineage()->insert({{0, 10}, {7, 30}});
  EXPECT_FALSE(descends_from(etcd, backup));
  (*etcd.mutable_lineage())[0] = 20;
  EXPECT_TRUE(descends_from(etcd, backup));
}

}  // namespace
}  // namespace baton::catalog
