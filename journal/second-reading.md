# A second reading of the changed tests and of the open bugs

Status: record

Models that wrote none of the code did these reviews, by reading, except where a run is named. They built none of the fixes that they propose.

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

### From a80a3508 to 42c80b89

A third model read these. The omitted files only gained cases, followed a signature, or turned an expected failure into an ordinary test. The diff has no feature and no speed work: its one new option, `SkipMD5`, gives back the former default of a fix.

| Test | Change | Verdict |
|---|---|---|
| `TestInterruptedPipelineStoresNothing` | It no longer requires that `put` has no handler, nor uses a short stream. It gained a stalled input and the abort | **Weaker, and restored.** It passed with a `put` that ignores the result of `trackSignals`. The new `TestPutOfAStreamWaitsForALateSignalHandler` fails with that |
| The conflict model's `trustsOldDisks` | It was combined with `trustsRestarts`, which fails by itself | **Weaker, and restored.** It fails alone too |
| `TestRandomFaults` | It accepts `EIO` from a killed mount that logged no error | **Slightly weaker,** but [the kernel gives that](flaky-tests.md#eio-from-a-killed-mount). It hides only an unlogged `EIO` of an operation that overlaps the kill, whose word may still be stored at most once |
| `.ci/run` | etcd's `ioutil` has no race detector | **Weaker** for that package alone, whose [race no caller can prevent](bugs/refused-snapshot-races.md) |
| `appendLongRecords` | It blocks SIGURG and SIGCHLD | The same assertions. The manual allows the [`EINTR` that they caused](bugs/test-paused-mount-was-resumed.md#a-signal-interrupted-a-tests-append), but no long append now meets those signals |
| `testDisjointRanges` | It went with its reverted fix | The earlier expected failure is back, and `LockedRangeHidesNoConflict` gained the case |
| `TestStoreAccessesOfAPut` | Its blob IDs are secret, like those of this release | The same counts. [A guessable ID costs more](bugs/guessable-blob-from-before-grant.md), which no test bounds |
| `SignalWaitsForTheOutcome` | It no longer calls a deleted function | As strict. `TestSignalIsNoticedBeforeItsHandlerRuns` checks that the handlers are restored |
| The fault test's `SkipMD5` | It follows the inverted option | The same values get an MD5 |
| `testVim` | A listing replaces `cat` | Stricter: `cat` hid the bug |
| `TestDamagedTentativeFragmentStallsNoHandover` | It replaces an expected failure | Stricter: two cases, and the content with four nodes down |
| The simulator's conflicts, and the conflict model's disks | No excuse for two old disks, and two instead of one | Stricter |
| `TestKnownBugRecoveriesPreemptEachOtherIfEachRoundTakesSeconds` | Rounds of 1.5 s instead of 2 s | It now [fails for the cause that it names](bugs/read-beside-slow-rounds.md). A test of the read's own limit at 2 s was added later |
| The scripts of ffmpeg behind nginx, and of full members | A fixed delay instead of a race, and smaller files | Expected failures with the same check, which now show dependably |

### The revert 6a238602, and a26a2b11

A fourth model read these two commits, and ran the named tests and mutants.

| Test | Change | Verdict |
|---|---|---|
| The simulator's conflicts, and the conflict model's disks | The excuse for two old disks is back, and the model has one | **Weaker, by a [documented rule](../docs/guarantees.md).** Both packages equal those from before the reverted fix. The excuse covers only a write that at most 7 members stored |
| `TestOldDisksMakeTheBaseUncertain`, and two mutants | They went with their rule | The earlier expected failure is back |
| Two tests and two expected failures of a write that overlaps an unacknowledged one | Deleted, although they show the reason for the revert | **Weaker, and restored** as `TestUnacknowledgedWriteConflictsBesideRestartedMembers` and `TestBaseReadFindsConflictBesideLaggingMembers`. Both fail at 15d5827d |
| Two expected failures of renamed, lost files | They became ordinary tests | Stricter: each also reads the earlier content, and requires its release after a deletion |
| The mutant `batch-moves-unrecorded-file` | It names another test, because a prune can now derive the extents that the former one needs | As strict: the same edit, which is detected, like those of the three new mutants |

## Arguments for the open losses and wrong answers

*Sound* means that a real attempt failed, or that no complete fix is possible. *Fix left* means that one is untried, even if it costs availability or compatibility.
An earlier verdict of that kind led to the fixes of [merged working copies](bugs/merged-working-copies.md), [large directories' times](bugs/mount-large-directory-time.md), and parts of several cases below.

These are the rows of the first two tables of [known issues](../README.md#known-issues), in their order. A later model read each one again beside its entry:

| Case | Argument | Verdict |
|---|---|---|
| A proxy's copy of a C++ SDK write, after a save from the same machine | [Two forked jobs send the same bytes](bugs/prompt-copy-of-cpp-attempt.md) | Sound since a real attempt. A delay until the second of the signature ends closed the case, but slowed plain pyarrow jobs that reuse a key 10 to 50 times |
| A repetition after all gateways have stopped | [A save during the call equals one before it](bugs/repetition-of-lost-attempt.md) | **Fix left:** the last gateway could store its attempts on its disk, and a gateway's own question could make it [owe a handover](bugs/open-gaps-of-lost-attempts.md). Sound for an earlier release, and beyond 2 minutes, as a delayed write |
| A repetition after a pruned deletion, or a rename of another's save | [None was tried](bugs/open-gaps-of-lost-attempts.md) | **Fix left** for both: the members could keep deletions for 2 minutes, and the gateway could follow renames through the log |
| A merge into a copy that is younger than its edit | [A fresh copy has the same order of times](bugs/merge-into-younger-copy.md) | Sound, after a real attempt, which caused false conflicts in fresh copies |
| A merge without birth times or change times | [A fresh copy has the same order of times](bugs/merge-without-birth-times.md) | Sound for a younger or unrelated copy, after a partial fix. Sound for exfat-fuse, after a real attempt: with a foreign update as an arrival, edits in fresh copies were false conflicts |
| `flock` on a directory | [Linux passes no such lock to FUSE](bugs/open-lock-of-a-directory.md) | Sound |
| An unlocked mapped write counts for a lock's holder | [No request names the writer of a page](bugs/mount-mapped-write-has-another-writer.md) | Sound since an attempt by the model that gave this verdict. It refused the holder's own write beside an idle mapping |
| A hidden editor that deletes first | [A removal names no lock owner](bugs/mount-other-pid-namespace-shares-base.md) | Sound since an attempt by the model that gave this verdict. It refused a plain `rm` after a reload in 9 of 10 runs |
| A deletion before a rename loses a pruned save | [A refusal cannot restore the save](bugs/mount-deletion-before-rename.md) | Sound for reporting the loss, after a real attempt: a colleague's `chmod` became a false conflict that left the name absent. **Fix left** for preventing it: the deletion would have to keep that version |
| ffmpeg's frames are reordered | [They equal frames sent in that order](bugs/open-s3-ffmpeg-last-frame-is-lost-behind-nginx.md) | Sound for a proxy, after measurements, and for a pause, after [a partial fix](bugs/frame-at-paused-gateway.md). The round trip already [bounds the error of unequal clocks](gateways-ask-each-other.md) |
| `put -` as PID 1 misses an early signal | [A discarded signal leaves no trace](bugs/open-early-signal-misses-pid-1.md) | Sound. Only refusing every stream as PID 1 would prevent it |
| rclone deletes a later save | [Each true answer loses it](bugs/open-s3-rclone-deletes-later-save.md) | Sound. A gateway could narrow it by delaying other saves of the key until rclone's HEAD, but only up to a timeout, since that HEAD may never come |
| A deleted file at a lost file's former path, or an empty one that is renamed from there | [The prune judged a path by its last file](bugs/open-former-path-releases-readable-version.md) | Fixed. **Fix left** for a batch that renames the file and reuses its path: the rename itself could mark the file |
| A later renamed file is deleted beside a former one on 6 or 7 members | [A limit of 8 freed no space without three members](bugs/open-former-path-releases-readable-version.md) | A trade-off: the stricter limit was built, and delays deletions |
| A snapshot's file is renamed twice and replaced | [The prune records one target](bugs/rename-released-readable-version.md) | **Fix left:** a reverse index of the targets. Forwarding keys were built, and passed the test, but were never freed |
| A lost file was renamed before cluster version 4 | [Format 3 records no rename](bugs/rename-released-readable-version.md) | Sound for a rename that has expired, and for a member with the earlier release. **Fix left** for a batch, whose record the prune could decode: that was built and passed the test, but its work is unbounded |
| Disjoint locked ranges conflict | [A rebase caused three losses, and was reverted](bugs/open-mount-disjoint-ranges-conflict.md) | Sound, after a real attempt. It is a refusal |
| An open before the first `flock` is a read | [No read of an empty or cached file reaches the mount](bugs/mount-open-before-lock-is-a-read.md) | Sound for an empty file since an attempt by the model that gave this verdict: it lost a save after `fstat`. **Fix left** for a cached file, at the cost of direct I/O for every open |
| A truncation of an empty file beside its lock's holder | [An attempt stored only the time](bugs/locked-save-conflicts-after-quorum-loss.md) | **Fix left:** that attempt closed the case and passed the mount's tests, but adds a commit path that was not tested under faults |
| A timed-out save that sets a time | [The mount recognizes a save by its own time, or by its digest](bugs/mount-timed-out-save-is-a-conflict.md) | Fixed for small files. **Fix left** for saves without a digest: an operation ID that the mount chooses would be exact, and was not built |
| A renamed file is reported as pruned | [Its path looks like that of a deleted file](bugs/mount-intact-file-reported-as-pruned.md) | An attempt that waits gave deleted files `EIO` after the timeout, instead of `ESTALE`. **Fix left:** a new query could ask whether a file still refers to the blob |
| An overlapped truncation diverts appends | [They share its edit](bugs/mount-refused-truncation-diverts-log.md) | An attempt by the model that gave this verdict missed `: >log`, and gave a reader a wrong size. **Fix left** in part: a save at the truncating handle's release could shorten the interval |
| `put -r` stores a directory that both sides emptied | [The record lacks the directory's permissions](bugs/upload-restored-unmarked-directory.md) | Sound, after two attempts by the model that gave this verdict. One missed most orders of commands, and both dropped a changed directory |
| An unlock skips the mapping of a shortened file | [An invalidation can discard the smaller size](bugs/open-mount-unlock-skips-shortened-mapping.md) | Sound since a further attempt. A lock file's lock that lasted until the mapped file's own unlock deadlocked programs that map nothing |
| A position counts from a log's earlier end | [The reply to a write has only a length](bugs/locked-append-counts-from-earlier-end.md) | Sound, after a real attempt, which missed a log that was opened again |
| Another descriptor misses a mapped write | [The kernel reports no store to a mapping](bugs/open-other-descriptor-misses-mapped-write.md) | Sound, after a real attempt, which repaired one case in four |
| A mount may not trace its caller | [Only `/proc` names the call](bugs/open-mount-untraced-call-is-misjudged.md) | Sound, after a real attempt that narrowed it |
| An unlock publishes an unrelated file | [A lock file and its data make the same calls](bugs/mount-unlock-publishes-unrelated-file.md) | Sound, after a partial fix |
| Cached pages outlast a lock on a replaced file | [Only failing the lock would prevent it](bugs/mount-broken-lock-reads-later-version.md) | Sound since two attempts. `ESTALE` for the other process's reads killed it with `SIGBUS`, and dropping its pages left a race |
| `watch --since VERSION` after a recreation | [The new allocation's consumer sends the same request](bugs/open-snapshot-watch-resumes-in-another-allocation.md) | Sound for every refusal: the entry shows that each breaks a released promise, even if it is limited to ambiguous versions. A history that starts above its predecessor's needs a format of its own, and was not built |
| A false conflict after a one-way `rsync` | [Its markers equal those of a merge](bugs/merged-working-copies.md) | Sound, after four attempts. It is the cost of a fixed loss |
| A false conflict after `rsync` without times | [Its database has the times of an arrival](bugs/copy-without-times-was-a-merge.md) | Sound, after a real attempt, which was reverted because it caused a silent loss. It is a regression, and the cost of a fixed loss |
| A re-elected leader reports running nodes as down | [It counts heartbeats of its earlier term](bugs/open-reelected-leader-reports-nodes-down.md) | **Fix left.** An attempt removed the reports of 0 nodes up, but 2 of 29 failovers still missed one or two |
| An edit in the second of its fetch, after `tar` | [Whole seconds lost an update](bugs/truncated-time-is-a-conflict.md) | Sound, after a real attempt, which missed a backup from the second of the fetch |
| Concurrent moves give a name two types | [Conditions on paths covered only links](bugs/names-with-several-types.md) | **Fix left**, after a real attempt: directories need new conditions in the messages |
| A successor gets a new file ID, or unequal inode numbers | [Two files](bugs/batch-duplicates-file-id.md) or [directories](bugs/mount-directories-share-inode.md) would share one | Sound for the file. Sound for the directory since an attempt: a marker that was stored at the collision helped in one order of lookups out of three |
| The status names no file during its first search | [A search reads all files](bugs/status-search-timed-out.md) | Sound for the names. **Fix left** for the silence: a finding could say that the search runs |
| `restore --dry-run` ignores lost content | [A download took 4 to 6 times as long](bugs/commands-on-lost-files.md) | That attempt was real. **Fix left:** a check of the stripes that neither downloads nor rebuilds them |

Four rows came after this reading, and have had neither a verdict nor an attempt: [a repeated creation](bugs/open-repeated-creation-undoes-deletion.md), [an attempt at a paused gateway](bugs/open-abandoned-attempt-is-a-false-conflict.md),
and [two](bugs/unlink-of-raced-creation-deleted-nothing.md) [deletions](bugs/open-raced-creation-restores-deleted-name.md) of a raced creation on a mount.

These are the rows of the [fault model](../docs/guarantees.md#fault-model):

| Case | Argument | Verdict |
|---|---|---|
| A modified client with a write key, or a modified node | [Members sign nothing](bugs/leads-engine.md), and [records are unsigned](bugs/leads-controllers.md) | Outside the design. Signatures are untried, and the requirements name no such fault |
| A modified client without access to the history | [A rule for random IDs was measured](bugs/guessable-blob-from-before-grant.md), and [an attempt failed](bugs/tail-before-grant.md) | Sound, after real attempts |
| Three old disks among seven holders | [Six members equal those after four losses](bugs/three-old-disks.md#why-no-rule-covers-three-among-seven) | Sound. P2 requires an answer from those six |
| A left node erases an uncertified batch | [It equals a power cut](bugs/power-cut-blocked-release.md) | Sound, after a fix that keeps it for a day. The fault exceeds P2 |
| Superseded members are a quorum | [They equal a group without controllers and three members](bugs/superseded-processes.md) | Sound. P6 requires that write, which excludes leases |
| Six removed nodes verify old images | [They equal a cluster after a power cut](bugs/joins-without-witnesses.md) | Sound |
| Bulk confirmation beside unread damage | [Reading more starved other saves](bugs/damaged-holder.md) | Sound, after a real attempt. The damaged fragment is the one loss that P2 covers before repair |
| `healthy` beside unread damage | [Only a read finds it](bugs/leads-gateway.md) | Sound |
| An undecided write with four members lost | [Either answer can be wrong](bugs/leads-engine.md) | Sound. It is a refusal |
| An unreadable fragment beside three joining members | [The attempt rolled back an acknowledged write](bugs/leads-engine.md#attempts-that-failed) | Sound. It is a refusal |
| A new node waits | [Admitting it lets old images deny an allocation](bugs/joins-without-witnesses.md) | Sound. It is a refusal |
| A delayed write | [It equals a write that was sent later](bugs/late-base-versions.md) | Sound |
| A repetition without an invocation ID | [It equals a second save of the same bytes](bugs/sdk-repetition.md) | Sound. It has a new signature, and can come at any later time |
| A restored subdirectory | [A job makes the same system calls](bugs/restored-subdirectory.md#open) | Sound, after a real attempt |
| A merge of working copies without evidence | [It leaves the files of a real edit](bugs/merged-working-copies.md) | Sound, after real attempts |
| `get` replaces a file with an invisible writer | [A trash grew without bound](bugs/open-invisible-writer.md) | Sound, after a real attempt |
| A ranged download mixes versions | [Three attempts failed](bugs/ranged-download-mixes-versions.md) | Sound. No request names its download |
| rclone and restic repeat after a 409 | [Three attempts failed](bugs/rclone-repeats-conflict.md) | Sound |
| `truncate(2)` through s3fs 1.97 | [It sends no write](bugs/s3fs-truncation.md) | Sound |
| s3fs 1.90 cannot write | [Right and wrong saves are identical](bugs/s3fs-truncation.md) | Sound. It is a refusal |
| rclone drops the permissions of directories | [It never requests them](bugs/rclone-directory-permissions.md) | Sound |
| `rclone --checksum` without an MD5 | [Each option reads whole files](bugs/cli-files-without-md5.md) | **Fix left,** at that cost: none of the options was built. New files that are written in order now have one |
| A wrong 304 for a future `Last-Modified` | [An earlier release kept no record](bugs/future-last-modified.md) | Sound since a real attempt. A rule of equal times closed the case, but told a program that polls that an unchanged file had changed |
| A long copy outlasts a client's timeout | [Interim responses can fail an unknown client](bugs/long-copy-timeout.md) | Sound, after real attempts. The outcome is unknown, and not wrong |
