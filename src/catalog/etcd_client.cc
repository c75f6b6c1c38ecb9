#include "catalog/etcd_client.h"

#include <absl/strings/escaping.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "catalog/continuous_job_record.h"
#include "catalog/lineage.h"
#include "catalog/records.h"
#include "catalog/request_batcher.h"
#include "catalog/token_key.h"

namespace baton::catalog {
namespace {

using Json = nlohmann::json;

/// How often a watch checks that its member still answers linearizable reads.
constexpr Duration kWatchProbeInterval = 1s;
constexpr Duration kDefragmentTimeout = 60s;

/// The gateway omits default values, so an absent member reads as null.
const Json& get_member(const Json& object, const char* name) {
  static const Json null_value;
  return object.contains(name) ? object[name] : null_value;
}

std::string get_text(const Json& object, const char* name) {
  const Json& member = get_member(object, name);
  return member.is_string() ? member.get<std::string>() : std::string();
}

/// The gateway quotes 64-bit integers.
int64_t get_integer(const Json& object, const char* name) {
  return std::strtoll(get_text(object, name).c_str(), nullptr, 10);
}

int64_t get_store_revision(const Json& reply) { return get_integer(get_member(reply, "header"), "revision"); }

KeyValue parse_entry(const Json& object) {
  KeyValue entry{.revision = get_integer(object, "mod_revision")};
  absl::Base64Unescape(get_text(object, "key"), &entry.key);
  absl::Base64Unescape(get_text(object, "value"), &entry.value);
  return entry;
}

KeyRange parse_range(const Json& reply) {
  KeyRange range{.revision = get_store_revision(reply),
                 .key_count = static_cast<size_t>(get_integer(reply, "count"))};
  for (const Json& entry : get_member(reply, "kvs")) range.entries.push_back(parse_entry(entry));
  return range;
}

Json select_key(const std::string& key) { return {{"key", absl::Base64Escape(key)}}; }

Json select_prefix(const std::string& prefix) {
  BATON_CHECK(!prefix.empty() && prefix.back() != '\xff');
  std::string range_end = prefix;
  ++range_end.back();
  Json request = select_key(prefix);
  request["range_end"] = absl::Base64Escape(range_end);
  return request;
}

Json compare_revision(const std::string& key, int64_t revision) {
  Json comparison = select_key(key);
  comparison.update({{"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", revision}});
  return comparison;
}

Json make_write_request(const std::string& key, const std::optional<std::string>& value) {
  Json operation = select_key(key);
  if (value) operation["value"] = absl::Base64Escape(*value);
  return {{value ? "request_put" : "request_delete_range", operation}};
}

bool is_tenant_key(const std::string& key) {
  return key.starts_with(kTenantPrefix) || key.starts_with(kDeletionPrefix) ||
         key.starts_with(kTokenPrefix) || key == kContinuousJobStopKey;
}

bool is_compaction_error(const Status& status) {
  return status.message().find("has been compacted") != absl::string_view::npos;
}

Status handle_watch_message(const Json& message, int64_t start_revision,
                            const std::function<void(std::vector<WatchEvent>)>& handle_events) {
  const Json& result = get_member(message, "result");
  if (const int64_t revision = get_integer(result, "compact_revision"); revision != 0) {
    return make_error(StatusCode::kOutOfRange, "etcd compacted the history below revision {}", revision);
  }
  if (result.is_null() || result.contains("canceled")) {
    return make_error(StatusCode::kUnavailable, "etcd ended the watch: {}{}",
                      get_text(result, "cancel_reason"), get_text(get_member(message, "error"), "message"));
  }
  std::vector<WatchEvent> events;
  for (const Json& event : get_member(result, "events")) {
    events.push_back({parse_entry(get_member(event, "kv")), get_text(event, "type") == "DELETE"});
  }
  std::erase_if(events, [&](const WatchEvent& event) { return event.entry.revision < start_revision; });
  if (!events.empty()) handle_events(std::move(events));
  return OkStatus();
}

struct TransactionResult {
  StatusOr<Json> reply;
  /// As in EtcdClient::Implementation::call.
  Status attempt_error{};
};

/// Returns the `name` member of each of the first `count` responses of a transaction, with that transaction's
/// header.
std::vector<TransactionResult> split_responses(const TransactionResult& result, const char* name,
                                               size_t count) {
  if (!result.reply.ok()) return std::vector(count, result);
  const Json& responses = get_member(*result.reply, "responses");
  std::vector<TransactionResult> results;
  for (size_t index = 0; index < count; ++index) {
    if (!responses.is_array() || index >= responses.size() || !get_member(responses[index], name).is_object())
      return std::vector(
          count, TransactionResult{make_error(StatusCode::kUnavailable, "etcd's reply lacks `{}`", name)});
    Json reply = responses[index][name];
    reply["header"] = get_member(*result.reply, "header");
    results.push_back({std::move(reply), result.attempt_error});
  }
  return results;
}

}  // namespace

struct EtcdClient::Implementation {
  std::vector<std::string> endpoints;
  Duration timeout;
  http::Client client;
  /// The endpoint that is tried first. It advances when that endpoint fails.
  std::atomic<size_t> preferred_index = 0;
  LineageWriter lineage;
  /// Repairs change thousands of tenant records. Each request costs etcd more than its keys do, and each
  /// revision wakes every node.
  RequestBatcher<Json, TransactionResult> tenant_reads{std::bind_front(&Implementation::read_keys, this)};
  RequestBatcher<Json, TransactionResult> tenant_writes{
      std::bind_front(&Implementation::commit_tenant_changes, this)};

