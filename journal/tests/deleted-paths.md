# Independent test of da26b774: deletions at a lost file's former path

A model ran this test with real processes, and compared with 789ef861 and the parent commit. No find was run on ddfcc8e.

## Finds
Neither loses data. Each showed in 2 of 2 runs, and passes on the parent, on 789ef861 and with its control.
- `prune_released_content_blocks_deletion`: in a spread allocation with three members down, after a rotation and a deleted snapshot, a deleted path keeps 7 contents instead of at most 2. Nodes warn of a lost file, although none is lost. By reading, `Former` includes released `movedExtents`.
- `prune_deleted_copies_with_many_extents_release_slowly`: with three members down, 120 deleted copies of a file with 10,000 ranges were not released after 70 s and 254 CPU seconds. The parent took at most 18 s and 18 CPU seconds. Puts were not delayed.

## What held
- **The fix:** the readable version stayed after deletions, 20 deletions, the rename of an empty file, and a deleted snapshot. 789ef861 released it in all 4 cases. Deleting the lost file freed everything, with three members down.
- **Members:** one run on 12 nodes, with a rolling upgrade from ddfcc8e, three members killed three times, an emptied disk and a scrub. It had about 2,300 changes and 730 checked reads. No read was wrong, the hashes were equal, and no retained bytes remained.
- **Format 3:** by reading, the changed rule is reachable only with `hasFormat(4)`.
- **Space with three members down:** rotation, copies, snapshots and long histories, single and spread, kept the same amounts as 789ef861 in all 8 allocations.
- **Three full members:** 97 contents stayed instead of 96, until the rotated files were deleted. In the end nothing remained.
- **A cost:** with 20 deletions at the former path of a lost file without an earlier version, 4 contents stayed instead of 1, although they protect nothing. This extends `prune_lost_file_keeps_all_saves_by_rename`.

## Test changes
- Both known-bug tests became a stricter regression test, and the new known-bug test asserts its bug.
- Both reassigned mutants fail their new tests, which pass without them. Their former tests no longer detect them, but still run unchanged. The reassignment is sound: 5 other tests detect `rename-counts-as-deletion`, and 2 detect `pinned-moved-file-records-no-rename`.
- Both new mutants are detected. So are the omission of the expired file as a candidate, and a limit of 8 instead of 6.
- Two further mutants survive the collector's tests of renames, former paths, lost files and deleted snapshots (not the whole suite): `findFormerFiles(path, nil)` for a deleted path, and `if hasLeftPath` without the condition of earlier kept files.
- The README's row for a file on 6 or 7 members became wider, but its test covers only the deletion after a rename.

## Verdict
Better with the commit: it ends a reproducible loss, and its costs are space and time while members are down or a file is lost.

## Leads
- `ScanSuccessorBlobs` now includes the former files of deleted paths, so a full member may use its reserve for deleted content.
- A prune can decode up to 17 large unshared files for each path of a chunk, and stops only between chunks.
- Not tried: mounts and `--lost-file-timeout`.
