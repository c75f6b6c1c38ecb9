# Starts a local cluster whose nodes reach the blob service through deployment_s3_relay.py. Source it after common.sh.
set_relay_mode() { echo "$*" >"$scratch/mode.new" && mv "$scratch/mode.new" "$scratch/mode"; }

# Arguments go to `baton up`.
start_cluster_with_relay() {
  local role options=() relay_port=$((base_port + 111))
  set_relay_mode pass
  python3 "$library_directory/deployment_s3_relay.py" $relay_port $((base_port + 110)) "$scratch/mode" &
  for role in keeper pageserver controller; do
    options+=(--node-option "$role.object_store.endpoint=http://127.0.0.1:$relay_port")
  done
  start_cluster "${options[@]}" "$@"
}

# Makes the keepers and page servers take their keys from $scratch/print_keys, which prints the token in $scratch/token.
use_credentials_command() {
  local node_id secret_key
  secret_key=$(sed -n "s/^secret_key = '\(.*\)'/\1/p" "$BATON_DIR/nodes/blob-1.toml")
  echo first >"$scratch/token"
  cat >>"$scratch/print_keys" <<END
printf '{"Version": 1, "AccessKeyId": "baton", "SecretAccessKey": "$secret_key", "SessionToken": "%s"}\n' "\$(cat '$scratch/token')"
END
  for node_id in keeper-{1..3} pageserver-{1,2}; do
    sed -i '/^object_store.\(access\|secret\)_key/d' "$BATON_DIR/nodes/$node_id.toml"
    echo "object_store.credentials_command = 'sh $scratch/print_keys'" >>"$BATON_DIR/nodes/$node_id.toml"
    stop_nodes "$node_id"
    start_nodes "$node_id"
    wait_until 30 are_keepers_up || fail_setup "$node_id is not up"
  done
}

# check_flush DESCRIPTION: commits a row, and adds a failure unless `tenant flush` succeeds within 20 s.
check_flush() {
  run_sql "$(get_url main)" 'SET client_min_messages = warning' 'CREATE TABLE IF NOT EXISTS item (id int)' 'INSERT INTO item VALUES (1)'
  timeout 20 "$baton" tenant flush main >/dev/null 2>&1 ||
    failures+=("$1: no flush within 20 s: $(grep -ho 'cannot upload WAL.*' "$BATON_DIR"/logs/keeper-?.log | tail -n 1)")
}
