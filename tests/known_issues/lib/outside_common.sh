# Sourced after lib/common.sh. Starts a third-party S3 server on loopback, without telemetry or update checks.
# MINIO and WEED name the programs (conda-forge: minio-server, seaweedfs). Needs python3-boto3.
# shellcheck disable=SC2016,SC2086
s3_port=$((base_port + 210))
s3_access_key=baton-check s3_secret_key=baton-check-secret-key

# run_s3 PYTHON_CODE: runs the code with a boto3 client `s3` and the function `list_keys(bucket)`.
run_s3() {
  AWS_EC2_METADATA_DISABLED=true AWS_CONFIG_FILE=/dev/null AWS_SHARED_CREDENTIALS_FILE=/dev/null python3 -c "
import boto3, botocore.config
s3 = boto3.client('s3', endpoint_url='http://127.0.0.1:$s3_port', region_name='us-east-1', aws_access_key_id='$s3_access_key',
                  aws_secret_access_key='$s3_secret_key', config=botocore.config.Config(proxies={}, retries={'max_attempts': 4}))
def list_keys(bucket='baton'):
    return [entry['Key'] for page in s3.get_paginator('list_objects_v2').paginate(Bucket=bucket) for entry in page.get('Contents', [])]
$1"
}

get_mock_counts() { curl -sf --noproxy '*' "http://127.0.0.1:$s3_port/counts"; }

# start_s3_server minio|seaweedfs|mock: also creates the bucket `baton`.
start_s3_server() {
  local directory=$scratch/s3
  mkdir -p "$directory/data"
  if [[ $1 == mock ]]; then
    echo "${MOCK_MODES:-}" >"$scratch/mock-modes"
    python3 "$(dirname "${BASH_SOURCE[0]}")/outside_mock_s3.py" $s3_port "$scratch/mock-modes" &
    wait_until 10 get_mock_counts
    return
  fi
  if [[ $1 == minio ]]; then
    env -i HOME="$directory" MINIO_UPDATE=off MINIO_BROWSER=off MINIO_CALLHOME_ENABLE=off MINIO_ROOT_USER=$s3_access_key \
      MINIO_ROOT_PASSWORD=$s3_secret_key ${MINIO_ENVIRONMENT:-} "$(command -v "${MINIO:-minio}")" server --quiet \
      --address "127.0.0.1:$s3_port" "$directory/data" >>"$scratch/s3.log" 2>&1 &
  else
    jq -n --arg access_key $s3_access_key --arg secret_key $s3_secret_key \
      '{identities: [{name: "baton", credentials: [{accessKey: $access_key, secretKey: $secret_key}], actions: ["Admin"]}]}' >"$directory/s3.json"
    env -i -C "$directory" HOME="$directory" TMPDIR="$directory" "$(command -v "${WEED:-weed}")" server -dir=data -ip=127.0.0.1 -ip.bind=127.0.0.1 \
      -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=40 -s3 -s3.config=s3.json -s3.port.iceberg=0 \
      -s3.localSocket="$directory/s3.sock" -filer.localSocket="$directory/filer.sock" -volume.preStopSeconds=0 \
      -s3.port=$s3_port -s3.port.grpc=$((s3_port + 1)) -master.port=$((s3_port + 2)) -master.port.grpc=$((s3_port + 3)) \
      -volume.port=$((s3_port + 4)) -volume.port.grpc=$((s3_port + 5)) -filer.port=$((s3_port + 6)) -filer.port.grpc=$((s3_port + 7)) \
      >>"$scratch/s3.log" 2>&1 &
  fi
  s3_pid=$!
  wait_until 60 run_s3 "s3.list_buckets()['Buckets'] or s3.create_bucket(Bucket='baton')" || fail_setup "$1: $(tail -n 1 "$scratch/s3.log")"
}

# start_cluster_on_s3 PORT [UP_ARGUMENT...]: starts a cluster whose object storage is at 127.0.0.1:PORT.
start_cluster_on_s3() {
  local role options=()
  for role in keeper pageserver controller; do
    options+=(--node-option "$role.object_store.endpoint=http://127.0.0.1:$1" --node-option "$role.object_store.access_key=$s3_access_key"
      --node-option "$role.object_store.secret_key=$s3_secret_key")
  done
  start_cluster "${options[@]}" "${@:2}"
}

wipe_pageservers() {
  stop_nodes pageserver-1 pageserver-2
  rm -rf "$BATON_DIR"/data/pageserver-{1,2}
  start_nodes pageserver-1 pageserver-2
}

# install_locale MACHINE SOURCE NAME: compiles the locale definition SOURCE as NAME into that machine's /usr/lib/locale.
install_locale() {
  mkdir -p "$scratch/locales-$1"
  cp -an /usr/lib/locale/C.utf8 "$scratch/locales-$1"
  (($# == 1)) || localedef --no-archive -i "$2" -f UTF-8 "$scratch/locales-$1/$3"
}
# run_on_machine MACHINE COMMAND...: runs COMMAND in a mount namespace with that machine's locales. Needs root.
run_on_machine() { unshare -m sh -c 'mount --bind "$0" /usr/lib/locale && exec "$@"' "$scratch/locales-$1" "${@:2}"; }
# move_node MACHINE NODE...: restarts the nodes with that machine's locales.
move_node() { local node; for node in "${@:2}"; do stop_nodes "$node"; run_on_machine "$1" "$baton" node start "$node" >/dev/null; done; }
