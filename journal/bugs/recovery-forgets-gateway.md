# A recovery forgot a gateway that was down

Found by an independent test of the operator's tools, by a model.

**How it showed.** `recovery_forgets_down_gateway`: after a recovery without a backup, the status was healthy without any gateway, and `gateways remove` did not find it.

**Cause.** Nodes witnessed only the removed gateways.

**Fix.** They witness all, and a recovery adds the unknown ones as down.

**Test.** `TestRecoveryKnowsAGatewayThatIsDown`.

**Cost.** A node's witness has one more optional field, which an earlier release drops.
