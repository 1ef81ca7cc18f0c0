# The dashboard showed stale or wrong states

Status: current

Found by an independent test of the dashboard in a browser, by a model.

**Symptom.**
- The only member that answered was `current`, although it was 15 versions behind. A refused put looked applied.
- The health stayed for 20 s at a hung controller, and for good in the title of a hidden tab. Charts joined samples across outages.
- Nodes with findings were `normal`, full disks did not show as unwritable, and the disk use dropped the bytes of down nodes but kept their capacity.
- A sign-out hung with its controller. A short secret got a regular expression as its error. The keyboard could not reach a node.

**Cause.** The page took the absence of an answer, or of a field, for good news.

**Fix.** A member is `current` only if 4 voting members answer. The health is withdrawn after 6 s without an answer. The overview marks each node with a
finding, and the comparison counts refused changes. A sign-out needs no answer, and warns if it gets none.

**Test.** `TestDashboardInChromium`.

**Cost.** `CompareHistories` also reads the 10 newest versions from a quorum.

**Later additions.** Full hashes, long paths and the members' errors were only tooltips; a list that the keyboard opens now has them. A nearly full node was still `normal`
in the map, because its finding is a notice. The browser test gained these, a dropped sign-out, and nine nodes that are really down. The expiry of a session after an hour is untested.
