file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(output_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${output_directory})
foreach(schema IN LISTS schemas)
  cmake_path(GET schema STEM stem)
  set(output ${output_directory}/protocol/${stem}.pb)
  add_custom_command(OUTPUT ${output}.cc ${output}.h DEPENDS ${schema}
                     COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${schema})
  list(APPEND sources ${output}.cc)
endforeach()

baton_add_library(protocol SOURCES ${sources} DEPENDS protobuf::libprotobuf)
target_include_directories(baton_protocol SYSTEM PUBLIC ${output_directory})
