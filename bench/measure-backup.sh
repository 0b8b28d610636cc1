#!/usr/bin/env bash
# Measures backups to a repository and their restores on new local clusters: stored megabytes per core-second of all
# nodes, and the bytes that later backups add. With arguments, it also backs up each minute during
# "convoy bench freight run" with them. Needs Linux and psql.
#   SHIPMENTS_PER_DAY (1000000), NODES (3), SHARDS (12), MEMORY (8g per node), RUNS (3), PORT (5544),
#   SCRATCH (a new temporary directory), S3_URI and S3_ENDPOINT (an unused prefix, in place of a directory)
set -euo pipefail

convoy=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")/bin/convoy
port=${PORT:-5544}
node_count=${NODES:-3}
scratch=$(mktemp -d "${SCRATCH:-${TMPDIR:-/tmp}}/convoy-backup.XXXXXX")
hosts=--hosts=$(seq --format 127.0.0.1:%.0f --separator , "$port" 3 $((port + 3 * node_count - 1)))
freight=(--days 45 --shipments-per-day "${SHIPMENTS_PER_DAY:-1000000}" --results "$scratch/results" "$hosts")

stop_cluster() {
  "$convoy" cluster stop --directory "$scratch/cluster" >/dev/null
  rm -rf "$scratch/cluster"
}
trap 'stop_cluster; rm -rf "$scratch"' EXIT

start_cluster() {
  "$convoy" cluster start --directory "$scratch/cluster" --port "$port" --nodes "$node_count" --shards "${SHARDS:-12}" \
    --memory "${MEMORY:-8g}" -- --warm-up-rounds 0 >/dev/null
}

run_sql() { psql --no-psqlrc --no-align --tuples-only --host 127.0.0.1 --port "$port" --username convoy --command "$1" convoy; }

get_node_cpu_ticks() {
  for file in "$scratch"/cluster/*.pid; do cat "/proc/$(<"$file")/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

# Waits for compactions and checkpoints: until each node uses less than a tenth of a core.
wait_until_idle() {
  local ticks
  while ticks=$(get_node_cpu_ticks) && sleep "$1" && (($(get_node_cpu_ticks) - ticks > $1 * node_count * $(getconf CLK_TCK) / 10)); do :; done
}

select_repository() {
  rm -rf "$scratch/repositories"
  repository=(--repository "${S3_URI:-$scratch/repositories}/$1" ${S3_ENDPOINT:+--s3-endpoint "$S3_ENDPOINT"})
}

measure_command() {
  local start_ticks start_time=$EPOCHREALTIME end_time
  start_ticks=$(get_node_cpu_ticks)
  "$convoy" "$1" "${repository[@]}" "$hosts" >/dev/null
  end_time=$EPOCHREALTIME
  local ticks=$(($(get_node_cpu_ticks) - start_ticks))
  "$convoy" repository list "${repository[@]}" |
    awk -v name="$1" -v ticks="$ticks" -v hertz="$(getconf CLK_TCK)" -v start="$start_time" -v end="$end_time" 'END {
      printf "%s: %.0f MB in %.1f s and %.2f core-seconds: %.0f MB per core-second\n", name, $5 / 1e6, end - start, ticks / hertz, $5 / 1e6 / ticks * hertz }'
}

report_added_bytes() {
  wait_until_idle 10
  "$convoy" backup "${repository[@]}" "$hosts" >/dev/null
  "$convoy" repository list "${repository[@]}" |
    awk -v name="$1" 'NR == 2 { first = $6 } END { printf "%s: %.1f MB added, %.2f%% of the first backup\n", name, $6 / 1e6, 100 * $6 / first }'
}

start_cluster
"$convoy" bench freight load "${freight[@]}" --indexes --jobs 3 | tail -n 1
for run in $(seq "${RUNS:-3}"); do
  wait_until_idle 10
  select_repository "$run"
  measure_command backup
  # The first restore includes the JIT compilation of a new cluster.
  if ((run == 1)); then
    stop_cluster
    start_cluster
  else
    run_sql "DROP TABLE $(run_sql "SELECT string_agg(tablename, ', ') FROM pg_tables WHERE schemaname = 'public'") CASCADE" >/dev/null
  fi
  wait_until_idle 5
  measure_command restore
done

if (($# > 0)); then
  select_repository live
  (sleep 30 && "$convoy" backup "${repository[@]}" "$hosts" --every 1m) &
  "$convoy" bench freight run "${freight[@]}" "$@"
  wait
  "$convoy" repository list "${repository[@]}"
  exit
fi

columns=$(run_sql "SELECT string_agg(column_name || CASE
    WHEN column_name = 'shipment_id' THEN ' + (SELECT max(shipment_id) FROM shipments)'
    WHEN data_type = 'date' THEN ' + 1' WHEN data_type LIKE 'timestamp%' THEN ' + interval ''1 day''' ELSE '' END, ', ' ORDER BY ordinal_position)
  FROM information_schema.columns WHERE table_name = 'shipments'")
report_added_bytes "$(run_sql "INSERT INTO shipments SELECT $columns FROM shipments WHERE ship_date = (SELECT max(ship_date) FROM shipments)")"
report_added_bytes "$(run_sql "UPDATE shipments SET cost = cost + 1 WHERE random() < 5000.0 / (SELECT count(*) FROM shipments)")"
