# A node that joined empty controllers waits after their restore

Found by an independent test of the recovery, by a model (`recovery_node_of_empty_controllers_hangs_after_restore`).

**Symptom.** An empty node joined empty controllers, which the operator then restored from a backup. The node waited for good, and logged only "controller is not the leader".

**Cause.** The backup has no record of the node's certificate, so nothing withdraws it. The node's records have another origin, which the controllers refuse as a second cluster.
That refusal was hidden: a call tries the leader and a follower in turn, and reported only its last error, the follower's referral. Any retryable refusal of a leader could be hidden in that way.

**Fix of the message.** A referral replaces no earlier cause (`TestReferralDoesNotHideTheLeadersRefusal`). It has no cost.

**Open, and not tried.** The node still waits until its directory is emptied; it has no data. The controllers could withdraw a certificate whose records show no group.
But if the withdrawn ID equals the node's real one, it would keep its store with those records, and get a new certificate at each start. So the node would have to set the store aside too.
