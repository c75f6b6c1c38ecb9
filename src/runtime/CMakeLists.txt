baton_add_library(runtime DEPENDS baton_common Boost::headers spdlog::spdlog PkgConfig::prometheus
                  tomlplusplus::tomlplusplus Threads::Threads)