  void demote_endpoint(size_t index) {
    preferred_index.compare_exchange_strong(index, (index + 1) % endpoints.size());
  }

  [[nodiscard]] http::ClientRequest make_request(size_t index, std::string_view path,
                                                 std::string_view body) const {
    return {.method = "POST",
            .url = fmt::format("{}/v3/{}", endpoints[index], path),
            // A member without a leader then fails at once instead of waiting for an election.
            // With an Accept header, etcd logs a warning about the client certificate on every request.
            .headers = {{"grpc-metadata-hasleader", "true"}, {"accept", ""}},
            .body = body};
  }

  StatusOr<Json> call_endpoint(size_t index, std::string_view path, const std::string& body,
                               Duration idle_timeout) {
    http::ClientRequest request = make_request(index, path, body);
    request.idle_timeout = idle_timeout;
    ASSIGN_OR_RETURN(const http::Response response, client.send(request));
    Json reply = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
    // Replies to maintenance requests can lack a header.
    if (response.status == 200 && (reply.contains("header") || path.starts_with("maintenance/")))
      return reply;
    const bool is_rejected = response.status == 400 && reply.contains("code");
    return make_error(is_rejected ? StatusCode::kInvalidArgument : StatusCode::kUnavailable, "HTTP {} {}",
                      response.status, get_text(reply, "message"));
  }

  /// Stores the error of the last failed attempt in `attempt_error`, also if a later attempt succeeds.
  StatusOr<Json> call(std::string_view path, const Json& request, Status* attempt_error = nullptr) {
    const std::string body = request.dump();
    const TimePoint deadline = Clock::now() + timeout;
    // One frozen member must leave time for another.
    const Duration attempt_timeout = endpoints.size() == 1 ? timeout : timeout / 2;
    const size_t first_index = preferred_index;
    Status error = absl::UnavailableError("no etcd endpoint is configured");
    for (size_t attempt = 0; attempt < endpoints.size() && Clock::now() < deadline; ++attempt) {
      const size_t index = (first_index + attempt) % endpoints.size();
      StatusOr<Json> reply =
          call_endpoint(index, path, body, std::min(attempt_timeout, deadline - Clock::now()));
      if (reply.ok()) return reply;
      error = add_context(reply.status(), fmt::format("etcd request to {} failed", endpoints[index]));
      if (attempt_error != nullptr) *attempt_error = error;
      if (!absl::IsUnavailable(error)) break;
      demote_endpoint(index);
    }
    return error;
  }

  StatusOr<KeyRange> read_at_revision(Json request, int64_t revision) {
    request["revision"] = revision;
    const StatusOr<Json> reply = call("kv/range", request);
    // An etcd that has lost its data has not reached the revisions that a copy of the catalog names.
    const bool is_future = reply.status().message().find("future revision") != absl::string_view::npos;
    if (is_future || is_compaction_error(reply.status()))
      return absl::OutOfRangeError(reply.status().message());
    RETURN_IF_ERROR(reply.status());
    return parse_range(*reply);
  }

