#pragma once

namespace baton::compute {

/// Lets an ordinary role that creates pg_cron use its schema, which the extension's script grants to nobody.
/// Call it from _PG_init.
void init_cron_schema();

}  // namespace baton::compute
