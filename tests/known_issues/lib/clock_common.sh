# Sourced after common.sh. Runs nodes with an offset of CLOCK_REALTIME, as on a machine whose clock is wrong.
cc -O2 -shared -fPIC -o "$scratch/clock_offset.so" "$library_directory/api_clock_offset.c" -ldl

# set_clock_offset NODE SECONDS: takes effect at once in a node that restart_with_clock_offset has started.
set_clock_offset() {
  python3 -c 'import os, struct, sys; os.pwrite(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), struct.pack("q", int(sys.argv[2])), 0)' "$scratch/$1.offset" "$2"
}

# restart_with_clock_offset NODE SECONDS
restart_with_clock_offset() {
  set_clock_offset "$1" "$2"
  stop_nodes "$1"
  LD_PRELOAD=$scratch/clock_offset.so CLOCK_OFFSET_FILE=$scratch/$1.offset "$baton" node start "$1" >/dev/null
  grep -q clock_offset.so "/proc/$(get_node_field "$1" .pid)/maps" || fail_setup "$1 has not loaded clock_offset.so"
}
