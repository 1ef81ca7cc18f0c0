# Leads in the controllers and their recovery

A model checked each suspicion from the journal, the manual and earlier readings of the code. "Ran" means real processes or the named test; "read" means only the code.

## Losses and wrong answers

| Case | State | Evidence |
|---|---|---|
| A creation is acknowledged although no member has its name, or has synced it | [Already fixed](creation-without-members.md); the sync is [fixed now](name-confirmed-before-sync.md) | Ran |
| A removal or revocation is lost in a crash with a restore | [Fixed now](changes-acknowledged-before-witnesses.md) | Ran |
| A serial leap within a lost branch confirms groups early | Already fixed | Ran `TestRecordFromAfterASerialLeapOfTheLostBranchIsUnconfirmed` |
| A refused repetition hides an applied attempt; one timeout covers a whole reply | [Already fixed](controller-call-attempts.md) | Ran its tests |
| A second rejoin deletes the only earlier copy of etcd's directory | [Already fixed](controllers-lose-quorum.md) | Ran `TestSecondRejoinKeepsTheDirectoryFromBeforeTheFirst` |
| A force confirms outdated members, or lets a group with unknown allocations be deleted | [Already fixed](forced-recovery-confirms-groups.md); the force on a verified state is [fixed now](force-skips-verification.md) | Ran |
| The list of conflicting nodes depends on the order of submissions; a discarded conflict returns; new allocations go to a conflicting group | Already fixed | Ran `TestDiscardedConflictDoesNotReturn`; read `mergeGroups` and `isPlanned` |
| A conflict is stored by name, freezes its group, and returns if a merge precedes its discarding | No new conflict arises. One that an earlier release stored keeps data, and `discard-group` ends it. It [now replaces removed members](open-conflict-freezes-its-group.md) | Ran `TestKnownBugStoredConflictFreezesItsGroup`; read for the rest |
| Six stale or empty nodes verify an old state | [Already fixed](old-state-trusted-early.md) for names and IDs; fixed now for [epochs](incomplete-state-raises-epochs.md) and [votes](empty-disk-votes-in-lost-group.md) | Ran |
| A state that is under 3 s old denies a recent name, and its test reads only afterwards | Already fixed: the test looks the name up from the nodes' start | Ran `TestAllocationIDIsNotReusedAfterControllersReturnWithOldDisks` |
| A recovery ends before any node of a later group has started, and the status is healthy | Already fixed if a heard node knows the number of nodes; [fixed now](joins-without-witnesses.md) otherwise, unless the heard nodes had been removed | Ran |
| After a force, allocations of down nodes are "not found" | No fix possible: the force asks for creations without those nodes, and a creation denies that the name exists | Ran `TestKnownBugForceDeniesAnAllocationOfDownNodes` |
| Two recoveries without a common node issue the same IDs | [Fixed now](forced-recoveries-share-ids.md), up to chance. Two confirmations of a group share a member, and so no epoch | Ran; read for epochs |
| Two controllers return with disks from before a restore | Open for keys only, and no fix was tried, because nodes would have to store secrets in a new format. A recovery returned the later allocation and revocation, but not the later key. Two old disks are a majority that can start alone, and nodes have no secrets to return | Ran once; `TestKnownBugOldStateLosesLaterKeys` |
| One node can forge a witness, and so revoke keys or remove nodes | No fix possible while one heard node must suffice to keep a revocation, short of signed records in a new format. A node can already change all data | Ran `TestKnownBugModifiedNodeRevokesAKey` |
| A recovery loses later keys and a pause of repair, withdraws a reduced key's grants, and can keep the last admin key valid | Open, and not tried. Nodes hold no secrets, and a grant that was restored from one unsigned record would let a node give access. A lost pause only resumes repair. The status reports the keys | Ran `TestKnownBugOldStateLosesLaterKeys`; read for the rest |
| A revoked admin key forces a recovery | [Fixed now](revoked-admin-key-in-recovery.md), unless it stays in the secrets file, for which no fix is possible | Ran `TestKnownBugRevokedKeyInTheSecretsFileForcesARecovery` |
| An old disk from the last 4 s before the controllers were lost is not recognized | Open, as one source of the [two undetected old disks](two-old-disks.md). That entry has three failed changes of the recovery rule. A shorter window was not tried, and closing it would make every write wait for the controllers | Ran `TestKnownBugOldDiskThatNoPeerWitnessedVotes` |
| An incomplete state gives up unmounted disks | [Fixed now](failed-mounts-on-old-state.md). After a force, [fixed now](force-admits-later-empty-disks.md) for nodes that start later. No fix is possible for those that wait at the force, because replaced disks look the same | Ran; `TestKnownBugForceInvalidatesAnUnmountedDisk` |
| Six removed nodes verify images from before their removal | [No fix possible](joins-without-witnesses.md): those controllers and nodes have the same inputs as a cluster that was merely restarted | Ran `recovery_removed_nodes_verify_old_images` |
| The status is `unavailable` beside a probe of over 2 s, or an isolated member that lags | [No fix possible](probe-timeout-on-long-paths.md) for the first, apart from another timeout. The [second](status-trusts-indirect-probes.md) was not tried: reports would have to show what a writer can relay | Their `TestKnownBug` tests |
| A skipped fence is never applied | [Fixed now](deferred-fences.md) | Ran |
| A new leader waits for one witness too few | [Fixed now](changes-acknowledged-before-witnesses.md) | Ran |
| Clocks order two allocations with one name | [Fixed now](names-ordered-by-clock.md) | Ran |
| `discard-group` accepts a healthy group | [Fixed now](discard-of-healthy-group.md) | Ran |

