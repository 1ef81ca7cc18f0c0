# The status never named the lost files of a large allocation

Status: fixed from the end of the first search on. Found by [a review of the promises](../promise-review.md#exceptions), by a model.

**Cause.** Each status searched all references of the owner from the first one, and discarded the search after 2 s. The controller awaits it for only 0.5 to 1.5 s. A data group with five removed members has no blob IDs to show instead, so no status named anything.

**Fix.** The search continues in the background, on one snapshot. A later equal request starts a new one, waits for 0.3 s, and otherwise gets the previous result.
The member reads the named files again before each answer, so it names none that has been restored or deleted since. If one has, it counts only the others, until the next search ends.
A cursor was not built: it would advance only while someone asks, and a file that is renamed across it could make a used location seem unused.

**Tests.** `TestSlowSearchAnswersTheNextRequests` and `TestCanceledSearchHasNoResult`, on a simulated clock.

**Cost.** While a data group has lost files and the status is polled, one member of each owner can spend a core on the search, and holds a snapshot for its duration. The counts can be as old as the previous search.

**What remains.** A status during the first search names nothing, and does not say that it searches: `TestKnownBugStatusNamesNoFileOfALostDataAllocationDuringTheFirstSearch`. A change of the set of lost blobs, or of the member that is asked, starts that again.
