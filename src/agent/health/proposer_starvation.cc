#include "agent/health/proposer_starvation.h"

#include <fstream>

#include "consensus/quorum.h"

namespace baton::agent {
namespace {

constexpr Duration kCheckInterval = 400ms;
/// A proposer that has a CPU runs at least this often.
constexpr Duration kHeartbeatInterval = 100ms;
/// Leaves time for a swap within the promised 10 s.
constexpr Duration kMaxStarvationDuration = 6s;

/// Returns 0 if the proposer has not set its process title yet.
pid_t find_proposer(const Compute& compute) {
  for (const pid_t pid : compute.get_system_pids()) {
    std::string title;
    std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), title);
    if (title.find("baton proposer") != std::string::npos) return pid;
  }
  return 0;
}

/// State D covers the kernel's memory locks, which many exiting backends contend for.
Task<bool> is_starved(pid_t pid) {
  const char state = read_process_state(pid);
  if (state != 'R' && state != 'D') co_return false;
  const Duration initial_run_time = read_scheduler_times(pid).run_time;
  co_await sleep_for(kHeartbeatInterval);
  co_return read_scheduler_times(pid).run_time == initial_run_time;
}

Task<> send_heartbeat(rpc::Client* client, std::string address, proto::VoteRequest request) {
  (co_await client->call<proto::VoteReply>(std::move(address), std::move(request), kMaxStarvationDuration))
      .IgnoreError();
}

}  // namespace

Task<> cover_proposer_starvation(Context* context, std::shared_ptr<const Compute> compute,
                                 proto::AttachRequest attach) {
  proto::VoteRequest request;
  request.set_timeline(attach.timeline());
  request.set_term(attach.writer().term());
  request.set_nonce(attach.nonce());
  pid_t proposer_pid = 0;
  TimePoint last_run_time = Clock::now();
  for (; compute->get_end_cause().ok(); co_await sleep_for(kCheckInterval)) {
    if (proposer_pid == 0) proposer_pid = find_proposer(*compute);
    if (!co_await is_starved(proposer_pid)) {
      last_run_time = Clock::now();
    } else if (compute->get_end_cause().ok() && Clock::now() < last_run_time + kMaxStarvationDuration) {
      const consensus::QuorumView* view = context->watcher.find_view(TimelineId(attach.timeline()));
      if (view == nullptr) co_return;
      *request.mutable_configuration() = view->get_configuration();
      for (const proto::NodeAddress& keeper : consensus::list_keepers(request.configuration()))
        spawn(context->node.executor, send_heartbeat(context->node.client.get(), keeper.address(), request));
    }
  }
}

}  // namespace baton::agent
