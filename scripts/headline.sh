#!/usr/bin/env bash
# One machine's part of the many-machine benchmark in docs/performance.md.
#
#   headline.sh controller | storage | gateway      start this machine's processes
#   headline.sh storage-faults | gateway-faults     apply this machine's share of the fault schedule
#
# Every machine derives the same schedule from START_TIME and a fixed seed, and signals only its own processes.
set -euo pipefail

: "${OSTRAKA:?path of the binary}" "${CREDENTIALS:?output directory of ostraka cluster init}"
: "${DATA_DIRECTORY:?}" "${LOG_DIRECTORY:?}" "${CONTROLLER_HOSTS:?space-separated host names}"
: "${HOST:?name at which others reach this machine}" "${HOST_INDEX:?index among the machines of its role}" "${HOST_COUNT:?number of those machines}"

readonly nodes_per_host=${NODES_PER_HOST:-10} duration=${DURATION:-300}
readonly down_count=${DOWN_COUNT:-6} paused_count=${PAUSED_COUNT:-3} slow_count=${SLOW_COUNT:-3}

controllers='' peers=''
for host in $CONTROLLER_HOSTS; do
  controllers+=${controllers:+,}$host:7000
  peers+=${peers:+,}$host=$host:7001
done

start_process() {
  local name=$1
  shift
  "$OSTRAKA" "$@" --name "$name" --data-dir "$DATA_DIRECTORY/$name" </dev/null >>"$LOG_DIRECTORY/$name.log" 2>&1 &
  echo $! >"$DATA_DIRECTORY/$name.pid"
  disown
}

signal_process() { kill "-$1" "$(<"$DATA_DIRECTORY/$2.pid")"; }

start_node() {
  local port=$((7100 + $1 % nodes_per_host))
  start_process "node-$1" node --listen "0.0.0.0:$port" --advertise "$HOST:$port" --failure-domain "$HOST" \
    --metrics-listen "127.0.0.1:$((port + 100))" --controllers "$controllers" --join-token-file "$CREDENTIALS/join-token"
}

start_gateway() {
  start_process "gateway-$HOST_INDEX" gateway --allow-plain-http --listen 0.0.0.0:9000 --forward-listen 0.0.0.0:9001 --forward-advertise "$HOST:9001" \
    --controllers "$controllers" --join-token-file "$CREDENTIALS/gateway-join-token"
}

wait_until_offset() {
  local remaining=$(((START_TIME + $1) * 1000 - $(date +%s%3N)))
  if ((remaining > 0)); then sleep "${remaining}e-3"; fi
}

is_local_node() { (($1 / nodes_per_host == HOST_INDEX)); }

# throttle_node lets a node run for 10 ms of every 60, until the marker file is removed.
throttle_node() {
  while [[ -e $DATA_DIRECTORY/node-$1.slow ]]; do
    signal_process STOP "node-$1"
    sleep 0.05
    signal_process CONT "node-$1"
    sleep 0.01
  done
}

# report_repair_time prints the seconds until the node has had no known backlog in three samples, a second apart.
report_repair_time() {
  local start=$EPOCHSECONDS clean_count=0
  while ((clean_count < 3 && EPOCHSECONDS - start < 300)); do
    sleep 1
    if curl --silent --max-time 1 "127.0.0.1:$((7200 + $2 % nodes_per_host))/metrics" |
      awk '/^ostraka_node_(lagging_allocations|joining_allocations|missing_fragments) 0$/ { count++ } END { exit count != 3 }'; then
      clean_count=$((clean_count + 1))
    else
      clean_count=0
    fi
  done
  echo "$(date +%s.%3N) $1 repaired node-$2 $((EPOCHSECONDS - start - 2))"
}

# set_fault KIND NODE on|off
set_fault() {
  is_local_node "$2" || return 0
  echo "$(date +%s.%3N) $1 $3 node-$2"
  case $1-$3 in
    down-on | wiped-on) signal_process KILL "node-$2" ;;
    down-off) start_node "$2" ;;
    wiped-off) rm -rf "${DATA_DIRECTORY:?}/node-$2" && start_node "$2" ;;
    paused-on) signal_process STOP "node-$2" ;;
    paused-off) signal_process CONT "node-$2" ;;
    slow-on) touch "$DATA_DIRECTORY/node-$2.slow" && { throttle_node "$2" & } ;;
    slow-off) rm "$DATA_DIRECTORY/node-$2.slow" ;;
  esac
  if [[ $3 == off ]]; then report_repair_time "$1" "$2" & fi
}

# draw_node sets drawn_node to one that has no fault. The last machine is reserved for the loss of a machine.
draw_node() {
  while drawn_node=$((RANDOM % ((HOST_COUNT - 1) * nodes_per_host))) && [[ " ${faulty_nodes[*]} " == *" $drawn_node "* ]]; do :; done
}

set_machine_fault() {
  for ((node = (HOST_COUNT - 1) * nodes_per_host; node < HOST_COUNT * nodes_per_host; node++)); do set_fault down "$node" "$1"; done
}

run_storage_faults() {
  local kinds=() faulty_nodes=() drawn_node index offset
  RANDOM=${SEED:-1}
  for ((index = 0; index < down_count; index++)); do
    kinds+=(down)
    if ((index < paused_count)); then kinds+=(paused); fi
    if ((index < slow_count)); then kinds+=(slow); fi
  done
  wait_until_offset 0
  for index in "${!kinds[@]}"; do
    draw_node
    faulty_nodes[index]=$drawn_node
    set_fault "${kinds[index]}" "$drawn_node" on
  done
  for ((offset = 5; offset < duration; offset += 5)); do
    wait_until_offset "$offset"
    index=$((offset / 5 % ${#kinds[@]}))
    draw_node
    set_fault "${kinds[index]}" "${faulty_nodes[index]}" off
    faulty_nodes[index]=$drawn_node
    set_fault "${kinds[index]}" "$drawn_node" on
    if ((offset / 5 == duration / 15)); then set_machine_fault on; fi
    if ((offset / 5 == 2 * duration / 15)); then
      draw_node
      faulty_nodes+=("$drawn_node")
      set_fault wiped "$drawn_node" on
      sleep 1
      set_fault wiped "$drawn_node" off
    fi
  done
  wait_until_offset "$duration"
  for index in "${!kinds[@]}"; do set_fault "${kinds[index]}" "${faulty_nodes[index]}" off; done
  set_machine_fault off
}

# run_gateway_faults kills one gateway each minute, and starts it again after 10 s.
run_gateway_faults() {
  local offset
  for ((offset = 33; offset < duration; offset += 60)); do
    if ((offset / 60 % HOST_COUNT == HOST_INDEX)); then
      wait_until_offset "$offset"
      signal_process KILL "gateway-$HOST_INDEX"
      wait_until_offset $((offset + 10))
      start_gateway
    fi
  done
}

case ${1:-} in
  controller)
    start_process "$HOST" controller --listen 0.0.0.0:7000 --advertise "$HOST:7000" --peer-listen 0.0.0.0:7001 --peers "$peers" \
      --secrets-file "$CREDENTIALS/controller-secrets.toml"
    ;;
  storage) for ((node = HOST_INDEX * nodes_per_host; node < (HOST_INDEX + 1) * nodes_per_host; node++)); do start_node "$node"; done ;;
  gateway) start_gateway ;;
  storage-faults) run_storage_faults ;;
  gateway-faults) run_gateway_faults ;;
  *)
    echo "usage: $0 controller | storage | gateway | storage-faults | gateway-faults" >&2
    exit 2
    ;;
esac
