# Sans-I/O state machines: no sockets, threads, clocks or logging.
baton_add_library(consensus DEPENDS baton_common)
