# An allocation is deleted and created again: `watch --since VERSION` resumes in the new one

Status: fixed for a position, and open for a bare version. Found by an independent test, by a model: `snapshot_watch_resumes_in_another_allocation`, which is its expected-failure test.

A consumer stored version 3. The allocation was deleted, created again, and got 6 puts. `watch --since 3` printed only the last 3, and no error.

**Cause.** A version does not name its allocation, and each history starts at version 1.

**Fix.** Each event has a `position`, which is its version with the allocation's ID. `--since` and `ResumeWatch` take it, and fail like a pruned version if the name has another allocation. The manual now tells a consumer to store that.
**Test:** `TestRulesOfFormat4/recreation`.

**Why a bare version stays ambiguous.** A consumer that read version 3 of the new allocation sends the same request, and must resume.

| Option | Why not |
|---|---|
| Refuse each version that a predecessor of the name has had | The consumer lists the files again, gets such a version, and is refused again. Programs of the format 3 release would stop working on a reused name. |
| Refuse each bare version on a reused name, which the catalog's `PredecessorSerial` shows | The released manual promises that a line's version resumes exactly, or fails only after a prune. The refusal would break that at every resumption on such a name, where the bug breaks it once. |
| Start the new history above its predecessor's last version | Nobody knows that of a lost allocation, and a client of the format 3 release may coordinate the first batch, at version 1. Catch-up, lineage and pruning also take version 0 for the empty history. It would be a format of its own. |

**No refusal can keep the released promise,** which is that the version of a line resumes exactly, or fails only after a prune. This is an argument; nothing was built.
Let both allocations have reached version V. One consumer has read line V of the deleted allocation, and another line V of the new one. Both send the name and V to the same cluster, from any machine, so they get the same answer.
The second must get exactly the changes after V, which is the first one's wrong answer. A refusal, or a replay from version 1, breaks the promise for the second.
Limiting the refusal to what is ambiguous does not help: a version above the predecessor's last is answered correctly already, and each other one that the new allocation has reached is such a V.
Only disjoint versions, the third option, remove the ambiguity, and they cannot do so for the names that were reused under a released format.
