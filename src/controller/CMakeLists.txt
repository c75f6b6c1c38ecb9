file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
baton_add_library(controller SOURCES ${sources} DEPENDS baton_backup baton_consensus baton_console baton_log_client baton_node baton_roles baton_tenant_client)
