# Two recent disk images rolled back an acknowledged deletion

Status: superseded by [witnesses](../old-disks.md), which also close what this entry leaves open

Found by an independent test of the core, by a model (`core_two_recent_images_roll_back_acknowledged_delete`).

**Symptom.** With 3 nodes down, a deletion was acknowledged. All nodes crashed, and two returned with images from just before it. The file was back.

**Cause.** The controllers learn disk positions up to a second late, so both images voted. Five holders without a synced `Commit` are exactly the state that a writer leaves if it crashes after five sends, and that must be rolled back. So no later check can detect these disks, and no recovery rule can help.

**Fix.** Make the two states differ before the acknowledgement. A result waits until all 10 have accepted, 8 have the certificate, or 7 have synced the `Commit`. Without two of them, 6 holders or 5 committed members remain. The rules for decisions, recoveries and reads are unchanged.

**Alternatives.** Three changes of the recovery rule had failed in the model. Reporting each position to the controllers before an acknowledgement would make every write depend on them.

**Test.** `TestAcknowledgedDeletionSurvivesTwoOldDisks`, and the simulator's routed writes. The wait is not in the model.

**Cost.** A certified write waits for the eighth reply. With 3 members down it takes two more round trips and one sync.

**Open.** The promise stays at one such disk. The wait ends after 1 s. A fast-path write can still be undone by two old disks while three further members are silent. A put with 5 fragments is reported as lost.

No rule can close this: a put that 7 members acknowledged has 5 fragments after two of them revert, and 6 are needed. Requiring 8 would refuse writes with three members down.
`TestKnownBugTwoOldDisksRollBackAcknowledgedWrite` shows the fast-path case.

**A later attempt: peers as witnesses.** Positions reach peers only through the controllers, so during their outage an image of any age can go undetected. A direct report between members should reduce that to about a second.
It was [tried in the model](../../experiments/position-witnesses/README.md), with two old disks, and not built in the product. One of five variants passed:

- A restarted member must wait for 5 voting peers in each of its groups. With 4 answers, or without a wait, an acknowledged write is rolled back.
- Its last position must have reached 6 peers. A member that only writers reach has no witness, and loses the write despite that wait. P6 requires such a member to count, and clients of the released version carry no positions.
- Images from after the last report lose the write as before.

So the rule would not give the stronger statement, and would not close this bug. It also is not small. After a power cut no peer votes yet, so nodes would have to answer each other before they register,
and a registration, which is one decision for a whole disk, would need a verdict for each group. A wrong verdict takes a current disk's vote.
