# A second reading of the changed tests and of the open bugs

Status: record

A model that wrote none of the code did both reviews, by reading. It ran no test and no mutant, and built none of the fixes that it proposes.

## Tests that changed

This covers each modified or deleted test, checker, model, simulator and mutant file from 7dc725c1 to dc7bd7cd. [An earlier review](test-review.md) has the changes before those.
Files that the table omits only gained cases, followed a signature or a text, or turned an expected failure into an ordinary test.

| Test | Change | Does a documented rule justify it? | Is a replacement as strict? |
|---|---|---|---|
| `TestTentativeBatchOfAnotherLineageIsKept` | **Weaker.** Its batch now has a certificate. The former case, on the fast path, passed before and is now an expected failure | The [rule changed](bugs/power-cut-blocked-release.md), but its argument is unsound: see the next table | **No** |
| The simulator's `checkReadResult` | **Weaker.** It accepts an answer without the fields of wire version 4 from every client | Only for a client with `isOldClient` | **No.** It should encode the expected answer in the reader's wire version |
| `TestWatchReportsEachCommittedChangeOnceDuringFaults` | **Weaker.** It resumes with a position instead of a version | The manual prefers a position, but `--since VERSION` is still supported | **Only for the Go client.** No ordinary test gives the CLI a version above 0 |
| `TestRepetitionOutlastsTheLogsOfTheMembers` | **One case is gone.** The first attempt now goes to another gateway than the repetition. It gained a later save, after a wait of 2 s | Gateways now [ask each other](gateways-ask-each-other.md), but one gateway can still get both attempts | **In part.** `testRepetitionBeginsWithARefusedAttempt` has both cases, without a restart of the members |
| `TestLargeBackupIsRestoredWhole` | **Looser limits.** One minute became that plus twice the time of the creations, and a lookup no longer has 200 ms | No rule changed, but none bounds a restore either, and [the cause was measured](flaky-tests.md#a-restore-with-a-fixed-timeout). Accepted | The assertions are the same. A slower creation now also hides a slower restore |
| `TestDatabaseThatEarlierRevisionsFillRecoversByItself` | Workload: 16 writers instead of one | No rule changed. One writer never reached the quota on a slow machine. Accepted | Yes: the same quota and assertion, under more load |
| The case `stripe` of `TestTimeoutCountsFromProgressOfQuorum` | Looser: progress of any reply prolongs the wait | [Yes](bugs/stripe-timed-out-on-slow-link.md) | Yes. `TestStripeWaitsWhileAnyOfItsRepliesUsesTheLink` keeps the 5 s, and checks the error |
| `testReusedInvocationIDBeginsANewCall`, `testOvertakenAttemptOfCppIsNotApplied` | 500 replaces a recorded result and a 409 | Yes: [repeated requests](../docs/s3.md#repeated-requests) | Yes. `TestS3/ambiguous-result` requires exact statuses, and that the later save stays |
| `testEditOfOneUser` | The second user's write succeeds, and the first user's close conflicts | [Yes](bugs/mount-second-user-is-refused.md) | Yes: it compares both contents exactly |
| The injector's `wipe-four` and final reads | Workload: prunes are suspended before the kills, and the kills are not repeated | [Yes](bugs/prune-blocks-listings.md): six members cannot decide an interrupted prune | Stricter. No batch is excused, and a prune falls due after the final kills |
| The checker's limit for an abort | Its separate limit applies to fewer outcomes | [Yes](bugs/fault-test-times-two-calls.md) | Stricter |
| The simulator's schedules | Odd seeds now have an upgrade, and half of those have earlier clients. No seed or random draw changed | Yes: [format 4](format-4.md) | Yes, apart from `checkReadResult` |
| The harness of the history's tests | Its batches have format 4 | Yes | For format 3, `TestBatchesOfFormat3KeepTheirDigests` fixes 1,600 recorded batches |
| The controllers' model | It raises the absence limit at its start, and a revocation needs members of each group. The excuse for a hidden group is gone | [Yes](bugs/revocation-needed-all-but-three-nodes.md) | Yes. `TestLargeClusterHidesNoAcknowledgedRevocation` has four mutants of that rule |
| `TestUncheckedReplicaDeletesNoSpreadContent` | Its collector has cluster version 3 | Yes: format 4 | Yes. It keeps its mutant, and `TestKeyThatVanishesAfterItsCheckDeletesNoSpreadContent` covers version 4 |
| `TestOwnerQueuesSealedRangesAndReleasedBlobs` | One release has both deletions | [Yes](bugs/spread-many-writers-stop-release.md) | Yes: the same changes, order and final state |
| The mutants of renamed files, provisional keys and interrupted submissions | They follow the rewritten code. `horizon-passes-renamed-lost-file` went with its rule | Yes | Each rule that remains has a mutant |

Afterwards, `checkReadResult` was limited to earlier clients, and the watch and repetition tests got their cases back.

### From dc7bd7cd to a80a3508

Another model that wrote none of the code read these, and ran none. The omitted files only gained cases or followed a signature.

| Test | Change | Does a documented rule justify it? | Is a replacement as strict? |
|---|---|---|---|
| `testHiddenProcessSavesAfterReload` | **Weaker.** The first save after a reload had to succeed, and now must conflict. `sed -i` gets five attempts instead of one | [The fix](bugs/mount-other-pid-namespace-shares-base.md) trades a lost save for a false conflict, which breaks a promise | **No** for false conflicts: that rule and a reused lock owner explain three attempts. Stricter for lost saves |
| The script `stress_concurrent_saves_exceed_mount_memory` | **Deleted**, with the only measurement of a mount's memory | [The bug is fixed](bugs/stress-concurrent-saves-exceed-mount-memory.md) | **In part.** Two tests cover the queue of uploads, and none the memory. `TestConcurrentSavesNeedBoundedMemory` has done so since |
| `TestRolledBackTentativeBatchIsReleased` | After a restart of all others, the release needs `AcceptsUnprovenRollback` | [Yes](bugs/power-cut-blocked-release.md): the node keeps the replica for a day | Yes. It also requires the refusal before, and `TestUnprovenRollbackIsANoticeForADay` has the timer |
| `TestKnownBugUncertifiedBatchOfAnotherLineageIsReleased` | It sets that flag | Yes | Stricter: `TestUncertifiedBatchOfAnotherLineageIsKept` requires the former case to refuse |
| The mutant `interrupted-save-is-kept` | It follows the rewritten condition | Yes | Yes: it still treats each tail as certified |
| `testHiddenViewerAdvancesNoEditor` | Its last save excludes forks of the test process | It removes an interference between tests | Yes |
| `TestExpiredUploadIsRepeated` | It waits for an abort of a blob, instead of any operation of the collector | Yes | Stricter. Its new case `Spread` also passes if the blobs stay in the own group, which the deleted script did not check either |
| The scripts `mount_delete_fails_on_full_nodes`, `mount_sparse_save_fills_holes` and `stress_random_writes_make_close_download_file_many_times` | Deleted expected failures | They are fixed | Yes. The first has a test with real processes, and the others unit tests; the bound on downloads fell from six times the file to once |
| `checkReadResult`, and the watch and repetition tests | They got the cases of the previous table back | Yes | Stricter |

## Arguments for the open losses and wrong answers

The rows are those of the README's first two tables of [known issues](../README.md#known-issues), and then those of the [fault model](../docs/guarantees.md#fault-model).
*Sound* means that a real attempt failed, or that no complete fix is possible. *Unsound* means that a fix is left to try, even if it costs availability or compatibility.

| Case | Argument | Verdict |
|---|---|---|
| A proxy's copy of a C++ SDK write within 2 s | [Two forked jobs send the same bytes](bugs/proxy-repeated-cpp-attempt.md) | **Unsound.** The requests are equal, but 500 is true for both, and the gateway already gives it in the neighboring cases. Fix: `newIDReplacer` replaces no ID whose identical request was answered, so `verifyRecordedResult` decides. A forked job then fails if it repeats a write within a second, after a change of that key. Refusing only after another access key's change would spare most of those |
| Merged working copies | [The files equal an edited whole copy](bugs/leads-clients.md#left-open) | **Unsound.** That holds only for the present record, and the entry names an untried fix: a file in `.ostraka` that each download renames. With two such names, `put -r` reports a conflict. The cost is a false conflict after a one-way `rsync` |
| `flock` on a directory | None in the journal | Sound, by this argument: Linux's `fuse_dir_operations` has neither `flock` nor `lock`, so the mount gets no request that it could refuse. It sees only the open, which each listing sends too |
| ffmpeg behind a buffering proxy | [Reordered frames equal frames sent in that order](bugs/open-s3-ffmpeg-last-frame-is-lost-behind-nginx.md) | Sound |
| rclone deletes a later save | [Each true answer loses it](bugs/open-s3-rclone-deletes-later-save.md) | Sound. A gateway could narrow it by delaying other saves of the key until rclone's HEAD, but only up to a timeout, since that HEAD may never come |
| The time of a directory of over 500 names | [Listings cost too much](bugs/mount-large-directory-time.md) | **Unsound.** It rejects two designs by cost, and tried neither. Fix: the mount reads the allocation's log, as `watch` does, and advances the time of each listed directory in which another machine changed a direct child. That costs work for each change, and none for each name |
| A mount may not trace its caller | [Only `/proc` names the call](bugs/open-mount-untraced-call-is-misjudged.md) | **Unsound for the systemd unit,** which is the project's own. Fix: `AmbientCapabilities=CAP_SYS_PTRACE CAP_DAC_READ_SEARCH`, at the price of nearly root's access. Sound for a mount that cannot have those, or is in another PID namespace |
| `watch --since VERSION` after a recreation | [The new allocation's consumer sends the same request](bugs/open-snapshot-watch-resumes-in-another-allocation.md) | **Unsound.** It shows a cost in compatibility. Fix: record at a creation that the name was used before, refuse a bare version above 0 there, and let listings report a position, so that the consumer can resume |
| A modified client with a write key | [Members sign nothing](bugs/leads-engine.md) | **Unsound as "no server can prevent",** although the requirements name no such fault. Fix: members sign their acceptances, and a `Commit` carries seven, which an isolated member can verify. The entry also names an unbuilt limit on ballots for each epoch. For a file without content, [an attempt failed](bugs/leads-node.md) |
| A modified client without access to the history | [The format lacks the version](bugs/leads-node.md), and [an attempt failed](bugs/tail-before-grant.md) | **Unsound for the blob,** where nothing was tried. Fix: a tagged field of the blob's record has the version at which its last current file ended, and a fetch compares that with the grant. Sound for the undecided batch |
| A modified node | [Records are unsigned](bugs/leads-controllers.md) | **Unsound as "no server can prevent".** Fix: the controllers sign the records that nodes keep for a recovery. It gains little while a node can change all data |
| Three old disks among seven holders | [Six members equal those after four losses](bugs/three-old-disks.md#why-no-rule-covers-three-among-seven) | Sound. P2 requires an answer from those six |
| A false conflict beside two old disks | [Five certificates are also an unacknowledged write](bugs/three-old-disks.md) | **Unsound.** The entry concedes that the members' runs tell the cases apart, and in the test the batch is still tentative, so its witnesses are known. Fix: if members that restarted since the batch could complete its quorum, the base is uncertain, and the write gets "unavailable" instead of a conflict. No data is at risk |
| A left node erases an uncertified batch | [It equals a power cut, and three nodes rebuild nothing](bugs/power-cut-blocked-release.md) | **Unsound.** A batch on the fast path is wide, and [any three holders rebuild that](../docs/protocol.md). Equal disks also permit keeping both. Fix: release the slot, but keep the tail's records and fragments for the retention, with a notice that needs no admin. The fault exceeds P2. The node now keeps that replica for a day |
| Superseded members are a quorum | [They equal a group without controllers and three members](bugs/superseded-processes.md) | Sound. P6 requires that write, which excludes leases |
| Six removed nodes verify old images | [They equal a cluster after a power cut](bugs/joins-without-witnesses.md) | Sound |
| Bulk confirmation beside unread damage | [Reading more starved other saves](bugs/damaged-holder.md) | Sound, after a real attempt. The damaged fragment is the one loss that P2 covers before repair |
| `healthy` beside unread damage | [Only a read finds it](bugs/leads-gateway.md) | Sound |
| An undecided write with four members lost | [Either answer can be wrong](bugs/leads-engine.md) | Sound. It is a refusal |
| An unreadable fragment beside three joining members | [The attempt rolled back an acknowledged write](bugs/leads-engine.md#attempts-that-failed) | Sound. It is a refusal |
| A new node waits | [Admitting it lets old images deny an allocation](bugs/joins-without-witnesses.md) | Sound. It is a refusal |
| A delayed write, or a gateway lost after a first attempt | [It equals a write that was sent later](bugs/late-base-versions.md) | Sound for the delay. **Unsound for the lost gateway:** the repetition has `attempt=2`, so it differs from a later write. Fix: if a gateway is down or has just restarted, and none can date the call, answer 500 if another access key has recently changed the path. [The rejected option](gateways-ask-each-other.md#the-decision) had neither condition |
| A repetition without an invocation ID | [It equals a second save of the same bytes](bugs/sdk-repetition.md) | Sound. It has a new signature, and can come at any later time |
| A restored subdirectory | [A job makes the same system calls](bugs/restored-subdirectory.md#open) | Sound, after a real attempt |
| `get` replaces a file with an invisible writer | [A trash would leave `.ostraka` everywhere](independent-test-working-copies.md#open-files-without-a-trash) | **Unsound.** Detection is impossible for another machine, but the loss is not inevitable. Fix: only where the CLI cannot prove that the file has no writer, it renames the file into a trash on that filesystem, as in a working copy |
| A ranged download mixes versions | [Three attempts failed](bugs/ranged-download-mixes-versions.md) | Sound. No request names its download |
| rclone and restic repeat after a 409 | [Three attempts failed](bugs/rclone-repeats-conflict.md) | Sound |
| `truncate(2)` through s3fs 1.97 | [It sends no write](bugs/s3fs-truncation.md) | Sound |
| s3fs 1.90 cannot write | [Right and wrong saves are identical](bugs/s3fs-truncation.md) | Sound. It is a refusal |
| rclone drops the permissions of directories | [It never requests them](bugs/rclone-directory-permissions.md) | Sound |
| `rclone --checksum` without an MD5 | [A new ETag would fail conditions](bugs/cli-files-without-md5.md) | **Unsound.** The ETag can stay: rclone also takes an MD5 from `x-amz-meta-md5chksum`, which a gateway could compute and keep for a stored file. For new files, `ComputeMD5` is off by default only for speed |
| A wrong 304 for a future `Last-Modified` | [It equals a question about a later time](bugs/leads-gateway.md) | **Unsound.** A 200 is never stale. Fix: for a download, `isUnmodifiedSince` requires that the time equals the file's. A client that asks about a later time then gets a needless download, unlike in S3, so the rule could be limited to allocations of release 0.1.0 |
| A long copy outlasts a client's timeout | [Interim responses can fail an unknown client](bugs/long-copy-timeout.md) | Sound, after real attempts. The outcome is unknown, and not wrong |

Afterwards, [the false conflict](bugs/false-conflict-beside-old-disks.md) and [the guessable blob](bugs/guessable-blob-from-before-grant.md) were fixed. The fault model now says that modified clients and nodes are outside the design, and no longer that no server can prevent them.
