# A re-elected leader reports running nodes as down

Status: open. Found by [an independent test](../tests/late-markers.md), by a model: `status_reelected_leader_reports_all_nodes_down`.

**How it showed.** The leader paused, and the controller that had led seconds before was elected again. The first status was `unavailable` with 0 of 10 nodes up, in 5 of 18 consecutive failovers, and in 1 of 6 on 789ef861. With 15 s between the failovers, it was 0 of 6.

**Cause.** `HasUnreportedProcesses` counts a heartbeat of the earlier term for 8 s, so `WaitForFailover` does not wait for the nodes.

**Incomplete attempt.** It counted only heartbeats that arrived at most 1 s before `GetLeadershipStart`, or later. The margin kept those that precede the monitor's first check of a term.
A test in virtual time, the tests of the control plane, and the end-to-end tests of the status and of failovers passed.
In 29 failovers in three clusters, beside those tests, no status had 0 nodes up. But the script still failed in two of the clusters, with 8 and 9 of 10 nodes up.
The cause of those two was not found before the release, so the change was not merged.

**Test.** `TestKnownBugReelectedLeaderCountsHeartbeatsOfItsEarlierTerm` is an expected failure in virtual time.

**Cost.** Nothing is lost, but that status suggests `nodes remove` for lost nodes.
