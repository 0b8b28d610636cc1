#!/usr/bin/env bash
# Runs one machine's share of the freight benchmark on several machines. Each needs this checkout with its jars, and calls it with the same PLAN.
#   run-on-host.sh plan   PLAN NODE_HOSTS DRIVER_HOSTS [NODE_OPTION...]   once, before PLAN is copied to the machines; hosts are HOST[/ROLE][@ZONE],...
#   run-on-host.sh node   PLAN HOST DATA_DIRECTORY                        runs the node of HOST in the foreground
#   run-on-host.sh driver PLAN HOST load|run|verify [OPTION...]           runs "convoy bench freight" with the share of HOST
set -euo pipefail

convoy=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")/bin/convoy
if (($# < 4)); then
  sed -n '2,5s/^# *//p' "${BASH_SOURCE[0]}" >&2
  exit 2
fi
action=$1 plan=$2
shift 2

# Prints the number of the line that names the host $1 in the file $2.
find_host_number() {
  sed -E 's/^[0-9]+=//; s/[:/@].*//' "$2" | grep --line-number --line-regexp --fixed-strings -- "$1" | cut -d: -f1 ||
    { echo "convoy: host $1 is not in $2" >&2 && return 2; }
}

case $action in
  plan)
    mkdir -p "$plan"
    tr , '\n' <<<"$1" | awk '{ print NR "=" $0 }' >"$plan/peers"
    tr , '\n' <<<"$2" >"$plan/drivers"
    printf '%s\n' "${@:3}" | sed '/^$/d' >"$plan/node-options"
    "$convoy" credentials --directory "$plan/credentials" --peers-file "$plan/peers"
    ;;
  node)
    node_id=$(find_host_number "$1" "$plan/peers")
    mapfile -t node_options <"$plan/node-options"
    exec "$convoy" node --directory "$2" --node-id "$node_id" --peers-file "$plan/peers" --listen "$1" \
      --credentials "$plan/credentials/node" "${node_options[@]}"
    ;;
  driver)
    driver_number=$(find_host_number "$1" "$plan/drivers")
    hosts=$(grep -v /metadata "$plan/peers" | sed -E 's/^[0-9]+=//; s/[/@].*//; /:/!s/$/:5544/' | paste -sd,)
    options=(--hosts "$hosts" --ssl-root-cert "$plan/credentials/node/ca.crt" --password-file "$plan/credentials/password")
    # The schema and the statistics are the work of one driver.
    [[ $2 == verify || " $* " =~ \ --steps[\ =](schema|indexes|analyze) ]] || options+=(--part "$driver_number/$(wc -l <"$plan/drivers")")
    exec "$convoy" bench freight "${@:2}" "${options[@]}"
    ;;
  *)
    echo "convoy: unknown action $action; expected plan, node or driver" >&2
    exit 2
    ;;
esac
