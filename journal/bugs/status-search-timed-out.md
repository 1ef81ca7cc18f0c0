# The status never named the lost files of a large allocation

Status: fixed from the end of the first search on. Found by [a review of the promises](../promise-review.md#exceptions), by a model.

**Cause.** Each status searched all references of the owner from the first one, and discarded the search after 2 s. The controller awaits it for only 0.5 to 1.5 s. A data group with five removed members has no blob IDs to show instead, so no status named anything.

**Fix.** The search continues in the background, on one snapshot. A later equal request starts a new one, waits for 1.5 s, and otherwise gets the previous result.
The member reads the named files again before each answer, so it names none that has been restored or deleted since. The counts stay those of the search. The controller awaits the answer for 2 s.
A cursor was not built: it would advance only while someone asks, and a file that is renamed across it could make a used location seem unused.

**A regression of the first fix.** It waited only 0.3 s once it had a result, and counted only the unchanged named files if one had changed. [An independent test](../tests/renamed-lost-files.md), by a model, saw 0 of 1,002 lost files after a rename: `status_counts_no_lost_file_after_rename`. The first test asserted that wrong count.
The wait is now the longest that a controller allowed before the first fix, so a search that was in time then is not replaced by the previous one.

**Tests.** `TestSearchWithinTheTimeoutReplacesThePreviousResult`, `TestRoundAwaitsTheAnswerAfterASearchTimeout`, `TestSlowSearchAnswersTheNextRequests` and `TestCanceledSearchHasNoResult`, on a simulated clock.

**Cost.** While a data group has lost files and the status is polled, one member of each owner can spend a core on the search, and holds a snapshot for its duration. Such a status takes up to 2 s longer. After a timeout, the counts are as old as the previous search. A status that joins a running search has the counts from its start.

**What remains.** A status during the first search names nothing, and does not say that it searches: `TestKnownBugStatusNamesNoFileOfALostDataAllocationDuringTheFirstSearch`. A change of the set of lost blobs, or of the member that is asked, starts that again.

[Another independent test](../tests/second-renames.md), by a model, saw these limits on 7f5cd9f8, mostly on an overloaded machine:

- Beside a poller, or after a search's timeout, the count lagged by up to 4 deletions. It once rose from 1,002 to 1,005, when another member answered with its older result. 789ef861 was exact beside a poller with 400,000 files, under less load.
- If the searching member pauses during a status, that status counts 0, as on 789ef861.
- Of 288 statuses, 48 at a time, 6 counted 0. On 789ef861, 257 did.
- Once, at a load average of 370, 82 of 96 concurrent statuses timed out, and 9 said `unavailable`. That did not repeat in 4 more rounds.
