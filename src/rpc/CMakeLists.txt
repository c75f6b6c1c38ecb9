# Framing and credentials need no event loop, so PostgreSQL modules can link them.
baton_add_library(framing SOURCES channel.cc channel_set.cc credential.cc frame.cc frame_test.cc
                  tls_session.cc tls_session_test.cc
                  DEPENDS baton_common baton_protocol OpenSSL::SSL)
baton_add_library(rpc SOURCES client.cc connection.cc reconnection.cc server.cc rpc_test.cc
                  DEPENDS baton_framing baton_runtime)
