#pragma once

namespace baton::compute {

/// Confines the postmaster and all its descendants, irreversibly, so that a tenant's superuser reaches
/// neither the cluster secret nor another tenant. docs/security.md states what each kernel enforces.
void enter_sandbox();

}  // namespace baton::compute
