baton_add_library(link DEPENDS baton_framing)
