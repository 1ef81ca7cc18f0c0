# An independent test of the mount

A model that had not written the mount read its code against its contract, and then ran experiments on real processes for about 30 minutes.
Most findings came from one question: what if another machine acts between two system calls of one save? All of them escaped the random tests, which treat a save as one step.

## Findings

Each was reproduced before its fix, unless the row says otherwise. The tests are `TestOverlaps`, `TestPrivilegedSetups` and `TestAppendsLeaveNoSilentGap`.

| Finding | Fix |
|---|---|
| An editor deletes or renames its file, a colleague saves, and the editor then replaces that save silently | A reader's base outlives its own removal |
| Two saves by rename overlap, neither process has read the file, as with rsync, and one is lost | The base is the version at the creation of the temporary file |
| An editor opens with `O_RDWR`, overwrites everything, truncates last or not at all, and replaces an unseen save | That open is no read if no stored byte remains |
| Two users of one mount overwrite a file at once, and their bytes mix. Found by reading | The second open gets its own node |
| An unlock omits the changed pages of a mapping, and the next lock writes them over a colleague's | The pages are collected before both |
| The save at an unlock fails, and the close repeats it without the lock | The edit is fenced |
| An unlock overtakes the save of another file's ended mapping | Unlocks and removals wait for it |
| Two holders of an exclusive lock: after a conflict, one locks its conflict copy | That lock gets `ESTALE` |
| Two holders: a last-writer-wins save gives the file a new ID | It keeps the ID |
| Two holders: `stat` shows a deleted lock file for 1 s | The lock expires the cached name |
| A lock on a file that another machine has renamed and changed shows the old content. Found by reading | Reads get `ESTALE`. Following the file would need an index by ID |
| The timer publishes half of an append that the kernel has split at a page, and another mount's append follows | The timer waits for the remainder |
| After an outage above the timeout, appends continue behind a gap, and only the close fails | The next write fails too |
| An open just after a failed close reads the refused content | The close detaches the node |
| A new, empty file whose lock failed stays unpublished until its release. An open then finds it, and misses another mount's save of that name. The fault test found this once | A lookup of such a file reads a quorum, and stored content takes the name. Detaching the node at the failed lock would miss the same read without a fault |
| A save undoes another machine's `chmod` or extended attribute | The save is conditional on them, and merges |
| Another process's rename publishes half of an edit | Only the writer's rename replaces stored content |
| Samba fails to open a file that has changed within 1 s of a listing | See below |

What failed: keeping every base after a removal. A file that was created again by `O_APPEND`, or that arrived by a directory's rename, then had a false conflict, which `TestRandomCalls` found.
Bases of files that were only written also end, or one leftover temporary file would refuse every later save.

## What held

- 48 processes on 3 mounts made 4,800 appends, and 960 increments under locks, without a loss. The slowest append took 0.3 s, and the longest wait for a lock 3 s.
- Files with holes read the same through the CLI, S3, `CopyObject`, `UploadPartCopy` and copies between allocations, and after pruning and a scrub.
- A stream of 90 MiB kept its conflict copy. One that was idle during an outage above the timeout was saved whole; one that went on writing got `EIO`, and published nothing.
- A directory of 102,400 files got `EXDEV` in 0.3 s, and one of 97,600 was renamed in 0.6 s.
- A full cache disk stopped neither reads nor saves of 3 MiB.
- The naive model of the state machine now has range writes and locks, and so has the simulator, with the retry deadline. 600 schedules had no violation.
  An earlier one failed in the checker, which accepted a confirmation after the commit from a repeated copy, but not from a repeated range write.
- The fault test ran all 29 episodes with 3 mounts: 134 faults, 84,184 operations on mounts, 5,770 conflicts that each had their copy, and no violation.
  A build without the fencing of lock holders lost acknowledged writes in both runs of three `mount-lease` episodes. A run of one without only the lease conditions found no violation.

A mount by a user other than root remains untested, because the machine's `/dev/fuse` has mode 0600.

## Left as it is

| Behavior | Reason |
|---|---|
| Creating a file that another machine has deleted is no conflict | It replaces nothing |
| A lock on a directory holds only on one machine | The kernel does not pass it to FUSE |
| A dead holder's lock record stays until its file is locked again | It blocks nobody, and `ostraka locks` shows it as expired. The record of a deleted file is a leak of about 100 bytes |
| A save by one process advances the bases of its user's other processes, also outdated ones | The contract says so, for programs that save through a child. An editor can thereby replace a colleague's save that `sed -i` has since extended |
| With a retention of 0, an open file that was replaced becomes unreadable, and a range write to it gets no conflict copy | It needs pins. The calls fail, and the written ranges stay in the cache directory |

## Samba

| Option | Verdict |
|---|---|
| `force user`, because the mount's files have one owner | All editors become one user, so their saves advance each other's bases |
| `acl_xattr` with a default ACL for everyone | Chosen: each editor keeps a user ID, and the test shows a conflict between two |

Samba opens a name with `O_PATH`, and then reopens the descriptor. `ESTALE` cannot make the kernel repeat that lookup, so the client saw "access denied".
The mount now caches no file names once a process has read `user.DOSATTRIB`. A flag would have been wrong by default.

## Speed

A profile of one stream showed 23% of the mount's CPU time in a SHA-256 that no save uses. Without it, 200 MiB took 610, 570 and 580 ms of CPU time, against 790, 740 and 780 ms in alternating runs.
The load average was 160, so the elapsed times say nothing.

Each `stat` of a file outside a listing is a quorum read. The kernel could cache the names for threads that only call `stat`, but the finding on deleted lock files shows what that risks.
A random read of 64 KiB fetches a whole fragment of 256 KiB, which is the least that a member sends.

## Incomplete records in short fault runs

The checker's requirements are unchanged. The injector now waits for what it had left to timing.

| Missing from the record | Cause | Fix |
|---|---|---|
| `s3 multipart` | Three episodes gave as few as 3 successes, and one episode at a rate of 100 gave none | The load continues until each kind has succeeded. A minimum count of operations would lengthen every run |
| `status had to be unavailable` | Under the race detector, a status call began 0.1 s before an outage of 5.5 s and took 4.5 s. The next one ended 0.1 s after the outage | The outage lasts until a call within it has returned |
