# The assets are compiled in, so the console needs no file at run time.
file(GLOB asset_paths CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_paths})
foreach(asset_path IN LISTS asset_paths)
  cmake_path(GET asset_path FILENAME asset_name)
  file(READ ${asset_path} asset_content)
  string(APPEND asset_entries "{\"${asset_name}\", R\"asset(${asset_content})asset\"},\n")
endforeach()
configure_file(assets.cc.in assets.cc @ONLY)

baton_add_library(console SOURCES console.cc documents.cc tenant_history.cc ${CMAKE_CURRENT_BINARY_DIR}/assets.cc
                  DEPENDS baton_node baton_cluster_status)
