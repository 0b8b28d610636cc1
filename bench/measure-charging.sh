#!/usr/bin/env bash
# Runs the charging benchmark on a new local cluster (see start-cluster.sh), and checks it against a new PostgreSQL server.
# The arguments go to "bench/charging run"; "--" starts another run on the same data.
#   SESSIONS_PER_DAY (200000), PYTHON (python3; needs psycopg), POSTGRES_BIN (/usr/lib/postgresql/15/bin)
set -euo pipefail

# shellcheck source=bench/start-cluster.sh
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/start-cluster.sh"

run_pg_ctl() (
  cd "$scratch/postgres"
  ulimit -v 4000000
  ((EUID != 0)) || as_postgres=(runuser -u postgres --)
  "${as_postgres[@]}" "${POSTGRES_BIN:-/usr/lib/postgresql/15/bin}/pg_ctl" --silent --pgdata . "$@"
)

mkdir "$scratch/postgres"
((EUID != 0)) || { chmod o+x "$scratch" && chown postgres "$scratch/postgres"; }
run_pg_ctl init -o "--auth trust --username postgres --locale C --encoding UTF8 --no-sync"
run_pg_ctl start --log log -o "-p $((port + 3 * node_count)) -k '' -N 50 -B 128MB -S 16MB -F -c jit=off -c full_page_writes=off -c random_page_cost=1.1"
trap 'run_pg_ctl stop --mode immediate || true; clean_up' EXIT

mapfile -t node_uris < <(tr , '\n' <<<"$hosts" | sed 's,.*,postgresql://convoy@&/convoy,')
driver=("${PYTHON:-python3}" -B "$repository/bench/charging")
charging=(--sessions-per-day "${SESSIONS_PER_DAY:-200000}" --node-pids "${node_pids[@]}"
  --nodes "${node_uris[@]}"
  --reference "postgresql://postgres@127.0.0.1:$((port + 3 * node_count))/postgres")

run_load() { taskset --cpu-list "$driver_cores" "${driver[@]}" run "${charging[@]}" "$@"; }

"${driver[@]}" load "${charging[@]}"
run_each_load "$@"
"${driver[@]}" checksums "${charging[@]}"
