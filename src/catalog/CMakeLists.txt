baton_add_library(catalog DEPENDS baton_http nlohmann_json::nlohmann_json spdlog::spdlog Threads::Threads)
