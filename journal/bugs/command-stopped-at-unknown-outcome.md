# A command stopped at its first unacknowledged change

Found by an independent test, by a model: `operator_gateway_removal_skips_later_names`, `operator_history_withdrawal_is_skipped_beside_down_nodes` and `operator_unknown_outcome_hides_its_cause`.

**How it showed.** With too many nodes down, `gateways remove A B` never removed B, and `key grant --history=false` never took effect. Some errors named a follower's referral instead of the missing nodes.

**Cause.** [The rule for recorders](recorders-and-verifiers.md) made an unknown outcome a lasting answer, and both commands returned at their first error. That answer names the leader, so the client took it for a referral.

**Fix.** They continue after an unknown outcome, and report it at the end. An unknown outcome replaces any earlier cause.

**Test.** `TestCommandMakesEachChangeThatTooFewNodesRecord`.
