baton_add_library(link DEPENDS baton_framing)
baton_add_library(link_client SOURCES client/async_link.cc DEPENDS baton_link baton_rpc)
