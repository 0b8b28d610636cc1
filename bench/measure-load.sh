#!/usr/bin/env bash
# Measures a local three-node cluster: the freight mix alone and beside heavy statements, then lookups,
# commits, streaming and COPY. Prints one line per figure. Needs Linux, curl, psql and pgbench.
#   SHIPMENTS_PER_DAY (1000000), RATE (2000 queries a minute), DURATION (30 s per figure), MEMORY (16g per node),
#   CORES (a third of the machine per node), PORT (5544), SCRATCH (a new temporary directory),
#   SECTIONS ("mix cache overload interference statements transfer")
set -euo pipefail

root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
convoy=$root/bin/convoy
shipments_per_day=${SHIPMENTS_PER_DAY:-1000000}
rate=${RATE:-2000}
duration=${DURATION:-30}
port=${PORT:-5544}
sections=${SECTIONS:-mix cache overload interference statements transfer}
scratch=$(mktemp -d "${SCRATCH:-${TMPDIR:-/tmp}}/convoy-load.XXXXXX")
freight=(--days 45 --shipments-per-day "$shipments_per_day" --hosts "127.0.0.1:$port,127.0.0.1:$((port + 3)),127.0.0.1:$((port + 6))")
export PGHOST=127.0.0.1 PGPORT=$port PGUSER=convoy PGDATABASE=convoy PGOPTIONS='-c convoy.enable_cache=off'
PATH=$PATH:$(find /usr/lib/postgresql -maxdepth 2 -name bin 2>/dev/null | sort -V | tail -n 1 || true)

clean_up() {
  rm -f "$scratch/running"
  "$convoy" cluster stop --directory "$scratch/cluster" >/dev/null
  rm -rf "$scratch"
}
trap clean_up EXIT

run_sql() { psql --no-psqlrc --quiet --tuples-only --no-align --set ON_ERROR_STOP=1 --command "$1"; }

has_section() { [[ " $sections " == *" $1 "* ]]; }

get_milliseconds() { date +%s%3N; }

get_node_cpu_milliseconds() {
  local pid total=0
  for pid in "${node_pids[@]}"; do
    total=$((total + $(awk '{ print $14 + $15 }' "/proc/$pid/stat") * 1000 / $(getconf CLK_TCK)))
  done
  echo "$total"
}

# Runs the mix at the rate $2 with the cache $3, and prints its figures under the label $1.
measure_mix() {
  { "$convoy" bench freight run "${freight[@]}" --rate "$2" --cache "$3" --warm-up 5 --duration "$duration" \
    --results "$scratch/results" 2>&1 || true; } | awk -v label="$1" '
      $1 == "write" { write = $5; errors += $3 }
      $1 == "all" { cores = $8; errors += $4 }
      $1 == "dashboard" { p50 = $4; p99 = $5 }
      $1 == "run" { answered = $(NF - 1) }
      $1 == "answered" { successes = sprintf("; %s answered a minute, p50 %s, p99 %s ms", answered, $5, $6) }
      END { printf "%s: p50 %s, p99 %s, write p99 %s ms, %s core-s, %d errors%s\n", label, p50, p99, write, cores, errors, successes }'
}

# Measures the mix while each argument after the label $1 is repeated on its own connection.
measure_interference() {
  local label=$1 statement client_pids=()
  shift
  touch "$scratch/running"
  for statement in "$@"; do
    while [[ -e $scratch/running ]]; do run_sql "$statement" >/dev/null || break; done &
    client_pids+=($!)
  done
  measure_mix "$label" "$rate" off
  rm "$scratch/running"
  wait "${client_pids[@]}"
}

# Runs the pgbench script $3 on $2 connections, and prints its figures under the label $1.
measure_script() {
  pgbench --no-vacuum --protocol prepared --client "$2" --jobs "$(($2 < 4 ? $2 : 4))" --time "$((duration / 2))" --file <(echo "$3") |
    awk -v label="$1" '/^latency average/ { latency = $4 } /^tps/ { printf "%s: %d a second, mean %s ms\n", label, $3, latency }'
}

"$convoy" cluster start --directory "$scratch/cluster" --nodes 3 --shards 12 --port "$port" \
  --memory "${MEMORY:-16g}" --cores "${CORES:-$((($(nproc) + 2) / 3))}" >/dev/null
