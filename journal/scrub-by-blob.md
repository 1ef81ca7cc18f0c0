# The scrub's order and its witnesses

Status: adopted

## Order

The scrub followed the names of files. It read a blob once for each name, and each rename adds a retained name: with 500 files and a rename each second, a throttled pass had not ended after 40 s.
A second scan covered the files that a rename had moved behind the cursor.

- A scan of the fragment keys needs no memory, but cannot find a fragment that is absent without a record.
- Skipping the names that are newer than the pass still scans them.
- Adopted: list the allocation's distinct stripe ranges from one view of the store, and read them in order of blob ID. The same test now ends after exactly 500 reads, and the second scan is gone.
  The list has 32 bytes for each range, and is not throttled. The check of completeness already makes such a scan at the same point. A restart lists again, from the stored blob ID.

An absent fragment of an inline blob can be told from a released one only by a current name, so the listing itself looks for those.
Charging the whole listing to the throttle at once delayed the first reads, and so the first stored progress. Each range now pays its share when it is read.

## Witnesses

The comparison of stored keys asked one peer for each page, and missed a difference if that peer had the same wrong page. A replacement needs seven other members with one page,
so it is impossible once three peers agree with the node. The scrub therefore asks three, and all nine only if those do not confirm the page. That triples the peers' reads of metadata; asking all would multiply them by nine.
