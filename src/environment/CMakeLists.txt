baton_add_library(environment SOURCES requirements.cc requirements_test.cc source_files.cc DEPENDS baton_common)

# Separate, so that the program `baton` does not load ICU.
pkg_check_modules(icu REQUIRED IMPORTED_TARGET GLOBAL icu-i18n icu-uc)
baton_add_library(fingerprint SOURCES fingerprint.cc fingerprint_test.cc DEPENDS baton_environment PkgConfig::icu)

# Like the PostgreSQL modules, the program is shared with the sanitizer builds.
if(NOT BATON_SANITIZERS)
  add_executable(baton_probe probe_main.cc)
  target_link_libraries(baton_probe PRIVATE baton_fingerprint)
  set_target_properties(baton_probe PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${BATON_POSTGRES_DIRECTORY}/bin
                        BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN/../lib")
  add_dependencies(programs baton_probe)
endif()
