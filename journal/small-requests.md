# Small requests above the coordinator

Status: current

With `http1` (`http-server.md`), the profile of the gateway's own layers on GET 4 KiB is flat: the socket write 15% of the process, waiting and reading 5%, authentication 5%, parsing 3%, admission 2%, the blob cache 1.4%.
Most of each item seems to be cache misses, since the first access to a structure gets the samples. Whole-cluster runs could not resolve changes of this size, so each has a count or a microbenchmark, three alternating runs each.

| Change | Before | After | Kept |
|---|---|---|---|
| A save updates the cached content of its path. Share of opens served from the cache, studio mix | 59; 60; 59% | 91; 91; 91% | yes |
| The same, CPU µs of the machine for each operation | 518; 486; 474 | 497; 459; 471 | |
| Second-chance eviction instead of moving a list element. ns for each `Get` on 10 threads | 131; 140; 125 | 62; 64; 61 | yes |
| Admission counts in 64 shards. ns for each request on 10 threads | 285; 280; 268 | 176; 213; 218 | yes |
| Listing XML from joined constants. µs for 100 files | 20.8; 11.4; 21.8 | 6.9; 7.4; 12.3 | yes |
| The same with `encoding-type=url` | 28.1; 15.7; 26.1 | 7.5; 15.3; 15.6 | |
| HMAC pads by `subtle.XORBytes`, and no sort of an empty query. ns for each signature | 975; 1,062; 1,006 | 988; 1,418; 1,328 | no |

- **The cache update** applies only to a path that is already cached, so a load of saves alone neither copies nor evicts anything. It needs the blob ID, so a forwarded save does not update it, and the gain falls with the number of gateways.
  It cannot cause a stale read: the quorum must still name that ID. Its first version did nothing, because the coordinator assigns IDs in a copy of the changes; the counted share showed that, and the throughput would not have.
- **Not measured by themselves:** a body that arrived with its header goes to `PutBytes` from the read buffer, which saves an allocation, a copy and the base version's timer;
  and the generator's checker stores nothing after a read that proves nothing new.
- **Left:** MD5 and SHA-256 of the bodies are about 3% of the gateway on the studio mix, and S3 requires both. The remaining allocations of an open in these layers (request, handle, file, ETag, channel) are an estimated 1 to 2%.
