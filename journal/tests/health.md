# An independent test of the status

Status: current

A model that wrote none of the fixes after release 0.1.0 tried for one hour, from 09:07 to 10:07 on 2027-01-08, to make the status wrong in either direction,
or a background operation hang without a finding. It fixed what it found, so those fixes have had no independent test.

## Method

Each cluster ran in its own network and mount namespace, with one user for each process. Routing rules by user and port made partitions; they refuse new connections
at once and drop the packets of open ones. Loop devices with ext4 gave full, frozen and failed filesystems. Each check compared `ostraka status` with saves and opens through the CLI
and each gateway, and some also with the metrics and the dashboard's API.

## What was wrong

| Time | Fault | The status | Now | Test |
|---|---|---|---|---|
| 09:10 | A new node advertises a dead address | `healthy`; then rebalancing gave it 10 of 12 groups, and a drain finished onto it | Gateways probe every node. A handover begins only once a member and a gateway reach the successor. | `TestNodeWithADeadAddressIsNamedAndGetsNoSlot` |
| 09:10 | A gateway or an empty node of 0.1.0 joins | `healthy` while every S3 request got 503 | Refused by the version check, which was being written at the time; retested at 09:35 | |
| 09:11 | An idle gateway cannot reach 4 nodes | `healthy` until a save had failed | The same probes; it took 61 s | `TestNodeIsProbedWhenItIsNewHasFailedOrIsDue`; none with a partition |
| 09:11 | The data directory, or only its `.log` files, is deleted under a running node | `healthy`, 4 further losses, and a clean scrub | `store_files_missing` | `TestStatusNamesANodeWhoseFilesWereDeleted` |
| 09:11 | The leading controller is paused | For about 3 s `unavailable`, with all nodes down and the advice to remove them | A new leader waits up to 4 s for those that were up | `TestNewLeaderDoesNotReportRunningNodesAsDown` |
| 09:12 | Nodes are cut off from the controllers only | "is down", with the advice to remove them, while they served | Peers probe nodes that are down too, and the finding says what they saw | `TestNodeThatOnlyTheControllersMissIsNotCalledLost` |
| 09:10 | A backup is restored after a grant was removed | The grant was back, and no finding named the key | The key's grants are withdrawn and named | `TestRestoredBackupRevivesNoRemovedGrant` |
| 09:22 | The fifth node with an empty disk waits | "is down", with the advice to remove it, although mounting its disk saves the data | The finding has the cause of the refusal | `TestForcedRemovalOfTheFifthEmptyNodeLeavesAUsableCluster` |
| 09:22 | A gateway stops together with the controllers | `healthy` for up to 8 s after their start | It is down until it has called the leader | `TestGatewayThatStoppedWithTheControllersIsNeverReportedUp` |
| 09:22 | Three full nodes | No write slack, but `OstrakaNoWriteSlack` used the heartbeats | The rule uses the status's figure | Only the metric's name |
| 09:23 | A running controller's directory is deleted | No finding | `store_files_missing` | `TestStatusNamesAControllerWhoseDatabaseWasDeleted` |
| 09:29 | A controller's filesystem is frozen | `healthy`. As a former leader it kept a gateway's heartbeats for good, so the gateway counted as down and could follow no change. | A controller that completes no linearizable read for 3 s refuses requests | `TestMemberWhoseDiskHangsRefusesRequests` |
| 09:29 | An idle node's filesystem is frozen or fails | `healthy` until the next write, because a report had nothing to sync | An idle node writes a byte about every 10 s | `TestOnlyAnIdleDiskIsProbed`, `TestProbeFailsOnlyForAFailedDevice` |
| 09:39 | Five members of a group are removed | "add nodes", which never helps | It says that allocations are lost | `TestGroupThatCannotRecoverGetsNoAdviceToAddNodes` |
| 09:41 | Five nodes cannot open their segments | The scrub exited with 0, and 60 s later `healthy`, while a file was unreadable | A failed open is repeated for each report, and the scrub exits with 1 | `TestFailedOpenIsReportedUntilItSucceeds` |

The three cluster tests of the first commit were seen to fail without it. The other faults were seen only on the clusters above.

### Choices

- **Grants.** Nodes could witness each key's grants, and the recovery would be exact. That is megabytes on each node, rewritten with each change. They witness a count of reductions instead,
  and a key whose count is behind loses all grants. Only naming the key would leave the access open.
- **The new leader's wait.** The first version blocked for 4 s. With the round that follows, that exceeded the caller's 5 s, and two recovery tests failed. The first second now answers "unavailable", which the caller repeats.
  That answer at first sent the caller on to the paused controller, and 4 of 8 commands failed; with the leader's address in it, 0 of 16 did. No test covers that.
  If a node is lost together with the leader, the first status takes 6 to 7 s.
