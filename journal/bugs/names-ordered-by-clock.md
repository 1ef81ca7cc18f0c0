# After a clock step, a recovery gave a name to its deleted allocation

Found by a model's reading of the recovery, and reproduced with real controllers and simulated nodes.

**How it showed.** An allocation with a creation time one hour ahead was backed up, deleted and created again. After a restore without its tombstone, the name resolved to the deleted one.

**Cause.** Of two allocations with one name, the later by the leaders' clocks keeps it.

**Fix.** A tombstone has the name and the creation time, and the next allocation of that name is at least 1 ms later.

**Rejected.** Serials restart on empty controllers, and the message that names an allocation has no room for another order. One lower bound for all names would spread a wrong date to every later allocation.

**Test.** `TestRecreatedAllocationKeepsItsNameAfterAClockStep`.

**Cost.** Two optional fields in each tombstone. A recreated name inherits a creation time that is in the future.

**Limit.** If a forced recovery gives a name again, or the tombstone is of an earlier release or was recovered without its name, only the clocks order the two. The status names the one that loses.
`TestKnownBugClocksOrderANameThatAForceGaveAgain` shows the first case, which loses no file. No fix was tried beyond the rejected ones.
