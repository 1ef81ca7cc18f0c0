# Checks of the upgrade to 0.2.0, and of the manual

Status: record

The archives in `test/testdata` have one controller, small S3 writes under load, and no working copy or backup. So a model also upgraded running clusters by the changelog's steps, and followed the manual as a newcomer.
All runs shared a 32-core VM with other work, at a load average of 100 to 370, so they show no speed.

## Upgrades

Each cluster had 12 nodes, 3 controllers and a gateway. For 11 s, it took S3 puts of 0 to 7 MiB, multipart uploads, copies and deletions, versions through the CLI, and creations, reductions and revocations of keys.
Two nodes were killed after 7 s, and then every process. Each build ran twice, the second time with encrypted secrets.

| Build | Paths with acknowledged writes | Writes in flight | Keys | Wrong answers |
|---|---|---|---|---|
| aea4b47 (0.1.0) | 533; 799 | 7; 1 | 13; 16 | 0 |
| f56a65f | 347; 740 | 11; 3 | 10; 13 | 0 |
| 9d44eb3 | 462; 854 | 2; 5 | 12; 15 | 0 |

Every path, the listings, up to 50 earlier versions and each key's rights were checked three times: right after the start, with three nodes down, and after the loss of all controllers' disks.
That recovery used a backup by the earlier build, from before the keys; 0.1.0 has no backups. An upload from before the upgrade was completed, a mount rewrote ranges of old files, and two old working copies exchanged edits and reported their one conflict.
After the restore that the changelog prescribes, a key's secret was in no data directory, log or backup.

Each earlier CLI, node, gateway and controller exited with a message that names the versions, with one exception. A controller of 0.1.0 on its unmigrated directory keeps logging that too few controllers answer.

## A full allocation

9d44eb3 filled one allocation until it refused saves. All files read back after the upgrade.

| Nodes | Files | Saves of 4 MiB, 100 KiB and 1 KiB succeed after | Refused among 30 further saves of 4 MiB |
|---|---|---|---|
| 20 of 64 MiB | 4 MiB | 2, 2 and 5 s | 1 |
| 10 of 64 MiB, and 10 more at the upgrade | 100 KiB | 0, 1 and 4 s | 0 |
| 20 of 192 MiB | 4 MiB | 0 s | 0 |

**On such small nodes, the relocation overshoots.** In the last run it moved 1,020 of 1,128 MiB, and filled the other ten nodes, while four of the allocation's own had yet to free their copies.
By a reading of the planner, each plan uses the members' last reported sizes, which fall seconds after a move. At 256 MiB a second, that is negligible for a real disk, but no run had one. It was not changed.

## The manual

| Followed | Result |
|---|---|
| The README, in a clone with empty caches; an installed binary under S3, CLI and mount load, with 3 nodes killed and one of them wiped | No error or wrong answer |
| The six guides, the snapshots and keys, the commands, and most procedures for nodes and controllers | They work. Four examples differed in output or arguments. Five statements described bugs that are fixed |
| The deployment, in network and mount namespaces, with a stand-in for `systemctl` that ran each unit's command as its user | It works. Reading the units found that the node's `LogsDirectory` stood inside a comment, so `ProtectSystem=strict` left no directory for its audit log. The test of the units now requires it |

Twice, `get -r` of one tiny file was followed by a gap of about 25 s, while other programs wrote to the same filesystem. The likely cause is its `syncfs`, which took 0.6 s in a traced repetition.
An `fsync` for each file of a small transfer would avoid that, but it would be a second rule of durability, which must also cover directories and the trash. It was not built; the manual names the wait.
