file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
baton_add_library(pageserver SOURCES ${sources}
                  DEPENDS baton_backup baton_log_client baton_node baton_roles baton_wal PkgConfig::lz4 PkgConfig::uring)
set_source_files_properties(remote/template.cc PROPERTIES
                            COMPILE_OPTIONS "-idirafter;${BATON_POSTGRES_DIRECTORY}/include/server")
