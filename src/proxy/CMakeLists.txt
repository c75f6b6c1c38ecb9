file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
baton_add_library(proxy SOURCES ${sources} DEPENDS baton_node baton_roles baton_link_client baton_log_client baton_consensus baton_wal OpenSSL::SSL)
