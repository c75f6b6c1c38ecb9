baton_add_library(simulation_of_operations DEPENDS baton_controller)
target_include_directories(baton_simulation_of_operations PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(simulate_operations main.cc)
target_link_libraries(simulate_operations PRIVATE baton_simulation_of_operations absl::flags absl::flags_parse)
set_target_properties(simulate_operations PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_test(NAME simulation_of_operations COMMAND simulate_operations --count=300)
