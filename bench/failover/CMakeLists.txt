add_executable(parcel_load parcel_load.cc)
set_target_properties(parcel_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
target_link_libraries(parcel_load PRIVATE baton_load)
add_dependencies(programs parcel_load)
