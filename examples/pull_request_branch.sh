#!/bin/bash
# Gives a pull request its own copy of a tenant, with only curl and a token that allows branch, url and delete.
#
#   DATABASE_URL=$(pull_request_branch.sh open SOURCE NUMBER)
#   pull_request_branch.sh close SOURCE NUMBER
#
# It reads BATON_URL and BATON_TOKEN, and both commands can be repeated. A forgotten branch expires after a week.
set -euo pipefail
action=$1 source=$2 branch=$2-pr-$3

# Prints the response. Fails for any error other than the code $1.
call_api() {
  local accepted_code=$1 method=$2 path=$3 response
  response=$(curl --silent --show-error --fail-with-body --request "$method" --data "${4:-}" \
    --header @<(echo "Authorization: Bearer $BATON_TOKEN") "$BATON_URL/v1/$path" 2>&1) ||
    [[ $response == *"\"code\":\"$accepted_code\""* ]] || { echo "$response" >&2 && return 1; }
  echo "$response"
}

run_operation() {
  local response
  response=$(call_api "$@")
  while [[ $response =~ \"id\":\"([0-9a-f]+)\".*\"state\":\"running\" ]]; do
    response=$(call_api none GET "operations/${BASH_REMATCH[1]}?wait=30")
  done
  [[ $response != *'"state":"failed"'* ]] || { echo "$response" >&2 && return 1; }
}

case $action in
  open)
    run_operation already_exists POST "tenants/$source/branches" "{\"name\": \"$branch\", \"expires_in_seconds\": 604800}"
    call_api none GET "tenants/$branch/url" | cut -d '"' -f 4
    ;;
  close) run_operation not_found DELETE "tenants/$branch" ;;
  *) echo "unknown action $action; expected open or close" >&2 && exit 2 ;;
esac
