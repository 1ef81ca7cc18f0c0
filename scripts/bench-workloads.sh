#!/usr/bin/env bash
# Runs named workloads of `ostraka bench` against S3 servers on this Linux machine, and prints one line for each:
# op/s, MiB/s, latency in ms, busy CPU time of the whole machine in µs per operation, the percentage of CPU
# time that the hypervisor withheld, wrong answers and errors.
#
# usage: S3_ENDPOINTS=URL,... AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... bench-workloads.sh WORKLOAD...
# OSTRAKA is the binary of the load generator. DURATION and WARM_UP are in seconds. Needs jq.
# put-8m and get-8m move files of 8 MiB, or of another number, over 16 connections; put-8m-one and get-8m-one over one.
# A workload named *-paused is an open loop: DURATION seconds healthy, then as long with SIGSTOP sent to the node process PAUSED_PID.
set -euo pipefail
: "${OSTRAKA:=ostraka}" "${DURATION:=10}" "${WARM_UP:=2}"

get_workload_flags() { # WORKLOAD
  local small="--min-size 4KiB --max-size 4KiB" medium="--min-size 64KiB --max-size 64KiB"
  local mebibytes=${1//[^0-9]/} connection_count=16
  [[ $1 != *-one ]] || connection_count=1
  local large="--min-size ${mebibytes}MiB --max-size ${mebibytes}MiB --concurrency $connection_count --allocations $connection_count"
  large+=" --zipf 0 --unsigned-payload"
  # Saves go to many paths, so that few of them overlap on one path and conflict.
  local save="--mix put=1 --paths 10000 --preload 0 --directory-size 1000" open="--mix get=1 --paths 10"
  local two_windows="--duration $((2 * DURATION))s --window ${DURATION}s --concurrency 2048"
  case $1 in
    studio) ;;
    studio-512) echo "--concurrency 512" ;;
    put-4k) echo "$save $small" ;;
    put-4k-512) echo "$save $small --concurrency 512" ;;
    get-4k) echo "$open $small" ;;
    put-64k) echo "$save $medium" ;;
    put-256k) echo "$save --min-size 256KiB --max-size 256KiB" ;;
    get-64k) echo "$open $medium" ;;
    put-one) echo "$save $small --concurrency 1" ;;
    get-one) echo "$open $small --concurrency 1 --allocations 10" ;;
    put-*m | put-*m-one) echo "--mix put=1 $large --paths $((6400 / mebibytes)) --preload 0" ;;
    get-*m | get-*m-one) echo "--mix get=1 $large --paths $((mebibytes < 64 ? 16 : 2))" ;;
    list) echo "--mix list=1 $small" ;;
    create-buckets) echo "--allocations 1000 --allocation-prefix b$RANDOM- --preload 0 --duration 1ms --warm-up 0s" ;;
    busy-bucket) echo "$save $small --allocations 1 --paths 100000 --zipf 0 --concurrency 500" ;;
    busy-bucket-64k) echo "$save $medium --allocations 1 --paths 100000 --zipf 0 --concurrency 500" ;;
    paced-4k | paced-64k | paced-256k) echo "$save --min-size ${1//[^0-9]/}KiB --max-size ${1//[^0-9]/}KiB --rate 500 --concurrency 2048" ;;
    put-paused) echo "$save $small $two_windows --rate 200" ;;
    studio-paused) echo "$two_windows --rate 25000" ;;
    *) echo "unknown workload $1" >&2 && return 1 ;;
  esac
}

read_ticks() { awk '/^cpu / { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat; }

# Reads the generator's log, and prints the busy and the stolen ticks of its measured interval.
measure_ticks() {
  local first_busy first_stolen busy stolen
  grep --quiet "preload finished" || return 0
  sleep "$WARM_UP"
  read -r first_busy first_stolen < <(read_ticks)
  sleep "$DURATION"
  read -r busy stolen < <(read_ticks)
  echo $((busy - first_busy)) $((stolen - first_stolen))
  cat >&2
}

# Reads the generator's log, and prints the rate at which it created its buckets.
print_creation_rate() {
  sed -n 's/.*allocations exist count=\([0-9]*\) duration=\([0-9.]*\)\(m\?s\)$/\1 \2 \3/p' |
    awk '{ printf "create-buckets op/s=%d\n", $1 / $2 * ($3 == "ms" ? 1000 : 1) }'
}

# Reads the generator's log, and stops PAUSED_PID from the second window until the generator exits.
pause_node() (
  grep --quiet "preload finished" || return 0
  sleep $((WARM_UP + DURATION))
  trap 'kill -CONT "$PAUSED_PID"' EXIT
  kill -STOP "$PAUSED_PID"
  cat >&2
)

# Prints the PUT latency in ms of the report's two windows, as healthy/paused.
print_paused_latency() { # WORKLOAD
  jq --raw-output --arg workload "$1" '[.windows[:2][].operations.put.latency] as [$healthy, $paused] |
    "\($workload) p50=\($healthy.p50_ms)/\($paused.p50_ms) p99=\($healthy.p99_ms)/\($paused.p99_ms) p99.9=\($healthy.p99_9_ms)/\($paused.p99_9_ms)" +
    " wrong=\(.wrong_answer_count) errors=\(.error_count)"' "$report"
}

run_generator() { # WORKLOAD
  local flags thread_count
  read -ra flags <<<"$(get_workload_flags "$1")"
  # With small files, further threads in the generator only spin, and take cores from the servers.
  thread_count=$(nproc)
  [[ $1 == *[0-9]m* ]] || thread_count=$(((thread_count + 7) / 5))
  { GOMAXPROCS=$thread_count "$OSTRAKA" bench --json --endpoints "$S3_ENDPOINTS" --warm-up "${WARM_UP}s" --duration "${DURATION}s" \
    "${flags[@]}" >"$report"; } 2>&1
}

report=$(mktemp)
trap 'rm -f "$report"' EXIT
for workload; do
  get_workload_flags "$workload" >/dev/null
  if [[ $workload == create-buckets ]]; then
    run_generator "$workload" | print_creation_rate || echo "$workload: the generator failed"
    continue
  fi
  if [[ $workload == *-paused ]]; then
    : "${PAUSED_PID:?expected the process ID of one storage node}"
    run_generator "$workload" | pause_node || true
    if [[ -s $report ]]; then print_paused_latency "$workload"; else echo "$workload: the generator failed"; fi
    continue
  fi
  # The generator fails after a wrong answer, which its report shows.
  read -r busy stolen <<<"$(run_generator "$workload" | measure_ticks || true)"
  [[ -s $report ]] || { echo "$workload: the generator failed" && continue; }
  ticks_per_core=$(($(getconf CLK_TCK) * DURATION))
  jq --raw-output --arg workload "$workload" --argjson microseconds $((busy * 1000000 / ticks_per_core)) \
    --argjson steal $((stolen * 100 / ticks_per_core / $(nproc))) '
    .total.operations.all as $all | $all.operations_per_second as $rate |
    "\($workload) op/s=\($rate | round) MiB/s=\($all.mib_per_second | round) p50=\($all.latency.p50_ms) p99=\($all.latency.p99_ms)" +
    " cpu=\($microseconds / ([$rate, 1] | max) | round) steal=\($steal) wrong=\(.wrong_answer_count) errors=\(.error_count)"' "$report"
done
