# A drain filled the other nodes

Found by an independent test, by a model: `operator_drain_fills_nodes_and_fails_saves`.

**How it showed.** One of 14 nodes was drained in a cluster that was 82% full. Up to 6 members of a group became full, and small saves got 507 for about 10 s.

**Cause.** The planner only preferred a node on which the slot fits.

**Fix.** A move needs a node whose slots, with the incoming ones, then take at most 95% of its usable space. Otherwise the status reports `move_blocked`. The replacement of a failed member still takes any node, because it restores redundancy.

**Test.** `TestDrainWaitsForANodeOnWhichTheSlotFits`.

**Cost.** A drain that would just have fitted now waits for space.
