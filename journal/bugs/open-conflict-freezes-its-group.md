# A group with a conflict changed no member

Status: fixed for removed members, and otherwise open. Found by a model, [by reading](leads-controllers.md).

**How it showed.** A group with a `conflicting_group` finding replaced no member, not even a removed one. Only the erasure of the conflicting data restored its redundancy.

**Cause.** A node erases its replicas of a group when it gets another slot there, so the controllers refused every change of such a group.

**Fix.** They replace its removed members, by nodes without a conflict. A conflicting member does not count among the 6 voters that a replacement needs, because it does not get the group's record.

**Tests.** `TestConflictingGroupReplacesOnlyRemovedMembers`, `TestReplacementInAConflictingGroupIsStored`, and two mutants. No run on real processes had a conflict. **Cost.** None.

**What stays open** (`TestKnownBugStoredConflictFreezesItsGroup`). A drain, and the replacement of a member that is only down, still wait.
A member of both histories is not listed as conflicting, but may have writes of the other one. Once it had left, the planner could give it another slot, which would erase them.
