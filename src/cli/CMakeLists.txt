set(roles baton_agent baton_blob baton_controller baton_etcd baton_keeper baton_pageserver baton_proxy)
baton_add_library(cli DEPENDS ${roles} baton_importer baton_log_client baton_node baton_cluster_status baton_wal libpq nlohmann_json::nlohmann_json)

add_library(baton_main OBJECT main.cc)
target_link_libraries(baton_main PUBLIC baton_cli)
add_executable(baton)

# The tests of online upgrades use this program as the next release. It differs only in its version and level.
add_executable(baton_next ../common/program_version.cc)
target_compile_definitions(baton_next PRIVATE BATON_VERSION="${PROJECT_VERSION}+next"
                           "BATON_FEATURE_LEVEL=(${BATON_FEATURE_LEVEL}+1)")

foreach(program baton baton_next)
  target_link_libraries(${program} PRIVATE baton_main)
  if(NOT BATON_SANITIZERS)
    target_link_libraries(${program} PRIVATE PkgConfig::jemalloc)
  endif()
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin
                        BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN/../postgres/lib")
  add_dependencies(programs ${program})
endforeach()
