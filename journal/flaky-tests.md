# Search for flaky tests before the release

Small selections of tests ran with `-race`, 10 to 30 processes at once, on 32 cores that other work shared (load average up to 150).
One pass was not pinned. In the other, each cluster test had 2 cores, and three processes of unit tests shared 2 cores.
[ci.md](ci.md) has the failures that CI itself found.

| Package | Processes | Failed |
|---|---|---|
| `internal/*`, some with `-count` up to 40 | 108 | 0 |
| `client` | 9 | 0 |
| `test`, nearly all with one test each | 105 | 4, and 1 was cut off |
| `test/faults` | 3 | 0 |

No failure came from the product. Most cluster tests ran only two or three times, so this excludes only frequent failures.
Not run: `TestSlowNodeIsNamedAndRetired`, the 30-node benchmark, and the packages `sim`, `repair`, `collection`, `history`, `placement`, `erasure`, `codec`, `kv` and `sigv4`.

| Observation | Cause | Action |
|---|---|---|
| Four clusters failed to start at once with "address already in use", on ports 21503 to 21803. | By the ports, a 600-node cluster with `--port-base 21000` that was started by hand; the overlap in time was not verified. `ReservePorts` excludes only other tests from ports 20000 to 31999. | None: CI starts no such cluster. All four passed later. |
| `TestRollingRestartFailsNoRequest` was cut off after 61 s on 2 cores. | It needs 73 to 74 s there, in three further runs. It was no hang. | None. |
| By reading: `TestDeletionWithoutQuorumFreesTheSpace` required "not found" from a client with a cached ID immediately. | No member can answer "deleted" for a lost allocation, so the client learns it from the controllers, slightly later. | The test waits for that error, and requires that no read succeeds meanwhile. |
