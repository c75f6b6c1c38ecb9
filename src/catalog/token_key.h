#pragma once

namespace baton::catalog {

/// By name. A write advances the lineage like that of a tenant, so an etcd from before a revocation is
/// rejected.
inline constexpr const char* kTokenPrefix = "/baton/tokens/";

}  // namespace baton::catalog
