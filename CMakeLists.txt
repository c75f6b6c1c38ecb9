cmake_minimum_required(VERSION 3.25)
project(baton VERSION 0.2.1 LANGUAGES CXX)
# The highest cluster feature level that this version knows; see src/common/version.h.
set(BATON_FEATURE_LEVEL 2)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ccache)
set(BATON_SANITIZERS "" CACHE STRING "Value of -fsanitize")

# libstdc++ 12's own std::stable_sort triggers -Wdeprecated-declarations under clang 19.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-deprecated-declarations
                    -Wthread-safety -fno-omit-frame-pointer -fno-semantic-interposition)
add_link_options(-fuse-ld=lld-19 -Wl,--as-needed)
if(BATON_SANITIZERS)
  add_compile_options(-fsanitize=${BATON_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${BATON_SANITIZERS})
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
