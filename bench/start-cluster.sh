# shellcheck shell=bash
# Starts a new local cluster, until the script that sources this file exits. Each node has its own cores, and the driver the rest. Needs Linux.
#   NODES (3), NODE_CORES (three quarters of the cores, divided by NODES),
#   SHARDS (12), MEMORY (24g per node), PORT (5544), DELAY_MS (0; between the nodes, each way),
#   SCRATCH (a new temporary directory), SERVER (the launcher of the nodes; this checkout's)

repository=$(dirname "$(dirname "${BASH_SOURCE[0]}")")
convoy=$repository/bin/convoy
server=${SERVER:-$convoy}
port=${PORT:-5544}
scratch=$(mktemp -d "${SCRATCH:-${TMPDIR:-/tmp}}/convoy-live.XXXXXX")
mapfile -t cores < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
node_count=${NODES:-3}
core_count=${NODE_CORES:-$((${#cores[@]} * 3 / 4 / node_count))}
((core_count > 0 && node_count * core_count < ${#cores[@]})) ||
  { echo "convoy: ${#cores[@]} cores are too few for the driver and NODES=$node_count with NODE_CORES=${NODE_CORES:-1}" >&2 && exit 2; }
# shellcheck disable=SC2034 # The sourcing script reads it.
hosts=$(seq --format 127.0.0.1:%.0f --separator , "$port" 3 $((port + 3 * node_count - 1)))

clean_up() {
  "$server" cluster stop --directory "$scratch/cluster" >/dev/null
  rm -rf "$scratch"
}
trap clean_up EXIT

list_cores() { (IFS=, && echo "${cores[*]:$1:$2}"); }
# shellcheck disable=SC2034 # The sourcing script reads it.
driver_cores=$(list_cores $((node_count * core_count)) ${#cores[@]})

# Calls run_load with each list of arguments between "--". Fails at the end if a call failed.
run_each_load() {
  local argument options=() status=0
  for argument in "$@" --; do
    if [[ $argument == -- ]]; then
      run_load "${options[@]}" || status=$?
      options=()
    else
      options+=("$argument")
    fi
  done
  ((status == 0))
}

CONVOY_JAVA_OPTIONS="${CONVOY_JAVA_OPTIONS:-} -Dconvoy.linkDelayMillis=${DELAY_MS:-0}" \
  "$server" cluster start --directory "$scratch/cluster" --nodes "$node_count" --shards "${SHARDS:-12}" --port "$port" \
  --memory "${MEMORY:-24g}" --cores "$core_count" >/dev/null
mapfile -t node_pids < <("$server" cluster status --directory "$scratch/cluster" --json | grep -oE '"pid": *[0-9]+' | grep -oE '[0-9]+')
for index in "${!node_pids[@]}"; do
  # taskset fails if a thread ends meanwhile.
  until taskset --all-tasks --cpu-list --pid "$(list_cores $((index * core_count)) "$core_count")" "${node_pids[index]}" >/dev/null; do
    kill -0 "${node_pids[index]}"
  done
done
