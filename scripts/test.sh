#!/usr/bin/env bash
# Runs all tests. It first installs the S3 clients and the browser tools, and Go downloads the modules. Arguments go to `go test`.
# With -race, it runs the tests of concurrent code.
# OSTRAKA_TEST_SET=background selects only the simulator, the models and the mutants, known-bugs the expected failures, and foreground all others.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=scripts/background.sh
source scripts/background.sh

scripts/install-s3-clients.sh
scripts/install-browser-tools.sh

# lint.sh runs go vet. The timeout applies to a whole package, and detects a hang.
go_test=(go test -vet=off -timeout=25m)
# These packages depend on no clock, so they can run at a low priority.
background_packages=(./internal/testing/sim ./test/model/... ./test/mutants)
excluded_pattern='/(internal/testing/sim|test/model(/.*)?|test/mutants)$'
core_count=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
test_set=${OSTRAKA_TEST_SET:-all}
# An instrumented cluster of the fault test needs about 7 cores.
instrumented_fault_cluster_count=0

# These scripts exhaust resources, so nothing runs beside them. The output says whether each bug still shows.
test_known_bugs() { # GO_TEST_ARGUMENT...
	OSTRAKA_KNOWN_BUGS=${OSTRAKA_KNOWN_BUGS:-report} "${go_test[@]}" -v -timeout=0 "-parallel=$((core_count / 2 + 1))" "$@" ./test/knownbugs |
		grep -Ev '^=== (RUN|PAUSE|CONT)'
}

if [[ $test_set == known-bugs ]]; then
	test_known_bugs "$@"
	exit
fi
if [[ $test_set == background ]]; then exec "${go_test[@]}" "$@" "${background_packages[@]}"; fi
if [[ " $* " == *" -race "* ]]; then
	test_set=foreground
	# The first four packages' tests use one goroutine. Other tests put the same kinds of load on instrumented
	# servers as the external clients, the 30-node benchmark and the fault test's operator procedures, second devices, bursts and leases do.
	excluded_pattern+='|/(internal/(node/(gc|repair)|replication/history|controlplane/placement)|test/(browser|s3clients))$'
	go_test+=('-skip=^(TestBenchFindsNoWrongAnswerOn30Nodes|TestPromisesHold(DuringOperatorProcedures|OnTwoDevices|UnderOverload)|TestMountsKeepSavesAfterLeasesExpire)$')
	# The fault test requires answers within the product's own timeouts, which starved processes miss. So it runs after the other clusters.
	excluded_pattern+='|/test/faults$'
	instrumented_fault_cluster_count=$(((core_count + 8) / 16))
fi

unit_packages=() cluster_packages=()
packages=$(go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.TestImports}} {{.XTestImports}}{{end}}' ./...)
while read -r package imports; do
	if [[ $package =~ $excluded_pattern || $package == */ostraka/test ]]; then
		continue
	elif [[ $imports == */clustertest* ]]; then
		cluster_packages+=("$package")
	else
		unit_packages+=("$package")
	fi
done <<<"$packages"

# A cluster has 14 or more processes, with real timeouts. The defaults of `go test` would start core_count² clusters at once.
cluster_test=("${go_test[@]}" "-parallel=$((core_count / 8 + 2))")

test_other_packages() { # GO_TEST_ARGUMENT...
	local package_status=0
	"${cluster_test[@]}" "-p=$((core_count < 16 ? 1 : core_count / 16))" "$@" "${cluster_packages[@]}" || package_status=$?
	"${go_test[@]}" "-p=$((core_count / 8 + 2))" "$@" "${unit_packages[@]}" && return "$package_status"
}

status=0
[[ $test_set == foreground ]] || start_background_job "${go_test[@]}" "$@" "${background_packages[@]}"
if ((core_count < 16)); then
	test_other_packages "$@" || status=$?
	"${cluster_test[@]}" "$@" ./test || status=$?
else
	# The package test takes as long as all others together. The pipeline runs both at once, and lets an interrupt reach both.
	# shellcheck disable=SC2260 # The pipe carries no data.
	{ "${cluster_test[@]}" "$@" ./test >&3 | test_other_packages "$@"; } 3>&1 || status=$?
fi
if ((instrumented_fault_cluster_count > 0)); then
	"${go_test[@]}" "-parallel=$instrumented_fault_cluster_count" "$@" ./test/faults || status=$?
fi
[[ $test_set == foreground ]] || wait_for_background_job || status=$?
[[ $test_set == foreground ]] || test_known_bugs "$@" || status=$?
exit "$status"
