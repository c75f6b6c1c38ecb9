# Framing and credentials need no event loop, so PostgreSQL modules can link them.
baton_add_library(framing SOURCES channel.cc channel_set.cc credential.cc frame.cc frame_test.cc
                  tls_connection.cc tls_session.cc tls_session_test.cc
                  DEPENDS baton_common baton_protocol OpenSSL::SSL)
baton_add_library(rpc SOURCES async_channel_set.cc async_channel_set_test.cc client.cc connection.cc
                  encrypted_message.cc server.cc rpc_test.cc
                  DEPENDS baton_framing baton_runtime)
