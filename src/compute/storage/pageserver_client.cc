#include "compute/storage/pageserver_client.h"

#include <poll.h>

#include <algorithm>
#include <functional>

#include "common/compression.h"
#include "common/page_key.h"

namespace baton::compute {
namespace {

using namespace std::chrono_literals;
using Clock = PageServerClient::Clock;

constexpr Clock::duration kFirstHedgeDelay = 100ms;
/// Later servers of a route may have to attach the timeline first, so each delay is longer.
constexpr int kHedgeDelayFactor = 4;
constexpr Clock::duration kMaxHedgeDelay = 1s;
constexpr Clock::duration kProbeHedgeDelay = 20ms;
constexpr int64_t kProbeIntervalMs = 5000;
constexpr Clock::duration kRetryDelay = 50ms;
constexpr Clock::duration kMaxPollTimeout = 50ms;
/// A server that leaves this much unread, beyond the socket buffers, is disconnected.
constexpr size_t kMaxPendingOutputBytes = 256 * kKiB;
constexpr int kMinLargePrefetchBlocks = 16;
/// A process opens its second connection after this many large prefetches.
constexpr uint32_t kSingleChannelPrefetchCount = 8;

int64_t get_time_ms() {
  return std::chrono::duration_cast<std::chrono::milliseconds>(Clock::now().time_since_epoch()).count();
}

bool is_prefetch(const PageServerClient::Request& request) {
  const auto* pages = std::get_if<proto::GetPagesRequest>(&request);
  return pages && pages->is_prefetch();
}

bool is_large_prefetch(const PageServerClient::Request& request) {
  return is_prefetch(request) &&
         std::get<proto::GetPagesRequest>(request).blocks_size() >= kMinLargePrefetchBlocks;
}

/// Returns a request that only a server without replay lag answers promptly.
PageServerClient::Request make_probe(PageServerClient::Request request) {
  auto* position = std::visit([](auto& message) { return message.mutable_position(); }, request);
  position->set_not_modified_since(position->request_lsn());
  return request;
}

/// Fills `pages` if the payload is compressed.
Status decode_reply(const proto::GetPagesRequest& request, const rpc::Frame& frame, std::string& pages) {
  proto::GetPagesReply reply;
  RETURN_IF_ERROR(frame.parse(reply));
  const size_t expected_bytes = request.blocks_size() * kPageSize;
  if (reply.is_compressed()) RETURN_IF_ERROR(decompress_bytes(frame.payload, expected_bytes, pages));
  const size_t payload_bytes = reply.is_compressed() ? pages.size() : frame.payload.size();
  if (payload_bytes == expected_bytes) return OkStatus();
  return make_error(StatusCode::kDataLoss, "the reply has payload_bytes={} for block_count={}", payload_bytes,
                    request.blocks_size());
}

Status decode_reply(const proto::GetRelationSizeRequest&, const rpc::Frame& frame, std::string&) {
  proto::RelationSize reply;
  return frame.parse(reply);
}

Status decode_reply(const proto::GetDatabaseSizeRequest&, const rpc::Frame& frame, std::string&) {
  proto::DatabaseSize reply;
  return frame.parse(reply);
}

/// Other errors can end without any change to the tenant's data, such as object storage's refusal of a
/// page server's credentials or clock.
bool is_permanent_error(const Status& error) {
  return absl::IsDataLoss(error) || absl::IsNotFound(error) || absl::IsOutOfRange(error) ||
         absl::IsInvalidArgument(error);
}

}  // namespace

PageServerClient::Attempt* PageServerClient::Call::find_attempt(const Server* server) {
  const auto attempt = std::ranges::find(attempts, server, &Attempt::server);
  return attempt == attempts.end() ? nullptr : &*attempt;
}

bool PageServerClient::Call::has_outstanding_attempt() const {
  return std::ranges::any_of(attempts, &Attempt::is_outstanding);
}

void PageServerClient::configure(const proto::ComputeSpec& spec) {
  calls_.clear();
  routes_.assign(std::max(spec.shards_size(), 1), Route());
  servers_.clear();
  credential_ = {.timeline = TimelineId(spec.timeline()), .token = spec.timeline_token()};
  for (int shard_index = 0; shard_index < spec.shards_size(); ++shard_index) {
    Route& route = routes_[shard_index];
    for (const proto::NodeAddress& node : spec.shards(shard_index).pageservers()) {
      Server& server = servers_[node.address()];
      server.name = node.id();
      server.address = node.address();
      server.address_hash = std::hash<std::string>()(node.address());
      if (std::ranges::find(route, &server) == route.end()) route.push_back(&server);
    }
  }
}

RoutePreferences::Shard& PageServerClient::get_preference(uint32_t shard_index) {
  return preferences_.shards[shard_index % preferences_.shards.size()];
}

size_t PageServerClient::get_preferred_rank(uint32_t shard_index) {
  const Route& route = routes_[shard_index];
  const uint64_t server_hash = get_preference(shard_index).server_hash.load(std::memory_order_relaxed);
  const auto server = std::ranges::find(route, server_hash, &Server::address_hash);
  return server == route.end() ? 0 : server - route.begin();
}

PageServerClient::Server* PageServerClient::claim_probe(uint32_t shard_index) {
  const size_t preferred_rank = get_preferred_rank(shard_index);
  if (preferred_rank == 0) return nullptr;
  auto& next_probe_time_ms = get_preference(shard_index).next_probe_time_ms;
  const int64_t now_ms = get_time_ms();
  int64_t due_ms = next_probe_time_ms.load();
  if (now_ms < due_ms || !next_probe_time_ms.compare_exchange_strong(due_ms, now_ms + kProbeIntervalMs)) {
    return nullptr;
  }
  return routes_[shard_index][now_ms / kProbeIntervalMs % preferred_rank];
}

PageServerClient::CallId PageServerClient::start_call(uint32_t shard_index, Request request) {
  std::visit(
      [&](auto& message) {
        message.set_timeline(credential_.timeline.value);
        message.mutable_shard()->set_index(shard_index);
        message.mutable_shard()->set_count(get_shard_count());
      },
      request);
  const CallId id = next_call_id_++;
  Call& call = calls_[id];
  call.shard_index = shard_index;
  call.request = std::move(request);
  call.hedge_delay = kFirstHedgeDelay;
  if (is_large_prefetch(call.request) && ++large_prefetch_count_ > kSingleChannelPrefetchCount)
    call.channel_index = large_prefetch_count_ % 2;

  const Route& route = routes_[shard_index];
  if (Server* server = is_prefetch(call.request) ? nullptr : claim_probe(shard_index)) {
    call.is_probe = true;
    call.next_attempt_time = Clock::now() + kProbeHedgeDelay;
    send_attempt(id, call, *server, make_probe(call.request));
  } else if (!route.empty()) {
    send_attempt(id, call, *route[get_preferred_rank(shard_index)], call.request);
  }
  return id;
}

PageServerClient::CallState PageServerClient::get_state(const Call& call) const {
  if (call.reply) return CallState::kSucceeded;
  const size_t failed_count = std::ranges::count_if(call.attempts, &Attempt::is_error_permanent);
  const bool have_all_failed = failed_count > 0 && failed_count == routes_[call.shard_index].size();
  return have_all_failed ? CallState::kFailed : CallState::kPending;
}

PageServerClient::CallState PageServerClient::advance_call(CallId id) {
  const auto entry = calls_.find(id);
  if (entry == calls_.end()) return CallState::kUnknown;
  Call& call = entry->second;
  if (get_state(call) == CallState::kPending) {
    const auto now = Clock::now();
    send_due_attempts(id, call, now);
    poll_servers(call, std::min(*call.next_attempt_time - now, kMaxPollTimeout));
  }
  return get_state(call);
}

void PageServerClient::send_due_attempts(CallId id, Call& call, Clock::time_point now) {
  const Route& route = routes_[call.shard_index];
  if (!call.next_attempt_time) call.next_attempt_time = now + call.hedge_delay;
  if (route.empty()) {
    call.next_attempt_time = now + kRetryDelay;
    return;
  }
  Server* preferred = route[get_preferred_rank(call.shard_index)];
  const bool is_preferred_untried = !call.find_attempt(preferred);
  const bool is_due = now >= *call.next_attempt_time;
  const bool has_failed_over = is_preferred_untried && !call.is_probe;

  // One more server, and further ones while connections fail at once.
  bool needs_attempt = is_due || has_failed_over || !call.has_outstanding_attempt();
  while (needs_attempt && call.attempts.size() < route.size()) {
    Server* server = preferred;
    for (size_t rank = 0; call.find_attempt(server); ++rank) server = route[rank];
    send_attempt(id, call, *server, call.request);
    needs_attempt = !call.find_attempt(server)->is_outstanding;
    call.hedge_delay = std::min(call.hedge_delay * kHedgeDelayFactor, kMaxHedgeDelay);
    call.next_attempt_time = now + call.hedge_delay;
  }

  if (is_due) {
    for (Attempt& attempt : call.attempts) {
      if (!attempt.is_outstanding) send_attempt(id, call, *attempt.server, call.request);
    }
  }
  if (now >= *call.next_attempt_time || !call.has_outstanding_attempt()) {
    call.next_attempt_time =
        is_due ? now + kRetryDelay : std::min(*call.next_attempt_time, now + kRetryDelay);
  }
}

void PageServerClient::send_attempt(CallId id, Call& call, Server& server, const Request& request) {
  Attempt* attempt = call.find_attempt(&server);
  if (!attempt) attempt = &call.attempts.emplace_back(Attempt{.server = &server});
  attempt->is_outstanding = true;
  if (const Status status = send_request(id, server, call.channel_index, request); !status.ok())
    close_connection(server, status);
}

Status PageServerClient::send_request(CallId id, Server& server, uint32_t channel_index,
                                      const Request& request) {
  std::optional<rpc::Channel>& channel = server.channels[channel_index];
  if (!channel) {
    ASSIGN_OR_RETURN(channel, rpc::Channel::connect(server.address, credential_, {}, server.address_index));
  }
  if (channel->get_pending_output_bytes() > kMaxPendingOutputBytes) {
    return absl::UnavailableError("the server does not read its requests");
  }
  std::visit([&](const auto& message) { channel->queue_request(id, message); }, request);
  return channel->flush();
}

void PageServerClient::poll_servers(const Call& call, Clock::duration timeout) {
  absl::InlinedVector<pollfd, 2> descriptors;
  absl::InlinedVector<Server*, 2> servers;
  for (const Attempt& attempt : call.attempts) {
    if (!attempt.is_outstanding) continue;
    const rpc::Channel& channel = *attempt.server->channels[call.channel_index];
    const auto events = static_cast<short>(POLLIN | (channel.has_pending_output() ? POLLOUT : 0));
    descriptors.push_back({.fd = channel.get_descriptor(), .events = events});
    servers.push_back(attempt.server);
  }
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  if (poll(descriptors.data(), descriptors.size(), std::max<int>(timeout_ms, 0)) <= 0) return;

  for (size_t index = 0; index < servers.size(); ++index) {
    Server& server = *servers[index];
    rpc::Channel& channel = *server.channels[call.channel_index];
    Status status;
    if (descriptors[index].revents & POLLOUT) status = channel.flush();
    if (status.ok() && (descriptors[index].revents & ~POLLOUT)) status = receive_replies(server, channel);
    if (!status.ok()) close_connection(server, status);
  }
}

/// A scan usually consumes its replies before it receives further ones, so few payloads are copied.
void PageServerClient::copy_payloads(const rpc::Channel& channel) {
  for (auto& [id, call] : calls_) {
    if (call.payload_channel != &channel) continue;
    call.reply->payload = call.payload_copy.assign(call.reply->payload);
    call.payload_channel = nullptr;
  }
}

Status PageServerClient::receive_replies(Server& server, rpc::Channel& channel) {
  copy_payloads(channel);
  RETURN_IF_ERROR(channel.receive().status());
  while (true) {
    ASSIGN_OR_RETURN(const auto frame, channel.read_frame());
    if (!frame) return OkStatus();
    if (frame->kind == rpc::FrameKind::kError && frame->request_id == 0) {
      proto::Empty unused;
      return frame->parse(unused);
    }
    const auto entry = calls_.find(frame->request_id);
    if (entry != calls_.end() && !entry->second.reply) handle_reply(server, channel, entry->second, *frame);
  }
}

void PageServerClient::handle_reply(Server& server, const rpc::Channel& channel, Call& call,
                                    const rpc::Frame& frame) {
  Attempt* attempt = call.find_attempt(&server);
  if (!attempt) return;
  attempt->is_outstanding = false;
  call.payload_copy.clear();
  attempt->error = std::visit(
      [&](const auto& request) { return decode_reply(request, frame, call.payload_copy); }, call.request);
  attempt->is_error_permanent = is_permanent_error(attempt->error);
  if (!attempt->error.ok()) return;
  const bool is_decompressed = !call.payload_copy.empty();
  call.reply = Reply{std::string(frame.message), is_decompressed ? call.payload_copy : frame.payload};
  call.payload_channel = is_decompressed ? nullptr : &channel;

  const Server* preferred = routes_[call.shard_index][get_preferred_rank(call.shard_index)];
  if (&server != preferred && (call.is_probe || call.attempts.front().server == preferred)) {
    RoutePreferences::Shard& preference = get_preference(call.shard_index);
    preference.next_probe_time_ms = get_time_ms() + kProbeIntervalMs;
    if (preference.server_hash.exchange(server.address_hash) != server.address_hash) {
      ++preferences_.failover_count;
    }
  }
}

void PageServerClient::close_connection(Server& server, const Status& error) {
  const bool has_received_bytes = std::ranges::any_of(
      server.channels, [](const auto& channel) { return channel && channel->has_received_bytes(); });
  server.address_index = has_received_bytes ? 0 : server.address_index + 1;
  for (std::optional<rpc::Channel>& channel : server.channels) {
    if (channel) copy_payloads(*channel);
    channel.reset();
  }
  for (auto& [id, call] : calls_) {
    if (Attempt* attempt = call.find_attempt(&server); attempt && attempt->is_outstanding) {
      *attempt = {.server = &server, .error = error};
    }
  }
}

bool PageServerClient::is_history_expired(CallId id) const {
  const auto entry = calls_.find(id);
  return entry != calls_.end() &&
         std::ranges::any_of(entry->second.attempts, absl::IsOutOfRange, &Attempt::error);
}

std::string PageServerClient::describe_attempts(CallId id) const {
  std::string description;
  for (const Attempt& attempt : calls_.at(id).attempts) {
    description += fmt::format("{}{}: {}", description.empty() ? "" : "; ", attempt.server->name,
                               attempt.error.ok() ? "no reply" : attempt.error.message());
  }
  return description.empty() ? "the shard has no page server" : description;
}

}  // namespace baton::compute
