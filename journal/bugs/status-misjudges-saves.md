# The status misjudged whether saves work

Status: current

Found by an independent test of membership, and one of failures that other stores have reported, by a model (`reports_status_healthy_with_mtu_mismatch`,
`membership_status_degraded_while_saves_fail`, `membership_status_unavailable_at_leader_restart`, `membership_worst_domain_ignores_unreachable_node`).

**Symptom.** The status was `healthy` while four nodes lost large packets, `degraded` while a recovery waited for a seventh vote, and `unavailable` at a restart
of the leader. `worst domain` ignored an unreachable node.

**Cause.** A probe exchanged only the small packets of a handshake. The status assumed that 6 voters always admit the others. A survey that the shutdown had
canceled counted the missing reports as nodes that are down. The cost of a domain had its own, weaker selection of members.

**Fix.** A probe sends a ping of 10,000 bytes, which the earlier release also answers. `no_quorum` covers 6 voters of which 5 hold an undecided batch while a
member is absent. A canceled survey is an error. Domains and quorums share one selection.

**Test.** `TestProbeFailsOnAPathThatCarriesOnlyTheHandshake`, `TestUndecidableWriteAmongSixVotersIsUnavailable`, `TestCanceledSurveyIsAnError`,
`TestWorstDomainCountsUnreachableAndFullNodes`.

**Cost.** A probe takes one more round trip and 10 KB. It tests large packets only towards its target.
