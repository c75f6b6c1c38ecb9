# Sourced after lib/common.sh. As lib/backup_sites.sh, with snapshots of a whole site.
source "$library_directory/backup_sites.sh"

# take_live_snapshot SITE: copies the site while its nodes are frozen. Files of computes can vanish meanwhile.
take_live_snapshot() {
  local pids
  mapfile -t pids < <(run_at "$1" status --json | jq '.nodes[].pid // empty')
  kill -STOP "${pids[@]}"
  cp -a --sparse=always "$scratch/$1" "$scratch/snapshot" || true
  kill -CONT "${pids[@]}"
}
# revert_site SITE: replaces the site with that snapshot.
revert_site() { destroy_site "$1"; mv "$scratch/snapshot" "$scratch/$1"; run_at "$1" up >/dev/null 2>&1; }
