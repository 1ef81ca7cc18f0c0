# A node that joined empty controllers waits after their restore

Found by an independent test of the recovery, by a model (`recovery_node_of_empty_controllers_hangs_after_restore`).

**Symptom.** An empty node joined empty controllers, which the operator then restored from a backup. The node waited for good, and logged only "controller is not the leader".

**Cause.** The backup has no record of the node's certificate, so nothing withdraws it. The node's records have another origin, which the controllers refuse as a second cluster.
That refusal was hidden: a call tries the leader and a follower in turn, and reported only its last error, the follower's referral. Any retryable refusal of a leader could be hidden in that way.

**Fix of the message.** A referral replaces no earlier cause (`TestReferralDoesNotHideTheLeadersRefusal`). It has no cost.

**Fix of the wait.** The controllers withdraw the certificate of a node of another origin whose records show no group, because it has no data. The node obtains a new one, and sets aside a store with another ID.
If the withdrawn ID equals its real one, it keeps the store, and a store that was set aside would be taken back. So it forgets those records when it learns of the withdrawal, and then counts as an old disk.

**Test.** `TestNodeOfEmptyControllersRejoinsAfterTheirRestore`. **Cost.** A node that is running exits once.
