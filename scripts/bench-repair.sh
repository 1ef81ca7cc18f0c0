#!/usr/bin/env bash
# Measures repair on a running local cluster (`ostraka dev up --detach --dir DIRECTORY`). It needs jq, curl for "faults", and Linux for "idle".
#
#   bench-repair.sh DIRECTORY outage SECONDS idle|loaded NODE... [-- BENCH_FLAG...]
#       Kills the nodes under load and starts them after SECONDS. The load ends then (idle), or continues (loaded).
#   bench-repair.sh DIRECTORY backlog NODE... [-- BENCH_FLAG...]
#       Kills the nodes, writes one file to each of their allocations, and starts them: under load if there are flags.
#   bench-repair.sh DIRECTORY faults SECONDS [-- BENCH_FLAG...]
#       Applies the node faults of the fault schedule under load, and reports how soon the affected allocations are repaired.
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
sleep_until() { sleep "$(awk -v end="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (end > now ? end - now : 0) }')"; }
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
	sleep_until "$((start + 15))"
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

# sample_backlog prints NODE RETURN_TIME ELAPSED LAGGING JOINING MISSING until the node has had no backlog for 2 s.
# It takes at least 10 s, because a peer may announce a missed write after a backoff of 8 s.
sample_backlog() {
	local start=$2 end=$((EPOCHSECONDS + 10)) address clean_count=0 backlog
	address=$(get_field "$1" metrics_address)
	while ((clean_count < 8 || EPOCHSECONDS < end)); do
		backlog=$(curl --silent --max-time 1 "$address/metrics" | awk '/^ostraka_node_/ { gauge[$1] = $2 }
			END { print gauge["ostraka_node_lagging_allocations"], gauge["ostraka_node_joining_allocations"], gauge["ostraka_node_missing_fragments"] }') || true
		echo "$1 $start $(get_elapsed "$start") $backlog"
		if [[ $backlog == "0 0 0" ]]; then clean_count=$((clean_count + 1)); else clean_count=0; fi
		sleep 0.25
	done
}

# begin_fault KIND draws a node without a fault, and leaves its name in drawn_node. A slow node runs for 10 ms of every 60.
begin_fault() {
	while drawn_node=node-$((RANDOM % node_count)) && [[ -v faults[$drawn_node] ]]; do :; done
	faults[$drawn_node]=$1
	local pid
	pid=$(get_field "$drawn_node" pid)
	case $1 in
	down | empty) kill -KILL "$pid" ;;
	paused) kill -STOP "$pid" ;;
	slow)
		while kill -STOP "$pid" && sleep 0.05 && kill -CONT "$pid"; do sleep 0.01; done &
		throttle_pids[$drawn_node]=$!
		;;
	esac
}

end_faults() {
	local start=$EPOCHREALTIME name
	for name; do
		case ${faults[$name]} in
		slow) kill "${throttle_pids[$name]}" ;&
		paused) kill -CONT "$(get_field "$name" pid)" ;;
		empty) rm -r "$(get_field "$name" data_dir)" ;;
		esac
		unset "faults[$name]"
	done
	"$ostraka" dev start --dir "$directory" "$@" >/dev/null
	for name; do sample_backlog "$name" "$start" >>"$samples" & done
}

# report_repaired_share prints a lower bound. A return affects at least its peak of lagging or joining allocations,
# and leaves at most the sum of the three gauges unrepaired, because an allocation may count in several of them.
report_repaired_share() {
	awk 'function max(a, b) { return a > b ? a : b }
		BEGIN { limit_count = split("2 5 10 20 30 60", limits) }
		NF == 6 {
			key = $1 " " $2
			peaks[key] = max(peaks[key], max($4, $5))
			if (previous[key] > 0) longest = max(longest, $3)
			for (i = 1; i <= limit_count; i++) if ($3 >= limits[i]) pending[key, i] = max(pending[key, i], previous[key])
			previous[key] = $4 + $5 + $6
		}
		END {
			for (key in peaks) {
				return_count++
				affected_count += peaks[key]
				for (i = 1; i <= limit_count; i++) totals[i] += pending[key, i]
			}
			printf "%d returns affected at least %d allocations; the last backlog ended after %.1f s\n", return_count, affected_count, longest
			for (i = 1; i <= limit_count; i++) printf "repaired within %d s: at least %.2f%%\n", limits[i], max(0, 100 - 100 * totals[i] / affected_count)
		}' "$samples"
}

# run_faults keeps 6 nodes down, 3 paused and 3 slow, and changes one of them every 5 s. After a third of the
# time 10 more are killed, and after two thirds one returns with an empty disk. All return at the end.
run_faults() {
	local -A faults=() throttle_pids=()
	local kinds=(down paused slow down paused slow down paused slow down down down) names=() step_count=$(($1 / 5))
	local node_count samples drawn_node start index step
	node_count=$(list_pids node | wc -l) samples=$directory/backlog-samples.txt RANDOM=${SEED:-1}
	: >"$samples"
	start_load "$(($1 + loaded_seconds))" "${@:3}"
	start=$EPOCHSECONDS
	for index in "${!kinds[@]}"; do begin_fault "${kinds[index]}" && names[index]=$drawn_node; done
	for ((step = 1; step < step_count; step++)); do
		sleep_until "$((start + 5 * step))"
		index=$((step % ${#kinds[@]}))
		begin_fault "${kinds[index]}"
		end_faults "${names[index]}"
		names[index]=$drawn_node
		if ((step == step_count / 3)); then for _ in {1..10}; do begin_fault down; done; fi
		if ((step == 2 * step_count / 3)); then begin_fault empty && sleep 1 && end_faults "$drawn_node"; fi
	done
	sleep_until "$((start + $1))"
	end_faults "${!faults[@]}"
	"$ostraka" status --wait-healthy --timeout 10m >/dev/null
	echo "healthy $(get_elapsed "$((start + $1))") s after the last return"
	report_load
	report_repaired_share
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
faults) run_faults "$@" ;;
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
