#!/usr/bin/env bash
# Runs named workloads of `ostraka bench` against S3 servers on this Linux machine, and prints one line for each:
# op/s, MiB/s, latency in ms, busy CPU time of the whole machine in µs per operation, wrong answers and errors.
#
# usage: S3_ENDPOINTS=URL,... AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... bench-workloads.sh WORKLOAD...
# OSTRAKA is the binary of the load generator. DURATION and WARM_UP are in seconds. Needs jq.
set -euo pipefail
: "${OSTRAKA:=ostraka}" "${DURATION:=10}" "${WARM_UP:=2}"

get_workload_flags() { # WORKLOAD
  local small="--min-size 4KiB --max-size 4KiB" medium="--min-size 64KiB --max-size 64KiB"
  local large="--min-size 64MiB --max-size 64MiB --concurrency 16 --allocations 16 --paths 2 --zipf 0 --unsigned-payload"
  # Saves go to many paths, so that few of them overlap on one path and conflict.
  local save="--mix put=1 --paths 10000 --preload 0 --directory-size 1000" open="--mix get=1 --paths 10"
  case $1 in
    studio) ;;
    studio-512) echo "--concurrency 512" ;;
    put-4k) echo "$save $small" ;;
    put-4k-512) echo "$save $small --concurrency 512" ;;
    get-4k) echo "$open $small" ;;
    put-64k) echo "$save $medium" ;;
    get-64k) echo "$open $medium" ;;
    put-one) echo "$save $small --concurrency 1" ;;
    get-one) echo "$open $small --concurrency 1 --allocations 10" ;;
    put-64m) echo "--mix put=1 $large --paths 100 --preload 0" ;;
    get-64m) echo "--mix get=1 $large" ;;
    list) echo "--mix list=1 $small" ;;
    busy-bucket) echo "$save $small --allocations 1 --paths 100000 --zipf 0 --concurrency 500" ;;
    *) echo "unknown workload $1" >&2 && return 1 ;;
  esac
}

read_busy_ticks() { awk '/^cpu / { print $2 + $3 + $4 + $7 + $8 }' /proc/stat; }

# Reads the generator's log, and prints the busy ticks of its measured interval.
measure_busy_ticks() {
  local first_ticks
  grep --quiet "preload finished" || return 0
  sleep "$WARM_UP"
  first_ticks=$(read_busy_ticks)
  sleep "$DURATION"
  echo $(($(read_busy_ticks) - first_ticks))
  cat >&2
}

report=$(mktemp)
trap 'rm -f "$report"' EXIT
for workload; do
  flags=$(get_workload_flags "$workload")
  # With small files, further threads in the generator only spin, and take cores from the servers.
  thread_count=$(nproc)
  [[ $workload == *-64m ]] || thread_count=$(((thread_count + 7) / 5))
  # shellcheck disable=SC2086 # flags is a list of words.
  ticks=$(GOMAXPROCS=$thread_count "$OSTRAKA" bench --json --endpoints "$S3_ENDPOINTS" --warm-up "${WARM_UP}s" --duration "${DURATION}s" $flags \
    2>&1 >"$report" | measure_busy_ticks) || true
  [[ -s $report ]] || { echo "$workload: the generator failed" && continue; }
  jq --raw-output --arg workload "$workload" --argjson microseconds "$((ticks * 1000000 / $(getconf CLK_TCK) / DURATION))" '
    .total.operations.all as $all | ($all.operations_per_second | round) as $rate |
    "\($workload) op/s=\($rate) MiB/s=\($all.mib_per_second | round) p50=\($all.latency.p50_ms) p99=\($all.latency.p99_ms)" +
    " cpu=\($microseconds / ([$rate, 1] | max) | round) wrong=\(.wrong_answer_count) errors=\(.error_count)"' "$report"
done
