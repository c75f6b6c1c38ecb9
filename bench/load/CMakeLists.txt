add_library(baton_load STATIC load_generator.cc)
target_include_directories(baton_load PUBLIC ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(baton_load PUBLIC baton_common libpq)
