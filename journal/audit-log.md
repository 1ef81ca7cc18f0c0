# The audit log

A download or a refused signature left no record, so nobody could say who had fetched a file. The log must answer that for S3, the CLI and the mount, and must add no round to a save or an open.
A model that had not written the code wrote this entry from it. The alternatives are compared by reasoning, and none was built.

| Question | Chosen | Rejected |
|---|---|---|
| Who records a native read | Each member that answers it. The client gives all requests of one read the same `Read.ID`, and the search merges them. That costs 6 to 10 records for each read. | The client, or one member that it names: a client could choose to leave no record. Reads through a gateway: one more hop on the main job. |
| The path of a large download | A fetch names only a blob. The record of the lookup lists the file's blobs, and the search joins the two. It prefers the same key's latest lookup, because copies share blobs. | A path in each fetch: the member would have to verify it, and a [data allocation](data-allocations.md) has no paths. |
| How many records a download gets | One for each connection, blob and minute | One for each of a blob's up to 192 stripes |
| Where records go | A local file for each process, which is found again by its path, so a rotation needs no signal | The controllers' log: reads would need the controllers, and load them. |
| When a record is written | A goroutine writes the queue after 10 ms, and syncs each second. | Before the reply: a slow log disk would enter the tail of every request. |
| A full or broken disk | Records wait in memory. From a backlog of 32 MiB, nodes and gateways refuse users, and a `gap` later counts those requests. Controllers never refuse, so that a key can still be revoked. | Dropping records: whoever fills the disk could then download unseen. Refusing at once: a short failure would stop the studio. |
| What a record may have | Named fields, and error codes | Messages, headers and queries, which [can repeat a secret](bugs/secrets-in-logs.md) or a signature |

An S3 download is queued before its first byte, because the gateway may not live to see the last.

## Cost

`BenchmarkAppend` measured 4.2 µs for each record when the log was written. At a load average of about 200 on 32 cores, three runs took 8.2, 9.3 and 12.8 µs, with 5 allocations and about 0.8 KB.
So by arithmetic an S3 request costs 4 µs more, and a native read up to 42 µs, spread over its members.

The queue's price is the last 10 ms of a killed process. [The independent test](independent-test-access.md) lost 3 of 1,956 S3 downloads in 5 kills of the gateway, and no native read, because other members have it.
