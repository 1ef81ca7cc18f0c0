# A damaged tentative fragment stalled a handover

Status: current

**Found by** a model's review of the handover. It was an expected failure.

**Symptom.** The member stayed stopped for 20 s, until the controllers canceled the handover.

**Cause.** The successor may not install a tentative batch without its fragment, because the commit would record no need for repair. It repeated its pass, but caught up only to the stopped member's committed version, which never changes.

**Fix.** The successor catches up further, and runs a recovery if nobody has decided that version. The batch is then committed or undone for it, and the ordinary records of missing fragments apply. No rule of the handover changes.

**Test.** `TestDamagedTentativeFragmentStallsNoHandover`, also with a batch that only the stopped member has. The expected failure had dropped every `Commit` for good, so that nothing could be decided. The test drops only those of the writer.

**Cost.** One recovery, which preempts a writer, for each failed pass.
