# `discard-group` accepted a healthy group

Found by an independent test of the operator's tools, by a model.

**How it showed.** The command exited with 0 for a mistyped ID. By reading, its record then let a former member of that epoch erase its data without asking the members.

**Cause.** The command also serves a node that keeps data which the members of a group in use lack. Nothing required such a node.

**Fix.** It is refused unless a node has asked the leader about the group within 10 minutes. Such a node asks every 2 s.

**Test.** `TestDiscardOfAGroupInUseEndsWithItsEpoch`.

**Limit.** A node that has just left the group asks too, so the command is accepted for 10 minutes after a slot has moved.
`TestKnownBugDiscardIsAcceptedAfterAnyQueryOfTheGroup` shows that. Asking the nodes for their `unknown_group` findings instead was not tried.

**Cost.** A group that no running node reports cannot be discarded.
