# Users' requests failed beside a prune or a change of settings

Status: current

An independent test by a model saw one allocation refuse requests for 6 s with 10 nodes up, on an overloaded machine, during changes of settings. That run cannot be repeated. A search in virtual time found these defects, of which the second fits it.

**Symptom.** The coordinator of an admin's batch stops after 3 to 6 members have it. With one paused member, 184 of 480 reads with users' keys then failed after 4 s, and none with an admin's.
With all members up, they took 3.7 s at a latency of 100 ms, and failed at 250 ms.

**Cause.** A member takes such a batch from no user, and runs the recovery itself. Waiting readers preempt it after a few hundred milliseconds.

1. That recovery first asked each peer for a commit, and then waited 1 s for a paused member. So it never finished.
2. Each refusing member began its own recovery after each refusal. With slow rounds, they preempted each other.
3. A user cannot relay such a batch, once committed, to a member without peers. The write waited for its timeout, although a gateway could relay it.

**Fix.** The member's recovery for a user begins without a catch-up, waits only for a quorum, and begins only while the user's ballot is still promised. A Go client whose relay is refused forwards its writes.
The same reads now take at most 1.6 s, and none fails. Only timing and routes change, which the protocol's model does not have: it already allows a recovery from any quorum at any time.

**Test.** `TestUsersReadBesideUndecidedAdminBatch` and `TestUserForwardsWriteThatNeedsRelayOfAdminBatch` failed before.

**Cost.** Like a writer's, this recovery can roll back an unacknowledged batch with 6 holders if some are slow. It can add an empty batch where a catch-up would have sufficed.

**Open.** The third case remains if the client reaches no gateway, and no member reaches the isolated one (`TestKnownBugUserCannotRelayAdminBatch`).
That member then hears only the user. Batches are not signed, so it cannot tell a committed prune from a forged one, which would let a user destroy history.
Nor can the write go without it: it is one of the only seven, and needs the parent of a batch to evaluate that. A fix needs signed batches or certificates, which is a new format and a key for each node. Until then the write is refused.
