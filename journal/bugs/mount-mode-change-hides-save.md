# A change of the mode made an overlapping open stale

Found by reading, by a model, and then reproduced.

**How it showed.** While one descriptor called `fchmod` in a loop, an open that followed another mount's save read the earlier content.

**Cause.** The change succeeds on any content, but advanced the version at which the node's content counted as current. The open's read had a lower version, and was ignored.

**Fix.** Such a change advances only the version of the attributes.

**Test.** `TestFiles/OpenBesideChangeOfMode`, which failed before.

**Cost.** None.
