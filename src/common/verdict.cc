#include "common/verdict.h"

namespace baton {

Verdict Verdict::make_unknown(AwaitedNodes awaited_nodes) {
  BATON_CHECK(!awaited_nodes.empty());
  return {kUnknown, std::move(awaited_nodes)};
}

void Verdict::merge_verdict(const Verdict& other) {
  if (kind_ == kBehind || other.kind_ == kCurrent) return;
  kind_ = other.kind_;
  if (kind_ == kBehind) awaited_nodes_.clear();
  awaited_nodes_.insert(other.awaited_nodes_.begin(), other.awaited_nodes_.end());
}

}  // namespace baton
