#include "http/client.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <list>
#include <optional>

#include "common/address.h"
#include "common/name_cache.h"
#include "common/version.h"

namespace baton::http {
namespace {

/// A page server has as many download threads. A request without an idle session needs a TLS handshake.
constexpr size_t kMaxIdleSessionCount = 512;
constexpr long kConnectTimeoutMs = 2000;
/// libcurl allocates its buffers for each request. Up to this size they come from the thread's own cache, and
/// a TLS record is no larger.
constexpr long kSmallBufferBytes = 16 * kKiB;
constexpr long kLargeBufferBytes = 256 * kKiB;
constexpr int64_t kMaxReservedBytes = kGiB;
constexpr Duration kPollInterval = 100ms;

std::string get_url_part(CURLU* url, CURLUPart part) {
  char* text = nullptr;
  curl_url_get(url, part, &text, CURLU_DEFAULT_PORT);
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text != nullptr ? text : "";
}

/// Returns the value of CURLOPT_RESOLVE for `url`, or null while the name cache has no address for its host.
/// libcurl's own lookup would count toward kConnectTimeoutMs.
curl_slist* list_cached_addresses(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parts(curl_url(), curl_url_cleanup);
  curl_url_set(parts.get(), CURLUPART_URL, url.c_str(), 0);
  const std::string host = get_url_part(parts.get(), CURLUPART_HOST);
  if (host.empty() || host.starts_with('[') || is_ip_address(host)) return nullptr;
  auto addresses = find_host_addresses(host).addresses;
  if (!addresses.ok()) return nullptr;
  for (std::string& address : *addresses) {
    if (address.find(':') != std::string::npos) address = fmt::format("[{}]", address);
  }
  const std::string entry =
      fmt::format("{}:{}:{}", host, get_url_part(parts.get(), CURLUPART_PORT), fmt::join(*addresses, ","));
  return curl_slist_append(nullptr, entry.c_str());
}

/// One attempt at a request, attached to `multi` for its lifetime.
class Transfer {
 public:
  Transfer(CURLM* multi, const ClientRequest& request, const TlsOptions& tls_options)
      : multi_(multi), request_(request), has_identity_(tls_options.identity.has_value()) {
    configure_connection(tls_options);
    configure_request();
    curl_multi_add_handle(multi_, handle_);
  }
  Transfer(const Transfer&) = delete;
  ~Transfer() {
    curl_multi_remove_handle(multi_, handle_);
    curl_easy_cleanup(handle_);
    curl_slist_free_all(header_lines_);
    curl_slist_free_all(cached_addresses_);
  }

  [[nodiscard]] bool has_handle(const CURL* handle) const { return handle == handle_; }
  [[nodiscard]] bool has_response_begun() const { return get_size(CURLINFO_SIZE_DOWNLOAD_T) > 0; }
  [[nodiscard]] int64_t get_transferred_bytes() const {
    return get_size(CURLINFO_SIZE_UPLOAD_T) + get_size(CURLINFO_SIZE_DOWNLOAD_T);
  }

  StatusOr<Response> take_result(CURLcode code) {
    if (code == CURLE_PEER_FAILED_VERIFICATION && has_identity_) {
      return make_error(
          StatusCode::kUnavailable,
          "its certificate belongs to another cluster; both ends need the same cluster secret, and {}",
          kRequiredPeerVersion);
    }
    if (code != CURLE_OK) {
      return make_error(StatusCode::kUnavailable, "{}",
                        error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(code));
    }
    long status = 0;
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status);
    response_.status = static_cast<int>(status);
    curl_header* header = nullptr;
    while ((header = curl_easy_nextheader(handle_, CURLH_HEADER, -1, header)) != nullptr) {
      response_.headers[absl::AsciiStrToLower(header->name)] = header->value;
    }
    return std::move(response_);
  }