mapfile -t node_pids < <("$convoy" cluster status --directory "$scratch/cluster" --json | grep -oE '"pid": *[0-9]+' | grep -oE '[0-9]+')
"$convoy" bench freight load "${freight[@]}" 2>&1 | tail -n 1
run_sql "\\copy (SELECT * FROM shipments WHERE ship_date > DATE '2026-12-26') TO '$scratch/shipments.csv' csv"
run_sql "$(sed -n '/CREATE TABLE shipments/,/;/{s/shipments/copied/;p}' "$root/bench/src/main/resources/dev/convoy/bench/freight/schema.sql")"
copy="\\copy copied FROM '$scratch/shipments.csv' csv"

measure_mix warm-up "$rate" off
if has_section mix || has_section interference; then measure_mix "$rate/min" "$rate" off; fi
if has_section mix; then measure_mix "$((2 * rate))/min" "$((2 * rate))" off; fi
if has_section cache; then
  measure_mix "$((3 * rate))/min, cache on and empty" "$((3 * rate))" on
  measure_mix "$((6 * rate))/min, cache on" "$((6 * rate))" on
fi
if has_section overload; then measure_mix "$((12 * rate))/min" "$((12 * rate))" off; fi

if has_section interference; then
  q11=$(sed 's/{day}/2026-12-30/g' "$root"/bench/src/main/resources/dev/convoy/bench/freight/queries/q11_*.sql)
  measure_interference "beside three q11" "$q11" "$q11" "$q11"
  run_sql 'CREATE TABLE copied_repeatedly AS SELECT * FROM copied WHERE false'
  measure_interference "beside COPY" "${copy/copied/copied_repeatedly}"
  run_sql 'DROP TABLE copied_repeatedly'
  # One invoice in 38 on 38 days is about as many as the shipments of one day. The mix deletes invoices only on later days.
  measure_interference "beside UPDATE" "UPDATE invoices SET due_on = due_on + 1 WHERE issued_on < DATE '2026-12-24' AND shipment_id % 38 = 0"
  measure_mix "after UPDATE" "$rate" off
fi

if has_section statements; then
  measure_script "primary-key lookups" 1 "\\set id random(1, $((45 * shipments_per_day)))
SELECT * FROM shipments WHERE shipment_id = :id"
  run_sql 'CREATE TABLE events (id bigint PRIMARY KEY, note text)'
  measure_script "single-row commits" 256 "\\set id random(1, 1000000000000000000)
INSERT INTO events VALUES (:id, 'note')"
fi

has_section transfer || exit 0
for columns in "shipment_id, lane_id, cost" "*"; do
  query="SELECT $columns FROM shipments WHERE ship_date > DATE '2026-12-26'"
  for protocol in simple extended; do
    pgbench --no-vacuum --protocol "$protocol" --transactions 2 --file <(echo "$query") |
      awk -v label="SELECT $columns, $protocol protocol" -v rows="$((5 * shipments_per_day))" \
        '/^tps/ { printf "%s: %d rows a second\n", label, $3 * rows }'
  done
done

start=$(get_milliseconds)
row_count=$(run_sql "\\copy (SELECT shipment_id, lane_id, cost FROM shipments WHERE ship_date > DATE '2026-12-21') TO STDOUT" | wc -l)
echo "COPY TO: $((row_count * 1000 / ($(get_milliseconds) - start))) rows a second"

# The nodes' warm-up workload would count as CPU time of COPY.
for http_port in $("$convoy" cluster status --directory "$scratch/cluster" --json | grep -oE '"http_port": *[0-9]+' | grep -oE '[0-9]+'); do
  while [[ $(curl --silent "http://127.0.0.1:$http_port/metrics") =~ convoy_warm_up_remaining_rounds\ [1-9] ]]; do sleep 1; done
done
kilobytes=$(($(stat -c %s "$scratch/shipments.csv") / 1000))
for _ in 1 2 3 4 5; do
  run_sql 'TRUNCATE copied'
  start=$(get_milliseconds)
  start_cpu=$(get_node_cpu_milliseconds)
  run_sql "$copy"
  echo "COPY FROM: $((kilobytes / ($(get_milliseconds) - start))) MB/s, $((kilobytes / ($(get_node_cpu_milliseconds) - start_cpu))) MB per core-second"
done
