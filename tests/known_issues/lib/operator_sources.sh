# Sourced after common.sh. Import sources of other PostgreSQL versions.
source "$library_directory/replication_common.sh"
debian_bin_directory=/usr/lib/postgresql/15/bin

# start_source BIN_DIRECTORY [PARAMETER=VALUE]...: starts that PostgreSQL, or the bundled one if BIN_DIRECTORY is empty.
# Creates the database `depot`, and sets `source_url` to its superuser's URL.
start_source() {
  [[ -z $1 || -x $1/initdb ]] || fail_setup "'$1' has no initdb"
  PATH=${1:+$1:}$PATH start_tcp_postgres source 12 "${@:2}"
  hash -r
  run_sql "$server_url/postgres" 'CREATE DATABASE depot'
  source_url=$server_url/depot
}

# import_source [OPTION]...: imports `source_url` as the tenant `depot`, with its output in import.log.
import_source() { "$baton" tenant import depot --set shared_buffers=32MB --from "$source_url" "$@" >"$scratch/import.log" 2>&1; }
get_import_error() { grep -m 1 -A 1 'nothing was imported\|obstacles' "$scratch/import.log" | xargs -d '\n' echo; }