  /// Reads all pages at the revision of the first.
  StatusOr<KeyRange> read_pages(const std::string& prefix) {
    constexpr size_t kPageKeyCount = 1000;
    Json request = select_prefix(prefix);
    request["limit"] = kPageKeyCount;
    ASSIGN_OR_RETURN(KeyRange range, read_at_revision(request, /*revision=*/0));
    for (size_t key_count = range.entries.size(); key_count == kPageKeyCount;) {
      request["key"] = absl::Base64Escape(range.entries.back().key + '\0');
      ASSIGN_OR_RETURN(KeyRange page, read_at_revision(request, range.revision));
      key_count = page.entries.size();
      std::ranges::move(page.entries, std::back_inserter(range.entries));
    }
    range.key_count = range.entries.size();
    return range;
  }

  StatusOr<std::vector<Json>> list_space_alarms() {
    ASSIGN_OR_RETURN(const Json reply, call("maintenance/alarm", {{"action", "GET"}}));
    std::vector<Json> alarms;
    for (const Json& alarm : get_member(reply, "alarms")) {
      if (get_text(alarm, "alarm") == "NOSPACE") alarms.push_back(alarm);
    }
    return alarms;
  }

  /// Runs `transaction` together with the write of this process's lineage key.
  StatusOr<Json> commit_tenant_change(const Json& transaction, Status& attempt_error) {
    while (true) {
      const auto [id, min_revision] = lineage.get_entry();
      const std::string key = get_lineage_key(id);
      Json request = transaction;
      request["compare"].push_back(compare_revision(key, min_revision - 1));
      request["compare"].back()["result"] = "GREATER";
      request["success"].push_back({{"request_put", select_key(key)}});
      request["failure"].push_back({{"request_range", select_key(key)}});
      StatusOr<Json> reply = call("kv/txn", request, &attempt_error);
      if (!attempt_error.ok()) lineage.abandon_id(id);
      RETURN_IF_ERROR(reply.status());
      if (get_member(*reply, "succeeded") == true) {
        lineage.record_write(id, get_store_revision(*reply));
        return reply;
      }
      Json& responses = (*reply)["responses"];
      if (!responses.is_array() || responses.empty())
        return absl::UnavailableError("etcd's reply lacks `responses`");
      const KeyRange stored = parse_range(get_member(responses.back(), "response_range"));
      responses.erase(responses.size() - 1);
      if ((stored.entries.empty() ? 0 : stored.entries.front().revision) >= min_revision) return reply;
      lineage.abandon_id(id);
    }
  }

  std::vector<TransactionResult> read_keys(const std::vector<Json>& selections) {
    if (selections.size() == 1) return {TransactionResult{call("kv/range", selections.front())}};
    Json transaction;
    for (const Json& selection : selections) transaction["success"].push_back({{"request_range", selection}});
    return split_responses({call("kv/txn", transaction)}, "response_range", selections.size());
  }

  /// Nests `transactions` in one, so that each succeeds or fails by its own conditions.
  std::vector<TransactionResult> commit_tenant_changes(const std::vector<Json>& transactions) {
    const bool is_nested = transactions.size() > 1;
    Json request = is_nested ? Json() : transactions.front();
    if (is_nested) {
      for (const Json& transaction : transactions)
        request["success"].push_back({{"request_txn", transaction}});
    }
    request["success"].push_back(make_write_request(kLastChangeKey, ""));
    TransactionResult result;
    result.reply = commit_tenant_change(request, result.attempt_error);
    return is_nested ? split_responses(result, "response_txn", transactions.size()) : std::vector{result};
  }

  TransactionResult commit_write(const std::string& key, size_t value_bytes, bool has_guard,
                                 Json transaction) {
    // etcd evaluates all conditions of a batch before its writes, so a guard would miss those.
    if (key.starts_with(kTenantPrefix) && !has_guard)
      return tenant_writes.submit_request(key, value_bytes, std::move(transaction));
    if (is_tenant_key(key)) return commit_tenant_changes(std::vector(1, transaction)).front();
    if (key.starts_with(kCatalogPrefix))
      transaction["success"].push_back(make_write_request(kLastChangeKey, ""));
    TransactionResult result;
    result.reply = call("kv/txn", transaction, &result.attempt_error);
    return result;
  }

