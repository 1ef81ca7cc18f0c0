#!/usr/bin/env bash
# Measures saves through three gateways of a new local cluster while a fourth, the home of some allocations, has a fault.
#
# usage: bench-gateway-faults.sh SCENARIO...
# The scenarios are studio and busy, which have no fault, and none, paused, starved, cut-off and killed.
# It needs root, and runs in a network namespace of its own. OSTRAKA is the binary. TMPDIR must not be a tmpfs.
set -euo pipefail
: "${OSTRAKA:=ostraka}"
if [[ -z ${IS_IN_NAMESPACE:-} ]]; then IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
ip link set lo up
# The rule that cuts a gateway off must precede the lookup of local addresses.
ip rule add priority 100 lookup local
ip rule delete priority 0

faulty_user=65534
directory=$(mktemp -d)
gateway_pid=
stop_cluster() {
	[[ -z $gateway_pid ]] || kill -KILL "$gateway_pid" 2>/dev/null || true
	"$OSTRAKA" dev down --dir "$directory" >/dev/null 2>&1
	rm -rf "$directory"
}
trap stop_cluster EXIT
"$OSTRAKA" dev up --detach --dir "$directory" --gateways 4 >/dev/null

read_manifest() { jq --raw-output "$1" "$directory/cluster.json"; }
AWS_ACCESS_KEY_ID=$(read_manifest .access_key) AWS_SECRET_ACCESS_KEY=$(read_manifest .secret_key) OSTRAKA_CONFIG=$(read_manifest .config)
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY OSTRAKA_CONFIG
endpoints=$(read_manifest '.s3_endpoints[1:] | join(",")')
node_ports=$(read_manifest '[.processes[] | select(.role == "node") | .address | split(":")[1] | tonumber] | "\(min)-\(max)"')
gateway_pid=$(read_manifest '.processes[] | select(.name == "gateway-0") | .pid')
mapfile -d '' gateway_command <"/proc/$gateway_pid/cmdline"
mapfile -d '' gateway_environment <"/proc/$gateway_pid/environ"

# restart_gateway gives the process its own user, by which a routing rule can select its packets.
restart_gateway() {
	kill -KILL "$gateway_pid" 2>/dev/null || true
	sleep 0.2
	env "${gateway_environment[@]}" setpriv --reuid $faulty_user --inh-caps +dac_override,+fowner --ambient-caps +dac_override,+fowner \
		"${gateway_command[@]}" 2>/dev/null &
	gateway_pid=$!
	disown
	sleep 1
	"$OSTRAKA" status --wait-healthy >/dev/null
}

stop_gateway_for() { # SECONDS
	kill -STOP "$gateway_pid"
	sleep "$1"
	kill -CONT "$gateway_pid"
}

change_cut_off_rule() { # add|delete
	ip rule "$1" priority 1 uidrange $faulty_user-$faulty_user ipproto tcp dport "$node_ports" blackhole
	ip route flush cache
}

# inject_fault begins 2 s into the measurement, and lasts for 4 s of its 8.
inject_fault() { # SCENARIO
	sleep 3
	case $1 in
	none) ;;
	paused) stop_gateway_for 4 ;;
	starved) for _ in {1..44}; do stop_gateway_for 0.03 && sleep 0.06; done ;;
	cut-off) change_cut_off_rule add && sleep 4 && change_cut_off_rule delete ;;
	killed) kill -KILL "$gateway_pid" ;;
	esac
}

run_load() { # SCENARIO FLAG...
	"$OSTRAKA" bench --json --endpoints "$endpoints" --warm-up 1s --duration 8s "${@:2}" 2>/dev/null | jq --raw-output --arg scenario "$1" '
		def rounded: . * 10 | round / 10;
		.total.operations.put.latency as $put |
		"\($scenario): \(.total.operations.all.operations_per_second | round) op/s, \(.error_count) errors, put p50/p99/p99.9/max " +
		([$put.p50_ms, $put.p99_ms, $put.p99_9_ms, $put.max_ms] | map(rounded | tostring) | join("/"))'
}

puts=(--preload 0 --mix put=1 --min-size 4KiB --max-size 4KiB)
for scenario in "$@"; do
	restart_gateway
	case $scenario in
	studio) run_load studio --allocations 100 --paths 50 --concurrency 512 ;;
	busy) run_load busy "${puts[@]}" --allocations 1 --paths 100000 --zipf 0 --concurrency 500 ;;
	*)
		inject_fault "$scenario" &
		run_load "$scenario" "${puts[@]}" --allocations 200 --paths 10000 --rate 4000 --concurrency 2000
		wait $!
		;;
	esac
done
