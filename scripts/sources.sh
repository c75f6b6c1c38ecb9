# shellcheck shell=bash
# Lists the repository's source files for the linters and formatters.

# Prints the files that match the given pathspecs; with changed_only set, those that differ from main.
list_files() {
  {
    if [[ -n ${changed_only:-} ]]; then git diff --name-only --merge-base main -- "$@"; else git ls-files -- "$@"; fi
    git ls-files --others --exclude-standard -- "$@"
  } | while read -r path; do [[ ! -f $path ]] || echo "$path"; done
}

# Prints the files whose first line names the given interpreter.
list_scripts() {
  # shellcheck disable=SC2016  # $0 is awk's.
  list_files . | xargs -r awk -v pattern="^#!.*$1" 'FNR == 1 && $0 ~ pattern { print FILENAME } { nextfile }'
}

list_cpp_files() { list_files '*.cc' '*.h'; }
list_python_files() { { list_files '*.py' && list_scripts python; } | sort -u; }
list_shell_files() { { list_files '*.sh' && list_scripts 'sh$'; } | sort -u; }
