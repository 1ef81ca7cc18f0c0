# Replaced members of an empty group outvoted its real members after a recovery

Found by an independent test of earlier leads, by a model. Scripts: `leads_replaced_members_of_empty_group_erase_files`.

**Symptom.** Six members of an empty group were replaced, and the group then got files. The controllers lost their state, and the six old members
started first. The real members erased their replicas.

**Cause.** A recovery assumes that any six members of an epoch include one that knows the next. The replacement in a group without allocations needed
no voter, and so broke that.

**Fix.** An empty group that lacks six voters is deleted, and its new members form a group with a new ID.

**Test.** `TestEmptyGroupWithoutVotersContinuesUnderANewID`.

**Cost.** One group ID. The replacement waits while the controllers' state is not known to be current.
