# An independent attempt to lose acknowledged data

Status: current

A model that wrote none of the fixes acted as an operator on local clusters of real processes, from 09:07 to 10:08 on 2027-01-08, on a shared 32-core VM at a load of 30 to 185.
It then fixed what it found, so these fixes have had no independent check.

## Method

A script kept three clusters of 11 to 17 nodes busy, with a supervisor, three S3 writers that read back, and one stalled upload in each episode. A seed had 6 episodes of 5 to 11 random steps:
kills, pauses, added nodes, drains, cancellations, removals, reused names, restores of old backups, empty and old controllers, a sole survivor, exchanged, cloned, empty and old node directories,
wrong flags, paused repair, and deleted and recreated allocations. One cluster also ran `finish-recovery` and `discard-group` at random. It lost 1 node's disk under load, or 4 after repair.
After each episode, every acknowledged file was compared by MD5. The binary was rebuilt every 5 to 9 minutes. Scripted scenarios followed from reading the recovery's code.

**The random search found no lost file.** Over 60 seeds passed, and 10 failed. Three showed the permanent failures of 09:28 and 09:37. Two were the script's errors, two had only lost an empty allocation,
and two had a controller that rightly waited for an operator. In the last, a forced recovery denied allocations until the nodes started, and the script skipped its final comparison.
Every loss needed a scripted order: an old state, and a particular set of nodes starting first.

## Findings

| Time | Steps | Result | Fix |
|---|---|---|---|
| 09:12 | A backup from before the first allocation is restored, and `nodes remove` is run on 5 nodes that have yet to start | **Lost**, without `--force`. The status had advised the removal | The removal waits for a current state |
| 09:12 | A replaced controller has only itself in `--peers` | It listed no allocations, and began a second recovery beside the real controllers | It refuses nodes that name several controllers, and lists nothing without nodes |
| 09:13 | After a recovery on empty disks, one controller returns with its earlier disk | Its longer log won the election. The other two panicked, and then counted as old for good | Each Raft log has a random generation, which is part of etcd's cluster token |
| 09:24 | `--retention 6m`, meant as months (known) | The history is destroyed | Needs `--force` if it destroys versions |
| 09:27 | The hourly backup runs after controllers have recovered on empty disks | It replaced the only copy of the keys | The previous file is kept once for each recovery |
| 09:28 | The controllers' disks fill | One took that for damage, and waited forever after space was freed | It exits after 10 s without an admission |
| 09:28 | A node's disk is replaced after a recovery without a backup; then its old disk or a backup returns | It exited at each start, until `identity.toml` was deleted | The check of a certificate applies the registration's rule |
| 09:37 | The same for a gateway or spare node | Its earlier ID stayed down for good, and no command could name it | The earlier holder of a name is removed |
| 09:42 | 6 members are drained, and get new disks. After a restore of an earlier backup, they start first | They confirmed the old record, and listed an empty allocation. The real members erased it: **lost**, without `--force` | A member counts only if it has a record or data of the group, and is not taught an unconfirmed one |
| 09:52 | Controllers return with images from before a drain, and 6 nodes start first with unmounted disks | They verified the state, and raised its epochs above the drain's. **Five voters for good** | At most 2 empty disks verify |
| 09:58 | Controllers start once with exchanged names, or with another cluster's secrets | All three disks counted as lost for good | They refuse the directory |
| 10:02 | `finish-recovery --force` after a restore, while all nodes are down, and 6 slots had moved | The old record prevailed, and the next recovery never ended | A forced recovery does not raise the epoch of a group without a heard member |

The common kind: silence was taken for agreement. A node without a memory of a group, a disk or a position was counted as a witness that nothing had changed.

## What held

| Time | Scenario |
|---|---|
| 09:14, 09:20 | All 10 nodes move to a wrong `--data-dir`, three at a time, and back |
| 09:20, 10:01 | The upgrade from 0.1.0 under load during a drain: in random order, controllers first, and killed five times. A downgrade of all processes is refused. Images of 0.1.0 on the controllers, or on 3 nodes, run by 0.1.0 |
| 09:27, 10:01 | The filesystem of all processes is full three times, and then read-only |
| 09:41 to 09:57 | 1,581 `put -r` and `get -r` between three working copies, a third of them interrupted: no edit or stored update was lost |
| 09:56 | 22 nodes, 7 or 10 of the first 10 drained, and a staggered start on old, restored and empty controllers |
| 09:59 | Tokens of another role or cluster on 6 nodes; a truncated backup; `allocation adopt` and `discard-group` on live data are refused |
| 10:02 | Two controllers return with disks from before a recovery, or from before a sole survivor |
| 10:03 | A multipart upload across a drain of 5, a restore with both recovery flags left in place, and 4 lost disks |

## Decisions

- `rm -r film/shots/$UNSET` stays: it is the text that completion produces, `rm` does the same, and `restore` undoes it.
- DeleteBucket of an emptied bucket stays: S3 users expect it, and it needs an admin key.
- The generation is chosen by the controller with the first name. A hash of every founder's nonce needs no such rule, but two founders can disagree if the third restarts.
- A check of free space before a rejoin was dropped. A timeout covers every transient cause, and a rejoin needs a majority with the state anyway.

## Wrong guesses

- The first test of a returning controller disk passed, because its log was shorter than the recovered one. A real one is longer.
- Requiring a record of the group blocked disks of 0.1.0 that had met empty controllers. Their replicas now count too.
- Two reports on working copies were the checker's, which had missed the initial download. Two lost allocations were empty, and created while all nodes were down.

## Limits

- `finish-recovery --force` still confirms an outdated record, if a heard member has one and those that know better are only down. Their data is kept and reported, but not served.
- A recovery can end before any node of a later group has started. Its allocations are absent until then. Known nodes are reported, and their removal needs `--force`.
  [controller-recovery.md](../controller-recovery.md#nodes-that-a-recovery-did-not-hear) has both fixes, and what they leave open.
- 4 nodes that were down for long, and 2 empty disks, can verify an old state.
- A node whose certificate a backup does not know exits once during the recovery, and is not heard in it.
- Two controllers with old disks beside a current one wait until an operator follows the procedure for two lost disks.
- No network partition and no power loss was tried.
