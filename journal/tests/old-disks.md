# An independent test of old disks

Status: current

A model that had not written [the mechanism](../old-disks.md) tested it for about 30 minutes.

## Real processes

Nine writers saved to three allocations on 11 nodes. Each save had its own path, so that no later one could hide a loss. Readers checked the newest saves throughout, and all at the end. The faults took turns:

- Two to four nodes return to earlier images during a drain.
- The same while the controllers are down, with a kill of all nodes. Three nodes start late.
- The same, and the controllers lose their disks.
- Copies of two nodes start at new addresses beside their running or paused originals, while each controller restarts.

The last two runs had only the kills of all nodes, and added a writer that crashed between its acknowledgement and its commit. *Wide batches* decide a small save on eight members, without a certificate; they ran from their own branch.

| Batches | Old disks | Faults | Acknowledged saves | Result |
|---|---|---|---|---|
| Narrow | 2 to 4 | 36 | 66,942 | None was lost |
| Wide | 2 to 4 | 35 | 81,758 | One was "not found". By its sequence number, it belonged to a kill with four undetected old disks |
| Wide | 2 | 15 | 23,873 | None was lost |
| Narrow | 2 or 3 | 4 | Over 10,000 | Two reads waited for further members. Beside three old disks, a save was left with five fragments, and the status named it as lost, which ended the run |

Both losses are beyond P2, but only the second was reported.

## Findings

| Finding | Outcome |
|---|---|
| Five truncated replicas with a tail made their allocation unavailable for good. Each took no state transfer before its tail was decided, and five voters decide nothing. The previous release let them vote | Fixed: a member's recovery counts their votes if five members are joining |
| Nine truncated replicas serve no file. The previous release served those that they still had | A known issue |
| After restarts of full members that had refused a save, deletions waited for further members in 12 of 48 scenarios | None does with wide batches |
| With wide batches, three old disks among exactly eight holders roll a write back, although all ten answer and it can be rebuilt | Beyond the fault model. Keeping each batch with three holders prevents it, but ends the rollback below six holders after a power cut |
| A virtual machine that returns to a snapshot with its memory keeps its run ID | An assumption, now in the fault model. Found by reading, and not run |

Letting every truncated replica with a tail vote is simpler. It was rejected because a store that has lost some keys may have lost others.

## The replaced tests

The three tests of old disks keep their faults, and now require the content. The test of fences and that of an unreadable fragment keep their assertions.
The test of superseded processes raises four promises by hand, so only together with `address_changes_test.go` does it cover the product.

Two forced removals remain an assumption. Sealing the old epoch needs four other members, and that scenario leaves the controllers three.
A seal would also save no write that the same seven members acknowledged just before it. Three old disks among seven holders, or three superseded processes, are a quorum without any later message.

The model of working copies had stopped checking results in the whole directory of a backdated edit. It now permits only a reported conflict of a changed file.
`checkRecordIsNeverTransferred` is stricter than before. `TestOpenFileIsNotReplacedWithoutATrash` covered only a command on one file: `get -r --no-record --force` still replaced an open file on a filesystem without leases.
All files of a command now share one search of the processes, which is repeated after nine times its duration.
