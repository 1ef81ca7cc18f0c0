# Independent test of the operator's tools, on 7dc725c1

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

By a model, on unchanged programs, on a machine with a load average of up to 280. No run lost data.

## Finds

Each script has a control that passes.

| Script | Class | Runs | What happens |
|---|---|---|---|
| `operator_history_withdrawal_is_skipped_beside_down_nodes` | Wrong answer; regression | 3 of 3 | With 4 nodes down, `key grant --history=false` never takes effect on a key that has ever lost access |
| `operator_gateway_removal_skips_later_names` | Wrong answer; regression | 3 of 3 | With 4 nodes down, `gateways remove A B` never removes B |
| `operator_backup_of_empty_controllers_admits_no_node` | Hang | 3 of 3 | A backup of empty controllers restores to a state that refuses every node |
| `operator_outdated_nodes_verify_missing_grant` | Wrong answer | 3 of 3 | Old controllers and six outdated nodes deny an acknowledged grant with 403 |
| `operator_deleted_allocation_is_listed_after_recovery` | Wrong answer | 3 of 3 | After a kill of all processes, empty controllers list allocations that were just deleted, for seconds |
| `operator_recovery_undoes_drain_of_spare_node` | Wrong answer, minor | 3 of 3 | A restore undoes the drain of a down node without a slot |
| `operator_unknown_outcome_hides_its_cause` | Refusal, minor | 2 of 2 | A revocation beside 4 down nodes mostly reports "controller is not the leader" |

## What ran without a further find

In the four runs under S3 load, each key had one writer, each read was checked against its acknowledged writes, and all files were read at the end with 4 further nodes killed. No answer was wrong.

- A rolling upgrade from ddfcc8e of 30 nodes with 4 down, with a drain, a scrub and 4 returns to the old release: 12,500 requests, none failed.
- 36 nodes with up to 8 down, for 4 minutes: restores, empty controllers, `--sole-survivor`, additions, an empty disk and scrubs. 29,000 requests, none failed. Both drains waited for down members, as documented.
- 24 nodes, each start on a random one of both releases, with three kills of all processes and seven recoveries: 16,500 requests. The only failures were connection errors around those kills.
- 10 nodes with 32 to 96 MiB of flash and a bulk device, both on tmpfs, for 5 minutes. Three at a time had an old, lost or full device, an unmounted bulk device, or damage: 17,500 requests, none failed.
- 26 recoveries on 24 to 36 nodes, against a model of allocations, keys, grants and the pause of repair. The controllers were empty, restored or on old images, and the outdated nodes started first. The model was checked after each of four stages of the start, in 12 recoveries also through S3.
- Once each: two frozen hard disks; a lost rack beside empty controllers; a restore after all 10 nodes were replaced; recoveries on full filesystems; a restart beside 5 down nodes; the fix for the revoked first admin key, also through S3.

## Leads

1. By reading: `skipIDs` raises `LastGroupID` in any recovery. A node that had joined empty controllers, and is the first to call further empty ones, should likewise make them refuse every real node.
2. By reading: `FollowPeriods` drops `earlierDowntime`, so a new leader restarts the wait for a node in a crash loop.
3. By reading: a request of the revoked first admin key that is authenticated just before the first node calls may be executed after it. Only the creation of a key, grants and the pause check the phase again; `nodes remove --force` and `key revoke` do not.
4. By reading: `findWaivedVersion` has one timer, so a renamed file that is lost later can be waived before its own `--lost-file-timeout`.
5. The documented rolling restart waits for `status --wait-healthy`, which never succeeds while any node is down.
6. Seen once after a recovery, beside a healthy status: `move_blocked` with "list the replicas of the slot's member: not a member". It was gone by the next round.
7. Not tried: a crash loop on real processes, the procedure that adds flash, `--trusted-key`, `--unlisted`, `discard-group`, adoptions, partitions, upgrades from formats 1 and 2, and real power loss.