  /// Stores `value` under `key`, or deletes the key without one.
  StatusOr<int64_t> write(const std::string& key, const std::optional<std::string>& value,
                          std::optional<int64_t> expected_revision, const std::optional<KeyValue>& guard) {
    Json transaction;
    transaction["success"][0] = make_write_request(key, value);
    if (expected_revision) transaction["compare"].push_back(compare_revision(key, *expected_revision));
    if (guard) transaction["compare"].push_back(compare_revision(guard->key, guard->revision));
    if (expected_revision || guard) transaction["failure"][0]["request_range"] = select_key(key);
    auto [result, attempt_error] =
        commit_write(key, value ? value->size() : 0, guard.has_value(), std::move(transaction));
    ASSIGN_OR_RETURN(const Json reply, std::move(result));
    if (get_member(reply, "succeeded") == true) return get_store_revision(reply);

    KeyRange current;
    for (const Json& response : get_member(reply, "responses")) {
      current = parse_range(get_member(response, "response_range"));
    }
    const KeyValue entry = current.entries.empty() ? KeyValue() : current.entries.front();
    if (entry.revision == 0 ? !value : entry.value == value) return entry.revision;
    if (!attempt_error.ok())
      return add_context(attempt_error, fmt::format("the write of {} may have taken effect", key));
    return make_error(StatusCode::kAborted, "cannot write {}: revision={} differs from expected_revision={}",
                      key, entry.revision, expected_revision.value_or(0));
  }
};

EtcdClient::EtcdClient(std::vector<std::string> endpoints, Duration timeout, http::TlsOptions tls_options)
    : implementation_(
          new Implementation{std::move(endpoints), timeout, http::Client(std::move(tls_options))}) {}

EtcdClient::~EtcdClient() = default;

StatusOr<std::optional<KeyValue>> EtcdClient::get(const std::string& key) {
  ASSIGN_OR_RETURN(const Json reply,
                   key.starts_with(kTenantPrefix)
                       ? implementation_->tenant_reads.submit_request(key, 0, select_key(key)).reply
                       : implementation_->call("kv/range", select_key(key)));
  KeyRange range = parse_range(reply);
  return range.entries.empty() ? std::nullopt : std::optional(std::move(range.entries.front()));
}

StatusOr<KeyRange> EtcdClient::get_prefix(const std::string& prefix, int64_t min_revision) {
  if (min_revision == 0) {
    StatusOr<KeyRange> range = implementation_->read_pages(prefix);
    // A compaction between two pages is rare, so one repetition suffices.
    return absl::IsOutOfRange(range.status()) ? implementation_->read_pages(prefix) : std::move(range);
  }
  Json request = select_prefix(prefix);
  request["min_mod_revision"] = min_revision;
  ASSIGN_OR_RETURN(const Json reply, implementation_->call("kv/range", request));
  return parse_range(reply);
}

StatusOr<size_t> EtcdClient::count_keys(const std::string& prefix, int64_t revision) {
  Json request = select_prefix(prefix);
  request["count_only"] = true;
  ASSIGN_OR_RETURN(const KeyRange range, implementation_->read_at_revision(request, revision));
  return range.key_count;
}

StatusOr<int64_t> EtcdClient::put(const std::string& key, const std::string& value,
                                  std::optional<int64_t> expected_revision,
                                  const std::optional<KeyValue>& guard) {
  return implementation_->write(key, value, expected_revision, guard);
}

Status EtcdClient::remove(const std::string& key, std::optional<int64_t> expected_revision) {
  return implementation_->write(key, std::nullopt, expected_revision, std::nullopt).status();
}

Status EtcdClient::commit_writes(const std::vector<ConditionalWrite>& writes,
                                 const std::vector<RevisionCondition>& conditions) {
  Json transaction;
  for (const auto& [key, expected_revision] : conditions)
    transaction["compare"].push_back(compare_revision(key, expected_revision));
  bool changes_tenant = false;
  bool changes_catalog = false;
  for (const auto& [key, value, expected_revision] : writes) {
    transaction["success"].push_back(make_write_request(key, value));
    if (expected_revision) transaction["compare"].push_back(compare_revision(key, *expected_revision));
    changes_tenant |= is_tenant_key(key);
    changes_catalog |= key.starts_with(kCatalogPrefix);
  }
  if (changes_tenant || changes_catalog)
    transaction["success"].push_back(make_write_request(kLastChangeKey, ""));
  Status attempt_error;
  ASSIGN_OR_RETURN(const Json reply, changes_tenant
                                         ? implementation_->commit_tenant_change(transaction, attempt_error)
                                         : implementation_->call("kv/txn", transaction));
  if (get_member(reply, "succeeded") == true) return OkStatus();
  return make_error(StatusCode::kAborted, "cannot write {}: a revision has changed", writes.front().key);
}

bool EtcdClient::has_empty_member() { return implementation_->call(kEmptyMemberPath, Json::object()).ok(); }

Status EtcdClient::request_first_start(const std::string& secret) {
  return implementation_->call(kFirstStartPath, {{"secret", secret}}).status();
}

Status EtcdClient::compact(int64_t revision) {
  const Status status =
      implementation_->call("kv/compaction", {{"revision", revision}, {"physical", true}}).status();
  return is_compaction_error(status) ? OkStatus() : status;
}

StatusOr<bool> EtcdClient::is_full() {
  ASSIGN_OR_RETURN(const std::vector<Json> alarms, implementation_->list_space_alarms());
  return !alarms.empty();
}

Status EtcdClient::release_space() {
  Status status;
  for (size_t index = 0; index < implementation_->endpoints.size(); ++index) {
    status.Update(
        implementation_->call_endpoint(index, "maintenance/defragment", "{}", kDefragmentTimeout).status());
  }
  ASSIGN_OR_RETURN(std::vector<Json> alarms, implementation_->list_space_alarms());
  for (Json& alarm : alarms) {
    alarm["action"] = "DEACTIVATE";
    status.Update(implementation_->call("maintenance/alarm", alarm).status());
  }
  return status;
}

Status EtcdClient::watch_prefix(const std::string& prefix, int64_t start_revision,
                                const std::function<void(std::vector<WatchEvent>)>& handle_events,
                                const std::function<bool()>& should_stop) {
  Implementation& etcd = *implementation_;
  if (etcd.endpoints.empty()) return absl::UnavailableError("no etcd endpoint is configured");
  const size_t index = etcd.preferred_index;
  Json selection = select_prefix(prefix);
  // etcd 3.4 accepts a watch from exactly the compacted revision, but omits the deletions of that revision.
  selection["start_revision"] = std::max<int64_t>(start_revision - 1, 1);
  const std::string body = Json{{"create_request", selection}}.dump();

  Status status;
  std::string pending_text;
  TimePoint probe_time = Clock::now() + kWatchProbeInterval;
  http::ClientRequest request = etcd.make_request(index, "watch", body);
  request.idle_timeout = Duration::max();
  request.handle_body = [&](std::string_view text) {
    for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1)) {
      const std::string line = std::exchange(pending_text, {}).append(text.substr(0, end));
      if (status.ok())
        status = handle_watch_message(Json::parse(line, nullptr, false), start_revision, handle_events);
    }
    pending_text += text;
  };
  // A frozen member leaves the stream open and silent, which looks like an idle prefix.
  request.should_stop = [&] {
    if (status.ok() && Clock::now() >= probe_time) {
      status = etcd.call_endpoint(index, "kv/range", select_key(prefix).dump(), etcd.timeout).status();
      probe_time = Clock::now() + kWatchProbeInterval;
    }
    return !status.ok() || should_stop();
  };
  const Status stream_status = etcd.client.send(request).status();
  if (status.ok() && absl::IsCancelled(stream_status)) return OkStatus();
  status.Update(stream_status.ok() ? absl::UnavailableError("the stream ended") : stream_status);
  if (absl::IsUnavailable(status)) etcd.demote_endpoint(index);
  return add_context(status, fmt::format("etcd watch on {} failed", etcd.endpoints[index]));
}

}  // namespace baton::catalog
