# Design review

Status: record

A reader who wrote none of the code read the Go files of `cmd/ostraka`, `client`, `test` (without `test/faults`), and of these packages: `controller`, `control`, `security`,
`placement`, `cluster`, `codec`, `dashboard`, `devcluster`, `monitoring`, `latency`, `admission`, `nodeserver`, `forward`, `sim` and `virtualtime`.
`deadcode`, staticcheck and a search for repeated lines covered more. Nothing here is a measurement.

## Changed

| Finding | Change |
|---|---|
| **Bug.** A put that was cancelled between its upload and its commit often left its fragments until the staging timeout. `requireBase` selects between a finished read and a cancelled context, and the second outcome skipped the abort. | `receiveBody` aborts the blob. `CancellationAfterUpload` failed first, with 7 aborts of 12. |
| No test enforced the layers, and their table lacked `netio`, `admission`, `sim` and `virtualtime`. No import pointed upward. | `test/layers` reads the table in `docs/architecture.md`. It also finds goroutines and clock reads in the state machines. depguard would have needed a second copy of the table. |
| Two parsers read `client.toml`, and three test programs repeated the connection to the controllers. | `client.LoadConfig` alone reads it, and `controltest.Connect` connects. |
| Six functions turned the ID of a node or gateway into an address and a TLS configuration. | `control.Client.ResolveNode` and `ResolveGateway`. |
| Written twice: the check of a connection's access key, the node's loop over map changes, and the commands' polling loop. | `forward.AuthenticatePeer`, `followMap` and `pollUntil`. |
| Files with several jobs: routes with authentication, secrets with file I/O, server flags with the profiler. `topology` had methods in three files. | Declarations moved. |
| `TestClientSkipsUnresponsiveController` tested nothing in half of its runs, because a client starts at a random address. Two tests had no assertion. | 16 clients connect, and the other two assert. |

The search for repeated lines found 187 pairs. One was real; the others were import blocks, tables of constants, similar declarations and generated code. Reading found the rest.

## Switches that are off by default

- (Since [the default](bugs/cli-files-without-md5.md).) `PutOptions.ComputeMD5` gives a large file the ETag that S3 tools verify. MD5 is sequential, so it limits an upload to one core's speed ([roofline.md](roofline.md)), and the fragments already have checksums.
- `Settings.LastWriterWins` lets overlapping writes to one path both succeed, as in S3. One of them is then lost without an error, which is what the conflict check exists to prevent.

## Left as it is

- `status --wait-healthy` has its own loop beside `Client.WaitUntilHealthy`, because it must also repeat `Open`.
- The simulator has its own `admitMember`: it models the controller, and does not import it.
- `security.ClientConfig` repeats four fields of `client.Config`, because `security` writes the first `client.toml` and is in a lower layer.
- Some end-to-end tests sleep, to show that nothing happens or to make two writes overlap. Without a hook in the product, they have no event to wait for.
- `kv.MemoryStore` has callers only in tests and the simulator.

## The data path

A reader covered `http1`, `netio`, `rpc`, `transfer`, `erasure` and `blobcache`, the recent changes to `gateway`, `protocol`, `bench` and `gctuner`, and `experiments/`.
The rest of those four packages, `sigv4` and `coordinators` had the mechanical checks only: the race detector, repeated lines, unused functions, function length and names.

| Finding | Change |
|---|---|
| **Bug.** One deadline covered a whole read within an HTTP chunk, and a whole write. With a buffer of one stripe, a connection below 26 KB/s was closed as stalled although data kept moving. | The deadline moves after each 256 KiB. `TestSlowSenderIsNotAStall` and `TestSlowReceiverIsNotAStall` failed first. |
| The CLI's first download had become slower. | One download stays on one connection: [large-files.md](large-files.md). |
| `experiments/pebblestore` no longer built, because `go vet` does not see its overlay. | It has the store's new method. Every patch applies, and the journal names every directory. |
| Written twice: the accept loop, and the comparison of a stripe checksum. | `netio.AcceptConnections` and `compareStripeChecksum`. |
| `rpc.Responder.Disconnect` had one caller, a test. About 20 methods had a verb without its object. | Removed, and renamed. |

No reference to a recycled buffer was found. Besides reading, a build with the race detector zeroed each pooled fragment, stripe, send chunk and buffered request body at its release.
It served the studio mix and files of up to 8 MiB through two gateways, for 11 s without faults, with no race report and no wrong answer.

Left as it is:

- The cache's update after a save cannot give a wrong byte: each blob ID is assigned to one payload, and a read uses an entry only if the quorum returns its ID.
- A stripe that needs no reconstruction is not hashed again. The fragment checksums cover each byte from the encoder on. A writer that encodes inconsistent parity is now noticed only by a reconstruction.
- `http1` and `rpc` each gather TLS records below `crypto/tls`. Only `rpc` must never block, and so keeps a backlog; one type for both would be longer than the two.
- `erasure.Rebuild` and `RebuildFragment` overlap. The second spares repair the other slots' parity.
- `bench` has its own HTTP client, because the generator must measure other stores too, and `http1` is only a server.

## The node

A reader who wrote none of the code read `storage` and `kv`, most of `node`, and the recent changes to `history`, `collection` and `repair` with the code around them.
It found no wrong answer and no loss of data. The packages pass with the race detector. So did a temporary stress test on ext4, with up to six writers, snapshots, callbacks that write, compactions and restarts.

| Suspicion | Why the code is right |
|---|---|
| The Bloom filter hides a key. | A checkpoint adds its keys to the current filter and to the one being rebuilt before readers stop consulting its memtable. A reopened store has no filter until a scan ends. |
| A value outlives its arena. | Arenas are never reused. A snapshot hides later values by their references, which only increase. |
| An asynchronous completion is lost. | A receiver polls before it first waits, and a sync is never addressed to the receiver that runs callbacks. |
| A raw read or write is short. | Anything but the full length is repeated through `vfs.File`. |
| A peer rebuilds a wrong fragment. | The peer checks the stripe's checksum, and the receiver the fragment's. Whatever is missing goes through the usual rounds. |
| A reloaded replica replies before an earlier write is synced. | Each successful request writes the header again. |

### Changed

| Finding | Change |
|---|---|
| The crash tests never took the asynchronous commit, the usual one on Linux, because a memory filesystem has no descriptors. | Log segments get a `memfd` as their page cache, so the same tests run on the real AIO. They fail for an early seal, an early acknowledgement and an ignored error. |
| No test failed when checkpoints skipped the filter that was being rebuilt, although one claimed to cover that. | `TestRebuiltFilterHasKeysOfConcurrentCheckpoints` fails without that line. |
| Half of `kv` was a test double, whose file also held `IsFragmentKey`. | It is `kv/memstore`, in the test support layer. |
| Four packages hashed an allocation's serial themselves. | `AllocationID.HashSerial`. |
| Files with two jobs: start-up with locking in `node`, options with errors in `storage`, and a listing's decoder in `file_range.go`. | Declarations moved. |
| `settle`, `signal` and `advance` did not say what they do. | Renamed. |

### Left as it is

- After a forced deletion without a quorum, the members keep the allocation's fragments, because only a committed batch releases data. Joining members retry their admission to it, and each failure resets the group's recovery window to 1. [collection.md](collection.md#allocations-that-are-deleted-without-a-quorum) has the later fix.
- `pollDigests`, `round` and `callPeers` each wait for several calls, but differ in timeout, early exit and result.
