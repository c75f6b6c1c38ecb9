file(GLOB sources CONFIGURE_DEPENDS *.cc ingest/*.cc native/*.cc record/*.cc redo/*.cc startup/*.cc)
baton_add_library(wal SOURCES ${sources}
                  DEPENDS baton_common baton_protocol absl::flat_hash_map PkgConfig::lz4 PkgConfig::zstd
                  TEST_DEPENDS baton_wal_testing PkgConfig::seccomp)
# Only record layouts are used, and no public header includes them.
target_link_libraries(baton_wal PRIVATE postgres_server_headers)

baton_add_postgres_module(baton_redo SOURCES redo_module/redo_module.cc redo_module/sandbox.cc
                          DEPENDS PkgConfig::seccomp)

baton_add_library(wal_testing SOURCES testing/test_records.cc testing/test_timeline.cc DEPENDS baton_wal postgres_server_headers)
