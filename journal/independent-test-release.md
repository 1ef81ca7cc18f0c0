# Independent test of release 0.2.0

Status: record

A model that wrote none of the code listed the promises, read the checker of the [fault test](../docs/fault-test.md), recorded clients under faults, and tried to break the rules that had had no independent test.
All runs used real processes on one shared 32-core VM, at load averages of 100 to 400, with fsync and internal TLS on. No run lost an acknowledged file, or returned wrong bytes.

## What covers each promise

| Promise | Rule of the checker | Not covered by it |
|---|---|---|
| P1 | `RuleLostWrite`, `RuleLostAllocation`, `RuleRevivedAllocation` | Power loss, which [another test](many-machines.md) has |
| P2 | `RuleFailedGet`, `RuleLowRedundancy`, and `RuleUnreadable` with 4 nodes stopped | Earlier versions with 4 stopped |
| P3 | `RuleDivergence` | |
| P4, P5 | Linearizability, `RuleStaleRead`, `RuleMixedBytes`, `RuleVersionOrder`, and the rules on spurious and missed conflicts | Renames and deletions of prefixes |
| P6 | `RuleUnavailable`, `RuleNoQuorum`, `RuleSlowRefusal` | Mounts |
| P7 | All of them, with `RuleProcessFailure` and `RuleUnexpectedError` | A node that is replaced after `--replace-after` |
| A mount loses no save, an open sees the last one, and locks exclude | The order of each file's elements, and `RuleLostConflictCopy` | Any `EIO` is accepted. Locks of Go clients, and byte ranges |
| A snapshot never changes, and a watch reports each change once | `RuleWrongSnapshot`, `RuleWrongEvents` | Lost content, until now. Schedules, and locked snapshots |
| Spreading keeps P1 to P7, and leaks no space | All rules with `--spread`, and the final comparison of the space | A lost data group. No test combined it with `quorum-loss` |
| An old or empty device loses nothing | `one-device` | Repeated or simultaneous exchanges, and full flash |
| A mirror equals a snapshot of its source | None | |

**A gap in the checker.** Lost content reads as unavailable, which the snapshot worker had to accept, and no final read covered snapshots. So a prune that freed a snapshot's fragments could have passed.
Each run now ends by reading the recorded snapshots of its last 5 minutes that remain, on a cluster without faults. That was 37 to 202 snapshots in a run.

**Mounts.** A script compared each failed call of three runs with the faults. Beside 113,533 answers, one had no fault of its own mount and no taken lock:
an append lost two attempts to other mounts within the test's `--timeout 3s`, at a load average near 300. Its content was kept locally.

## Recorded runs

