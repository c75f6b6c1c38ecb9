set(BATON_ROLES agent blob compute controller etcd keeper pageserver proxy)

# Fails if target `name` links the library of a role that it is not part of.
function(baton_check_dependencies name)
  foreach(role IN LISTS BATON_ROLES)
    if("baton_${role}" IN_LIST ARGN AND NOT name MATCHES "^(${role}|cli|fuzz|simulation)")
      message(FATAL_ERROR "baton_${name} must not depend on the role baton_${role}")
    endif()
  endforeach()
endfunction()

# Defines the static library baton_<name> from the *.cc files of the current directory (or SOURCES),
# and the test executable <name>_test from the *_test.cc files among them.
function(baton_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;DEPENDS;TEST_DEPENDS")
  baton_check_dependencies(${name} ${argument_DEPENDS})
  set(sources ${argument_SOURCES})
  if(NOT sources)
    file(GLOB sources CONFIGURE_DEPENDS *.cc)
  endif()
  set(test_sources ${sources})
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")

  add_library(baton_${name} STATIC ${sources})
  target_include_directories(baton_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(baton_${name} PUBLIC ${argument_DEPENDS})

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
    target_link_libraries(${name}_test PRIVATE baton_${name} ${argument_TEST_DEPENDS}
                          GTest::gmock GTest::gtest_main rapidcheck)
    add_test(NAME ${name} COMMAND ${name}_test)
    set_tests_properties(${name} PROPERTIES TIMEOUT 600)
  endif()
endfunction()

# Defines <name>.so in PostgreSQL's library directory, as part of the target `programs`.
# PostgreSQL itself is not instrumented, so sanitizer builds use the release build's modules.
function(baton_add_postgres_module name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;DEPENDS")
  if(BATON_SANITIZERS)
    return()
  endif()
  add_library(${name}_module MODULE ${argument_SOURCES})
  set_target_properties(${name}_module PROPERTIES PREFIX "" OUTPUT_NAME ${name}
                        LIBRARY_OUTPUT_DIRECTORY ${BATON_POSTGRES_DIRECTORY}/lib)
  target_include_directories(${name}_module PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(${name}_module PRIVATE -fno-strict-aliasing -fwrapv)
  target_link_libraries(${name}_module PRIVATE postgres_server_headers ${argument_DEPENDS})
  add_dependencies(programs ${name}_module)
endfunction()

# Everything that a running cluster needs, without the tests.
add_custom_target(programs)
