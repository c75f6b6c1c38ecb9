baton_add_library(http SOURCES client.cc url.cc DEPENDS baton_common CURL::libcurl)
