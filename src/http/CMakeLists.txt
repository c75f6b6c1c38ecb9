baton_add_library(http SOURCES client.cc url.cc DEPENDS baton_common CURL::libcurl)
baton_add_library(http_server SOURCES server.cc stream.cc DEPENDS baton_http baton_rpc)
