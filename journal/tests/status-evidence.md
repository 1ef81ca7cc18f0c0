# Independent test of the status's evidence, the lineage and the scrub

Status: done

The subjects are [status-evidence.md](../status-evidence.md), [release-lineage.md](../release-lineage.md) and [scrub-by-blob.md](../scrub-by-blob.md). The experiments ran on real processes, over about 30 minutes, on a loaded machine.

| Attempt | Result |
|---|---|
| A relay drops the traffic between each of two idle gateways and four different members | **Wrong.** The status stayed `healthy` for the 20 s of the fault, and saves failed at both. A gateway probed each node once a minute. Each status now has it probe up to 16: `quorum_undetermined` at once, and `unavailable` after 7 s. |
| The same for one gateway, for three members each, and between the peers alone | `degraded` at once after that fix, beside working saves. `healthy` within 1 s of the fault's end. |
| Four nodes killed | `unavailable` in the first status |
| A successor is full, and is restarted twice, during the salvage of a file's sixth fragment | No false verdict. **Late:** once it had space, the file stayed unreadable until the next pass, 16 s here and up to an hour. The poll now notices that space. |
| The status under saturating uploads to 24 allocations | `healthy` in 46 of 63 calls, at most 4.5 s apart. The previous release: 41 of 67, and 2.7 s. With 4 allocations, 11 of 27 against 28 of 33. |
| Two million changes of ballot | **Unbounded:** 42 MB of each member's index, and 82 MB of keys and values for a state transfer. The lineage now keeps the last 16,384 runs of each epoch. |
| The simulator takes every sent batch for a left node's head | In 2,000 schedules, the lineage proved 10,303 decided batches, and refused 2,996 others. |
| A throttled scrub of four members, on which each of 3,030 fragments is absent or corrupt, beside 12 renames of all files, prunes and restarts | All were rebuilt. The next scrub read 30,300 fragments, and found no damage. |
| The deleted scripts for the incomplete upload, the aborted upload and the salvage | All pass unchanged. |

## Replaced tests

- The cases that now expect `degraded` are those in which saves may work, so `unavailable` was wrong. The slow probe's earlier message asked for `healthy`, which no evidence within a status's 5 s supports.
- `TestNodeWithALongDelayIsReachable` lost its case of a node that never answers. `TestStatusNamesNodesWithDeadAddresses` still requires `unavailable` for that, with a gateway.
- The fault test is stricter: it kills the gateways as before, and allows the status no delay.
- The virtual-time tests of lost files check the node's report, not the status. The scripts above covered the remainder once.

## Left

- With more than 16 nodes, a status samples a gateway's paths. An idle gateway's other paths can still be a minute old.
- The scrub's listing is not throttled, and holds all ranges of an allocation in memory.
- A node erases a tentative batch of another lineage once the members have decided its version.
