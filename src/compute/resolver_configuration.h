#pragma once

namespace baton::compute {

/// A Landlock rule names an inode, so /etc/resolv.conf becomes unreadable when it is replaced, and the C
/// library would discard its name servers. After this call, each child inherits the last configuration that
/// was readable.
void retain_resolver_configuration();

}  // namespace baton::compute
