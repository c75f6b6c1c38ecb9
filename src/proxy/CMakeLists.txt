baton_add_library(proxy DEPENDS baton_node baton_log_client baton_consensus OpenSSL::SSL)
