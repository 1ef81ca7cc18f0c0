# A third controller diverged from, or crashed, two that had started on old images

Found by an independent test of the recovery, by a model.

**How it showed.** `recovery_third_controller_diverges_after_old_images`: it denied a later allocation and accepted a revoked key, under a healthy status.
`recovery_third_controller_crashes_recovered_majority`: with a longer log, it made both others panic.

**Cause.** Old images issue Raft's terms and indexes again, so log matching accepts the other history.

**Fix.** Each controller stores the branch and revision that it has applied. Two running controllers conflict if either will never include the other's, or is behind what the other has witnessed.
They check that at each exchange of positions, and before a connection carries its first message of Raft, which also covers a controller that was only paused.
A controller with more conflicts than agreements serves nothing, and rejoins once a majority can admit it. It then forgets what it had witnessed, which would make the others look old.

A new generation at each recovery was rejected: it comes after the divergence, and is not stored atomically.

**Test.** `TestThirdControllerRejoinsAMajorityThatStartedOnOldDisks`.

**Cost.** One request for each connection of Raft, so two controllers must be able to dial each other. `positions.json` has further optional fields.
Changes to keys that only the third controller had are left in its `etcd.unusable`.
