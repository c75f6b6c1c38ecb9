add_executable(keeper_bench main.cc)
set_target_properties(keeper_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
target_link_libraries(keeper_bench PRIVATE baton_rpc)
add_dependencies(programs keeper_bench)