- **A gateway's probes** at first changed nothing: with an idle connection from before the partition, the failure was in one report only. A failed node is now probed until it answers.
- **The list of segments** took 45, 55 and 61 ms for 27,000 files, a full node, on a loaded machine. A result is therefore reused for 100 times as long as it took.
- **The disk probe** does not run in the report, where a second sync would make busy nodes late.

## What held

| Time | Tried |
|---|---|
| 09:10 | The procedures of docs/operations.md, as written: status, pause, scrub, adding, draining, removing and replacing nodes, an empty disk, a mass outage, a gateway's removal, and for the controllers an empty disk, new peer addresses, all down, the sole survivor, a restore with and without a backup, and a new join token. The docs lacked the step that disables a removed process's service. |
| 09:10, 09:35, 09:44 | The upgrade from 0.1.0, also in a drain and with one node left down. The flags, metrics, units and docs were compared with the release: only the units' restart policy lacked its upgrade step. |
| 09:10 to 09:13 | Partitions between halves of the nodes, from one node, between two controllers and to the forwarding ports; a duplicate address, node name and gateway name; a paused gateway; a filesystem filled by another program |
| 09:11 to 09:14 | A lost file was named only once its holders were empty, and `nodes remove` refused before. Rewriting, restoring and deleting it worked. Drains named a pause of repair and a full spare. `collection_stalled` appeared without a quorum, and ended. |
| 09:22 | Old images, swapped directories, a damaged fragment and a damaged index, a controller's full disk, the fifth empty node, and six nodes with deleted segments, restarted in turn |
| 09:29 | 129 of 129 statuses were healthy under 300 operations/s with a retention of 1 s. |
| 09:39 to 09:43 | The next steps of `revived_admin_key`, `unconfirmed_group`, `no_space`, `compaction_failed`, `foreign_store` and `domain_overloaded`; a new API address |
| 09:44 | Six deletions under writes while a member was killed, and then seven emptied disks: no tentative batch remained. |
| 09:49 to 09:59 | The next steps of `unknown_group`, `certificate_invalid` and `node_slow`; a paused and a killed uploader |
| 09:21 to 10:07 | Random schedules on 12 nodes under writes, with a retention of 3 s: 864 steps of kills, pauses, wipes, partitions, drains, removals, deletions and losses of controllers. In 592 comparisons no save or open failed while `healthy`, and no file was named as lost. 172 rounds converged, the slowest in 19 s. Once, a group was moving for 3 s after a replacement without a finding. Three of the 11 runs ended early through mistakes in the script. |

The metrics and the dashboard's API agreed with the CLI in each comparison, apart from their documented age.

## What remains

- A node or gateway that cannot reach the leader counts as down. With four such members the status is `unavailable`, although saves work. A leader that no node reaches does not step down.
- A new allocation or a replacement can still get an unreachable node. The status then says so. Without a gateway, nobody probes a node that has no slot.
- One failed link between two idle nodes appears only when a survey picks that pair: 11 of 73 statuses were healthy. For a node that can dial nobody, the findings name some of its targets as their subjects.
- A node on a frozen or completely full filesystem is `node_down`, not `node_full`, and saves time out instead of getting 507. It is not replaced while its heartbeats arrive.
- With very uneven domains (5, 4 and four of 1 node), `domain_overloaded` stayed `degraded`, because the planner limits the load that it moves.
- A lost earlier version keeps the status `degraded` and `OstrakaDataAtRisk` firing until it expires. Truncated segments, like any damage, need a read or the scrub.
- A tentative batch of a deleted allocation with fewer than 6 voters was not reproduced, and is not fixed.
- One run of `TestPromisesHoldUnderFaults` at 09:54 reported a lost write: a client saw version 531 after an inspection at 529. The next inspection had the running members at 531,
  so the checker appears to compare a later read with an earlier inspection. It was not run again here.
- Not tried: systemd itself, Prometheus itself, the dashboard by hand in a browser, `provisional_allocation` and a full controller database. `--min-retention` ran once, but compaction freed the space first.
  The machine had no netem for slow links, and refused to lower a running process's descriptor limit.

## The faults of release 0.1.0 and their tests

A name in lower case is a subtest's function. Those marked "new" were missing.