## Availability and space

| Case | State | Evidence |
|---|---|---|
| A leftover `--sole-survivor` blocks a start while a peer is down | Already fixed | Ran `TestLeftoverOptionsDoNotBlockAStart` |
| Withdrawn grants exceed one transaction | [Already fixed](recovery-never-ends.md): they share the bound on revocations | Read; ran the test for revoked keys |
| `discard-group` had never been run | Already tested | Ran `TestNodesKeepUnknownGroupsUntilAnAdminDecides` |
| Bodies have no timeout; connections have no limit | The first is [already fixed](user-requests-exhaust-controller.md). The second is [fixed now](idle-connections-stop-controller.md) | Ran `control_idle_connections_exhaust_controller` |
| With the controllers down, an uncached lookup takes up to 10 s | Open, as part of `TestKnownBugNewClientsNeedControllersAndSixNodes`: 5 s in the queue and 5 s of attempts. It fails as unavailable | Read |
| After a restart of the controllers, 7 down nodes block creations | [Fixed now](restart-blocks-large-cluster.md) from 28 nodes. In a smaller cluster, or in a recovery, 7 nodes can be the only holders of a group | Ran its tests |
| New clients wait for 6 nodes after a start of the controllers | No fix possible: fewer cannot show that the state is current, nor serve a read | Ran `TestKnownBugNewClientsNeedControllersAndSixNodes` |
| Without a quorum of controllers, no process or client starts | Open: a node's disk needs a verdict, and a client a map. Stored maps and verdicts by peers would be new features | Ran the same test, for clients |
| A node whose certificate a backup lacks exits in the recovery | [Fixed now](later-backup-stops-node.md) | Ran |
| An emptied node that joined empty controllers exits with "was removed from the cluster", because its withdrawn ID is a removed node's | [Fixed now](withdrawn-node-never-rejoins.md) | Ran |
| An empty node that joins empty controllers first exits, and its directory must be emptied again | [Fixed now](withdrawn-node-never-rejoins.md) | Ran |
| Two controllers with old disks wait beside a current one; older controllers refuse the witnesses of a higher cluster version | Open, after [an attempt for the first](open-two-old-controllers-wait.md): both wait for the operator, and destroy nothing. The first is reproduced: the current controller alone is no majority, and so admits nobody. An automatic start as the sole survivor was considered: the controller that calls two others old may itself be from a history that they have replaced, and its takeover would start a recovery that waits for all but 5 nodes | Ran `control_two_old_controllers_wait_beside_current_one`, whose control passes; read for the second |
| After a move of all peer addresses, a snapshot brings the old ones back | Not reproduced: all three rejoined after a move, both followers fell 400 writes behind and caught up, and they then wrote without the leader | Ran once, in one process |
| A controller's image is too recent for the positions, and Raft panics | [Already fixed](diverged-controller.md) for diverged logs; otherwise it exits, and then rejoins | Ran `TestControllerWithTruncatedLogExitsAndThenRejoins` and `TestControllerRejoinsAfterTwoUnfinishedStarts` |
| A lost allocation's space stays if members restart before its neighbors are deleted | Open while its group has another allocation, because no quorum commits its final batch. An erasure on the tombstone alone was not tried: one member can submit a tombstone. A restart of the 5 joining members between the deletions was tried on real processes, and not reproduced: the space was freed, once with 60 older allocations and once with 60 newer ones. The manual keeps its advice | Ran `space_lost_allocation_outlasts_its_deletion` |
| Just after a lost allocation's forced deletion, a client gets "unavailable" | Open. The members now get the tombstone, but leave a lost group with its last allocation. A client without controllers also cannot know whether the name was created again, so "not found" could be wrong, and "unavailable" never is. It ends with the client's next map | Ran `recovery_deleted_lost_allocation_is_unavailable` |
| A member that has stopped for a handover stays stopped without the controllers; placement on unreachable nodes | Open; [fixed where that risks no data](placement-on-unreachable-nodes.md) | `TestKnownBugStoppedMemberNeedsTheControllersToResume`; ran `TestKnownBugSpreadOutranksAWriteQuorum` |
| Certificates never expire; a process without controllers honours a revoked key | The first breaks no promise, because a removal revokes a certificate. The second is the price of serving through an outage | Ran `TestKnownBugKeysAreOutdatedOrAbsentWithoutControllers` |
| A second outage of the controllers refuses keys that a process has yet to reload | Open for [the seconds of the reload](key-cache-misses.md). The process has missed changes, so any of its keys may be revoked | Ran the same test |
| A new node waits while most others are down | Open. Admitting it, as the format 2 release did, [lets old images deny an allocation](joins-without-witnesses.md) | Ran `TestKnownBugNewNodeWaitsWhileMostNodesAreDown` |
| A handover counts full members among its 8 voters | Open. Beside 3 full members, a drain refused none of 1,376 saves. By reading, saves fail if the successor stalls, for up to 20 s. A wait for space was rejected, because a group moves one slot at a time, and so it would block the moves of the full members | Ran once; `TestKnownBugHandoverCountsFullMembers` |

