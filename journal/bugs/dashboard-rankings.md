# The dashboard misranked allocations and nodes, and omitted data groups

Found by an independent test, by a model, on 16 nodes.

| Seen | Cause | Fix |
|---|---|---|
| An open upload of 240 MiB ranked below 19 copies of one 10 MiB file | The order used the sizes of the files | It uses the stored bytes, which have a column |
| The fullest node vanished from the ranking when it was killed | A node without a report had no use | It keeps its last report, and is marked as down |
| The map and the ranking showed different fills | Two formulas | One function |
| "10 of 10 members" beside a data group without a quorum | `CompareHistories` inspected only the allocation's own group | It has the data groups, and the summary names their incomplete members |
| "Healthy" for 3 s on the return to a hidden tab | Only the title was withdrawn | The health is too, and is requested at once |
| A name of 27 characters pushed the sizes out of view | It could not wrap | It wraps |

**Tests.** `TestDashboardInChromium` and `TestAllocationsRankByStoredBytes`. No test puts another program's data on a node's disk.
