# Slow rounds lost their ballots, and writes failed beside a quorum

Status: current

Found by CI. `TestHomesWithSlowRoundsDoNotDuel` failed once, and other seeds exceeded its limit of 5 s. In the [unmerged work](../unmerged-work.md), `TestPromisesHoldOnTwoDevices` failed under the race detector,
with "no coordinator reached a quorum within 4.4s" while at most 3 nodes were out. Its traces showed a starved cluster, not its episode, and the released code has the same causes. The fixes come from that work.

**Cause.** A round took 300 to 500 ms, but members held a home's ballot for only 30 ms after their reply. One promise to a contender costs the home its ballot, even if that contender yields.

| Cause | Fix | Test |
|---|---|---|
| Each of three homes held a few promises, saw four members name another, and yielded, in a cycle | Among homes that are preparing, the highest ID wins | `TestHighestHomeWinsSplitPromisesAtOnce` |
| A Go client forgets the home after 1 s, and then sends a `Prepare` | Within a round, the hold against a Go client is 2 s | `TestGoClientDoesNotPreemptHolderWithinSlowRound`, `TestGoClientsDoNotPreemptHomeWithSlowRounds` |
| It forgot the home even while a write of its own waited there | Such a write keeps the hint | `TestWritesFollowTheNamedHolderWhileItIsSlow` |
| A member that is behind has no tail, so it saw no round | A refused `Accept` counts too | `TestMemberThatIsBehindNamesHolderWithinItsRound` |
| The first gateway in the rendezvous order contended in the same way | Against a home, the hold within a round is four times the holder's recent silence | `TestHomeDoesNotPreemptHolderWhoseRoundsAreUsuallySlow` |
| A holder that renewed its ballot lost by rank at some members only | A recent `Accept` under the previous ballot counts | `TestHigherHomeDoesNotPreemptHolderThatRenewsItsBallot` |
| A displaced home of higher rank retook the ballot each time | The holder is named to the home that it has displaced | `TestDisplacedHomeOfHigherRankDoesNotRetakeItsBallot` |
| Two homes displaced each other | A write displaces a home only until one of its ballots has formed | `TestHomesThatDisplaceEachOtherDoNotDuel` |
| A home returned a write whose origin had no time left to move it | Such a write stays | `TestWriteBeyondItsOriginsDeadlineOutlastsABriefSilence` |
| The router counted a lost ballot as a wait for a quorum | It counts from the origin's [last contact](call-deadline.md) | `TestLostBallotsDoNotEndWriteBesideAQuorum`, `TestLostBallotDoesNotDelayRefusal` |

No safety rule depends on a hold, and no message changes. A long hold against every contender was rejected: the writes of a hung home would wait 0.5 s instead of 48 ms.

**Result.** In `TestHomesWithSlowRoundsDoNotDuel`, the tenth seed took 6.07 s before. Now the slowest write of 40 seeds takes 1.91 s, in virtual time.

**Cost.** A Go client that meets a home within a round forwards its write, even if that home has just died. It then bypasses the home like any origin. After slow rounds, a hung home keeps its ballot for up to 0.5 s.
