#include "etcd/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "etcd/first_start.h"
#include "http/client.h"

namespace baton::etcd_member {
namespace {

using Json = nlohmann::json;

constexpr Duration kListTimeout = 2s;
constexpr Duration kChangeTimeout = 10s;

struct Member {
  uint64_t id = 0;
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
    // etcd sends `null` before it replays its log. Only EtcdFirstStart sends an empty array.
    if (!entries.is_array()) return make_error(StatusCode::kUnavailable, "{} sent no member list", peer_url);
    for (const Json& entry : entries) {
      members.push_back(
          {entry.at("id"), entry.at("peerURLs").at(0), entry.value("clientURLs", Json::array({""})).at(0)});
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

/// The address of a lost member may now be that of another one, or of an empty one such as this.
bool is_member_running(http::Client& client, const Member& member) {
  const auto members = fetch_members(client, member.peer_url);
  if (!members.ok() || members->empty()) return false;
  const auto response = client.send({.method = "POST",
                                     .url = member.client_url + "/v3/cluster/member/list",
                                     .body = "{}",
                                     .idle_timeout = kListTimeout});
  if (!response.ok()) return true;
  const Json reply = Json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  const Json::json_pointer id_path("/header/member_id");
  return !reply.contains(id_path) || reply[id_path] == std::to_string(member.id);
}

/// Returns the member whose position `self` takes, or null.
const Member* find_replaced_member(http::Client& client, const std::vector<Member>& members,
                                   const EmptyEtcdMember& self) {
  auto member = std::ranges::find(members, self.peer_url, &Member::peer_url);
  if (member == members.end()) {
    member = std::ranges::find_if(members, [&](const Member& candidate) {
      return std::ranges::count(self.configured_urls, candidate.peer_url) == 0 &&
             !is_member_running(client, candidate);
    });
  }
  return member == members.end() ? nullptr : &*member;
}

/// `members` is the list of the running member at `responder_url`.
Status enter_cluster(http::Client& client, const std::vector<Member>& members,
                     const std::string& responder_url, const EmptyEtcdMember& self,
                     EtcdFirstStart& first_start) {
  const Member* replaced = find_replaced_member(client, members, self);
  const auto responder = std::ranges::find(members, responder_url, &Member::peer_url);
  if (responder == members.end() || responder->client_url.empty())
    return make_error(StatusCode::kUnavailable, "{} serves no clients yet", responder_url);
  if (!first_start.refuse_first_start()) return absl::UnavailableError("the cluster's first start has begun");
  if (replaced != nullptr) {
    RETURN_IF_ERROR(
        change_members(client, responder->client_url, "remove", {{"ID", std::to_string(replaced->id)}}));
    spdlog::warn("data_dir is empty: a new etcd member replaces {}", replaced->peer_url);
  } else if (members.size() >= self.configured_urls.size()) {
    return make_error(StatusCode::kUnavailable, "etcd already has {} members: stop the one that {} replaces",
                      members.size(), self.peer_url);
  }
  return change_members(client, responder->client_url, "add", {{"peerURLs", Json::array({self.peer_url})}});
}

Status join_peers(const EmptyEtcdMember& self, EtcdFirstStart& first_start) {
  http::Client client({.identity = self.identity});
  std::vector<std::string> unreachable_urls;
  Status refusal;
  for (const std::string& url : self.configured_urls) {
    if (url == self.peer_url) continue;
    const auto members = fetch_members(client, url);
    if (!members.ok()) unreachable_urls.push_back(url);
    if (!members.ok() || members->empty()) continue;
    refusal = enter_cluster(client, *members, url, self, first_start);
    if (refusal.ok()) return OkStatus();
  }
  RETURN_IF_ERROR(refusal);
  if (unreachable_urls.empty()) {
    return absl::UnavailableError(
        "every member is empty; they form a new cluster at `baton catalog restore`, at `baton etcd init`, or "
        "for the first controller of a new fleet");
  }
  return make_error(StatusCode::kUnavailable, "no answer from {}", fmt::join(unreachable_urls, ", "));
}

}  // namespace

StatusOr<std::optional<std::string>> prepare_etcd_start(const EmptyEtcdMember& self,
                                                        const std::function<bool()>& sleep_unless_stopped) {
  // No other member can hold an earlier cluster.
  if (self.configured_urls.size() <= 1) return "--initial-cluster-state=new";
  EtcdFirstStart first_start(self);
  RETURN_IF_ERROR(first_start.start_servers());
  Status previous_cause;
  do {
    if (const auto token = first_start.get_cluster_token()) return "--initial-cluster-token=" + *token;
    const Status status = join_peers(self, first_start);
    if (status.ok()) return kEtcdJoinArgument;
    if (std::exchange(previous_cause, status) != status)
      spdlog::warn("data_dir is empty, so etcd waits for its peers: {}", status);
  } while (sleep_unless_stopped());
  return std::nullopt;
}

}  // namespace baton::etcd_member
