# A rebalancing omitted promised moves, and overwrote a replacement

Found by independent tests of membership, space and earlier leads, by a model. Scripts: `membership_added_node_takes_no_slot`, `space_overloaded_domain_keeps_its_slots`, `leads_rebalancing_overwrites_replacement`.

**Symptom.** With few groups, a new node took no slot, and a group kept five members in one failure domain beside empty nodes in others. A step that
replaced a member also rebalanced its group, and stored only the latter.

**Cause.** One group exceeded the margins around the fair load: 10% below it for a source, 25% above it for a target. The rebalancing started again
from the stored record.

**Fix.** A source above the fair load may give a slot if it keeps at least the target's new load. An empty node may always take a slot that improves
the spread. A rebalancing skips the groups that its step has changed.

**Test.** `TestNewNodeTakesSlotsOfFewGroups`, `TestOnlyGroupSpreadsToEmptyNodes`, `TestRebalancingKeepsAReplacementOfTheSameStep`.

**Cost.** Small clusters move more slots.
