# Independent test of pruning after a second rename, and of the status's wait for its search

A model ran this test on 7f5cd9f8, with real processes, beside 789ef861. It covers 70f3ce62, a0376ca4, f7938b94 and a427fc35. The machine was overloaded in most runs.

## Finds
Each showed in 2 of 2 runs, and has a script and a passing control. 789ef861 passes all three. ddfcc8e was not run.

| Find | Class |
|---|---|
| `prune_released_content_counts_as_lost_file`: in a spread allocation with a deleted snapshot and three members down, a node warns of a lost file although none is lost. With `--lost-file-timeout` it releases a version whose successor has 7 holders | False warning; early release |
| `prune_lost_file_timeout_releases_intact_files_version`: with three members down, that timeout also releases the earlier version of an intact file on 7 members, if a lost one was renamed from the same path | Early release |
| `prune_lost_file_keeps_all_saves_by_rename`: one lost save keeps all later saves through its temporary name (21 contents instead of 2), although no readable version is protected. Deleting it frees them | Space; a documented cost |

The first two come from the assignment to `entry.counts` in `checkKeptPage`. A build without that line passes both scripts, and the tests of 70f3ce62 and f7938b94, so those tests do not cover it.

## What held
- **Space:** without a lost file, rotation and saves by rename, single and spread, kept no more than 789ef861: with all up, three down, flapping and after the return. A path with 340 versions was freed.
- **Protection:** the readable version stayed with 340 later or 400 earlier versions, and 789ef861 released it in the first case.
- **Status:** beside 400,000 files, the count was right after a deletion. Beside 3,000,000 it counted the lost files from the second status on; 789ef861 always counted 0. On a quieter machine, 288 statuses, 48 at a time, had no timeout or wrong health, and 6 counted 0. 789ef861 had 2 failures and 15 `unavailable`, and 257 counted 0. Paused nodes and a paused controller failed no status.
- **Advice:** restoring the former path and renaming it over the lost file recovered it, and freed the space. Restoring the path that the status names exits with 6, and changes nothing.

## Limits that were seen
- Beside a poller, or after a search's timeout, the count lagged by up to 4 deletions. It rose from 1,002 to 1,005 when another member answered with its older result. 789ef861 was exact beside a poller with 400,000 files, under less load.
- If the searching member pauses during a status, that counts 0, as on 789ef861.
- Once, at a load average of 370, 82 of 96 concurrent statuses timed out, and 9 said `unavailable`. It did not repeat in 4 more rounds.

## Test changes
- `TestSlowSearchAnswersTheNextRequests` is as strict. Its new count is that of the previous search, as docs/spreading.md says, and the named files are still checked. It fails for the old counting, for stale names and for a wait of 0.3 s. It compares the wait with the product's constant, so it does not fix that value.
- `TestRoundAwaitsTheAnswerAfterASearchTimeout` fails without its fix. The other changes add tests, or rename a constant.

## Verdicts
- 70f3ce62: better by default. With `--lost-file-timeout` it is worse in two cases, until that line is removed.
- a0376ca4: better.
- f7938b94 and a427fc35: better, and safe to follow.

## Leads
- The warning of the timeout still says `path=` for a former path.
- By reading, with three members down each rotation changes `lostDigest`, which restarts the timeout.
- Not tried: mounts, full disks, mixed releases, and a rename beyond the searched 64 KiB with three members down.
