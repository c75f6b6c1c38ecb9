#include "cli/roles.h"

#include <map>

#include "agent/service.h"
#include "blob/service.h"
#include "controller/service.h"
#include "etcd/launcher.h"
#include "keeper/service.h"
#include "node/node.h"
#include "pageserver/service.h"
#include "proxy/service.h"

namespace baton::cli {
namespace {

const std::map<std::string, node::ServiceFactory> kServiceFactories = {
    {"agent", agent::make_service},           {"blob", blob::make_service},
    {"controller", controller::make_service}, {"keeper", keeper::make_service},
    {"pageserver", pageserver::make_service}, {"proxy", proxy::make_service},
};

}  // namespace

std::vector<std::string> list_roles() {
  std::vector<std::string> roles = {"etcd"};
  for (const auto& [role, make_service] : kServiceFactories) roles.push_back(role);
  return roles;
}

Status check_role_settings(const std::string& role, Settings settings) {
  if (role == "etcd") return etcd_member::make_etcd_arguments(settings).status();
  return node::check_settings(role, kServiceFactories.at(role), std::move(settings));
}

Status run_role(const std::string& role, Settings settings) {
  if (role == "etcd") return etcd_member::run_etcd(settings);
  return node::run_node(role, kServiceFactories.at(role), std::move(settings));
}

}  // namespace baton::cli
