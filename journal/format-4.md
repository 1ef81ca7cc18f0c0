# Format 4: a rolling upgrade of replicated rules

Status: current

## The problem

Several fixes need new rules in the state machine. The upgrades to formats 2 and 3 stopped every process, so each new batch simply named the newest format.
The format 3 release promises a rolling upgrade. Its nodes reject a batch of another format, and so do its clients, which parse the members' tails whenever they take a ballot. Nobody knows all clients.

## Options

| Question | Options | Choice |
|---|---|---|
| Which batches name format 4? | All new ones; one for each allocation | One. `State.Format` already keeps the highest. With all, a busy allocation would always have a tail that an earlier client cannot parse, so that client could never displace a home. |
| How does a batch say so? | `Batch.Format`; a marker that the release parses and ignores, such as a reserved ID in the rollback record | `Batch.Format`. With a marker, no client would ever wait, but a node of the release would apply the batch by its own rules instead of rejecting it. |
| Who decides that it is time? | The coordinator's map; the members | Seven members. A gateway can learn the version before any node has stored it. A loss of the controllers would then lower it again, beside a history that needs it. |
| A member whose map is outdated | Refuses the batch; accepts it | Accepts. A refusal would fail writes while the controllers are down, and the offers already prove that every node has the code. |
| An earlier client meets the tentative upgrade | The member promises, and the client fails to parse; it refuses without a promise | It refuses. The promise would fence the only coordinator that can finish. The release repeats a refused `Prepare` every 20 ms. |
| Its coordinator has died | Wait for the members' rollback, after 2 to 5 s; recover at once | At once, after the 200 ms that a reader waits too. A write's timeout is 4 s. |

## Evidence

- Half of the simulator's schedules raise the version on one node after another, and a quarter have clients of wire version 3. It checks that no batch precedes the seventh node's knowledge, and that no such client gets a tail that it cannot parse.
- `TestRollingUpgradeFromARelease` ran against the binary of the format 3 release, with its CLI as a writer throughout.
- `TestBatchesOfFormat3KeepTheirDigests` replays 1,600 random batches with the digests that this release computed, so a new rule without its guard fails.

## Cost

- One byte in each reply to `Prepare` and `Accept`.
- A new cluster starts at version 3 like any other, because empty controllers cannot tell it from a lost one. At first it kept that for 3 s, in which two bugs' scripts still failed on the rules of format 3.
  That delay serves only the gateways that a recovery has lost, so a state without a recovery now has none, and `dev up` waits for the raise.
- The earlier CLI's comparison of histories shows no hash for the upgrading batch.
