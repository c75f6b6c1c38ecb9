#include "controller/recovery/surviving_wal.h"

#include <absl/strings/ascii.h>

#include "consensus/election.h"
#include "consensus/fork_detection.h"
#include "consensus/quorum.h"
#include "controller/recovery/damaged_wal.h"
#include "controller/recovery/log_sealing.h"
#include "controller/recovery/surviving_pages.h"
#include "controller/tenant/outdated_log.h"
#include "log_client/log_reader.h"
#include "protocol/keeper_peer.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kRequestTimeout = 3s;
/// Above the 16 MiB that a writer leaves uncommitted, and below the size limit of a request.
constexpr uint64_t kMaxTailBytes = 24 * kMiB;

/// A keeper that restarted empty may have copied the same WAL and know less of it as committed.
auto get_donor_rank(const proto::LogState& state) {
  return std::tuple(state.last_log_term(), state.flush_lsn(), state.commit_lsn());
}

/// Returns the highest position that a page server or object storage has, as far as they answer.
Task<Lsn> find_stored_lsn(Cluster* cluster, proto::TenantRecord tenant) {
  const StatusOr<SurvivingPages> pages = co_await find_surviving_pages(cluster, tenant);
  const Lsn lsn = pages.ok() ? pages->shards[0].ingested_lsn : Lsn();
  if (!pages.ok() || !cluster->node.object_store) co_return lsn;
  const log_client::WalArchive archive(cluster->node.object_store, TimelineId(tenant.timeline()));
  const auto segments =
      co_await run_blocking(cluster->node.blocking_executor, [&] { return archive.list_segments(lsn); });
  co_return segments.ok() && !segments->empty() ? segments->back().end_lsn : lsn;
}

/// Returns whether the keepers form a quorum whose log has at least the committed WAL up to `min_lsn`.
Task<bool> has_quorum_up_to(Cluster* cluster, proto::TenantRecord tenant, Lsn min_lsn) {
  const auto states = co_await log_client::read_quorum_states(
      cluster->node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), kRequestTimeout);
  // An older copy of the catalog can name a timeline whose log is sealed.
  co_return states.ok() && std::ranges::none_of(*states, consensus::is_sealed) &&
      Lsn(std::ranges::max(*states, {}, &proto::LogState::flush_lsn).flush_lsn()) >= min_lsn;
}

/// Every quorum has all committed WAL, so one that ends before object storage was restored from a backup.
Task<bool> has_usable_quorum(Cluster* cluster, proto::TenantRecord tenant) {
  if (!co_await has_quorum_up_to(cluster, tenant, Lsn())) co_return false;
  if (absl::IsFailedPrecondition(co_await check_log_is_current(cluster, tenant))) co_return false;
  const Lsn stored_lsn = co_await find_stored_lsn(cluster, tenant);
  co_return co_await has_quorum_up_to(cluster, tenant, stored_lsn);
}

Status make_needless_recovery_error(const proto::TenantRecord& tenant) {
  return make_error(StatusCode::kFailedPrecondition,
                    "tenant {:?} has a quorum of keepers and needs no recovery", tenant.name());
}

class WalSearch {
 public:
  WalSearch(Cluster& cluster, const proto::TenantRecord& tenant) : cluster_(cluster), tenant_(tenant) {}

