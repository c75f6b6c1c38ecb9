# Sourced after lib/common.sh. As lib/backup_sites.sh, with snapshots of a whole site.
source "$library_directory/backup_sites.sh"

# revert_site SITE: replaces the site with the snapshot that take_snapshot has made.
take_snapshot() { run_at "$1" down >/dev/null; cp -a --sparse=always "$scratch/$1" "$scratch/snapshot"; run_at "$1" up >/dev/null 2>&1; }
revert_site() { destroy_site "$1"; mv "$scratch/snapshot" "$scratch/$1"; run_at "$1" up >/dev/null 2>&1; }
