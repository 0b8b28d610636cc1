#!/usr/bin/env bash
# Runs the live load on a new local cluster (see start-cluster.sh).
# The arguments go to "convoy bench freight run"; "--" starts another run on the same data.
#   SHIPMENTS_PER_DAY (1000000), RESHARD (a shard count to change to after each warm-up)
set -euo pipefail

# shellcheck source=bench/start-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/start-cluster.sh"
freight=(--days 45 --shipments-per-day "${SHIPMENTS_PER_DAY:-1000000}" --results "$scratch/results" --hosts "$hosts")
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

run_driver=(taskset --cpu-list "$driver_cores" "$convoy" bench freight)
"${run_driver[@]}" load "${freight[@]}" --indexes --jobs $((node_count * core_count > 8 ? node_count * core_count : 8)) 2>&1 | tail -n 1
run_load() { "${run_driver[@]}" run "${freight[@]}" --scratch "$scratch" "$@" | add_node_cpu; }
run_each_load "$@"
