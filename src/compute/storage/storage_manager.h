#pragma once

namespace baton::compute {

/// Installs the storage manager that reads permanent relations from page servers and leaves temporary and
/// unlogged ones to md.c.
void install_storage_manager();

}  // namespace baton::compute
