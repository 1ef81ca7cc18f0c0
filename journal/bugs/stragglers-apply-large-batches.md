# Writes failed while stragglers applied large batches

Status: current

Found by an independent test, by a model (`core_writes_fail_while_stragglers_apply_large_batches`).

**Symptom.** Three members had missed 24 renames of 50,000 files, and three others were killed. Puts failed for 13 to 18 s with "no reply" from the stragglers.

**Cause.** A coordinator waits while a straggler reports a rising version, but that reply needs the replica's lock. The timeout of a page, 250 ms, included the time to store it.
So the catch-up asked one peer after another, and up to nine pages took the lock in turn, each for one long batch. A connection was served one request in each such round.

**Fix.** The timeout ends when the page arrives. One page of an allocation is stored at a time, urgent or not, and a batch of 50 ms or more is followed by a pause of an eighth of its duration (`catchup/page.go`).
Without the pause, the catch-up would take the lock between two requests of one connection.

**Not built.** The [unmerged work](../unmerged-work.md) evaluates long batches without the lock, and lets a straggler vote above a gap. That changes the stored format, and makes the writes faster, but is not needed for them to succeed.

**Test.** `TestCatchUpLeavesTheLockToRequestsAfterEachLongBatch`. In the script, the first put now succeeds after 15 s.

**Cost.** A catch-up of long batches takes an eighth longer. One batch of over 4 s still fails the writes behind it, which is a known issue.
