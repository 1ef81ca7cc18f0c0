# Leads on the CLI, the Go client and working copies

| Case | State | Evidence |
|---|---|---|
| Without a record, the newer file wins, and equal size, time and mode count as equal content | [Fixed](newer-file-won-without-record.md) | Ran `TestWorkingCopies/unrecorded` and `/same-time`: they fail on the format 2 release, and pass now |
| An exact undo after a killed transfer is no edit | Fixed for [uploads](outdated-record.md), and now for [downloads](undo-after-unrecorded-transfer.md) | Ran their tests of the record; no process was killed |
| Ctrl-C ends a write without its outcome | [Fixed](outdated-record.md) | Ran `TestWorkingCopies/signal` and `TestWriteRemote`, with SIGTERM |
| `put -r` below a stored file | [Fixed now](links-and-type-changes.md) | Ran |
| The log of a pruned version has no error; `log PATH` omits rollbacks; `stat` omits uploads | [Fixed now](omissions-of-log-and-stat.md) | Ran |
| `get -r` replaces a save on a filesystem without an exchange | [Fixed now](download-overwrote-save.md) where it has hard links | Ran with injected errors, not on NFS |
| A randomized run stored a file again that was deleted in the allocation | That run's driver was not kept, so it is not traced. One such path is fixed now: a restored backup's file lost its Base, and then counted as new | Ran `TestWorkingCopyRecords/withdrawn` |
| `--delete` keeps a file that the working copy had | A [rule for recreated subdirectories](restored-subdirectory.md) did that, and was removed | Before that change, ran 562 random commands in 15 schedules against a model of the documented table. Two differed, both by a kept file in such a directory |
| `get -r` with an unreadable local directory causes false conflicts later | Fixed now: its files counted as absent, and lost their Bases | Ran `TestFileInAnUnreadableDirectoryKeepsItsBase` |
| `mv FILE DIRECTORY` without a slash, and `cp -r` after a type change, store both types | [Fixed](links-and-type-changes.md) | Ran `TestWorkingCopyRecords/target-types` |
| A program writes through a descriptor that it opened before `get -r` replaced the file | [Fixed](download-overwrote-save.md#a-file-that-is-open-for-writing) for one's own files on local Linux filesystems, and open elsewhere | Ran its tests |
| A writer pauses in mid-save for a whole upload | No fix: the file really had that content. The next `put -r` stores the rest | Read the code |
| `rm -r film/shots/$UNSET` deletes `shots` | No fix: the command receives the text of an intended deletion. `restore` undoes it | Read the code |
| `DeleteAllocation` without `OnlyIfNoHistory`, and S3's DeleteBucket, destroy an emptied allocation's history | As documented, and as S3 clients require. They need an admin key; the CLI needs `--force` | Ran `TestWorkingCopies/guards` for the CLI; read the rest |
| `--if-absent` misses another file type that is created during the command | Both types are then stored, as if that creation had come second, which nothing refuses either | Read the code |
| A batch's large put is refused early only if it exceeds the whole quota | No fix: a later call may add deletions. The commit enforces the quota | Read the code |
| `mv` refuses 30,000 files of 128 parts | Open, with an expected-failure test. A rename stores each file's list of parts twice, and counts a reference for each part, in one atomic step. A higher limit blocks the allocation for longer, and several versions break the atomicity. Lists that files share would fix it, in a new stored format | Read the code; not attempted |
| Parallel `mv` of directories to one target conflicts on its marker | Open, with an expected-failure test. Each move writes the marker with another time, and the members cannot excuse one path of a prefix. A blind repetition would hide real conflicts | Ran: 6 of 8 moves were refused, and 2 of 8 in a run of the format 2 release; no fix attempted |
| `put -r --delete` after a local rename exceeds the quota | Open, with an expected-failure test. Deleting first would leave an interrupted rename under neither name. `--atomic` works | Ran; no fix attempted |
| `Complete` said that the upload exists after any error | Its comment excepts `ErrOutcomeUnknown`, after which the completion may be applied | Read |
| Exit codes 1 and 3 meant "not applied", although a recursive command applies other files | Both pages say that the code describes the failed write | Read; ran `TestPartialRecursiveRemovalReportsItsCount` |
| The quota's error was given as `ErrInvalid`, and as `ErrNoSpace` | Both pages name `ErrQuotaExceeded`, an `ErrNoSpace` | Read; ran `TestCluster/QuotaBeforeUpload` |

## Do the regression tests fail without their fixes?

Each test function that the earlier fixes added to `cmd/ostraka`, `client`, `workingcopy` and the CLI's end-to-end tests was run without its fix: on the code from before it,
or, where it needs new functions, with the fix removed by `go test -overlay`. Each failed. That shows one failing assertion for each test, not that every assertion can fail.

## A test that failed by chance

`TestBatchOutlastsTheOutageInWhichItBegan` failed in 2 of 8 runs on a loaded machine. A commit within 3 ms of `NewBatch` reads no base version. It reached the five running nodes, and correctly reported an unknown outcome instead of `ErrUnavailable`.
The test now waits before that commit, and its assertions are unchanged.
