# libpgcommon has pglz_decompress.
baton_add_library(roles DEPENDS baton_wal ${BATON_POSTGRES_DIRECTORY}/lib/libpgcommon_shlib.a
                  TEST_DEPENDS baton_wal_testing)
target_link_libraries(baton_roles PRIVATE postgres_server_headers)
