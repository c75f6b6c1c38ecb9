#pragma once

#include "cli/cluster_client.h"
#include "cli/table.h"
#include "protocol/api.pb.h"

namespace baton::cli {

/// A blocking client of the controllers' API: over HTTP if $BATON_URL is set, and otherwise with the cluster
/// secret.
class ApiClient {
 public:
  /// An explicit `directory` must be that of the cluster in $BATON_URL.
  static StatusOr<ApiClient> open(const std::filesystem::path& directory, bool is_directory_explicit);
  /// Uses the secret of the cluster in `directory`, and ignores $BATON_URL.
  static StatusOr<ApiClient> open_directory(const std::filesystem::path& directory);

  /// Null over HTTP.
  [[nodiscard]] ClusterClient* get_cluster() const { return cluster_.get(); }

  /// `arguments` become the query of GET and DELETE, and otherwise the body.
  StatusOr<Json> send_request(const std::string& method, const std::string& path,
                              const Json& arguments = Json::object());
  /// Returns the operation once it has succeeded. Continues with another controller if one fails.
  StatusOr<Json> run_operation(const std::string& method, const std::string& path, Json arguments);
  /// Returns the elements of `member` in all pages.
  StatusOr<Json> list_items(const std::string& path, const std::string& member,
                            Json arguments = Json::object());

 private:
  StatusOr<proto::ApiResponse> exchange_once(const proto::ApiRequest& request);
  /// Repeats a request that has no effect or an idempotency key.
  StatusOr<Json> exchange_request(const proto::ApiRequest& request);

  std::unique_ptr<ClusterClient> cluster_;
  std::unique_ptr<http::Client> http_client_;
  /// The first is in use.
  std::vector<std::string> urls_;
  std::string token_;
};

/// Returns the path of a tenant's route.
std::string make_tenant_path(const std::string& name, std::string_view suffix = "");

/// Returns the entries of $BATON_URL.
std::vector<std::string> list_api_urls();
/// Identifies this user and machine in the audit log.
std::string get_client_address();

}  // namespace baton::cli
