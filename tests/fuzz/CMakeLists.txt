baton_add_library(fuzz_targets DEPENDS baton_agent baton_controller baton_keeper_testing baton_pageserver baton_proxy baton_wal_testing)

if(BATON_SANITIZERS MATCHES "fuzzer")
  add_executable(fuzzer main.cc)
  target_link_libraries(fuzzer PRIVATE baton_fuzz_targets)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
  set_target_properties(fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endif()
