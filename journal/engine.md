# The engine and the public client

Status: current

## The problem

Package `client` was the public API and also the engine of the gateway. It exported `OpenEmbedded`, `WithKey`, `BeginWrite`, `ServeForwardedWrites`
and three more calls "for Ostraka's own processes", with `api.Client` and `security.Credentials` in their signatures. Each need of a gateway or a mount would have added another.

## Options

Only the last was built. The first three were judged by reading the code.

| Option | Verdict |
|---|---|
| Move everything, and alias it: `type Client = engine.Client` | The smallest change. But `go doc` shows no method or field of an alias, and every exported method of the engine is public |
| Move everything, and wrap it | About 80 forwarding methods and a second copy of their comments. The option structs are copied, or aliased without their documentation |
| Generate those wrappers | Nothing is copied by hand, but the code is as long, and there is a generator to maintain |
| **Split by job, with `type Client engine.Engine`** | Chosen |

`client` keeps what is particular to the API: options, results, and their translation to queries and operations. `engine` has connections, names, quorum reads,
the cache, base versions, staging and commits. A defined type has the fields of its origin and none of its methods. `Engine` and `Handle` export no field,
so applications see only the methods of `client`, while a gateway converts a pointer in either direction at no cost.

What it costs:
- The gateway still imports `client`, for the file API. The mount can use that too, or `engine.Call` directly.
- Each error is declared in `engine` and exported again, with its comment, in `client`.
- `go doc` prints `type Client engine.Engine`, which names an internal package.
- The control plane's records, such as `Key` and `Status`, stay aliases. Copies would be a second definition of the CLI's JSON.

A wrong guess: that those aliases were harmless. The earlier test skipped their methods. The new one walks the compiler's export data, and found 20 internal types
behind `Key.GetRights` and `Key.Authenticates`, which are now functions. One exception remains: the method `Code` of `AllocationID`, which the codec needs and no application can call.

## One deadline

`quorumwait` kept a call's stalled reads in a context value ([fault-tests.md](fault-tests.md#one-timeout-for-a-calls-reads-and-its-write)). Nine places created it,
and its functions did nothing if one was forgotten. One was: `DeleteAllocation` with `OnlyIfNoHistory` read and then wrote without it.

| Option | Verdict |
|---|---|
| A fixed time from the start of the call | Not built. A large upload takes longer |
| A fixed time that each step with progress moves | Not built. The body, `BeforeCommit`, a download from another allocation and a checksum would each have to move it, and an omission fails a healthy write |
| **A deadline that only waits for a quorum use up** | Chosen. The rule and its limits are those of `quorumwait`, in `deadline.Deadline`, which reads no clock |

Reads and commits are methods of `engine.Call`, which always has a deadline, so the compiler finds an omission. It does not find a function that begins two calls where it needs one.
The deadline of an S3 request is a field of the request, and each of its handles points to it. That covers the requests that are several calls, such as `UploadPart` and a conditional copy.
Without that pointer, those two took 7.1 s and 5.4 s in `TestUploadSharesItsTimeoutWithAStalledRead`.

Reads shorter than 0.6 s do not count, as before. Several of them in one call, and then a write without a quorum, can together exceed 5 s.

## Measurements

Heap allocations in the gateway for one request of 4 KiB, from a heap profile with `MemProfileRate = 1` over about 1,000 sequential requests.
They are those of `gateway`, `client`, `engine` and `context`.

| Request | Before | After |
|---|---|---|
| PUT | 15 | 13 |
| GET | 9 | 9 |

The process's `go_memstats_mallocs_total` could not show this: background work moved it between 132 and 167 for each PUT.
A call of the Go client allocates its deadline, of 24 bytes. By the code, that is one more allocation for a read or `PutBytes`, and one fewer for `Put`.

`client` went from 1,522 statements to 939. Its sum with the engine, the gateway and the dashboard fell by only 19: 3 by the move, where accessors replaced what `quorumwait` saved, and 16 by simpler code.
