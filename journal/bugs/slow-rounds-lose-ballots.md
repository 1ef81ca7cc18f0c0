# Slow rounds lost their ballots, and writes failed beside a quorum

Status: current

## The failure

`TestPromisesHoldOnTwoDevices` failed once in CI, under the race detector: an S3 copy ended after 5.4 s with "no coordinator reached a quorum within 4.4s", while at most 3 nodes were out.

The record showed a cluster without enough CPU from its first second. With no fault in force, the median read took 100 to 200 ms, and the median write 600 to 900 ms. Both fell to a fifth once the two clusters beside it had ended.
The busiest allocation decided nothing for 3 s before the first fault. No sync of the injector took 0.5 s, and the first prune was not due. So the disk, the prunes and the recovery after `kill-all` were wrong guesses.

The same test on a few shared cores reproduced it at the first try. A temporary trace of each ballot and each attempt showed the causes.

## The causes

A round took 300 to 500 ms, but members held a home's ballot for only 30 ms after their reply. One promise to a contender costs the home its ballot, even if that contender yields.
The home then needs a `Prepare` and a batch of its own before it pipelines again, and each copy or staged write returns to its origin for a new confirmation.

| Cause | Fix | Test |
|---|---|---|
| A Go client forgets the home after 1 s, and then sends a `Prepare`. Each stall made all clients forget it | Within a round, the hold against a Go client is 2 s | `TestGoClientDoesNotPreemptHolderWithinSlowRound`, `TestGoClientsDoNotPreemptHomeWithSlowRounds` |
| It forgot the home even while a write of its own waited there | Such a write keeps the hint | `TestWritesFollowTheNamedHolderWhileItIsSlow` |
| A member that is behind has no tail, so it saw no round | A refused `Accept` counts too | `TestMemberThatIsBehindNamesHolderWithinItsRound` |
| The first gateway in the rendezvous order contended in the same way | Against a home, the hold within a round is four times the holder's recent silence | `TestHomeDoesNotPreemptHolderWhoseRoundsAreUsuallySlow` |
| While the holder renewed its ballot, some members preferred a higher home by rank, and the others named the holder. Both lost, for 5 s | A recent `Accept` under the previous ballot counts | `TestHigherHomeDoesNotPreemptHolderThatRenewsItsBallot` |
| One origin displaced a starved home of higher rank, which retook the ballot each time, for 15 s | The holder is named to the home that it has displaced | `TestDisplacedHomeOfHigherRankDoesNotRetakeItsBallot` |
| Two homes displaced each other, for 8 s | A write displaces a home only until one of its ballots has formed | `TestHomesThatDisplaceEachOtherDoNotDuel` |
| A home returned a write at a silence of 250 ms, although its origin had no time left to move it | Such a write stays | `TestWriteBeyondItsOriginsDeadlineOutlastsABriefSilence` |
| The router counted an attempt that ended with an outdated confirmation as a wait for a quorum, and one that lost to another home from its start | Both count from the origin's last contact with a quorum | `TestLostBallotsDoNotEndWriteBesideAQuorum`, `TestLostBallotDoesNotDelayRefusal` |

The last row turned the stall into the error. The reproduction had attempts of 4.37 s, just below the 4.4 s from which one was excused.

## Measurements

The simulator, with three gateways, 500 puts a second, 50 to 150 ms for a message, and a new Go client for each 100th write. Six seeds, and only the first, second and last fix:

| | Slowest write | Ballots |
|---|---|---|
| Before | 3.7 to 6.1 s | 15 to 20 |
| After | 1.6 to 3.0 s | 1 to 5 |

The fault test with the race detector: `minority,kill-all` for 45 s, with the flags of the failed test. An old and a new cluster ran at the same time on the same 10 cores, which other work shared (load average 120 to 400).
The new build lacked the fix for returned writes, which its one failed run prompted.

| Five runs each | Before | After |
|---|---|---|
| Violations | 0, 0, 12, 1, 0 | 0, 2, 0, 0, 0 |
| Operations with a quorum that took over 2 s | 187, 221, 284, 222, 98 | 115, 160, 175, 128, 53 |
| Longest one, in s | 10.2, 11.7, 15.7, 13.9, 7.4 | 13.0, 8.0, 6.8, 9.8, 4.7 |

With eight such clusters on 4 logical cores each, every run failed, before and after: 36 to 70 violations of "no service with a quorum" in the 3 old runs whose output was kept, and 3 to 85 in 12 new ones.
Those runs were cut off after 135 s, and that build also lacked the fixes for renewed ballots and mutual displacement. The test therefore still needs enough CPU.

With all fixes, CI's own selections of episodes ran on 32 cores that other work shared (load average 80 to 360). None had a violation:

| Build | Runs | Longest operation with a quorum |
|---|---|---|
| Ordinary | 18 | 0.11 to 1.3 s |
| Race detector | 11 | 0.5 to 4.4 s. The three runs above 2 s each had a multipart upload as their longest, which is several writes |

## Options that were not built

| Option | Why not |
|---|---|
| A long hold against every contender | The writes of a hung home would wait 0.5 s, until they displace it, instead of 48 ms |
| A long hold against Go clients beside an idle home too | A client that reaches no gateway would pay for each write. Taking an idle ballot costs only one round |
| Any answered ping extends the router's deadline | Members with hung disks answer pings, and the refusal is due within 5 s |
| A reader's recovery yields to the holder | It matters only with rounds of over 1 s, and would delay reads after a home's death |

## What remains

- With rounds of over a second, readers' recoveries preempt a live home, and a read that waits for a decision fails after 4 s. Silences of 250 ms then also count as a missing quorum. That is the [known limit](writes-give-up-with-a-quorum.md#open-rounds-of-seconds).
- A member without a tail takes a slow home for idle, so a contender can still get a single promise. The scheduling delays of equally starved gateways differ enough to move a ballot every few seconds.
- Under load a rebuild fetches 2 MiB for each round trip. On the most starved cores, a node's repair took 100 s of the test's 120.
- With the race detector, Pebble records a stack trace for each read of a table. That was 13% of the test's CPU time, and most of an `Accept`.

**Cost.** A Go client that meets a home within a round forwards its write, even if that home has just died. It then bypasses the home like any origin. After slow rounds, a hung home keeps its ballot for up to 0.5 s.

## A rule of the simulator

The changed schedules made one handover fail its check. The successor was a former member of the slot, and still had a fragment that the simulator had corrupted there.
A handover reads no fragment that the successor already has, so that is undetected damage like any other. The check now excuses exactly the keys that were corrupted on that machine.
