# Deletions beside four full members have an unknown outcome

Status: open. Found by an independent test, by a model. No fix was tried.

**Symptom.** Another program filled the filesystems of four members, each of 64 MiB, while all nodes ran. Deletions of keys of 900 bytes then got 500 instead of a success or 507.

| Requests | Result |
|---|---|
| 100 deletions that had waited at a paused gateway | 99 got 500, in each of 3 runs |
| 500 concurrent deletions, without a pause | 8 got 500, 462 got 507, and 30 succeeded (1 run) |
| A `DeleteObjects` of 1,000 keys | 500, in 2 of 2 runs. One of them was checked, and had deleted 24 keys |

**Cause.** Each message that was read says that [the deletion's records](recovery-forced-refused-deletion.md) do not fit on four members. Why a single deletion's outcome is then unknown was not diagnosed.
A `DeleteObjects` that runs out of space after some keys fails as a whole, with an unknown outcome (`describeFailure`), although the manual says that each key succeeds or fails by itself.

**Test.** `node_deletion_beside_full_members_has_unknown_outcome.py`. Its control, without full members, passes.