| Item | Fault | Tests |
|---|---|---|
| A1 | An upload ends with 5 fragments | `TestStalledUploadSurvivesTheRemovalOfItsFirstHolders`, `TestUploadWithFiveReachableFragmentsIsRefusedAndProtectsItsHolders` |
| A2 | Copies and completions of 5 or 6 fragments | `TestCopiesAndCompletionsNeedAWriteQuorumOfHolders` |
| A3 | Drains fail an upload | `TestStalledUploadSurvivesTheDrainOfFiveMembers` |
| A4 | Four losses during a handover | `TestAllocationSurvivesFourLostDisksWhenASlotChangesHands` |
| B1 | Read errors destroy data | `TestReadErrorsOnAllMembersLoseNothing`, `TestFileWithSevenFragmentsSurvivesReadErrorsOnTwoMembers`, `TestStoreOpensWholeAfterLongReadErrorOfTheIndex` |
| B2 | Another node's directory | `TestNodeRefusesAnotherNodesStore`, `TestStoresThatAnEarlierReleaseSetAsideAreTakenBack` |
| B3 | An unknown group is erased | `TestNodesKeepUnknownGroupsUntilAnAdminDecides` |
| C1 | Controllers with old disks | `TestNodesKeepDataAfterControllersReturnWithOldDisks`, `TestAllocationIDIsNotReusedAfterControllersReturnWithOldDisks` |
| C2 | A stale sole survivor | `TestStaleSoleSurvivorKeepsDataOfRestartedNodes` |
| C3 | No backup or recovery | `TestEveryAcknowledgedFileSurvivesTheLossOfAllControllers` |
| C4 | New peer addresses | `TestControllersWorkAtNewPeerAddresses`, `TestControllerWithoutQuorumSaysSo` |
| C5 | A full database | `TestDatabaseThatEarlierRevisionsFillRecoversByItself`, `TestFullDatabaseIsReportedUntilItsQuotaIsRaised` |
| D1 | An old disk votes | `TestOldDiskIsDetectedAfterWaitingForControllers` |
| D2 | A skewed clock | `TestWriterWithASkewedClockFreezesNoTime` |
| D3 | A listing's version is old | `TestCurrentVersionIncludesAWriteToAnotherPrefix`, `testListingVersion` |
| D4 | `cp -r` mixes versions | `checkRecursiveReadsSeeOneVersion` |
| D5 | Unverified snapshots | `TestSnapshotWithWrongContentIsRefused` |
| E1 | Overlapping multipart uploads | `testOverlappingUploads`, `TestFirstCompletionOfOverlappingUploadsWins` |
| E2 | Overlapping small saves | `TestOnlyTravelTimesHideAConflict`, `TestOverlappingWritesWithoutACondition` |
| E3 | Two working copies | `checkStaleCopyRevertsNothing`, `TestTwoWorkingCopiesLoseNoEdit` |
| E4 | Destructive commands; an edit of equal size | `checkGuardsOfDestructiveCommands`, `checkEditWithEqualSizeAndTime` |
| F1 | A new key reads old versions | `TestGrantReachesOnlyTheVersionsSinceItWasGiven` |
| F2 | A write key's rights; dead grants | `TestUserCannotIntroduceAnAdminChange`, `checkUserIsNoAdmin`, `TestKeyListOmitsGrantsOnDeletedAllocations` |
| F3 | Audit log; removed peers; one user | `TestAdministrativeActionsAreLogged`, `TestServerAdmitsOnlyCurrentPeersAndKeys`, `TestSystemdUnitsHaveOwnUsersAndAlwaysRestart` (new) |
| G1 | Wrongly healthy | `TestStatusIsUnavailableWhileFullDisksRefuseSaves`, `TestStatusNamesNodesWithDeadAddresses`, `TestStatusNamesControllersAndGatewaysThatAreDown`, `TestHealthFollowsWhatUsersExperience` |
| G2 | A lost file is not named | `TestLostFileIsNamedAfterItsHoldersAreRemoved` |
| G3 | Intact files are named | `TestReleasedFileIsNotNamedByAMemberThatLags`, `TestNodesThatLeftTheGroupProveNoLoss`; on real processes, `TestPromisesHoldDuringOperatorProcedures` fails for any named file |
| G4 | Silent stalls; an expired certificate | `TestStatusNamesStalledPruning`, `TestStatusNamesAnExpiredS3Certificate`, `TestExpiryWithoutAQuorumIsReportedUntilItEnds` (new), `TestFailedCompactionIsReportedUntilOneSucceeds` (new) |
| G5 | A lost host | `TestLostHostIsReplaced`, `TestEachFindingFiresAnAlert` |
| H1 | A drain after a deletion | `TestEveryDrainEndsAfterAnAllocationIsDeleted` |
| H2 | Nine members beside an idle node | `TestReplacedNodeTakesTheSlotOfALostMember` |
| H3 | Unthrottled repair | `TestWritesThatAMemberCoordinatesThrottleRepair` |
| I1 | Harmless headers | `testHeadersWithoutEffect`, `testPyarrow` |
| I2 | Presigned PUTs | `testPresignedChecksums`, `testJavaScript` |
| I3 | Malformed XML | `testKeysThatXMLCannotExpress` |
| I4 | Signatures, ranges, tokens, request IDs | `testSignatureVariants`, `testOptionalRequestParts` |
| I5 | A link; SIGHUP; the start limit | `checkDirectoryBecomesLink`, `TestServersKeepServingAfterHangupSignal`, `TestSystemdUnitsHaveOwnUsersAndAlwaysRestart` (new) |
| I6 | Retries in the docs | No test: docs/s3.md has both statements. |
