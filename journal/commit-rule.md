# The commit rule

Status: current

## Problem

The requirements say: acknowledge at 7 of 10, roll back what fewer than 6 hold, and keep
writing while any 7 are up. Taken literally, these contradict each other. Two sets
of 7 share only 4 members, so an acknowledged write can show 4 holders, and so can
a client that crashed after 4 sends.

## Options

| Option | Rounds | Why not |
|---|---|---|
| Roll back below 6 holders among those that answer | 1 | Erases an acknowledged file when 3 holders are down. |
| Wait until the count is unambiguous | 1 | Needs 9 replies in the worst case, so 7 live nodes do not suffice. |
| Wait for all 10, and remove a failed member from the map first | 1 | Each failure stalls writes until the controller reacts. |
| Always two rounds: fragments, then a replicated record | 2 | Correct, but a second round trip and sync on every save. |
| **Fast path on 10, else a certificate on 7** | 1, or 2 when degraded | Chosen. |

The rules were model-checked before this implementation (60 million random
schedules and a bounded exhaustive search). That model is not the product, so each
of its counterexamples is replayed on the production state machines in
`internal/protocol/counterexample_test.go`.

## Counterexamples that shaped it

| Test | What goes wrong without the rule |
|---|---|
| `DecideWithoutCertificate` | A write on 0-6 is acknowledged; 3-9 see four holders and undo it. |
| `FastPathNine` | Nine acceptors, one of which silently loses the write, can show five holders. |
| `RollbackBelowSeven` | The same silent loss makes holders + silent 6 for a decided batch. |
| `SixRepliesNeverWait` | Six votes with five holders undo a fast-path decision. |
| `ReadQuorumFour`, `ReadQuorumFive` | A silent loss, plus a replaced node that still answers, hides a write from a smaller quorum. |
| `ReadSkipsTentative` | The acknowledgement overtakes `Commit`, and a read returns the old file. |
| `DecodeIgnoresBlobID` | Members at two committed versions supply fragments of two files. |
| `LongestHistoryWins`, `AnyCertificateKeeps` | A lower ballot's leftovers displace a decided batch. |
| `ShortCertificate`, `OptionalCertificate`, `NoClipping` | A certificate covers too little, is absent on new members, or outlives its chain. |
| `MissingIsNotCovered` | Six holders with five fragments block every later write. |
| `MetadataOnlyCatchUp` | A batch is decided with one fragment. |
| `DeleteAtUndo` | An unfinished recovery deletes fragments that the next one needs. |
| `CopyTruncatesTail`, `AcceptUndoesCommitted` | Repair and ballots undo each other's decided batches. |
| `StagedBlobExpires`, `StagedBlobCollectedWithBatch` | Cleanup races a late commit of a large file. |
| `ShortcutUsesReplyState`, `ShortcutBeforeDecision` | The coordinator's own reads go stale. |
| `JoiningVotesAtOnce`, `JoiningIsNotSilent`, `JoiningAcceptsOldEpoch`, `EpochFromRejection` | An empty or replaced node counts as evidence that a write never happened. |
| `ReplanInSameBallot` | One ballot certifies two chains. |
| `AbsenceProvesRollback` | A write that was kept is reported as not applied. |

## Choices within the rules

- **Tentative batches are overlays in memory.** The store holds committed state
  only, so an undo drops an overlay and needs no undo records. After a restart the
  overlays are derived again from the batch records.
- **Every `Accept` carries a certificate.** The rules need one only sometimes, but
  one code path cannot omit it by mistake, and the header is rewritten anyway.
- **The tail's fragments ride on the `Prepare` reply.** A separate fetch would add a
  round and a second failure mode to recovery. The pipeline bounds the size.
- **An inline blob gets a new ID in each batch.** The first idea was one ID for each
  operation. Then collecting the undone copy, or releasing a duplicate's
  fragments, deletes the data of the copy that was applied.
- **A preempted coordinator resubmits with the same operation ID** after its
  recovery, and members return the recorded result. Searching the history from the
  client would have written the duplicate check twice. The version in the
  operation must be a *decided* one: with the tentative parent's version, a copy
  that lands lower after a rollback escapes the check.
- **The ballot counter starts from the wall clock.** A coordinator that has never
  seen the allocation would otherwise lose its first `Prepare` nearly always. A
  wrong clock costs one rejected round, as before.
- **A damaged fragment can leave six holders with five fragments**, which no verdict
  can complete. Any quorum of replies gives a safe verdict, so the recovery then
  treats the damaged member as silent.
- **The base version of an unconditional write is provisional** under a standing
  ballot, which may have been preempted unnoticed. Keeping it across a recovery
  makes sequential writes through two coordinators conflict. It is final only if
  the write arrived before the `Prepare` that set it.
- **The coordinator is level-triggered.** Each event updates state and runs one
  `advance`. Handlers that each decide what to send are shorter, but a missed
  combination of events stalls the allocation.