## Do the tests fail without their fixes?

Each fix was disabled with `go test -overlay`, one at a time, for the tests in `internal/controlplane` of the recovery, the rejoin, the limits, the caches and the registry that were added since the format 2 release.
All failed or hung, with two exceptions:

- `TestImageFromBeforeTheFirstGroupNeitherEndsARecoveryNorVotes` covers only the first half of its fix, because the verification refuses the node first. `TestDiskOfANodeWithoutAGroupIsNotJudgedInARecovery` now covers the second.
- The new `TestRecoveryEndsAfterStaleNodesHaveRegisteredOnTheOldState` passed, because its stale nodes had seen a later map. It now restores their disks, and hangs without the fix.

So were the fixes of 37 tests there of the status, drains, removals and placement, and of the two tests of rejoins above. Three tests passed once the call of their helper was removed. They now use its caller, and fail:

- `TestOnlyFragmentsOfLostEarlierVersionsLeaveTheClusterHealthy`
- `TestOnlyANearlyFullNodeGetsANotice`
- The test of canceled rounds, which is now part of `TestCanceledSurveyIsAnError`

The two new tests of removals in `test/` also failed without their fixes.

The tests of these later fixes were also seen to fail without them: [the removal](removal-refused-during-rollbacks.md), [the force](force-admits-later-empty-disks.md) (its first two tests),
[idle connections](idle-connections-stop-controller.md) (the end-to-end test), [the withdrawn ID](withdrawn-node-never-rejoins.md), [the empty node](empty-node-ends-wait-of-empty-controllers.md) and [the hidden refusal](node-of-empty-controllers-waits-after-restore.md).