  /// With `has_quorum`, the WAL ends only where it is damaged in every copy.
  Task<StatusOr<SurvivingWal>> run(bool has_quorum) {
    CO_ASSIGN_OR_RETURN(pages_, co_await find_surviving_pages(&cluster_, tenant_));
    CO_RETURN_IF_ERROR(co_await extend_by_archive());
    add_source("object storage", result_.committed_lsn.value,
               is_next_object_damaged_ ? "committed; the next WAL object is damaged" : "committed");
    result_.sources.insert(result_.sources.end(), pages_.sources.begin(), pages_.sources.end());
    std::optional<Lsn> damaged_lsn;
    if (has_quorum) {
      damaged_lsn = co_await find_damaged_lsn(&cluster_, tenant_,
                                              std::max(result_.committed_lsn, pages_.get_ingested_lsn()));
      if (!damaged_lsn) co_return make_needless_recovery_error(tenant_);
    }
    if (pages_.get_ingested_lsn() > result_.committed_lsn) {
      CO_RETURN_IF_ERROR(co_await upload_surviving_pages(&cluster_, tenant_, &pages_));
      CO_RETURN_IF_ERROR(co_await extend_by_archive());
    }
    if (!damaged_lsn) {
      const Lsn stored_lsn = result_.committed_lsn;
      CO_RETURN_IF_ERROR(co_await read_keeper_states());
      if (result_.fork_lsn == Lsn()) {
        CO_ASSIGN_OR_RETURN(damaged_lsn, co_await find_missing_lsn(stored_lsn));
      }
    }
    if (damaged_lsn) {
      result_.committed_lsn = *damaged_lsn;
      add_source("keepers", damaged_lsn->value,
                 "committed; the next WAL is damaged on each, so all later commits are lost");
    } else if (result_.fork_lsn != Lsn()) {
      CO_RETURN_IF_ERROR(co_await select_longest_fork());
    } else {
      // A keeper may have filled a gap in object storage.
      CO_RETURN_IF_ERROR(co_await extend_by_archive());
      if (Lsn(donor_.commit_lsn()) == result_.committed_lsn) {
        CO_RETURN_IF_ERROR(co_await fetch_tail());
      } else if (Lsn(donor_.flush_lsn()) > result_.committed_lsn) {
        CO_RETURN_IF_ERROR(co_await fetch_tail_of_same_term());
      }
    }
    if (Lsn(pages_.get_sealed_position().lsn()) <= result_.committed_lsn)
      result_.sealed_position = pages_.get_sealed_position();
    co_return std::move(result_);
  }

  /// Selects the donor as an election would, with the sealed keepers of `view` as its voters.
  Task<StatusOr<SurvivingWal>> run_on_sealed_keepers(consensus::QuorumView view) {
    for (const auto& [keeper_id, state] : view.get_states()) {
      // No repair updates the addresses in the configuration of a retained log.
      const catalog::NodePtr keeper = cluster_.node.catalog->find_node(keeper_id);
      if (view.find_eligible_state(keeper_id) == nullptr || !consensus::is_sealed(state)) continue;
      if (!keeper) co_return make_error(StatusCode::kUnavailable, "node {} is not registered", keeper_id);
      add_donor_candidate(state, keeper->node().address());
    }
    CO_RETURN_IF_ERROR(co_await fetch_tail());
    co_return std::move(result_);
  }

 private:
  void add_source(const std::string& name, uint64_t lsn, const std::string& remark) {
    proto::TenantRecovery::Source& source = result_.sources.emplace_back();
    source.set_name(name);
    source.set_lsn(lsn);
    source.set_remark(remark);
  }

  /// Advances committed_lsn over the uploaded pages and the intact WAL objects that follow without a gap.
  /// Keepers upload several objects at once, so later ones can exist.
  Task<Status> extend_by_archive() {
    if (!cluster_.node.object_store)
      co_return absl::FailedPreconditionError("a recovery needs a controller with object_store settings");
    const log_client::WalArchive archive(cluster_.node.object_store, TimelineId(tenant_.timeline()));
    const Lsn start_lsn = std::max(result_.committed_lsn, Lsn(pages_.get_sealed_position().lsn()));
    co_return co_await run_blocking(cluster_.node.blocking_executor, [&]() -> Status {
      ASSIGN_OR_RETURN(const Lsn listed_lsn, archive.find_contiguous_end(start_lsn));
      ASSIGN_OR_RETURN(result_.committed_lsn, archive.find_intact_end(start_lsn));
      is_next_object_damaged_ = result_.committed_lsn < listed_lsn;
      return OkStatus();
    });
  }

