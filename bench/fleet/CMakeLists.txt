add_executable(fleet_load main.cc client.cc)
set_target_properties(fleet_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin
                      BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN/../postgres/lib")
target_link_libraries(fleet_load PRIVATE baton_load nlohmann_json::nlohmann_json)
add_dependencies(programs fleet_load)

add_executable(fleet_metadata_bench metadata_bench.cc)
set_target_properties(fleet_metadata_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
target_link_libraries(fleet_metadata_bench PRIVATE baton_common baton_protocol)
