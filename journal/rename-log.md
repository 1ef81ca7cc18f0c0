# Pruning follows a log of renames

## Problem

An expired version may go once a later state of its file has 8 holders ([pruning](pruning.md)). Format 4 stores no renames, so it infers them from gaps between versions, shared blobs and batch records.
Five rounds of independent tests each found another sequence that the inference missed. Release 0.2.0 listed seven known issues of that kind, four of them losses of a last readable version.

## Options

**A. Each replacement records its successor's new blobs,** and the old version goes once each has 8 holders or no reference. This was the plan, because a rename changes no blob, and so needs no handling.
It was not built. Walking the collector's existing tests through it, on paper, gave these holes:

| Case | What the list of blobs does | What it would need |
|---|---|---|
| The successor is a small file | Its blob has no record, so one reference equals none | A record for each overwrite, which is a further key on the path of each save |
| A snapshot pins the version, and the successor is replaced | The listed blobs lose their references, and the version goes although the current file is lost | An index from blobs to pinned versions, to pass the list on |
| The same, and the successor is appended to | The listed blobs stay referenced and healthy, so no list is passed on, and the lost append protects nothing | Passing lists by content version instead |
| An editor renames the file to a backup, writes a new one, and deletes the backup | Nothing is overwritten, so nothing is protected. Format 4 protects this | A search for a predecessor at each creation |
| A version is restored, and the file is deleted, while three members are down | The two versions list each other's blobs, and stay | Detection of cycles |
| A lost file is truncated to its intact stripes, or has a copy and is deleted | Its blob keeps a reference, so the version stays for good | Ranges of stripes, and a search of all references |
| A file with 1,500 versions is deleted while three members are down | Each version waits for the release of the next | A pass in reverse order |
| A blob is relocated | Its ID changes | Resolving each list |

All of them come from asking about content, where the promise is about a file. Overwrites need no record at all: the next version is at the same path. Only renames are missing.

**B. Log each rename,** and follow the log to the current file. Chosen. The collector checks the file that users would read, so edits, copies, truncations and relocations are no cases.

| Variant of B | Why not |
|---|---|
| Check every file that any later rename from the path leads to | One temporary name for a day's frames gives each version tens of thousands of successors |
| Follow only the first rename | It loses an editor's version at the deletion of the backup. So the search continues with the path's next rename if that file was deleted |
| Store the target in the superseded file | The log must outlast that file's content beside a snapshot, and finding the next rename would scan all versions of a busy path |
| Delete entries below the oldest snapshot | A permanent snapshot would retain each later rename of the allocation |
| Write arrivals only for entries that outlast the horizon | It saves one key. But a file that one batch writes and renames has no superseded file whose expiry could trigger that |

## The rule

An expired version has two successors: the current file of its path, and the file that it has become. It goes once both are absent or have 8 holders.

A renamed file leaves a *departure* at its source and an *arrival* at its target, ordered by version and by position in the batch. A departure stays while a superseded file or an arrival precedes it at its path.
So the log holds exactly what retained versions can reach, and because each entry depends on earlier ones, it has no cycles. A release removes up to 16 entries, and queues the remainder for the next prune.

A release names a range of versions of a path, and no longer the whole path. That frees the later saves through a lost file's temporary name.

## Cost

One member's store in process, with 50,000 paths of 70 bytes. Times are the CPU time of the applying thread, as the median of three alternating runs on a loaded machine.

| For each file | Keys written, format 4; 5 | Bytes | µs |
|---|---|---|---|
| Overwrite | 3; 3 | 641; 641 | 9.6; 9.3 |
| Save by rename, in two batches | 8; 10 | 1,466; 1,745 | 25; 27 |
| Rename of a directory | 4; 6 | 501; 776 | 21; 26 |
| Prune of those saves, half of them by rename | 6.2; 7.2 | 363; 470 | 74; 88 |
| Prune of that directory's rename | 3.1; 5.1 | 172; 379 | 22; 53 |

The last row makes five seeks for each file. They count towards the prune's work limit, so a step takes no longer, and there are more of them.

## Checks

- The collector's tests of renames run in both formats. Of their expected values, two counts of kept files fell, because format 5 keeps no moved file.
  One count of fragments rose from 2 to 4: with three members down, format 4 released the earlier versions of two files on 7 members, which was a known issue.
- `test/model/pruning` drives the product's state machine against a specification that tracks files by identity. Its only failure was an error in the model.
  Its first form missed the mutant `trim-ignores-pinned-files`, because a pinned version rarely met a lost successor. Each schedule now ends with that case.
- The simulator follows renames when it judges a release. Ten new mutants are in `test/mutants/pruning_catalog_test.go`.

Reading found two errors before any test did. A run of kept files could span a pinned version with another successor, whose pin might end before a delayed release. And the collector chose the form of a release by the format before its check, so an upgrade in between released a whole path.

## What remains

- **No code could be deleted.** A straggler replays batches of format 4, a cluster may stay at version 4, and a version that precedes an unlogged rename still needs the inference. It is now in the files `format_4_*.go`, and applies only up to `RenameLogState.LastUnloggedVersion`. It can go when format 4 need not open any more.
- A snapshot retains two keys for each later rename from a path that it pins, so about 280 bytes for each save of an editor that renames to a backup.
- A deleted file that came through a reused temporary name keeps its space while the next file through that name lacks holders. The log cannot tell it from a backup. Format 4 waited for the last such file.
- A copy and a deletion, which is how S3 clients move a file, are no rename.
