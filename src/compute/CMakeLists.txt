file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
set(test_sources ${sources})
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
set(dependencies baton_common baton_consensus baton_fingerprint baton_framing baton_link baton_wal)

baton_add_postgres_module(baton SOURCES ${sources} DEPENDS ${dependencies} PkgConfig::seccomp)

# NAME_test.cc tests NAME.cc, which therefore must not call PostgreSQL.
if(test_sources)
  list(TRANSFORM test_sources REPLACE "_test\\.cc$" ".cc" OUTPUT_VARIABLE tested_sources)
  baton_add_library(compute_core SOURCES ${tested_sources} ${test_sources}
                    DEPENDS ${dependencies} postgres_server_headers)
endif()

foreach(file_name baton.control baton--1.0.sql baton--1.0--1.1.sql)
  set(input ${CMAKE_CURRENT_SOURCE_DIR}/sql/${file_name})
  set(output ${BATON_POSTGRES_DIRECTORY}/share/extension/${file_name})
  add_custom_command(OUTPUT ${output} DEPENDS ${input} COMMAND ${CMAKE_COMMAND} -E copy ${input} ${output})
  list(APPEND extension_files ${output})
endforeach()
add_custom_target(baton_extension_files ALL DEPENDS ${extension_files})
add_dependencies(programs baton_extension_files)
