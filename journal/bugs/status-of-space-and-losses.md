# The status kept an old capacity, and a loss that no longer mattered

Status: current

Found by an independent test of space, and one of failures that other stores have reported, by a model (`reports_status_ignores_grown_filesystem`,
`space_status_degraded_after_lost_file_is_deleted`).

**Symptom.** After a filesystem grew, the status showed more used than its capacity. After the only lost file was deleted, it stayed `degraded` for the whole
retention. A node that refused large saves had no finding.

**Cause.** A node sent its capacity only at its registration. The fragments of the lost earlier version counted as pending repair. An aborted save freed its
space before any survey.

**Fix.** Reports carry the capacity and the available bytes; the controllers store a change of over 1%, and give the notice `node_nearly_full`. A member reports
the allocations that lack only fragments of lost earlier versions. The status leaves those out, but changes of members do not.

**Test.** `TestCapacityFollowsTheReports`, `TestOnlyANearlyFullNodeGetsANotice`, `TestLostFragmentsExpireOnceTheirFileIsReplaced`,
`TestOnlyFragmentsOfLostEarlierVersionsLeaveTheClusterHealthy`.

**Cost.** Reports have optional new fields. An allocation with 100 or more lost versions still keeps the status `degraded`. By reading, a crash loop also
restarted the timer of each alert; the rule `OstrakaUnstable` for it passed `promtool test rules` on a series that is healthy one minute in four.

**Open.** `TestKnownBugManyLostEarlierVersionsCountAsPendingRepair` shows the limit of 100. A member's list of lost files ends there, and may then omit a current file, so `degraded` is the safe answer. No fix was tried.
