#include "node/node_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace baton::node {
namespace {

bool is_encrypted_or_local(const std::string& url) {
  constexpr std::string_view kPlainScheme = "http://";
  if (!url.starts_with(kPlainScheme)) return url.starts_with("https://");
  const std::string authority =
      url.substr(kPlainScheme.size(), url.find('/', kPlainScheme.size()) - kPlainScheme.size());
  return is_loopback_host(parse_address(authority).value_or(HostPort{authority}).host);
}

}  // namespace

object_store::S3Options read_object_store_options(Settings& settings) {
  object_store::S3Options options = {.endpoint = settings.get_required_string("object_store.endpoint"),
                                     .bucket = settings.get_required_string("object_store.bucket"),
                                     .region = settings.get_string("object_store.region", "us-east-1")};
  if (const size_t scheme_end = options.endpoint.find("://"); scheme_end != std::string::npos) {
    const absl::string_view authority =
        absl::StripSuffix(absl::string_view(options.endpoint).substr(scheme_end + 3), "/");
    if (authority.empty() || authority.find_first_of("/?#@ ") != std::string_view::npos) {
      settings.reject("object_store.endpoint",
                      fmt::format("{:?} is not of the form https://HOST[:PORT]", options.endpoint));
    }
  }
  if (options.bucket.find_first_of("/?# ") != std::string::npos)
    settings.reject("object_store.bucket", fmt::format("{:?} is not the name of a bucket", options.bucket));
  options.credentials_command = settings.get_string("object_store.credentials_command", "");
  for (auto [key, value] : {std::pair("object_store.access_key", &options.access_key),
                            {"object_store.secret_key", &options.secret_key}}) {
    *value = options.credentials_command.empty() ? settings.get_required_string(key)
                                                 : settings.get_string(key, "");
  }
  options.is_virtual_hosted = settings.get_boolean("object_store.virtual_hosted", false);
  options.ca_file = settings.get_string("object_store.ca_file", "");
  // Off by default, since tenants' data would cross the network in the clear. Turn it on for a
  // store without TLS on a trusted network; see journal/internal-encryption.md.
  if (!settings.get_boolean("object_store.allow_unencrypted", false) &&
      !is_encrypted_or_local(options.endpoint)) {
    settings.reject(
        "object_store.endpoint",
        fmt::format(
            "{:?} is neither an https:// URL nor on loopback; object_store.allow_unencrypted=true accepts it",
            options.endpoint));
  }
  return options;
}

HostPort read_address(Settings& settings, const std::string& key) {
  const auto address = parse_address(settings.get_required_string(key));
  if (!address.ok()) settings.reject(key, std::string(address.status().message()));
  return address.value_or(HostPort());
}

std::vector<std::string> read_etcd_endpoints(Settings& settings) {
  std::vector<std::string> endpoints = settings.get_list("etcd");
  if (endpoints.empty()) settings.reject("etcd", "list the endpoints, such as https://127.0.0.1:2379");
  for (std::string& endpoint : endpoints) {
    endpoint.erase(endpoint.find_last_not_of('/') + 1);
    if (!is_encrypted_or_local(endpoint))
      settings.reject("etcd", fmt::format("{:?} is not an https:// URL", endpoint));
  }
  return endpoints;
}

NodeOptions read_node_options(const std::string& role, Settings& settings) {
  NodeOptions options;
  options.id = settings.get_required_string("id");
  if (!std::ranges::all_of(options.id, [](char character) {
        return absl::ascii_isalnum(character) || character == '-' || character == '_';
      })) {
    settings.reject("id",
                    fmt::format("{:?} has characters other than letters, digits, '-' and '_'", options.id));
  }
  options.zone = settings.get_string("zone", "default");
  options.listen_address = read_address(settings, "listen");
  if (!settings.get_string("http_listen", "").empty())
    options.http_address = read_address(settings, "http_listen");
  // Keeps tenants' superusers, whose programs reach loopback, from reading other tenants' names and metrics.
  // `baton up` turns it off, so that a local cluster's console opens without a password.
  options.http_requires_token = settings.get_boolean("http_requires_token", true);
  options.http_certificate_file = settings.get_string("http_certificate_file", "");
  options.http_key_file = settings.get_string("http_key_file", "");
  if (options.http_certificate_file.empty() != options.http_key_file.empty())
    settings.reject("http_key_file", "set both it and http_certificate_file, or neither");
  options.advertised_host = settings.get_string("advertise_host", options.listen_address.host);
  if (options.advertised_host == "0.0.0.0" || options.advertised_host == "::") {
    settings.reject("advertise_host", "set it to the name at which other nodes reach this one");
  }
  options.data_directory = settings.get_required_string("data_dir");
  options.secret_file = settings.get_required_string("secret_file");
  options.etcd_endpoints = read_etcd_endpoints(settings);
  options.max_rpc_connection_count = settings.get_integer("max_rpc_connections", 100'000, 1, 1'000'000);
  options.catalog_peers = settings.get_list("catalog_peers");
  for (const std::string& peer : options.catalog_peers) {
    if (const auto address = parse_address(peer); !address.ok())
      settings.reject("catalog_peers", std::string(address.status().message()));
  }
  const bool has_catalog_backup =
      role == "controller" && !settings.get_string("object_store.endpoint", "").empty();
  if (role == "keeper" || role == "pageserver" || has_catalog_backup)
    options.object_store = read_object_store_options(settings);
  options.log_level = settings.get_string("log_level", "info");
  if (options.log_level != "debug" && options.log_level != "info" && options.log_level != "warning") {
    settings.reject("log_level", fmt::format("{:?} is not debug, info or warning", options.log_level));
  }
  return options;
}

}  // namespace baton::node
