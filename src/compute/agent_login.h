#pragma once

namespace baton::compute {

/// Makes ComputeSpec.agent_password the password of kAgentRole. It is not in pg_authid, where a tenant's
/// superuser could change it or let it expire, and a branch would inherit it.
void init_agent_login();

}  // namespace baton::compute
