# Independent test of pruning beside renames, the search for lost files, and repeated `put -r`

A model ran this test on a744c360, with real processes. It covers dbff40a9, a744c360, 98a4a29d and 5ae238c9.

## Finds
Each repeated, and has a script and a passing control.

| Find | Class | 789ef861, ddfcc8e |
|---|---|---|
| `prune_second_rename_releases_lost_files_version`: renaming the later file at a lost file's former path releases the last readable version. The known issue names only a deletion | Loss | Both show it |
| `prune_warning_names_intact_file`: "restore or delete it" names the intact file at the former path, and an unreadable version. Obeying it released the readable version within 25 s in 2 of 3 runs | Wrong answer | Neither warns here |
| `status_counts_no_lost_file_after_rename`: beside 600,000 files, the next status counts 0 of 1,002 lost files after a rename, and 99 after one deletion | Wrong answer | 789ef861 passes; ddfcc8e never counts them |
| `status_notice_denies_need_of_renamed_lost_file`: "no current file needs this content", although one does | Wrong answer, minor | Both show it |
| `cli_dry_run_omits_pending_directory`: the dry run omits a directory that the repetition stores | Wrong answer, minor | Both pass |

## What held
- **Members:** 3 runs (2 with a rolling upgrade from ddfcc8e), each with three members killed repeatedly and an emptied disk: 6,300 changes and 3,400 checked reads, on single and spread allocations. No read was wrong, the hashes were equal, and no retained bytes were left. One run awaited a scrub, which ended healthy.
- **Space:** rotation, two kinds of saves by rename and deleted snapshots, with two and three members down and after their return, used the same space as on 789ef861.
- **Protection:** a reused, overwritten, exchanged or twice rotated former path kept the readable version while it had a file, and was freed once the lost file was deleted.
- **Search:** the status named no path that had changed. Nodes stopped within 1.5 s after a status. Constant polling cost one node half a core.
- **`put -r`:** 5 killed jobs, and 8 rounds of 3 killed, concurrent jobs with shared directories, lacked no file or empty directory. A deleted directory stayed deleted, also after a prune.

## Test changes
- `findNeedlessKeptFile` is looser twice, and docs/protocol.md justifies both. The earlier check fails seed 39. In 300 schedules, `Former` exempted 2 paths, both real renames whose lost content a current file uses. `Replacement` exempted none, so those schedules do not show that rule's effect. The check trusts the product's fields, so it cannot detect one that is too broad.
- Two mutants pass the collector's tests of renames, lost files and snapshots: `findFormerFiles` without `IsBlobShared`, and `findReplacement` without its comparison of extents. One without the condition of a gap fails.
- The known-bug tests of dbff40a9, a744c360 and 5ae238c9 became stricter regression tests, and the remaining ones assert their bugs.
- 98a4a29d's tests are as strict, but `TestSlowSearchAnswersTheNextRequests` asserts the wrong count (99 of 103), which no doc states.

## Verdicts
- dbff40a9: better, by reading and its tests. No harm was seen, but no real run isolated its gain, which needs a replacement that is lost after it had 8 holders.
- a744c360: better. Its warning needs a fix, and its known issue is too narrow.
- 98a4a29d: better for very large allocations (by reading), and worse where the search takes just over 0.3 s. Fix the count.
- 5ae238c9: better, with a minor regression of the dry run.

## Leads
- By reading, `Replacement` is ignored once the former path has a file, and `listUnneededPage` repeats a release beyond the 64 KiB that `Former` covered.
- A lost, rotated file without any readable version appears to keep all later versions of its path too.
- A refused marker counts as stored, and is not named. Its directory then has no recorded permissions.
- Not tried: mounts, S3, full disks, `--lost-file-timeout`, and searches of over 2 s.
