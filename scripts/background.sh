# shellcheck shell=bash
# Runs one CPU-bound command at the lowest priority, so that it uses the time in which the cluster tests wait.

start_background_job() { # COMMAND...
	background_log=$(mktemp)
	# Job control gives the command its own process group, which the trap can terminate.
	set -m
	nice -n 19 "$@" </dev/null >"$background_log" 2>&1 &
	background_pid=$!
	set +m
	trap 'kill -- "-$background_pid"; rm "$background_log"' EXIT
}

# wait_for_background_job prints the output of the command, and returns its exit status.
wait_for_background_job() {
	local job_status=0
	wait "$background_pid" || job_status=$?
	trap - EXIT
	cat "$background_log"
	rm "$background_log"
	return "$job_status"
}
