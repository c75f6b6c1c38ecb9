#include "node/node_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace baton::node {
namespace {

object_store::S3Options read_object_store_options(Settings& settings) {
  return {.endpoint = settings.get_required_string("object_store.endpoint"),
          .bucket = settings.get_required_string("object_store.bucket"),
          .region = settings.get_string("object_store.region", "us-east-1"),
          .access_key = settings.get_required_string("object_store.access_key"),
          .secret_key = settings.get_required_string("object_store.secret_key")};
}

}  // namespace

HostPort read_address(Settings& settings, const std::string& key) {
  const auto address = parse_address(settings.get_required_string(key));
  if (!address.ok()) settings.reject(key, std::string(address.status().message()));
  return address.value_or(HostPort());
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
  options.advertised_host = settings.get_string("advertise_host", options.listen_address.host);
  if (options.advertised_host == "0.0.0.0" || options.advertised_host == "::") {
    settings.reject("advertise_host", "set it to the name at which other nodes reach this one");
  }
  options.data_directory = settings.get_required_string("data_dir");
  options.secret_file = settings.get_required_string("secret_file");
  options.etcd_endpoints = settings.get_list("etcd");
  if (options.etcd_endpoints.empty())
    settings.reject("etcd", "list the endpoints, such as http://127.0.0.1:2379");
  options.catalog_peers = settings.get_list("catalog_peers");
  if (role == "keeper" || role == "pageserver") options.object_store = read_object_store_options(settings);
  options.log_level = settings.get_string("log_level", "info");
  if (options.log_level != "debug" && options.log_level != "info" && options.log_level != "warning") {
    settings.reject("log_level", fmt::format("{:?} is not debug, info or warning", options.log_level));
  }
  return options;
}

}  // namespace baton::node
