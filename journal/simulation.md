# Simulating the production code

Status: current

The protocol's model checks its rules, not this code, and leaves out snapshots, pruning, conditions,
duplicates, corruption and timers. [docs/simulation.md](../docs/simulation.md) lists what the simulator
injects and checks. All figures here come from a 32-core machine that eight other jobs shared.

## Design

| Question | Options | Choice |
|---|---|---|
| What is decided? | Only what a client was told; or also what a quorum has answered | The latter: if the replies were sent, the coordinator could have acknowledged. Lost replies then no longer hide a wrong rollback. |
| When is a wrong verdict found? | When its ballot decides; or when it sends its first `Accept` | At the `Accept`: a chain under a higher ballot must contain each decided batch. |
| Expected state | A second implementation; or one fault-free `history.Machine` | The machine, which has its own model test. At-most-once, conflicts, liveness of blobs and file bytes are checked without trusting its results. |
| Message loss | Independent for each message; or a set of recipients for each broadcast | Both. A set is drawn by sorting the members on a random property (knowledge of the last decision, certificate, promise), with sizes next to the quorums. |
| Rare branches | Marks in the production code; or derived from messages, writes and results | Derived, so the shipped code has no instrumentation. |
| Controller | The real one; or a model | A model of epochs, former and incoming nodes. The real one needs etcd and goroutines. |

Each schedule draws its own fault rates and step weights, and turns about a third of the steps off.

## Sensitivity

The first version passed its 2,000 schedules at once, which said little. The mutants measured it.
Two changes, made together and not measured separately, mattered most: the check at `Accept`, and
*focused* schedules (half of all), in which every broadcast is partial and commits rarely spread.

| Mutant | First failing seed, before | After |
|---|---|---|
| `rollback-below-seven` | 2,473 | 33 |
| `copy-truncates-tail` | 764 | 456 |
| `fast-path-nine` | none in 3,000 | 138 |
| `any-certificate-keeps` | none in 3,000 | 369 |
| `six-replies-never-wait` | none in 3,000 | none in 6,000; 7,021 once focused routes could reach all ten |

These are single samples of a geometric distribution: in the last survey the same five took 956, 16, 358, 562 and 11,995.
That survey found 36 of 38 mutants within 15,000 schedules, and 32 within the 2,000 of CI. The other two:

- `shortcut-uses-reply-state` is masked, because a coordinator's `Read` carries its decision and members commit it first.
- `missing-is-not-covered` needs a member that took a batch without fragments and then lost its certificate. It only blocks a recovery.

In CI, named tests of `internal/protocol` catch 29 mutants: the model's 28, and a second form of "absence proves
rollback". The simulator catches 9 that break rules outside the model. Two named tests were too weak for a faithful mutant:

- `TestShortCertificate` passed, because with too few fragments to rebuild, the member refused the mutant's `Accept` as invalid. It now also runs with all replies.
- `TestOptionalCertificate` sends its batch without fragments, which requires the certificate anyway. `TestOptionalCertificateWithFragments` replaces the holders one at a time.

## Rate

| Version | Core time for each schedule |
|---|---|
| First | 20 to 28 ms |
| Timers in a heap (the B-tree's comparator allocated: 20% of the profile), and bounded tails | 13 to 20 ms, depending on the machine's load |
| With drains, the collector and throttled repair | 15 ms, 3,800 events |
| With the scrub | 13 ms of CPU time, 4,000 events. The rows above are wall time times cores. |

The profile is now flat, and over a quarter of it is allocation. The live heap is tiny, so the runner replaces the
proportional GC target by a limit of 96 MiB for each worker.

## Bugs

None lost an acknowledged write or gave a wrong answer. Each has a regression test.

| Bug | How it was found | Fix |
|---|---|---|
| **A tail grew without limit with honest clients.** Each recovery that reached six members but not seven appended a batch: over 400 in 7 s. Past 64 MiB, no `Prepare` reply would fit a frame, and the allocation would be blocked for good. | The count of kept batches was 70 times that of decided ones. No check failed; one exists now. | A kept chain of 8 batches or 8 MiB is decided before the new batch is added. A copy of the model in which a recovery may omit its new batch passed 10 million schedules. A limit on members alone would have blocked the recovery that shortens the tail. |
| **A corrupt fragment and three joining members blocked every recovery.** Without the damaged member there were six votes and five holders, which waits for a seventh vote that cannot come. | Convergence, 2 of 6,000 schedules | A member with a damaged fragment counts as joining. The verdict is wrong only if a fifth member has lost state too. A copy of the model in which one voting member answers "joining" to two thirds of the ballots, and counts among the four faulty ones, passed 10 million schedules. |
| **A prune released earlier versions while a member lacked their successor.** A node with an old map answered `CheckPrune` for the slot that it used to hold. | The prune check, 2 of 60,000 | The request carries the epoch, and all members must have the same. |
| **A replaced node leaked its staged blobs** if it returned to its slot before it had erased them or restarted. | Convergence, 2 of 60,000 | It keeps their entries while the blobs are stored. |
| A node in another slot called an old map's `Accept` invalid, which prompts no refresh of the map. | 1 of 10,000 | It answers with its promise. |
| A client with a write grant could exhaust a node's memory: the tail, undone batches, staged blobs, element counts that expand up to 24-fold when decoded, and parked reads with unvalidated paths. Any reader could queue `Recover` requests. | Review | Limits in `protocol/limits.go`, the collector and the node. `FuzzHandle` then found no panic. |

One failure was the checker's own: it took a replaced node's join epoch from its successor's entry in the map.

## Open

- A restore does not first bring its blob to seven fragments. The simulator only checks that the blob is not released.
- A writer that sends the highest ballot counter blocks its allocation until the next epoch. Refusing high counters does not help: it could send the highest permitted one.
- A writer that commits a 5 TiB staged blob which does not exist makes repair ask for each of its stripes, at repair's throttled rate.
