# With four hung disks, a refusal took 8 s or more

Status: current

Found by the recorded check, by a model, which freezes the filesystems of 4 or 5 of 10 nodes under load. It saw up to 19 s.

**Wrong guess.** That those nodes refuse a lower ballot without a sync, and so count as a quorum. Every reply to `Prepare` waits for the sync.

**Cause.** A trace showed that such a node still answers other calls, and a reply to any call that began before the coordinator's last request counted as progress of the write.

1. A late attempt has 0.5 s for its first progress, and then got the whole 4 s from one such reply.
2. The expiry of any write starts another ballot, whose requests moved that bound forward. So contending writes extended each other.

**Fix.** A member shows progress only by calls that began before the coordinator's first unanswered one, in any ballot. Until a quorum has answered, progress within a write's own timeout restarts only that timeout.

| One run of 70 s with three freezes | Failed writes of clients | Over 7 s after the start of the write and of the freeze | Slowest, by that measure |
|---|---|---|---|
| Before, at a load average of 150 | 340 | 21 | 9.1 s |
| After, at 220 | 377 | 1 | 7.3 s |

About 22 writes took over 5 s in both runs, now mostly under 6.2 s. Many of those read first. These nodes answer pings, so they are reachable, and a call's [deadline](../../docs/protocol.md#timeouts) counts from that contact.

**Tests.** `TestAnsweredReadGivesLateAttemptNoFullTimeout` and `TestFurtherBallotsDoNotDelayRefusalBesideHungDisks` failed before. Two more in their file require the whole timeout after continued progress, or a quorum.

**Cost.** A late attempt fails if its only progress is followed by a pause as long as its timeout.
