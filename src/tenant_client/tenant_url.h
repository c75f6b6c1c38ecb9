#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/status.h"
#include "protocol/catalog.pb.h"

namespace baton::tenant_client {

struct UrlOptions {
  bool is_replica = false;
  bool is_admin = false;
};

/// See "Reaching a live proxy" in docs/clients.md.
enum class UrlFormat { kPlain, kLibpq, kRails, kJdbc, kNode, kList };

inline const std::map<std::string, UrlFormat> kUrlFormats = {
    {"plain", UrlFormat::kPlain}, {"libpq", UrlFormat::kLibpq}, {"rails", UrlFormat::kRails},
    {"jdbc", UrlFormat::kJdbc},   {"node", UrlFormat::kNode},   {"list", UrlFormat::kList}};

StatusOr<std::string> format_tenant_url(const std::vector<proto::NodeRecord>& nodes,
                                        const proto::TenantRecord& tenant, UrlOptions options,
                                        UrlFormat format);

/// Returns the addresses of the proxies among `nodes`, nearest first.
StatusOr<std::vector<std::string>> list_proxy_addresses(const std::vector<proto::NodeRecord>& nodes,
                                                        const proto::TenantRecord& tenant,
                                                        UrlOptions options);
std::string make_plain_url(const std::vector<std::string>& addresses, const proto::TenantRecord& tenant,
                           UrlOptions options, bool has_password = true);

}  // namespace baton::tenant_client
