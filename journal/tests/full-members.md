# Recorded check and late changes of the core (789ef861)

A model that had written none of the code ran this, on a shared machine whose load average was 120 to 360. Timing results are only leads.

## What ran

- **16 recorded runs** of 60 to 100 s, with 509,239 operations and 456 faults, through S3, Go, CLI and mount clients. Faults: kills, pauses, flapping, cuts, delays, power cuts and freezes on ext4, empty, old, damaged and full disks, drains, and losses of the controllers.
  The checker now also compares a working copy with one version (843 downloads), and requires that no write succeeds without a quorum (203 writes). It detected all 52 corruptions.
- **a26a2b11:** 76 lost files after random overwrites, renames and deletions of four snapshots; single and spread, also with three nodes down or two wiped. Each pinned version stayed readable, and all space was freed after the deletion.
- **841924ca:** 10 bursts of deletions or saves at an idle gateway beside full members, and two fills under load.
- **22bff168:** 792 conditional saves of 8,000 to 262,144 bytes through idle or restarted gateways and the CLI. All succeeded.
- **6a238602:** 468 stalled saves around restarts of up to 7 members, and 468 sequential ones. All 311 overlaps got a conflict, and no other save did.

## Find

`core_one_save_blocks_full_members` (hang and refusal; C42, C15). Another program fills four members' filesystems while a gateway keeps its ballot. One PUT of 200,000 bytes gets 500, and a recovery forces it onto those members, whose stores block.
Listings, deletions and settings then fail until that program frees space; so do deletions in another allocation. Nothing is lost. 841924ca exempts saves with inline data from new space reports.
It repeated 3 of 3 times, and 2 of 2 on ddfcc8e. It passes if the gateway restarts first.

## What held

No run lost confirmed data or gave a wrong answer. Seven runs had reports of timing rules: slow calls, lead 1, and three documented failures, of which the checker now excuses the first two.
Those are unreadable data beside two absent holders, 500 for a repetition just after the gateways' start, and unknown outcomes at a retention of 0. The manual lists the last for copies and restores, but these were appends.

**The stalled `get -r` probably waited in `syncfs`,** which flushes all programs' writes on the destination's filesystem. With the same schedule, it took up to 35 s. In later runs, 12 of 14 sampled slow downloads spent most of their time in that call.
With the working copies on a tmpfs, the slowest of 79 took 2.6 s. The stall of 2 minutes did not recur.

## What the record cannot show

- P2's "any 4" beyond one random set, and who holds a stripe at its acknowledgement (C3).
- F1's scale, the order and throttling of repair, the scrub, and F3 beyond outages of 40 s.
- Wrong clocks, torn sectors, read errors, and conflicts for overlaps below 0.5 s.
- Freed space, quotas, status reports, access control, upgrades, `put -r`, third-party S3 clients, and a mount's renames and directories.
- Packet loss, TCP resets and XFS: this machine lacked netem, `ss -K` and `mkfs.xfs`.

## Leads

1. Once, at a load average of 350, an allocation decided nothing for 12 s, and three calls failed as "undecided". Three members were cut off at first, and Go clients had partial partitions; it ended with those. Four runs aimed at it showed no such failure, but writes of up to 17 s with delays of 80 ms.
2. Once, saves that ran while four filesystems filled at the same time left no room for `rm` of one file. The known issue names only many deletions as that trigger.
3. Beside four full members, 371 of 500 deletions that had waited at a paused gateway got 500, although all nodes ran. A `DeleteObjects` got 500 in 4 of 4 runs.
4. One save got "unavailable" just after seven members had restarted while three were down. It was not diagnosed.
