baton_add_library(etcd DEPENDS baton_node nlohmann_json::nlohmann_json)
