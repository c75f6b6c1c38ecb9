# Sourced after common.sh, in a private mount namespace.

# Starts a cluster whose agent-1 has a tmpfs of 200 MB and no primary. Sets `disk`.
start_cluster_with_small_agent_disk() {
  start_cluster --node-option controller.balance=false
  disk=$BATON_DIR/data/agent-1
  stop_nodes agent-1
  cp -a "$disk" "$scratch/agent"
  mount -t tmpfs -o size=200m tmpfs "$disk"
  cp -a "$scratch/agent/." "$disk"
  start_nodes agent-1
}

# fill_disk FREE_MB: adds a file that leaves FREE_MB available.
fill_disk() { fallocate -l $(($(df --output=avail -k "$disk" | tail -n 1) - $1 * 1024))KiB "$(mktemp -p "$disk")"; }
release_disk() { stop_nodes agent-1 || true; umount --lazy "$disk"; }
print_events() { "$baton" tenant events "$1" | tail -n 12 | tr -s ' ' | cut -c1-220; }
