# Test of the last commits before the release

A model ran this at cfb08d6d, on separate processes, in 8 minutes.

**Find: 22d09175 has a narrow loss** (`s3_handover_omits_old_local_attempt`). Attempt 1 fails at gateway-0, and the same access key saves. 65 s later, attempt 2 fails at gateway-1 during a pause of gateway-0. Both stop in order, gateway-0 over 2 minutes after attempt 1. Attempt 3 replaces the save. The script delays boto3's attempts.
`listFailedAttempts` filters each map by its own failure time, and so omits the local entry with the earliest start.
It showed in 3 of 3 runs. 8c3559b1 (2 runs) and the control give 409. 789ef861 already loses the save at attempt 2. ddfcc8e was not run.
A build that merges the local start into each listed entry gave 409 in 1 run, and had no other test.

**What held.** About 17,600 boto3 writes (258 repeated) and 21,600 pyarrow writes (86 second attempts) had no failure or wrong read in 36 rounds of restarts of three gateways, including upgrades from 8c3559b1 and a rollback. A save survived 4 sequences of handovers, and a handover of 180,000 attempts. Both scripts for c87749c8 and both for the revert pass, 1 run each. Three known issues still show: `prune_released_content_blocks_deletion`, `prune_lost_file_keeps_all_saves_by_rename` and `cli_copy_without_times_is_a_merge`.

**Second reading.** The tests of 22d09175, c87749c8 and dbfcc282 weaken nothing, and pass (1 run). None has one ID in both maps with different failure times. The restart test still only logs a discarded setup after a slow stop or `HeartbeatTimeout`, as its journal entry says. The revert also drops an assertion without statx.

**Verdicts.** Keep c87749c8, dbfcc282 and cfb08d6d. Keep 22d09175, with the fix or a known issue.

**Not run.** The mutants, -race, new pruning scenarios, and partitions. The status after a re-election was recorded, not fixed.
