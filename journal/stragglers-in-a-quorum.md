# Writes stall when three stragglers become part of the quorum

Status: current

## Problem

Under heavy load, writes once failed for 25 s when three nodes died just after three others had resumed. That run's logs are gone, so its cause is inferred.

A member accepts a batch only after it has evaluated all earlier ones. While the stragglers are needed for the seventh vote, writes wait for their metadata.

## Measurements

Ten nodes and one gateway shared a 32-core VM at a load average of 80 to 180. Three nodes were paused for 40 s under `ostraka bench`, and three others were killed 0.2 s after they resumed. Each row is one run, before the change below.

| Load | The stragglers | Longest put | Retried requests |
|---|---|---|---|
| 100 allocations, 2,600 puts a second | Copy history | 3.6 s | 0 |
| 1,000 allocations, 2,700 puts a second, retention 5 s | May need state transfers | 4.9 s | 9,768 |
| 2 allocations, 16,000 puts a second | Copy history | 15.2 s | 0 |
| 2 allocations, 8,400 puts a second, retention 5 s | May need state transfers | 10.7 s | 15 |

No request failed after its retries, and no answer was wrong. The stall grows with the operations that an allocation has missed. A rising version counts as progress, so writes wait for copied history. A state transfer does not, so they are refused after 4 s.

## Fixed: a needed state transfer stayed throttled

A catch-up becomes urgent when a member finds that it lacks the parent of an `Accept`. A member that is installing a state refuses every request before that check.
So a transfer that had begun in the background kept the throttle's pace, at least 5% of a core or about 6,700 keys a second, while the refused requests counted as the load that it yielded to.
Any request for an installing replica now makes the transfer urgent. In `TestRequestExpeditesAThrottledStateTransfer`, the write was refused after 4 s, and now takes under 1 s of virtual time.

## Open

| Option | Why it is not built |
|---|---|
| Count installed pages as progress | It turns a refusal, which clients retry, into a wait of the same length. |
| A straggler stores batches above a gap, and evaluates them later | This would remove the stall. It changes what a holder is, in recovery, reads, state transfers and handovers, and needs its own model. |

## The port of accepts above a gap

Commit 656c6375 has that option, with its model, and it has not been ported. By reading, it adds a field to the stored header, and a case to about 20 files: the tail, reads, catch-up, state transfers, handovers and the release of a slot.
The state transfer has since been rewritten, and reads now run without the replica's lock. The reply log would also need a member's decided version beside its committed one, because [a commit dates a decision](base-version-in-doubt.md) only once the member has applied it.
