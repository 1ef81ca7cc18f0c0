# A put failed with no reply from any member

Status: open, without a known cause. Seen once, in CI with `-race`: `TestStalledUploadSurvivesTheDrainOfFiveMembers` failed with "a read needs 6 of 10 nodes and has 0". It then passed 72 of 72 runs.

**The first guess was wrong.** The error appeared about a second after the last handover, so it looked like a read that had restarted on a new epoch with a deadline that had passed.

**What the code shows.**

- A staged put without shared content or data groups makes one read whose error it returns: that of its base version, before its first stripe. The confirmation and the commit have other errors.
- The test counted an upload that had failed as stalled, and collected its error only after the drain. So the time of the report says nothing about the time of the failure, which preceded the drain.
- That read is the first call of a new client, with ten new connections. It ends with this error only 4 s after its start, or 4.4 s after the start of the name's resolution.
- A pause of the client's process counts as progress, also during a handshake. So either all ten nodes or the one controller stalled for about 4 s, while the client ran.

They shared one disk with the test of a large stream. A stall of that disk would fit, but nothing recorded it.

**Changes.** The test now names an upload that ends before its input resumes, with the time. The test runner prints the pressure on the CPU and the disks with each failure.
The tests that saturate the machine reserve a third of the clusters' cores.
