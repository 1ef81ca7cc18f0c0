#!/usr/bin/env bash
# Measures repair on a running local cluster (`ostraka dev up --detach --dir DIRECTORY`). It needs jq, and Linux for "idle".
#
#   bench-repair.sh DIRECTORY outage SECONDS idle|loaded NODE... [-- BENCH_FLAG...]
#       Kills the nodes under load and starts them after SECONDS. The load ends then (idle), or continues (loaded).
#   bench-repair.sh DIRECTORY backlog NODE... [-- BENCH_FLAG...]
#       Kills the nodes, writes one file to each of their allocations, and starts them: under load if there are flags.
#   bench-repair.sh DIRECTORY empty NODE     Restarts the node with an empty data directory.
#   bench-repair.sh DIRECTORY restart NODE   Kills the node, and starts it at once.
#   bench-repair.sh DIRECTORY idle SECONDS   Reports the CPU time, memory and sockets of each role.
#
# Run it in the repository root. OSTRAKA names the binary. LOADED_SECONDS is the length of the load after the nodes
# return, and SETUP_SECONDS the time that `ostraka bench` needs to find its allocations.
set -euo pipefail
directory=$1 scenario=$2
shift 2
ostraka=${OSTRAKA:-ostraka} loaded_seconds=${LOADED_SECONDS:-20}
OSTRAKA_CONFIG=$(jq -r .config "$directory/cluster.json")
export OSTRAKA_CONFIG

get_field() { jq -r --arg name "$1" ".processes[] | select(.name == \$name) | .$2" "$directory/cluster.json"; }
get_elapsed() { awk -v start="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.2f", now - start }'; }
get_cpu_seconds() { sed 's/^/\/proc\//; s/$/\/stat/' | xargs cat | awk -v hz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / hz }'; }
list_pids() { jq -r --arg role "$1" '.processes[] | select(.role == $role) | .pid' "$directory/cluster.json"; }

kill_nodes() {
	for name; do kill -KILL "$(get_field "$name" pid)"; done
}

# measure_repair starts the nodes, and reports the time until the cluster is healthy.
measure_repair() {
	local start=$EPOCHREALTIME
	"$ostraka" dev start --dir "$directory" "$@" >/dev/null
	"$ostraka" status --wait-healthy --timeout 10m >/dev/null
	echo "healthy after $(get_elapsed "$start") s; CPU of the started nodes $(for name; do get_field "$name" pid; done | get_cpu_seconds) s"
}

# start_load returns after 5 s of warm-up and one 10 s window of load. The load then continues for $1 seconds.
start_load() {
	local start=$((EPOCHSECONDS + ${SETUP_SECONDS:-5}))
	report=$(mktemp)
	"$ostraka" bench --json --preload 0 --warm-up 5s --window 10s --concurrency 2048 --start-time "$(date -u -d "@$start" +%FT%TZ)" \
		--duration "$((10 + $1))s" "${@:2}" >"$report" &
	sleep "$(get_elapsed "$((start + 15))" | tr -d -)"
}

report_load() {
	wait
	jq -r '"errors \(.error_count), wrong answers \(.wrong_answer_count)",
		(.windows[] | "\(.start_s) s: \(.operations.put.count) puts, p99 of put \(.operations.put.latency.p99_ms) ms, of get \(.operations.get.latency.p99_ms) ms")' "$report"
	rm "$report"
}

run_outage() {
	local outage_seconds=$1 mode=$2 names=()
	shift 2
	while (($#)) && [[ $1 != -- ]]; do names+=("$1") && shift; done
	[[ $mode == loaded ]] || loaded_seconds=0
	start_load "$((outage_seconds + loaded_seconds))" "${@:2}"
	kill_nodes "${names[@]}"
	sleep "$outage_seconds"
	[[ $mode == loaded ]] || wait
	measure_repair "${names[@]}"
	report_load
}

run_backlog() {
	local names=()
	while (($#)) && [[ $1 != -- ]]; do names+=("$1") && shift; done
	kill_nodes "${names[@]}"
	go run ./test/backlog "$OSTRAKA_CONFIG" "${names[@]}"
	if (($#)); then start_load "$loaded_seconds" "${@:2}"; fi
	measure_repair "${names[@]}"
	if (($#)); then report_load; fi
}

report_idle() {
	local -A before
	for role in node controller gateway; do before[$role]=$(list_pids $role | get_cpu_seconds); done
	sleep "$1"
	for role in node controller gateway; do
		local count cores pss sockets
		cores=$(list_pids $role | get_cpu_seconds | awk -v before="${before[$role]}" -v seconds="$1" '{ printf "%.3f", ($1 - before) / seconds }')
		count=$(list_pids $role | wc -l)
		pss=$(list_pids $role | sed 's/^/\/proc\//; s/$/\/smaps_rollup/' | xargs cat | awk -v count="$count" '/^Pss:/ { sum += $2 } END { printf "%.1f", sum / 1024 / count }')
		sockets=$(for pid in $(list_pids $role); do echo "/proc/$pid/fd"; done | xargs ls -l | grep -c socket)
		echo "$count x $role: $cores cores in all; $pss MiB (PSS) and $((sockets / count)) sockets each"
	done
}

case $scenario in
outage) run_outage "$@" ;;
backlog) run_backlog "$@" ;;
empty | restart)
	kill_nodes "$1"
	sleep 1
	[[ $scenario == restart ]] || rm -r "$(get_field "$1" data_dir)"
	measure_repair "$1"
	echo "memory: $(grep VmHWM "/proc/$(get_field "$1" pid)/status")"
	;;
idle) report_idle "$1" ;;
*) echo "unknown scenario $scenario" >&2 && exit 2 ;;
esac
