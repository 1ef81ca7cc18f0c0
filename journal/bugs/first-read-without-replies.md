# A read failed with no reply from any member

Status: a cause with exactly this symptom is fixed. No pause was recorded in the two real failures, so their cause is inferred.

**How it showed.** Once in CI with `-race`, the put of `TestStalledUploadSurvivesTheDrainOfFiveMembers` failed with "a read needs 6 of 10 nodes and has 0". It then passed 72 of 72 runs.
Later, at a load average of 250, an open in `TestThreeNodesDown` failed with "has 1", and "no reply" from the nine others.

| Guess | Verdict |
|---|---|
| The read restarted on a new epoch, with a deadline that had passed, because the error appeared a second after a handover | Wrong. The only read whose error such a put returns precedes its first stripe, and so the drain. The test had taken a failed upload for a stalled one, and collected its error late |
| All ten nodes stalled for 4 s on their shared disk | It does not fit the second failure. Three of the nine nodes were dead, and refuse a connection at once, so the read cannot have asked them |

**Cause.** A read asks further members each time that its timer fires, so that read expired at its first timer. Its process must have stood still for 4 s.
The transport counts the end of such a pause as progress, but notices one only while it has calls. A pause between the start of a read and its first request, on an idle client, went unnoticed.
That is also the position of a laptop that is suspended, or of a render job that is stopped.

**Fix.** If a read's timer is over a second late, its start and its deadline move by that time.

**Tests.** `TestPauseBeforeTheFirstRequestDoesNotExpireARead` fails without the fix with the same message. The test of stalled uploads now names an upload that ends early, with the time.

**Cost.** One more reading of the clock for each timer.