  Task<StatusOr<rpc::Response<proto::FetchWalReply>>> fetch_wal(std::string address, Lsn lsn) {
    proto::FetchWalRequest request;
    request.set_timeline(tenant_.timeline());
    request.set_start_lsn(lsn.value);
    request.set_max_bytes(kMiB);
    return cluster_.node.client->call_with_payload<proto::FetchWalReply>(address, request, kRequestTimeout);
  }

  Task<Status> read_keeper_states() {
    proto::GetLogStateRequest request;
    request.set_timeline(tenant_.timeline());
    const Lsn known_lsn = result_.committed_lsn;
    for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant_.keepers())) {
      const auto state =
          co_await cluster_.node.client->call<proto::LogState>(keeper.address(), request, kRequestTimeout);
      if (state.ok()) record_keeper_state(*state, keeper.address());
      if (!state.ok() || state->flush_lsn() <= state->start_lsn()) {
        add_source(keeper.id(), 0, state.ok() ? "has no WAL" : "unreachable");
        continue;
      }
      bool lacks_next_wal = false;
      if (Lsn(state->commit_lsn()) > known_lsn) {
        CO_ASSIGN_OR_RETURN(
            const uint64_t size_bytes,
            co_await measure_intact_wal(&cluster_, keeper.address(), tenant_.timeline(), known_lsn));
        lacks_next_wal = size_bytes == 0;
      }
      if (lacks_next_wal) {
        add_source(keeper.id(), state->flush_lsn(), fmt::format("unusable: lacks the WAL at {}", known_lsn));
      } else {
        add_source(
            keeper.id(), state->flush_lsn(),
            fmt::format("{}term {}; committed up to {}",
                        state->status() == proto::LogState::ACTIVE
                            ? ""
                            : absl::AsciiStrToLower(proto::LogState::Status_Name(state->status())) + "; ",
                        state->last_log_term(), Lsn(state->commit_lsn())));
        add_donor_candidate(*state, keeper.address());
      }
    }
    co_return OkStatus();
  }

  /// Reads the committed WAL from `lsn` up to committed_lsn, and returns the first position that is intact
  /// neither on a keeper nor in object storage. A keeper's positions show no damage that it has not read yet.
  Task<StatusOr<std::optional<Lsn>>> find_missing_lsn(Lsn lsn) {
    const log_client::WalArchive archive(cluster_.node.object_store, TimelineId(tenant_.timeline()));
    while (lsn < result_.committed_lsn) {
      const Lsn previous_lsn = lsn;
      for (const auto& [address, state] : states_by_address_) {
        if (Lsn(state.commit_lsn()) <= lsn) continue;
        CO_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                            co_await measure_intact_wal(&cluster_, address, tenant_.timeline(), lsn));
        lsn = std::min(lsn + size_bytes, Lsn(state.commit_lsn()));
      }
      if (lsn > previous_lsn) continue;
      // A keeper may have uploaded and trimmed that WAL meanwhile.
      CO_ASSIGN_OR_RETURN(lsn, co_await run_blocking(cluster_.node.blocking_executor,
                                                     [&] { return archive.find_intact_end(previous_lsn); }));
      if (lsn == previous_lsn) co_return lsn;
    }
    co_return std::nullopt;
  }

  void add_donor_candidate(const proto::LogState& state, const std::string& address) {
    result_.committed_lsn = std::max(result_.committed_lsn, Lsn(state.commit_lsn()));
    if (get_donor_rank(state) <= get_donor_rank(donor_)) return;
    donor_ = state;
    donor_address_ = address;
  }

  void record_keeper_state(const proto::LogState& state, const std::string& address) {
    states_by_address_[address] = state;
    if (state.fork_lsn() != 0 && (result_.fork_lsn == Lsn() || Lsn(state.fork_lsn()) < result_.fork_lsn))
      result_.fork_lsn = Lsn(state.fork_lsn());
  }

  /// Keeps the history that has committed the most. Beyond the fork, object storage may mix the histories.
  Task<Status> select_longest_fork() {
    std::tie(donor_address_, donor_) = *std::ranges::max_element(
        states_by_address_, {}, [](const auto& entry) { return entry.second.commit_lsn(); });
    result_.committed_lsn = result_.fork_lsn;
    if (Lsn(donor_.flush_lsn()) <= result_.fork_lsn + kMaxTailBytes && (co_await fetch_tail()).ok())
      co_return OkStatus();
    // Page servers that are beyond the end of every other history have followed the donor's.
    Lsn rival_lsn;
    for (const auto& [address, state] : states_by_address_) {
      if (consensus::find_writer_term(state.history(), result_.fork_lsn) !=
          consensus::find_writer_term(donor_.history(), result_.fork_lsn))
        rival_lsn = std::max(rival_lsn, Lsn(state.flush_lsn()));
    }
    if (pages_.get_ingested_lsn() > std::max(rival_lsn, result_.fork_lsn)) {
      CO_RETURN_IF_ERROR(co_await upload_surviving_pages(&cluster_, tenant_, &pages_));
      result_.committed_lsn = std::max(result_.committed_lsn, Lsn(pages_.get_sealed_position().lsn()));
    }
    // Without a rival keeper, it is the page servers that have the other history.
    const bool is_on_donor_history = rival_lsn != Lsn() || result_.committed_lsn == result_.fork_lsn;
    result_.tail.clear();
    if (!is_on_donor_history) co_return OkStatus();
    const Status status = co_await fetch_tail();
    co_return absl::IsOutOfRange(status) ? OkStatus() : status;
  }

  /// Returns the highest committed position whose last byte has the same term in the donor's log. Two logs in
  /// which one term wrote the same position are equal up to it.
  [[nodiscard]] Lsn find_matching_lsn() const {
    std::map<Lsn, Term> committed_terms = pages_.read_terms;
    for (const auto& [address, state] : states_by_address_) {
      if (state.commit_lsn() <= donor_.commit_lsn()) continue;
      committed_terms.emplace(Lsn(state.commit_lsn()),
                              consensus::find_writer_term(state.history(), Lsn(state.commit_lsn() - 1)));
    }
    Lsn matching_lsn(donor_.commit_lsn());
    for (const auto& [lsn, term] : committed_terms) {
      if (term != Term() && consensus::find_writer_term(donor_.history(), Lsn(lsn.value - 1)) == term)
        matching_lsn = std::max(matching_lsn, lsn);
    }
    return matching_lsn;
  }

  /// Returns whether the donor and object storage have the same WAL from `lsn` to committed_lsn. Fails with a
  /// status that is not retryable if one of them lacks a part of it.
  Task<StatusOr<bool>> matches_archive(Lsn lsn) {
    const log_client::WalArchive archive(cluster_.node.object_store, TimelineId(tenant_.timeline()));
    std::string archived_wal;
    while (lsn < result_.committed_lsn) {
      if (archived_wal.empty()) {
        CO_ASSIGN_OR_RETURN(archived_wal, co_await run_blocking(cluster_.node.blocking_executor,
                                                                [&] { return archive.read_from(lsn); }));
      }
      CO_ASSIGN_OR_RETURN(const auto response, co_await fetch_wal(donor_address_, lsn));
      const size_t size_bytes =
          std::min({archived_wal.size(), response.payload.size(), result_.committed_lsn - lsn});
      if (std::string_view(response.payload).substr(0, size_bytes) != archived_wal.substr(0, size_bytes))
        co_return false;
      archived_wal.erase(0, size_bytes);
      lsn = lsn + size_bytes;
    }
    co_return true;
  }

  /// Returns whether the donor's WAL is known to equal the committed WAL up to committed_lsn.
  Task<StatusOr<bool>> is_donor_consistent() {
    const StatusOr<bool> is_equal = co_await matches_archive(find_matching_lsn());
    if (is_equal.ok() || is_retryable(is_equal.status())) co_return is_equal;
    // A manifest of an earlier release has no term, and page servers can be ahead of object storage.
    // The donor's WAL beyond its commit position diverges only if a term began there in its log or in the
    // committed one, and every term begins with a checkpoint.
    const Lsn commit_lsn(donor_.commit_lsn());
    const StatusOr<Lsn> checkpoint_lsn =
        co_await read_checkpoint_lsn(&cluster_, tenant_, pages_, result_.committed_lsn);
    // A position that no page server has reached may lie within a record.
    if (result_.committed_lsn <= pages_.shards[0].ingested_lsn) CO_RETURN_IF_ERROR(checkpoint_lsn.status());
    co_return checkpoint_lsn.value_or(commit_lsn) <
            commit_lsn&& consensus::find_writer_term(donor_.history(), *checkpoint_lsn) ==
        Term(donor_.last_log_term());
  }

  /// For a donor whose own commit position is below committed_lsn, as after a crash.
  Task<Status> fetch_tail_of_same_term() {
    CO_ASSIGN_OR_RETURN(const bool is_consistent, co_await is_donor_consistent());
    if (!is_consistent) {
      add_source(donor_.keeper_id(), donor_.commit_lsn(),
                 "its later WAL is not used: it may belong to a replaced term");
      co_return OkStatus();
    }
    const Status status = co_await fetch_tail();
    co_return absl::IsOutOfRange(status) ? OkStatus() : status;
  }

  /// Reads the donor's WAL from committed_lsn.
  Task<Status> fetch_tail() {
    const Lsn end_lsn = std::max(Lsn(donor_.flush_lsn()), result_.committed_lsn);
    const uint64_t size_bytes = std::min(end_lsn - result_.committed_lsn, kMaxTailBytes);
    std::optional<uint64_t> history_term;
    while (result_.tail.size() < size_bytes) {
      CO_ASSIGN_OR_RETURN(const auto response,
                          co_await fetch_wal(donor_address_, result_.committed_lsn + result_.tail.size()));
      const uint64_t term = response.message.history_term();
      if (std::exchange(history_term, term).value_or(term) != term)
        co_return make_error(StatusCode::kUnavailable, "the log of {} has changed", donor_.keeper_id());
      result_.tail += response.payload;
    }
    result_.tail.resize(size_bytes);
    co_return OkStatus();
  }

  Cluster& cluster_;
  const proto::TenantRecord& tenant_;
  SurvivingWal result_;
  SurvivingPages pages_;
  bool is_next_object_damaged_ = false;
  /// The keeper that an election would copy from.
  proto::LogState donor_;
  std::string donor_address_;
  std::map<std::string, proto::LogState> states_by_address_;
};

}  // namespace

