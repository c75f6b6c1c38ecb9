baton_add_library(object_store DEPENDS baton_http nlohmann_json::nlohmann_json pugixml::pugixml
                  TEST_DEPENDS baton_http_server baton_rpc)
