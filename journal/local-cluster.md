# The local cluster and the end-to-end tests

Status: current

## No supervisor

`ostraka dev` has no daemon. Its state is `cluster.json`, guarded by `flock` on the directory, so that `dev start` and `dev down`
work the same after `--detach`, after a foreground run and after `dev up` itself was killed.

- A PID alone is not an identity, so the file also has the boot ID and the kernel's start time of each process.
- A stopped process keeps its last PID. With 0, a script's `kill -9 $pid` would hit its own process group.
- `kill -9 PID; ostraka dev start NAME` races the exit. `dev start` reads the pending SIGKILL from `/proc/PID/status` and waits.
  A zombie main thread counts as exited only when it is the last thread, because the others still hold the port and the store's lock.

On a shared 32-core VM, one run each: 10 nodes start in 2.6 s, 600 new nodes in 3.9 s, and 600 resume in 2.1 s (one allocation).

## No leaked test processes

`Pdeathsig` was rejected without a trial: it follows the thread that forked, and it would need a test-only path in `dev up --detach`.
Each test process instead starts one shell that blocks on a pipe and then runs `dev down`. After SIGKILL of a test binary with 26
processes running, none was left 12 s later.

## What the tests found

**Two overlapping writes without a condition both succeeded.** Two clients put one path while 4 members were paused; 7 of 8 runs
failed. The base version came from the first term that *activated*. The client whose `Prepare` lost prepared again after the
winner's commit, so its base included the winner's write. Now a voting member reports its last version even when it rejects a
ballot, and K such replies fix the base. After that, 12 of 12 runs passed.

One overlap stays undetectable. If a ballot holder's `Accept` reaches all six running members before the other client's `Prepare`,
the other client sees exactly what an acknowledged write with a delayed `Commit` leaves behind. A write that starts after an
acknowledgement must never conflict, so the two are ordered and both succeed. The test therefore starts both clients without the
ballot; it failed in that form before the fix.

**64 cold clients starve two cores under the race detector.** On two shared cores, 2 of 3 runs failed with dial timeouts: 640
instrumented TLS handshakes outlast the 4 s after which a stalled write is refused. With `-race` the clients now connect before
they write (5 of 5 passed); without it they still start cold. A connection storm on a saturated machine does refuse writes.

## The cost of CI

One run with empty build caches, on two cores that other work shared:

| Step | CPU, s | Wall, s |
|---|---|---|
| Build golangci-lint, `go vet`, lint | 577 | 385 |
| Tests | 179 | 207 |
| Tests with `-race`, including the instrumented build | 831 | 643 |

That is 13 minutes of two dedicated cores at best. Building the linter with `-N -l` saved 88 s of CPU and cost 114 s in its run, so it was dropped.
