# A refused snapshot caused a data race in etcd

Status: current

Found by a model, in a run of the controllers' tests with `-race` at a load average of 300. It failed every test that was running, so it could have failed CI.

**Symptom.** `TestDamagedLeaderSendsNoSnapshot` reported a race between `Read` and `Close` of etcd's `exactReadCloser`, and again in 2 of 4 processes that each ran it twice.

**Cause.** A controller refused a snapshot before it had read it. etcd's sender closes the body as soon as it has an answer, while `net/http` may still read it. The race concerns a counter, and the sender ignores the result of that `Close`.

**Fix.** The peer port reads a request to its end before it refuses it. A sender that stops in mid-transfer can still meet the race, which only etcd can remove.

**Test.** `TestRefusedSnapshotIsReadToItsEnd`. The first test then passed 30 of 30 finished runs with `-race`, at load averages above 300.

**Cost.** A refused snapshot crosses the network whole.
