file(GLOB sources CONFIGURE_DEPENDS *.cc environment/*.cc health/*.cc process/*.cc term/*.cc usage/*.cc)
baton_add_library(agent SOURCES ${sources} DEPENDS baton_link_client baton_node baton_roles baton_consensus baton_environment baton_log_client baton_wal libpq)
target_link_libraries(baton_agent PRIVATE postgres_server_headers)
baton_add_postgres_module(baton_saved_state SOURCES module/hot_pages.cc module/table_counters.cc)
