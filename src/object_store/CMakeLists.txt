baton_add_library(object_store DEPENDS baton_http pugixml::pugixml)
