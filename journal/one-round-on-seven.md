# One round on any 7 members

Status: current

## Problem

A small save took one round only if all ten members answered, and otherwise a second for its certificate. On 600 nodes at 6,100 op/s, a plain echo had a p99 of 153 ms for 10 of 10 replies, and 39 ms for 7 of 10.
So the coordinator rarely waited for the tenth: it sent 7 `Certify` requests for each write. With 1% of the nodes out, 9.6% of the groups lack a member, so the p99 was always two rounds.

An earlier path on 8 members was withdrawn, because [three old disks](bugs/three-old-disks.md) made it lose a save.

## Options

A recovery may miss 3 members, and 2 more may have old disks. With *w* shards on each member, 6/*w* holders rebuild a batch. So one round is safe on 5 + 6/*w* members.

| Width | Bytes sent | Fast quorum | Result |
|---|---|---|---|
| 1 | 1.7x | 11, so none | Kept above 128 KiB |
| 2 | 3.3x | 8 | The withdrawn path. The model finds its loss again (`t2-double-on-eight`) |
| 2 | 3.3x | 9 | Built, and dropped. The model passed it, but two old disks among its 9 holders cause a false conflict, which is promised only for 7 holders |
| 2 | 3.3x | 10 | Kept from 64 to 128 KiB while all members are up |
| **3** | 5x | **7** | Up to 64 KiB, and up to 128 KiB beside an absent member |

The quorum of 9 passed the simulator only because I had adapted its check of false conflicts to it. Reading the promise again showed that the check had been right.
One more member of slack in the bound of base versions would have fixed it, but that bound would then depend on the format. It would have served only saves of 64 to 128 KiB.

## Decision

- A batch names its width. Package `quorum` has the arithmetic, and the coordinator, the simulator and the model use it.
- The two extra shards are one stored fragment with one checksum. So a member writes and deletes as many keys as at width 2, and the store, the scrub and handovers did not change.
- A batch of width 3 behind an uncertified one of width 2 needs a certificate. Giving it width 2 instead would never end in a busy pipeline, because each batch would inherit that from the one before.
- A recovery keeps a batch of width 3 that it can rebuild, unless four witnesses lack it. The model does not need this rule for any row of the table of old disks: its mutant passed 40,000 schedules, with four old disks.
  It stays, because it saves a write after three old disks among exactly seven holders, unless three of the other four are unreachable too.

| Rounds of a small save with a ballot | 0 members out | 1 late, unnoticed | 1 to 3 known to be out |
|---|---|---|---|
| Format 4 | 1, at the slowest of ten | 2, plus 0.5 to 5 ms | 2 |
| Format 5 | 1, at the seventh | 1 | 1 |

`TestSmallSaveTakesOneRoundOnAnySevenMembers` holds these counts.

**The price.** A client that crashes after five writes is still rolled back while the other members run and answer. If two of those have restarted, its write is completed.

## At saturation

S3 on 10 nodes of one idle machine with 32 cores, in three alternating runs of 3 s each. The last two columns differ only in the width. Release 0.2.0 also lacks the other changes since.

| op/s | Release 0.2.0 | Width 2 | Width 3 |
|---|---|---|---|
| PUT of 4 KiB | 11,300; 11,700; 13,600 | 11,900; 13,400; 12,700 | 11,600; 15,400; 15,500 |
| PUT of 64 KiB | 4,600; 5,200; 6,000 | 5,400; 6,200; 5,800 | 4,800; 5,200; 5,200 |
| Studio mix | 21,900; 20,900; 25,100 | | 22,400; 20,300; 19,100 |
| PUT of 4 KiB into one bucket | 20,100; 17,300; 19,100 | | 16,900; 12,000; 13,100 |

Width 3 gains up to a fifth at 4 KiB, and costs 10 to 16% at 64 KiB. The target of 1.5 times release 0.2.0 is missed. A gateway already had its ballot, so only `Certify` fell away.
The last two rows are worse than that release, and so was their p99 in two runs: 43 and 55 ms against 14 to 18 in the studio mix, and 133 and 223 against 35 to 66 in one bucket.
They ran right after the PUTs of 64 KiB on the same cluster. I have not separated the width's share from that of the store's and the transport's changes.

**With a new cluster for each workload, that regression is absent.** These are three alternating runs of 4 s, on a later commit, so either the earlier PUTs or a change since explains it. The last column uses width 3 only beside an absent member.

| op/s; CPU of the machine for each, in µs | Release 0.2.0 | Later commit | Without width 3 |
|---|---|---|---|
| PUT of 4 KiB into one bucket | 18,000; 21,200; 20,000 (546 to 639) | 21,400; 21,000; 20,800 (547 to 563) | 21,300; 20,600; 20,800 |
| PUT of 4 KiB | 12,900; 14,000; 12,900 (1,227 to 1,341) | 14,600; 14,800; 15,400 (1,152 to 1,237) | |
| Studio mix | 29,000; 29,300; 26,800 (635 to 684) | 29,300; 29,100; 29,800 (640 to 652) | 27,700; 28,800; 28,500 |

The medians are 1.05, 1.15 and 1.01 times the release's, so 1.5 stays missed, and the width is not the cause. A profile of the studio mix, on a loaded machine, has no large item: the gateway has 30% of the servers' CPU, and the nodes' system calls 24%.
The nodes' handlers have 28%, of which `Accept` is half and reads under a third. A third less would need fewer members or messages for each operation.

## Base versions

A write conflicts with each save that was not acknowledged when it began. The bound on that has slack for one old disk, so five members must lack a batch that seven decide.
A save that was stalled on six members therefore looked acknowledged, and an overlapping save replaced it silently. The same hole existed for deletions, which always took one round on 7.

| Rule | Stalled on six | Acknowledged on seven, one old disk |
|---|---|---|
| Five members lacked it | Replaced silently | Right |
| Four members lacked it | Right | False conflict |
| Five members, or four of its witnesses | Replaced silently if one of the four is down or has restarted, or the batch is committed | Right |
| **Seven members held it, or one had committed it** | Right | False conflict until a reporter has the commit |

I first chose the witnesses, and an independent test found [its gaps](bugs/stalled-save-is-replaced.md). That rule stays for deletions, whose `Accept` carries a certificate.
A slow write now waits for the logs of all responsive members, instead of 8, because it needs all four that lacked the batch.

## Evidence

[test/model](../test/model/README.md#widths) has the schedules and the mutants, with mixed widths, damaged fragments and old disks. `test/model/conflicts` has the rule for base versions.
The model's first run of mixed widths found no violation. Its mutants show that both kinds of narrower ancestor matter, the term's own and one that a recovery has kept.
