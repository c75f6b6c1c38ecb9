#include "cli/etcd_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "http/client.h"

namespace baton::cli {
namespace {

using Json = nlohmann::json;

constexpr Duration kListTimeout = 2s;
constexpr Duration kChangeTimeout = 10s;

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
    for (const Json& entry : Json::parse(response.body)) {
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
  const auto send_request = [&] {
    return client.send({.method = "POST",
                        .url = fmt::format("{}/v3/cluster/member/{}", client_url, operation),
                        .body = body,
                        .idle_timeout = kChangeTimeout});
  };
  const TimePoint deadline = Clock::now() + kChangeTimeout;
  auto response = send_request();
  // etcd answers 503 until the remaining members have been connected for 5 s.
  while (response.ok() && response->status == 503 && Clock::now() < deadline) {
    std::this_thread::sleep_for(500ms);
    response = send_request();
  }
  if (response.ok() && response->status == 200) return OkStatus();
  return make_error(StatusCode::kUnavailable,
                    "cannot {} an etcd member at {}, which needs a majority of the members: {}", operation,
                    client_url, response.ok() ? response->body : response.status().ToString());
}

/// Returns the member whose position the one at `peer_url` takes, or null.
const Member* find_replaced_member(http::Client& client, const std::vector<Member>& members,
                                   const std::string& peer_url,
                                   const std::vector<std::string>& configured_urls) {
  auto member = std::ranges::find(members, peer_url, &Member::peer_url);
  if (member == members.end()) {
    member = std::ranges::find_if(members, [&](const Member& candidate) {
      return std::ranges::count(configured_urls, candidate.peer_url) == 0 &&
             !fetch_members(client, candidate.peer_url).ok();
    });
  }
  return member == members.end() ? nullptr : &*member;
}

}  // namespace

StatusOr<bool> prepare_etcd_join(const std::string& peer_url, const std::vector<std::string>& configured_urls,
                                 const TlsIdentity& identity) {
  http::Client client({.identity = identity});
  for (const std::string& url : configured_urls) {
    if (url == peer_url) continue;
    const auto members = fetch_members(client, url);
    if (!members.ok()) continue;
    const auto responder = std::ranges::find(*members, url, &Member::peer_url);
    if (responder == members->end() || responder->client_url.empty()) continue;

    const Member* replaced = find_replaced_member(client, *members, peer_url, configured_urls);
    if (replaced != nullptr && replaced->peer_url == peer_url && replaced->client_url.empty())
      return replaced->name.empty();
    if (replaced != nullptr) {
      spdlog::warn("data_dir is empty: replacing the etcd member {} with a new one", replaced->peer_url);
      RETURN_IF_ERROR(
          change_members(client, responder->client_url, "remove", {{"ID", std::to_string(replaced->id)}}));
    } else if (members->size() >= configured_urls.size()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "etcd already has {} members: stop the one that {} replaces", members->size(),
                        peer_url);
    }
    RETURN_IF_ERROR(
        change_members(client, responder->client_url, "add", {{"peerURLs", Json::array({peer_url})}}));
    return true;
  }
  return false;
}

}  // namespace baton::cli