 private:
  void configure_connection(const TlsOptions& tls_options) {
    curl_easy_setopt(handle_, CURLOPT_PROXY, "");
    curl_easy_setopt(handle_, CURLOPT_RESOLVE, cached_addresses_);
    curl_easy_setopt(handle_, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle_, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle_, CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeoutMs);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPALIVE, 1L);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPIDLE, 5L);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPINTVL, 1L);
    curl_easy_setopt(handle_, CURLOPT_BUFFERSIZE,
                     request_.url.starts_with("https:") ? kSmallBufferBytes : kLargeBufferBytes);
    curl_easy_setopt(handle_, CURLOPT_UPLOAD_BUFFERSIZE,
                     request_.body.empty() ? kSmallBufferBytes : kLargeBufferBytes);
    curl_easy_setopt(handle_, CURLOPT_ERRORBUFFER, error_text_.data());
    if (!tls_options.ca_file.empty()) {
      curl_easy_setopt(handle_, CURLOPT_CAINFO, tls_options.ca_file.c_str());
      curl_easy_setopt(handle_, CURLOPT_CAPATH, nullptr);
    } else if (!tls_options.extra_authorities.empty()) {
      set_blob(CURLOPT_CAINFO_BLOB, tls_options.extra_authorities);
    }
    if (!tls_options.identity) return;
    set_blob(CURLOPT_SSLCERT_BLOB, tls_options.identity->certificate);
    set_blob(CURLOPT_SSLKEY_BLOB, tls_options.identity->private_key);
    set_blob(CURLOPT_CAINFO_BLOB, tls_options.identity->authority_certificate);
    curl_easy_setopt(handle_, CURLOPT_CAINFO, nullptr);
    curl_easy_setopt(handle_, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(handle_, CURLOPT_SSL_VERIFYHOST, 0L);
  }

  void set_blob(CURLoption option, const std::string& bytes) {
    curl_blob blob = {.data = const_cast<char*>(bytes.data()), .len = bytes.size(), .flags = CURL_BLOB_COPY};
    curl_easy_setopt(handle_, option, &blob);
  }

  void configure_request() {
    curl_easy_setopt(handle_, CURLOPT_URL, request_.url.c_str());
    curl_easy_setopt(handle_, CURLOPT_PATH_AS_IS, 1L);
    curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    curl_easy_setopt(handle_, CURLOPT_NOBODY, request_.method == "HEAD" ? 1L : 0L);
    if (request_.method == "PUT" || request_.method == "POST" || request_.method == "PATCH") {
      curl_easy_setopt(handle_, CURLOPT_POSTFIELDS, request_.body.empty() ? "" : request_.body.data());
      curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_.body.size()));
      curl_easy_setopt(handle_, CURLOPT_MAX_SEND_SPEED_LARGE,
                       static_cast<curl_off_t>(request_.max_send_rate_bytes));
    }
    // A header without a value suppresses the one that libcurl would add.
    Fields headers = request_.headers;
    headers.insert({{"expect", ""}, {"content-type", ""}});
    for (const auto& [name, value] : headers) {
      header_lines_ = curl_slist_append(header_lines_, fmt::format("{}: {}", name, value).c_str());
    }
    curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, header_lines_);
    curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, &receive_body);
    curl_easy_setopt(handle_, CURLOPT_WRITEDATA, this);
  }

  static size_t receive_body(char* data, size_t /*element_size*/, size_t size_bytes, void* context) {
    auto& transfer = *static_cast<Transfer*>(context);
    if (transfer.request_.handle_body) {
      transfer.request_.handle_body({data, size_bytes});
      return size_bytes;
    }
    std::string& body = transfer.response_.body;
    if (body.empty()) {
      body.reserve(
          std::clamp<int64_t>(transfer.get_size(CURLINFO_CONTENT_LENGTH_DOWNLOAD_T), 0, kMaxReservedBytes));
    }
    body.append(data, size_bytes);
    return size_bytes;
  }

  [[nodiscard]] int64_t get_size(CURLINFO name) const {
    curl_off_t value = 0;
    curl_easy_getinfo(handle_, name, &value);
    return value;
  }

  CURLM* multi_;
  const ClientRequest& request_;
  bool has_identity_;
  CURL* handle_ = curl_easy_init();
  curl_slist* header_lines_ = nullptr;
  curl_slist* cached_addresses_ = list_cached_addresses(request_.url);
  std::array<char, CURL_ERROR_SIZE> error_text_{};
  Response response_;
};

}  // namespace

