set(roles baton_agent baton_blob baton_controller baton_keeper baton_pageserver baton_proxy)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
baton_add_library(cli SOURCES ${sources}
                  DEPENDS ${roles} baton_log_client baton_node baton_cluster_status baton_wal libpq nlohmann_json::nlohmann_json)
target_compile_definitions(baton_cli PUBLIC BATON_VERSION="${PROJECT_VERSION}")

add_executable(baton main.cc)
target_link_libraries(baton PRIVATE baton_cli)
if(NOT BATON_SANITIZERS)
  target_link_libraries(baton PRIVATE PkgConfig::jemalloc)
endif()
set_target_properties(baton PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin
                      BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN/../postgres/lib")
add_dependencies(programs baton)
