baton_add_library(simulation DEPENDS baton_keeper_testing baton_proxy)
target_include_directories(baton_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE baton_simulation absl::flags absl::flags_parse)
if(NOT BATON_SANITIZERS)
  target_link_libraries(simulate PRIVATE PkgConfig::jemalloc)
endif()
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_subdirectory(operations)