Task<StatusOr<SurvivingWal>> find_surviving_wal(Cluster* cluster, proto::TenantRecord tenant) {
  const bool has_quorum = co_await has_usable_quorum(cluster, tenant);
  if (has_quorum && !co_await find_damaged_lsn(cluster, tenant, Lsn()))
    co_return make_needless_recovery_error(tenant);
  WalSearch search(*cluster, tenant);
  co_return co_await search.run(has_quorum);
}

Task<StatusOr<SurvivingWal>> seal_log(Cluster* cluster, proto::TenantRecord tenant) {
  const consensus::QuorumView view = co_await request_final_term(cluster, tenant);
  if (!view.has_quorum(consensus::is_sealed)) co_return absl::UnavailableError(describe_missing_quorum(view));
  WalSearch search(*cluster, tenant);
  CO_ASSIGN_OR_RETURN(SurvivingWal wal, co_await search.run_on_sealed_keepers(view));
  wal.is_log_cold = !(co_await check_log_is_current(cluster, tenant)).ok();
  co_return wal;
}

Task<Status> check_recovery_is_needed(Cluster* cluster, proto::TenantRecord tenant, Lsn end_lsn) {
  if (!co_await has_usable_quorum(cluster, tenant)) co_return OkStatus();
  if (co_await find_damaged_lsn(cluster, tenant, end_lsn) == end_lsn) co_return OkStatus();
  co_return make_needless_recovery_error(tenant);
}

}  // namespace baton::controller
