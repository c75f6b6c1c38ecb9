# Runs a deployment by docs/deployment.md, with host names and TLS. Source it instead of common.sh. Needs root, ip and unshare.
# The check continues in network and mount namespaces of its own, which have no link to the machine's network.
# Machine N is mN.example.test at 10.0.0.N. Machines 1 to 3 have every role; machine 9 has the blob service.
# The name servers are 10.0.0.51 and 10.0.0.52, and read `record_file`.
if [[ -z ${DEPLOYMENT_NAMESPACE:-} ]]; then
  unshare --net --mount true || { echo 'setup failed: cannot create network and mount namespaces'; exit 2; }
  DEPLOYMENT_NAMESPACE=1 exec unshare --net --mount --propagation private "$0" "$@"
fi
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"
export BATON_DIR=$scratch/site
record_file=$scratch/records
machine_roles=(etcd controller keeper pageserver agent proxy)
declare -A node_pids name_server_pids

# configure_machine NUMBER ROLE...
configure_machine() {
  mkdir -p "$scratch/m$1"
  cp "$BATON_DIR"/{cluster.toml,site.toml,secret,proxy.crt,proxy.key} "$scratch/m$1"
  "$baton" --dir "$scratch/m$1" configure "${@:2}" --host "m$1.example.test" --listen-host "10.0.0.$1" --zone "zone-$1" \
    --data-dir "$scratch/m$1/data" --base-port "$base_port"
}

# serve_roles NUMBER ROLE...
serve_roles() {
  local role
  for role in "${@:2}"; do
    "$baton" serve "$role" --config "$scratch/m$1/$role.toml" >>"$scratch/m$1/$role.log" 2>&1 &
    node_pids[$role-$1]=$!
  done
}

# stop_roles SIGNAL NUMBER ROLE...
stop_roles() {
  local role
  for role in "${@:3}"; do kill "-$1" "${node_pids[$role-$2]}"; done
  for role in "${@:3}"; do wait "${node_pids[$role-$2]}" 2>/dev/null || true; done
}

# are_nodes_up COUNT
are_nodes_up() { "$baton" status --json | jq -e --argjson count "$1" '[.nodes[] | select(.state == "up")] | length >= $count'; }

# Writes the credentials and site.toml, and starts the name servers.
prepare_site() {
  local number
  ip link set lo up
  for number in {1..9} 51 52; do ip address add "10.0.0.$number/32" dev lo; done
  for number in {1..9}; do echo "m$number.example.test 10.0.0.$number"; done >"$record_file"
  for number in 51 52; do
    python3 "$library_directory/deployment_dns.py" "10.0.0.$number" "$record_file" &
    name_server_pids[$number]=$!
    echo "nameserver 10.0.0.$number"
  done >"$scratch/resolv.conf"
  # Changes to /etc go to `scratch`, and only this mount namespace sees them.
  mkdir "$scratch"/etc_{changes,work}
  install -m 644 "$scratch/resolv.conf" "$scratch/etc_changes"
  mount -t overlay overlay -o "lowerdir=/etc,upperdir=$scratch/etc_changes,workdir=$scratch/etc_work" /etc
  wait_until 20 timeout 1 getent hosts m1.example.test || fail_setup 'the name server does not answer'
  "$baton" credentials --proxy-host m1.example.test,m2.example.test,m3.example.test \
    --etcd "$(printf 'https://m%s.example.test:%s,' 1 $((base_port + 2)) 2 $((base_port + 2)) 3 $((base_port + 2)) | sed 's/,$//')" >/dev/null
  cat >"$BATON_DIR/site.toml" <<END
[object_store]
endpoint = "https://m9.example.test:$((base_port + 4))"
bucket = "baton"
access_key = "check"
secret_key = "check-secret-key-check-secret-key"

[blob]
access_key = "check"
secret_key = "check-secret-key-check-secret-key"
END
}

serve_fleet() {
  local number
  configure_machine 9 blob
  serve_roles 9 blob
  for number in 1 2 3; do
    configure_machine $number "${machine_roles[@]}"
    serve_roles $number "${machine_roles[@]}"
  done
}

start_fleet() {
  serve_fleet
  wait_until 60 are_nodes_up 19 || fail_setup "the fleet is not up: $("$baton" status 2>&1 | grep -v ' up ' | head -n 3)"
  PATH=$("$baton" pg-bindir):$PATH
}

# get_machine_url TENANT NUMBER: prints the tenant's URL with the address of that machine's proxy alone.
get_machine_url() { get_url "$1" | sed -E "s|@[^/]*/|@10.0.0.$2:$base_port/|"; }

# Creates the tenant `depot` with the table `item`. Sets `url`, `primary_number` (the primary's machine) and `other_number`.
create_depot() {
  local agent_id
  "$baton" tenant create depot --set shared_buffers=32MB >/dev/null
  agent_id=$(get_tenant_field depot .primary.agent)
  primary_number=${agent_id:7:1}
  other_number=$((primary_number % 3 + 1))
  url=$(get_machine_url depot "$primary_number")
  run_sql "$url" 'CREATE TABLE item (id int)' 'INSERT INTO item VALUES (0)'
}

# check_writes DESCRIPTION: inserts a row every 0.5 s for 15 s, and fails if one takes more than 10 s, retries included.
check_writes() {
  local deadline=$((SECONDS + 15)) start_ms delay_ms
  while ((SECONDS < deadline)); do
    start_ms=$(get_time_ms)
    sql_timeout_seconds=15 wait_until 25 run_sql "$url" 'INSERT INTO item VALUES (1)' ||
      fail "$1: no write for $(($(get_time_ms) - start_ms)) ms: $(try_sql "$url" SELECT)"
    delay_ms=$(($(get_time_ms) - start_ms))
    ((delay_ms <= 10000)) || fail "$1: a write took $delay_ms ms, expected at most 10000 ms"
    sleep 0.5
  done
}
