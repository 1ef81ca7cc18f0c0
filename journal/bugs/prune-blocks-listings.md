# An undecided prune blocked the listings of six members

Status: current

Found by the fault test, in one run of the episodes that CI omitted, with `--bulk-dirs`. An independent test, by a model, found the same for the expiry of a snapshot (`snapshot_expiry_ends_reads_with_four_nodes_down`).

**Symptom.** The load had stopped, and all ten members agreed. After the kill of four nodes for the final reads, each listing of one allocation failed after 4 s: "a write at version 10459 is undecided".
The run was stopped after 10 minutes. Any fault test in CI could have hung in the same way.

**Cause.** The six held one further batch, which only a member's collector can have begun. They [cannot decide it](../../docs/protocol.md#limits), and a listing reports the allocation's version.
The kills may have interrupted that batch. But a home also sent a prune under its idle ballot at any later time, unless it knew that four members were down.
So after a power cut of four machines, an allocation that nobody wrote to could lose its listings.

**Fix.** An operation of the collector takes a new ballot if the present one has been idle for 250 ms. Its `Prepare` needs seven members, so without them it leaves nothing behind.

A batch that the loss itself interrupts remains undecidable. Answering below it could report a lower version than an earlier listing did.
The checker forbids that too, so no product can pass the released test if its kills interrupt a prune.

**Failed attempt.** The injector looked for a tentative batch 0.5 s after its kills, and then repeated them up to three times, or restarted the four nodes of `wipe-four`. That excused a batch of any origin, in `wipe-four` without a limit.
It now raises the retention, waits until no version changes for 1.5 s, and kills once. No batch is excused. The released test could also meet a prune that fell due after its kills, so a further allocation now has one in every run.

**Test.** `TestPruneWithoutAQuorumLeavesListingsReadable`.

The rule covers each operation of the collector, so also the expiry of a multipart upload, about which a lead had asked.

**Cost.** A prune of an idle allocation takes one more round.
