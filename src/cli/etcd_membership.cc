#include "cli/etcd_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/thread_pool.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "http/client.h"
#include "http/server.h"
#include "rpc/server.h"

namespace baton::cli {
namespace {

using Json = nlohmann::json;

constexpr Duration kListTimeout = 2s;
constexpr Duration kChangeTimeout = 10s;
constexpr int kConfirmationCount = 20;
constexpr Duration kConfirmationInterval = 50ms;

struct Member {
  uint64_t id = 0;
  /// Empty from a member's addition until its first start.
  std::string name;
  std::string peer_url;
  /// Empty until the member's first start.
  std::string client_url;
};

StatusOr<std::vector<Member>> fetch_members(http::Client& client, const std::string& peer_url) {
  ASSIGN_OR_RETURN(const http::Response response,
                   client.send({.url = peer_url + "/members", .idle_timeout = kListTimeout}));
  std::vector<Member> members;
  try {
    const Json entries = Json::parse(response.body);
    // etcd sends `null` before it replays its log. Only prepare_etcd_start sends an empty array.
    if (!entries.is_array()) return make_error(StatusCode::kUnavailable, "{} sent no member list", peer_url);
    for (const Json& entry : entries) {
      members.push_back({entry.at("id"), entry.value("name", ""), entry.at("peerURLs").at(0),
                         entry.value("clientURLs", Json::array({""})).at(0)});
    }
  } catch (const Json::exception& error) {
    return make_error(StatusCode::kUnavailable, "{} sent no member list: {}", peer_url, error.what());
  }
  return members;
}

Status change_members(http::Client& client, const std::string& client_url, std::string_view operation,
                      const Json& request) {
  const std::string body = request.dump();
  const auto response = client.send({.method = "POST",
                                     .url = fmt::format("{}/v3/cluster/member/{}", client_url, operation),
                                     .body = body,
                                     .idle_timeout = kChangeTimeout});
  if (response.ok() && response->status == 200) return OkStatus();
  return make_error(StatusCode::kUnavailable,
                    "cannot {} an etcd member at {}, which needs a majority of the members: {}", operation,
                    client_url, response.ok() ? response->body : response.status().ToString());
}

/// Returns the member whose position `self` takes, or null.
const Member* find_replaced_member(http::Client& client, const std::vector<Member>& members,
                                   const EmptyEtcdMember& self) {
  auto member = std::ranges::find(members, self.peer_url, &Member::peer_url);
  if (member == members.end()) {
    member = std::ranges::find_if(members, [&](const Member& candidate) {
      return std::ranges::count(self.configured_urls, candidate.peer_url) == 0 &&
             !fetch_members(client, candidate.peer_url).ok();
    });
  }
  return member == members.end() ? nullptr : &*member;
}

/// Checks that `responder_url` keeps listing `member_id` without a client URL. An etcd that replays its log
/// briefly lists every member that way.
Status confirm_member_never_started(http::Client& client, const std::string& responder_url,
                                    uint64_t member_id) {
  for (int reply_count = 0; reply_count < kConfirmationCount; ++reply_count) {
    std::this_thread::sleep_for(kConfirmationInterval);
    ASSIGN_OR_RETURN(const auto members, fetch_members(client, responder_url));
    const auto member = std::ranges::find(members, member_id, &Member::id);
    if (member == members.end() || !member->client_url.empty())
      return make_error(StatusCode::kUnavailable, "{} is still replaying its log", responder_url);
  }
  return OkStatus();
}

/// `members` is the list of the running member at `responder_url`.
StatusOr<EtcdStart> enter_cluster(http::Client& client, const std::vector<Member>& members,
                                  const std::string& responder_url, const EmptyEtcdMember& self) {
  const Member* replaced = find_replaced_member(client, members, self);
  if (replaced != nullptr && replaced->peer_url == self.peer_url && replaced->client_url.empty()) {
    RETURN_IF_ERROR(confirm_member_never_started(client, responder_url, replaced->id));
    return replaced->name.empty() ? EtcdStart::kJoin : EtcdStart::kBootstrap;
  }
  const auto responder = std::ranges::find(members, responder_url, &Member::peer_url);
  if (responder == members.end() || responder->client_url.empty())
    return make_error(StatusCode::kUnavailable, "{} serves no clients yet", responder_url);
  if (replaced != nullptr) {
    RETURN_IF_ERROR(
        change_members(client, responder->client_url, "remove", {{"ID", std::to_string(replaced->id)}}));
    spdlog::warn("data_dir is empty: a new etcd member replaces {}", replaced->peer_url);
  } else if (members.size() >= self.configured_urls.size()) {
    return make_error(StatusCode::kUnavailable, "etcd already has {} members: stop the one that {} replaces",
                      members.size(), self.peer_url);
  }
  RETURN_IF_ERROR(
      change_members(client, responder->client_url, "add", {{"peerURLs", Json::array({self.peer_url})}}));
  return EtcdStart::kJoin;
}

StatusOr<EtcdStart> consult_peers(const EmptyEtcdMember& self) {
  http::Client client({.identity = self.identity});
  std::vector<std::string> unreachable_urls;
  Status refusal;
  for (const std::string& url : self.configured_urls) {
    if (url == self.peer_url) continue;
    const auto members = fetch_members(client, url);
    if (!members.ok()) unreachable_urls.push_back(url);
    if (!members.ok() || members->empty()) continue;
    StatusOr<EtcdStart> start = enter_cluster(client, *members, url, self);
    if (start.ok()) return start;
    refusal = start.status();
  }
  RETURN_IF_ERROR(refusal);
  if (unreachable_urls.empty()) return EtcdStart::kBootstrap;
  return make_error(StatusCode::kUnavailable, "no answer from {}", fmt::join(unreachable_urls, ", "));
}

}  // namespace

StatusOr<EtcdStart> prepare_etcd_start(const EmptyEtcdMember& self,
                                       const std::function<bool()>& sleep_unless_stopped) {
  if (self.configured_urls.size() <= 1) return EtcdStart::kBootstrap;
  // Its destructor closes the listener, which leaves the port to etcd.
  asio::thread_pool pool(1);
  ASSIGN_OR_RETURN(auto listener, rpc::open_listener(pool.get_executor(), self.peer_listen));
  ASSIGN_OR_RETURN(http::TlsContext context, http::make_tls_context(self.identity));
  const auto send_empty_list = [](http::Exchange& exchange) {
    exchange.send_response({.body = "[]"});
    // A peer that kept this connection would never reach etcd.
    exchange.close_connection();
  };
  http::start_server(std::move(listener), {}, send_empty_list, {.context = std::move(context)});
  Status previous_cause;
  do {
    StatusOr<EtcdStart> start = consult_peers(self);
    if (start.ok()) return start;
    if (std::exchange(previous_cause, start.status()) != start.status())
      spdlog::warn("data_dir is empty, so etcd waits for its peers: {}", start.status());
  } while (sleep_unless_stopped());
  return EtcdStart::kStopped;
}

}  // namespace baton::cli