The *combined* command is [in the docs](../docs/fault-test.md#current-figures). It has spread allocations, two devices, snapshots, and mounts with locks.

| Seed | Run | Operations | Faults | Violations |
|---|---|---|---|---|
| 38101 | Combined, with all episodes but `full-domain` and `overload`; 15 minutes | 246,071 | 141 | 1: bug 1 |
| 38102 | `--spread`, 20 times `quorum-loss` | 15,802 | 113 | 1: bug 3 |
| 38103 | Combined | 75,893 | 99 | 0 |
| 38104 | `--bulk-dirs`, with `full-domain`, `overload`, `quorum-loss` and `each-role` | 25,642 | 22 | 0 |
| 38105 | `--spread`, 35 times `quorum-loss`, and `split` | 57,381 | 241 | 1: bug 2 |
| 38106 | Combined | 77,183 | 100 | 0 |
| 38107 | `--spread`, 29 times `quorum-loss`, and `frontends`; after fixes 1 to 5 | 58,933 | 279 | 0 |
| 38108 | Combined; after fixes 1 to 5 | 114,884 | 97 | 0, but a wait of 93 s for a healthy status: bug 6 |

## Directed attempts

Scripts gave each S3 key one writer, and required each read to return its last acknowledged value, or one with an unknown outcome. All but the purge's and the catalog's also read every key with 4 nodes stopped. They are not kept.

| Rule | Attempt | Result |
|---|---|---|
| Old, empty and exchanged devices | 48 replacements of either device by an empty one or any earlier image, on up to 4 nodes at once, and up to three times in a row. The script did what each refusal said | 2,195 requests, none wrong. Every node returned |
| Full members, gaps and full flash | Three members had 32 MiB, or a tmpfs with 0 to 4 MB free as their flash or only device. They missed saves, restarted, and were needed for deletions in 51 outages of others | 26,278 requests, none wrong. All converged once they had space |
| Crash loops | Three times, 3 of 13 nodes ran for about 1 s in every 10, while a spare was wiped or crashed too | All 9 were replaced. 9,602 requests, none wrong |
| Purge | Twice, 5 of 16 nodes were lost. The lost allocations and data groups were deleted with a member down, a name was reused, and the controllers restarted empty and from an earlier backup | No deleted name returned, a locked one was refused, lost files stayed unavailable, and all others were intact |
| Creation in a recovery | 25 restarts of all controllers, empty or on old images, with up to 7 of 14 or 20 nodes down, and 409 creations and 398 deletions | 3,941 answers, none wrong |
| Mirror and snapshots | A spread source on two devices, 13 rounds of faults in both clusters and of the mirror, and relocations | The target, its promotion and 13 snapshots were equal to the record |

The first attempt at crash loops replaced no node, and so showed nothing: with `--replace-after 30s`, a run of 1 s already ends the downtime. The second used 180 s.
With at most 1 MB free on three members and others down, a large deletion and then small ones ended with unknown outcomes, until members returned. The gaps of full members were not counted.
No sequence of faults gave one name to two allocations, so the test of adoption submits the second one as a member would.

## Bugs

| | Symptom | Cause and fix | Test |
|---|---|---|---|
| 1 | A spread save without a quorum was refused after 5.7 s, and after 8 s in virtual time | It timed out in its data group, and again in its own. A failed stripe's wait now counts toward the deadline. That alone would leave a healthy group 0.6 s, so contact with its quorum restores the timeout | `TestFallbackSharesTheTimeoutWithoutAQuorum` |
| 2 | A copy ran for over 5.6 s without a quorum after its home was killed, and for 11.8 s in virtual time | Each confirmation restarted the timeout, although one from receipts or without extents asks no member. After a failed home, that now needs contact with a quorum. The link to the recorded case is by reading | `TestConfirmationWithoutContactRestartsNoTimeoutAfterAFailedHome` |
| 3 | The status was `degraded` with 4 nodes out | A paused node had called a follower just after a partition, and that outweighed the gateways' failed probes. This too is by reading | `TestEarlierCallToAFollowerLeavesNoQuorumUndetermined` |
| 4 | The forced deletion of a lost allocation could miss an acknowledged lock. Found by reading | A member reported only the locks of evaluated batches, and not those above its gap | `TestMemberReportsALockAboveItsGap` |
| 5 | After a restore of the controllers, an adopted name was "not found". Found by reading, and reproduced on real processes | A backup from before the second claimant has no provisional name, so its name prevailed. An entry now counts its adoptions | `TestAdoptionSurvivesABackupFromBeforeTheSecondClaimant` |
| 6 | After the fifth new disk in a group with a deleted allocation, an idle cluster stayed `degraded` | Only the member that had just started purged that allocation, so its digest differed. The others waited for a change of the catalog, which the fault test makes continually. A change of members now prompts them too | `TestClusterIsHealthyAfterFiveNewDisksBesideDeletedAllocations` |

For bug 4, reporting every member with a gap as locked was rejected: a lost allocation can keep its gaps for good, and could then never be deleted.
For bug 3, a first fix ignored the call to a follower whenever a gateway exists. That risks a false `unavailable` just after a change of leader, so only probes that the status has requested now overrule it.

## The check after the last fixes

A second model, which wrote none of the code either, read the product's changes since 7528cdd6 to the ballot's hold, the router's deadlines, naming, recovery, catch-up, storage, ffmpeg's PUTs and working copies.
It found no loss, wrong answer or hang. It then repeated the combined run on f904e168, with two new seeds side by side, at a load average of up to about 140.
Seed 47203 ran by itself on 009d7da1, which has the last change of the product, e338bb01.

| Seed | Operations | Faults | Longest write without a quorum | Longest operation with one | Violations |
|---|---|---|---|---|---|
| 47201 | 76,007 | 90 | 4.41 s | 0.58 s | 0 |
| 47202 | 67,039 | 93 | 4.21 s | 1.16 s | 0 |
| 47203 | 82,511 | 94 | 4.40 s | 1.56 s | 0 |

**Failover with the longer hold.** Ten nodes and 3 gateways took 1,000 saves of 4 KiB a second in an open loop, with fsync and internal TLS on. Of 12 allocations, 4 had S3 writers, 4 had three Go clients, and 4 had both.
Each gateway in turn was paused for 2 s or killed, while the S3 clients used the other two. For slow rounds, 4 nodes were paused twice for 200 ms just before the gateway's pause.
The binaries alternated, with three runs each beside the fault tests and three after them. A cell is the range of the slowest save of 9 faults, in ms from its intended send time. The program is not kept.

| Fault of a gateway | Load average | S3, 7528cdd6 | S3, f904e168 | Go, 7528cdd6 | Go, f904e168 |
|---|---|---|---|---|---|
| Kill | 16 to 59 | 28 to 69 | 15 to 60 | 28 to 66 | 15 to 49 |
| Pause | 16 to 59 | 53 to 73 | 52 to 73 | 53 to 95 | 52 to 59, and once 233 |
| Pause after slow rounds | 16 to 59 | 433 to 479 | 426 to 524 | 433 to 508 | 429 to 506, and once 820 |
| Kill | up to 136 | 38 to 211 | 28 to 109 | 38 to 176 | 28 to 123 |
| Pause | up to 136 | 54 to 118 | 56 to 281 | 53 to 125 | 40 to 254 |
| Pause after slow rounds | up to 136 | 426 to 569 | 460 to 919 | 431 to 564 | 461 to 921 |

None of 510,189 saves failed, the slowest took 0.98 s, and the 24,982 that were read back were correct. An ordinary failover is as fast as before. After slow rounds, the median stall of S3 saves rose from 438 to 500 ms at the lower load.
The worst stalls are longer. At the higher load they are from one run, whose slowest save without a fault took 97 ms, so the hold and the machine's load are not separated. The two outliers of Go clients are unexplained.

**Verdicts on two changes of tests.** Both are by reading.

| Change | Verdict |
|---|---|
| a56d0203: the simulator excuses a successor's damaged fragment after a handover | Accepted, with a correction of the docs. It excuses only `ErrFragmentDamaged`, and only for a key that a fault corrupted on that machine. An absent fragment still fails, and the damage still counts as a loss of that slot. But the old check showed a real exception to "a drain never lowers what an allocation survives": the predecessor's intact fragment leaves the group, and the successor's damaged one stays until a read or scrub. The fault model covers unread damage, and [that promise](../docs/guarantees.md#promises) now names it. A key stays excused after its repair, which could hide only new damage to that key on that machine |
| 170090da: the fault tests with `-race` run after the other clusters, two at a time on 32 cores | Accepted. The tests, rules, limits, rates and seeds are the same, a failure still sets the exit status, and the minimum is still 8 cores. They lose only the incidental CPU starvation by other tests, which no test specified |
