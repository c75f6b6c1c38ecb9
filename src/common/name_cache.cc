#include "common/name_cache.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "common/address.h"
#include "common/file.h"

namespace baton {
namespace {

using AddressList = std::vector<std::string>;

/// How long a lookup is pending if an earlier one has ended.
constexpr Duration kMaxRefreshWait = 100ms;

struct Entry {
  StatusOr<AddressList> addresses;
  /// From prefer_host_address. It outlasts an answer that lacks it.
  std::string preferred_address;
  std::optional<TimePoint> start_time;
  std::optional<TimePoint> end_time;
};

struct Cache {
  std::mutex mutex;
  std::map<std::string, Entry> entries;
  std::filesystem::path hosts_file;
};

Cache& get_cache() {
  // Never destroyed, because a lookup can outlast main.
  static auto* const cache = new Cache;
  return *cache;
}

Status make_lookup_error(const std::string& host, std::string_view reason) {
  return make_error(StatusCode::kUnavailable, "cannot resolve {}: {}", host, reason);
}

StatusOr<AddressList> look_up_host(const std::string& host) {
  const addrinfo hints = {.ai_socktype = SOCK_STREAM};
  addrinfo* first_result = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &hints, &first_result))
    return make_lookup_error(host, gai_strerror(code));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> results(first_result, freeaddrinfo);
  AddressList addresses;
  for (const addrinfo* result = first_result; result != nullptr; result = result->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    if (const int code = getnameinfo(result->ai_addr, result->ai_addrlen, text.data(), text.size(), nullptr,
                                     0, NI_NUMERICHOST))
      return make_lookup_error(host, gai_strerror(code));
    if (std::ranges::count(addresses, text.data()) == 0) addresses.emplace_back(text.data());
  }
  return addresses;
}

void move_to_front(AddressList& addresses, const std::string& address) {
  const auto position = std::ranges::find(addresses, address);
  if (position != addresses.end()) std::rotate(addresses.begin(), position, position + 1);
}

void refresh_entry(const std::string& host) {
  StatusOr<AddressList> addresses = look_up_host(host);
  const std::lock_guard lock(get_cache().mutex);
  Entry& entry = get_cache().entries[host];
  if (addresses.ok()) move_to_front(*addresses, entry.preferred_address);
  if (addresses.ok() || !entry.addresses.ok()) entry.addresses = std::move(addresses);
  entry.start_time.reset();
  entry.end_time = Clock::now();
}

StatusOr<AddressList> read_hosts_file(const std::filesystem::path& path, const std::string& host) {
  const std::string content = read_file(path).value_or("");
  for (const auto line : absl::StrSplit(content, '\n')) {
    const AddressList fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (fields.empty() || fields.front() != host) continue;
    if (fields.size() == 1) return make_lookup_error(host, "the agent has no address for it");
    return AddressList(fields.begin() + 1, fields.end());
  }
  return look_up_host(host);
}

}  // namespace

HostAddresses find_host_addresses(const std::string& host, Duration max_age) {
  if (is_ip_address(host)) return {AddressList{host}};
  Cache& cache = get_cache();
  if (!cache.hosts_file.empty()) return {read_hosts_file(cache.hosts_file, host)};
  const std::lock_guard lock(cache.mutex);
  const TimePoint now = Clock::now();
  Entry& entry = cache.entries[host];
  if (!entry.start_time && (!entry.end_time || now - *entry.end_time >= max_age)) {
    try {
      std::thread(refresh_entry, host).detach();
      entry.start_time = now;
    } catch (const std::system_error& error) {
      if (!entry.addresses.ok()) return {make_lookup_error(host, error.what())};
    }
  }
  if (!entry.end_time) return {make_lookup_error(host, "no name server has answered yet"), true};
  return {entry.addresses, entry.start_time && now - *entry.start_time < kMaxRefreshWait};
}

void prefer_host_address(const std::string& host, const std::string& address) {
  Cache& cache = get_cache();
  const std::lock_guard lock(cache.mutex);
  const auto entry = cache.entries.find(host);
  if (entry == cache.entries.end() || !entry->second.addresses.ok()) return;
  entry->second.preferred_address = address;
  move_to_front(*entry->second.addresses, address);
}

std::string render_hosts_file(const std::set<std::string>& hosts, Duration max_age) {
  std::string content;
  for (const std::string& host : hosts) {
    const AddressList addresses = find_host_addresses(host, max_age).addresses.value_or(AddressList());
    content += fmt::format("{} {}\n", host, fmt::join(addresses, " "));
  }
  return content;
}

void use_hosts_file(const std::filesystem::path& path) { get_cache().hosts_file = path; }

}  // namespace baton
