#include "cli/roles.h"

#include <map>

#include "cli/etcd_launcher.h"
#include "node/node.h"
#if __has_include("agent/service.h")
#include "agent/service.h"
#endif
#if __has_include("blob/service.h")
#include "blob/service.h"
#endif
#if __has_include("controller/service.h")
#include "controller/service.h"
#endif
#if __has_include("keeper/service.h")
#include "keeper/service.h"
#endif
#if __has_include("pageserver/service.h")
#include "pageserver/service.h"
#endif
#if __has_include("proxy/service.h")
#include "proxy/service.h"
#endif

namespace baton::cli {
namespace {

const std::map<std::string, node::ServiceFactory> kServiceFactories = {
#if __has_include("agent/service.h")
    {"agent", agent::make_service},
#endif
#if __has_include("blob/service.h")
    {"blob", blob::make_service},
#endif
#if __has_include("controller/service.h")
    {"controller", controller::make_service},
#endif
#if __has_include("keeper/service.h")
    {"keeper", keeper::make_service},
#endif
#if __has_include("pageserver/service.h")
    {"pageserver", pageserver::make_service},
#endif
#if __has_include("proxy/service.h")
    {"proxy", proxy::make_service},
#endif
};

}  // namespace

std::vector<std::string> list_roles() {
  std::vector<std::string> roles = {"etcd"};
  for (const auto& [role, make_service] : kServiceFactories) roles.push_back(role);
  return roles;
}

Status check_role_settings(const std::string& role, Settings settings) {
  if (role == "etcd") return make_etcd_arguments(settings).status();
  return node::check_settings(role, kServiceFactories.at(role), std::move(settings));
}

Status run_role(const std::string& role, Settings settings) {
  if (role == "etcd") return run_etcd(settings);
  return node::run_node(role, kServiceFactories.at(role), std::move(settings));
}

}  // namespace baton::cli
