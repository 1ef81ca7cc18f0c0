# Leads in the controllers and their recovery

A model checked each suspicion from the journal, the manual and earlier readings of the code. "Ran" means real processes or the named test; "read" means only the code.

## Losses and wrong answers

| Case | State | Evidence |
|---|---|---|
| A creation is acknowledged although no member has its name, or has synced it | [Already fixed](bug-creation-without-members.md); the sync is [fixed now](bug-name-confirmed-before-sync.md) | Ran |
| A removal or revocation is lost in a crash with a restore | [Fixed now](bug-changes-acknowledged-before-witnesses.md) | Ran |
| A serial leap within a lost branch confirms groups early | Already fixed | Ran `TestRecordFromAfterASerialLeapOfTheLostBranchIsUnconfirmed` |
| A refused repetition hides an applied attempt; one timeout covers a whole reply | [Already fixed](bug-controller-call-attempts.md) | Ran its tests |
| A second rejoin deletes the only earlier copy of etcd's directory | [Already fixed](bug-controllers-lose-quorum.md) | Read; it has no test |
| A force confirms outdated members, or lets a group with unknown allocations be deleted | [Already fixed](bug-forced-recovery-confirms-groups.md); the force on a verified state is [fixed now](bug-force-skips-verification.md) | Ran |
| The list of conflicting nodes depends on the order of submissions; a discarded conflict returns; new allocations go to a conflicting group | Already fixed | Ran `TestDiscardedConflictDoesNotReturn`; read `mergeGroups` and `isPlanned` |
| A conflict is stored by name, freezes its group, and returns if a merge precedes its discarding | No new conflict arises. One that an earlier release stored keeps data, and `discard-group` ends it | Read |
| Six stale or empty nodes verify an old state | [Already fixed](bug-old-state-trusted-early.md) for names and IDs; fixed now for [epochs](bug-incomplete-state-raises-epochs.md) and [votes](bug-empty-disk-votes-in-lost-group.md) | Ran |
| A state that is under 3 s old denies a recent name, and its test reads only afterwards | Already fixed: the test looks the name up from the nodes' start | Ran `TestAllocationIDIsNotReusedAfterControllersReturnWithOldDisks` |
| A recovery ends before any node of a later group has started, and the status is healthy | Already fixed if a heard node knows the number of nodes; [fixed now](bug-joins-without-witnesses.md) otherwise, unless the heard nodes had been removed | Ran |
| After a force, allocations of down nodes are "not found" | No fix possible: the force asks for creations without those nodes, and a creation denies that the name exists | Ran `TestKnownBugForceDeniesAnAllocationOfDownNodes` |
| Two recoveries without a common node issue the same IDs | [Fixed now](bug-forced-recoveries-share-ids.md), up to chance. Two confirmations of a group share a member, and so no epoch | Ran; read for epochs |
| Two controllers return with disks from before a restore | No loss or wrong answer: a recovery returned the later allocation and revocation. The later key was gone, as after any old state | Ran once |
| One node can forge a witness, and so revoke keys or remove nodes | No fix possible while one heard node must suffice to keep a revocation, short of signed records in a new format. A node can already change all data | Read |
| A recovery loses later keys and a pause of repair, withdraws a reduced key's grants, and can keep the last admin key valid | By design, because nodes hold no secrets. The status reports the keys | Read |
| A revoked admin key forces a recovery | [Fixed now](bug-revoked-admin-key-in-recovery.md), unless it stays in the secrets file | Ran `TestKnownBugRevokedKeyInTheSecretsFileForcesARecovery` |
| An old disk from the last 4 s before the controllers were lost is not recognized | Open, as one source of the [two undetected old disks](bug-two-old-disks.md) | Read |

## Availability and space

| Case | State | Evidence |
|---|---|---|
| A leftover `--sole-survivor` blocks a start while a peer is down | Already fixed | Ran `TestLeftoverOptionsDoNotBlockAStart` |
| Withdrawn grants exceed one transaction | [Already fixed](bug-recovery-never-ends.md): they share the bound on revocations | Read; ran the test for revoked keys |
| `discard-group` had never been run | Already tested | Ran `TestNodesKeepUnknownGroupsUntilAnAdminDecides` |
| Bodies have no timeout; connections have no limit | The first is [already fixed](bug-user-requests-exhaust-controller.md). Only timeouts and the limit on open files bound connections | Read; no flood was tried |
| With the controllers down, an uncached lookup takes up to 10 s | Unchanged: 5 s in the queue and 5 s of attempts. It fails as unavailable | Read |
| After a restart of the controllers, 7 down nodes block creations | [Fixed now](bug-restart-blocks-large-cluster.md) from 28 nodes. In a smaller cluster, or in a recovery, 7 nodes can be the only holders of a group | Ran its tests |
| New clients wait for 6 nodes after a start of the controllers | No fix possible: fewer cannot show that the state is current, nor serve a read | Read |
| Without a quorum of controllers, no process or client starts | By design: a node's disk needs a verdict, and a client a map | Read |
| A node whose certificate a backup lacks exits in the recovery | [Fixed now](bug-later-backup-stops-node.md) | Ran |
| An empty node that joins empty controllers first exits, and its directory must be emptied again | Open. Its store has another node's ID, and looks like an exchanged disk, which must be refused | Ran `recovery_empty_node_joins_empty_controllers` |
| Two controllers with old disks wait beside a current one; older controllers refuse the witnesses of a higher cluster version | By design: both wait for the operator, and destroy nothing | Read |
| After a move of all peer addresses, a snapshot brings the old ones back | Not reproduced: all three rejoined after a move, both followers fell 400 writes behind and caught up, and they then wrote without the leader | Ran once, in one process |
| A controller's image is too recent for the positions, and Raft panics | [Already fixed](bug-diverged-controller.md) for diverged logs; otherwise it exits, and then rejoins. No test reaches the rejoin after two unfinished starts | Ran `TestControllerWithTruncatedLogExitsAndThenRejoins` |
| A lost allocation's space stays if members restart before its neighbors are deleted | Not reproduced with 5 removed members: a holder went from 11 to 3 MiB. A lost group with joining members was not tried, so the manual keeps its advice | Ran twice; measured once |
| Just after a lost allocation's forced deletion, a client gets "unavailable" | Unchanged. The error is definite, and ends with the client's next map | Read `TestDeletionWithoutQuorumFreesTheSpace` |
| A member that has stopped for a handover stays stopped without the controllers; placement on unreachable nodes | Belongs to the membership, and was not examined here | |
| Certificates never expire; a process without controllers honours a revoked key | By design | Read |

## Do the tests fail without their fixes?

Each fix was disabled with `go test -overlay`, one at a time, for the tests in `internal/controlplane` of the recovery, the rejoin, the limits, the caches and the registry that were added since the format 2 release.
All failed or hung, with two exceptions:

- `TestImageFromBeforeTheFirstGroupNeitherEndsARecoveryNorVotes` covers only the first half of its fix, because the verification refuses the node first. `TestDiskOfANodeWithoutAGroupIsNotJudgedInARecovery` now covers the second.
- The new `TestRecoveryEndsAfterStaleNodesHaveRegisteredOnTheOldState` passed, because its stale nodes had seen a later map. It now restores their disks, and hangs without the fix.

The tests of the status, of drains and of rebalancing were not checked.
