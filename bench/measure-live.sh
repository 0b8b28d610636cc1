#!/usr/bin/env bash
# Runs the live load on a new local cluster of three nodes. The nodes and the driver each get a quarter of the cores.
# The arguments go to "convoy bench freight run"; "--" starts another run on the same data. Needs Linux.
#   SHIPMENTS_PER_DAY (1000000), SHARDS (12), MEMORY (24g per node), PORT (5544), SCRATCH (a new temporary directory),
#   SERVER (the launcher of the nodes; this checkout's), RESHARD (a shard count to change to after each warm-up)
set -euo pipefail

convoy=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")/bin/convoy
server=${SERVER:-$convoy}
port=${PORT:-5544}
scratch=$(mktemp -d "${SCRATCH:-${TMPDIR:-/tmp}}/convoy-live.XXXXXX")
freight=(--days 45 --shipments-per-day "${SHIPMENTS_PER_DAY:-1000000}" --results "$scratch/results"
  --hosts "127.0.0.1:$port,127.0.0.1:$((port + 3)),127.0.0.1:$((port + 6))")
mapfile -t cores < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
core_count=$((${#cores[@]} / 4))
((core_count > 0)) || { echo "convoy: this benchmark needs 4 cores, and has ${#cores[@]}" >&2 && exit 2; }

clean_up() {
  "$server" cluster stop --directory "$scratch/cluster" >/dev/null
  rm -rf "$scratch"
}
trap clean_up EXIT

list_cores_of_quarter() { (IFS=, && echo "${cores[*]:$1 * core_count:core_count}"); }

get_node_cpu_ticks() { for pid in "${node_pids[@]}"; do cat "/proc/$pid/stat" || true; done | awk '{ ticks += $14 + $15 } END { print ticks }'; }

measure_resharding() {
  SECONDS=0
  "$server" admin reshard --shards "$RESHARD" --hosts "127.0.0.1:$port" >/dev/null
  echo "resharded to $RESHARD shards in $SECONDS s"
}

# Copies the driver's output, and adds the cores that the nodes used during each measured period. It divides all of that
# time by the portal queries, and again by the changed rows, so each quotient is exact only in a run without other load.
add_node_cpu() {
  local line start_ticks duration used_cores
  while IFS= read -r line; do
    echo "$line"
    if [[ $line =~ ^running\ for\ ([0-9]+)\ \+\ ([0-9]+) ]]; then
      duration=${BASH_REMATCH[2]}
      sleep "${BASH_REMATCH[1]}"
      start_ticks=$(get_node_cpu_ticks)
      if [[ -n ${RESHARD:-} ]]; then measure_resharding & fi
      sleep "$duration"
      used_cores=$(awk "BEGIN { print ($(get_node_cpu_ticks) - $start_ticks) / $(getconf CLK_TCK) / $duration }")
      awk "BEGIN { printf \"the nodes used %.2f cores\n\", $used_cores }"
    elif [[ $line =~ ^portal\ +([0-9]+)\ +([0-9]+) ]] && ((BASH_REMATCH[1] > BASH_REMATCH[2])); then
      awk "BEGIN { printf \"all node CPU for each answered portal query: %.2f ms\n\", 1e3 * $used_cores * $duration / $((BASH_REMATCH[1] - BASH_REMATCH[2])) }"
    elif [[ $line =~ ^changed\ ([1-9][0-9]*)\ rows ]]; then
      awk "BEGIN { printf \"all node CPU for each changed row: %.0f µs\n\", 1e6 * $used_cores / ${BASH_REMATCH[1]} }"
    fi
  done
}

"$server" cluster start --directory "$scratch/cluster" --nodes 3 --shards "${SHARDS:-12}" --port "$port" \
  --memory "${MEMORY:-24g}" --cores "$core_count" >/dev/null
mapfile -t node_pids < <("$server" cluster status --directory "$scratch/cluster" --json | grep -oE '"pid": *[0-9]+' | grep -oE '[0-9]+')
for index in "${!node_pids[@]}"; do
  taskset --all-tasks --cpu-list --pid "$(list_cores_of_quarter "$index")" "${node_pids[index]}" >/dev/null
done
run_driver=(taskset --cpu-list "$(list_cores_of_quarter 3)" "$convoy" bench freight)
"${run_driver[@]}" load "${freight[@]}" --indexes 2>&1 | tail -n 1
options=()
status=0
for argument in "$@" --; do
  if [[ $argument == -- ]]; then
    "${run_driver[@]}" run "${freight[@]}" --scratch "$scratch" "${options[@]}" | add_node_cpu || status=$?
    options=()
  else
    options+=("$argument")
  fi
done
((status == 0))