/// A connection cache that serves one request at a time.
class Client::Session {
 public:
  Session() = default;
  Session(const Session&) = delete;
  ~Session() { curl_multi_cleanup(multi_); }

  StatusOr<Response> send(const ClientRequest& request, const TlsOptions& tls_options) {
    std::list<Transfer> transfers;
    transfers.emplace_back(multi_, request, tls_options);
    const TimePoint start_time = Clock::now();
    TimePoint progress_time = start_time;
    int64_t progress_bytes = 0;
    Duration hedge_delay = request.hedge_delay;
    while (true) {
      if (auto result = advance_transfers(transfers)) return *std::move(result);
      if (request.should_stop && request.should_stop())
        return absl::CancelledError("the request was stopped");

      const TimePoint now = Clock::now();
      const int64_t transferred_bytes =
          transfers.front().get_transferred_bytes() + transfers.back().get_transferred_bytes();
      if (std::exchange(progress_bytes, transferred_bytes) != transferred_bytes) progress_time = now;
      if (now - progress_time >= request.idle_timeout) {
        return make_error(StatusCode::kUnavailable, "no response within {} ms",
                          to_milliseconds(request.idle_timeout));
      }
      if (now - start_time >= hedge_delay) {
        hedge_delay = Duration::max();
        if (!transfers.front().has_response_begun()) transfers.emplace_back(multi_, request, tls_options);
      }
      const Duration wait = std::min(
          {kPollInterval, request.idle_timeout - (now - progress_time), hedge_delay - (now - start_time)});
      curl_multi_poll(multi_, nullptr, 0, static_cast<int>(to_milliseconds(wait)) + 1, nullptr);
    }
  }

 private:
  /// Returns the first response, or the error of the last remaining transfer.
  std::optional<StatusOr<Response>> advance_transfers(std::list<Transfer>& transfers) {
    int count = 0;
    curl_multi_perform(multi_, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
      const auto transfer = std::find_if(transfers.begin(), transfers.end(), [&](const Transfer& candidate) {
        return candidate.has_handle(message->easy_handle);
      });
      StatusOr<Response> result = transfer->take_result(message->data.result);
      transfers.erase(transfer);
      if (result.ok() || transfers.empty()) return result;
    }
    return std::nullopt;
  }

  CURLM* multi_ = curl_multi_init();
};

Client::Client(TlsOptions tls_options) : tls_options_(std::move(tls_options)) {
  static const CURLcode initialization_result = curl_global_init(CURL_GLOBAL_DEFAULT);
  BATON_CHECK(initialization_result == CURLE_OK);
}

Client::~Client() = default;

StatusOr<Response> Client::send(const ClientRequest& request) {
  std::unique_ptr<Session> session = acquire_session();
  StatusOr<Response> response = session->send(request, tls_options_);
  if (response.ok()) release_session(std::move(session));
  return response;
}

std::unique_ptr<Client::Session> Client::acquire_session() {
  const std::lock_guard lock(mutex_);
  if (idle_sessions_.empty()) return std::make_unique<Session>();
  std::unique_ptr<Session> session = std::move(idle_sessions_.back());
  idle_sessions_.pop_back();
  return session;
}

void Client::release_session(std::unique_ptr<Session> session) {
  const std::lock_guard lock(mutex_);
  if (idle_sessions_.size() < kMaxIdleSessionCount) idle_sessions_.push_back(std::move(session));
}

}  // namespace baton::http
