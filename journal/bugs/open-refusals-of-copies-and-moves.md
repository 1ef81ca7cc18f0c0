# Three refusals of copies and moves

Status: open. Each changes nothing, and a smaller request or another gateway succeeds. A model examined them.

## `mv` of many multipart files

`client_move_of_multipart_files_fails_below_limit` moves 30,000 files of 128 parts. The earlier version of each file keeps its references, so the rename adds one to each of 3.8 million parts, which exceeds the limit on an operation's work.

**Attempt.** With a limit of 4 GiB instead of 512 MiB, the move was applied, but after 12.9 s the command ended with an unknown outcome, and each node had used 1.4 to 1.7 GB of memory.
That is one run at a load average of 330, with parts that share one blob, which is the cheapest case. It turns a clean refusal into a stall of the allocation, so it was dropped.
No limit covers 100,000 files of 10,000 parts. A fix needs shared lists of extents, which is a new format.

## A copy at a gateway that reaches 6 members

The gateway confirms that 7 members hold the content before it sends the write to a home (`TestKnownBugCopyNeedsSevenMembersAtItsOrigin`).

**Attempt.** Sending the write although that confirmation is unavailable leaves the quorum to the home. `TestCopiesAndCompletionsNeedAWriteQuorumOfHolders` then failed, because content with too few holders was acknowledged.
A safe fix needs a new message that lets another gateway confirm. It was not built: such a gateway also cannot store the stripes of a large upload, so its clients need another one in any case.

## An UploadPartCopy above 5 GiB

[Such a part always shares](part-copy-extent-limit.md), and is refused at 50,000 extents (`s3_part_copy_refused_below_limits`). S3 refuses it at any count.

No attempt was run. Moving the data only at the limit is too late, because the script's first five parts use all extents. To leave room for 5 TiB, parts would have to move from about 32,000 extents on.
Two of those five, which now succeed at once, would then each transfer and store 49 GiB within one request. The same copy in parts of up to 5 GiB succeeds.
