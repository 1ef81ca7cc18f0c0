# A cached copy with a future `Last-Modified` got a wrong 304

Status: fixed for files that this release replaces

Found by a model, as [a lead](leads-gateway.md) (`s3_future_last_modified_validates_stale_copy`). A [second reading](../second-reading.md), by another, found the argument against a fix unsound.

**How it showed.** A wrong clock gave a file a future time, a cache stored it, and the file was overwritten with a right time. Once the cached time had passed, `If-Modified-Since` got 304 for good.

**Cause.** The gateway assumed that the times of a path never decrease.

**Fix.** From format 4, the allocation's state has `RevokedTime`: the highest time of a file that was replaced or deleted while that time was ahead. A download whose `If-Modified-Since` is later than the file's time gets 304 only if it is also later than that.

| Option | Verdict |
|---|---|
| Require equal times | Built later, and rejected. The script passed. But boto3 with the time of its last visit in `IfModifiedSince` then got 200 and the whole of an unchanged file, where it had got 304. That is a wrong answer on every cluster, in exchange for one that needs a wrong clock under release 0.1.0 |
| Require them only in allocations of release 0.1.0 | Not built. Their state no longer shows that origin, and over 3 wrong members still cause such times |
| Never send a future `Last-Modified` | Not built. It does nothing for the copies that caches already hold |
| Record each step back of the allocation's time | Not built. The step usually precedes the upgrade, while the file keeps its time until it is replaced |

**Tests.** `TestReplacementOfAFileFromTheFutureRevokesItsTime`, with a mutant, and `TestTimeOfAReplacedFileValidatesNoCachedCopy`. `TestS3/modified-since-the-future` checks that other later times still get 304.

**Cost.** Such a download takes a second read. After a wrong clock, those with a time up to `RevokedTime` get 200 for each file of that allocation.

**Open.** An earlier release kept no record of the replaced file's time, so the request equals that of a program that polls. The script assumes such a replacement, and still fails.
`If-Unmodified-Since` and the conditions of a copy compare only the times, because a doubt would refuse them for every file.
