# Saves fail behind a large rename

Status: current

Found by an independent test by a model (`engine_save_fails_behind_large_rename`), on a loaded machine. The format 2 release has it too. It is open, after one failed attempt.

**Symptom.** During an `mv` of 80,000 files with 1,900 bytes of metadata each, puts ended with an unknown outcome after 4.4 s, also in another allocation on the same nodes. No loss was seen.

**Cause.** Only the coordinator of an operation on a prefix allows 10 s for it. For any other, a busy member's notices are no progress.
The evaluation delays the requests of its allocation, and those that share its connection. A writer with another allocation and its own connections never failed.

**Failed attempt** ([patch](../../experiments/prefix-progress/change.patch)). A node times the evaluation of a batch that changes a prefix. During it, for at most 10 s, and for three times as long afterwards, again at most 10 s,
each connection with an unanswered request gets notices that count as progress of every call. They have a call ID that earlier builds ignore.
A write that its home returns after over 4.4 s for a late base version gets that time back, as one with a lost ballot already did.

**Alternative.** Counting every notice of a busy handler as progress would delay the refusal beyond 5 s whenever four members hang in one.

**Measurement.** Three Go writers saved every 50 ms beside the renames: in the same allocation, on the same connections, and with neither. The original script was not available.

| Nodes | Renames | Failed saves, before | After |
|---|---|---|---|
| Ten processes, patched so that the evaluation sleeps for 6 s | 8 | 22 | 0 |
| Ten unpatched ones on 4 cores, at a load average of 140 to 330; 90,000 files; without the router's change | 3 runs of 4 | 11, 16, 18 | 4, 4, 29 |

In the second row a rename took 4 to 14 s, and 7 of 12 renames failed before, and 8 after. So the change does not help reliably once the nodes are saturated.

**Why it was undone.** Only a patched build showed a gain. And if members hung on their disks during a long change of a prefix, a refusal could take up to 20 s longer, which weakened P6.

Traces of the second row show two further causes. No fix was tried for either.

- A home passes no progress on to the origin. A forwarded write, also the rename itself, is therefore bypassed after the 10 s of one call.
- An attempt that ends just before 4.4 s leaves the next one 0.5 s, although the members were making progress.

**Test.** `TestKnownBugWriteFailsBehindLongPrefixOperation` is the expected failure.
