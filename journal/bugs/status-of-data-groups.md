# The status treated data groups as allocations of their own

Found by an independent test, by a model: `spread_lost_data_group_names_no_file` and `spread_lost_data_group_stays_unavailable`. After five members of a data group were removed, the scrub succeeded and no file was named.
The status stayed `unavailable`, although every save worked. Five allocations, of which one was spread, also counted as nine.

**Cause.** The status counted the catalog's entries, and only translated the losses that a rebuild had reported. A group with five removed members admits no node, so nothing rebuilds there.

**Fix.** The topology counts data allocations apart. A group with only those adds no allocation, and its lack of a quorum is `degraded`.
If fewer than six of its slots have a holder that is not removed, the controller asks a member of each owner for the files with content there.

**Tests.** `TestOnlyNamedAllocationsAreCountedAndMakeTheClusterUnavailable`, `TestOwnerIsAskedAboutADataGroupWithFiveRemovedMembers` and `TestFilesOfALostDataAllocationAreNamed`.

**Not fixed.** No change removes a data allocation from its owner, so a lost one keeps the status `degraded` after its files are deleted.
