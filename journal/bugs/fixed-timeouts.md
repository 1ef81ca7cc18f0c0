# Fixed timeouts ended requests that were making progress

Status: current

Found by an independent test of the core, the guards, the S3 gateway and the clients, by a model (`core_large_batch_blocks_allocation`, `guards_large_batch_is_never_decided`, `core_small_puts_fail_on_limited_link`, `core_small_gets_fail_on_limited_link`, `core_large_transfers_fail_on_slow_link`, `core_writes_fail_while_straggler_catches_up`, `s3_streamed_copy_exceeds_failure_deadline`, `client_suspended_command_fails_on_healthy_cluster`).

**Symptom.** A batch of 60,000 files stayed undecided for good on 600 Mbit/s links, and blocked its allocation. Puts and gets failed on busy links of 4 to 50 Mbit/s, during a catch-up, and after Ctrl-Z. A download from hung nodes took up to 30 s to fail.

**Cause.** Timeouts counted from the start of a step. Pings queued behind data and behind a long handler, so 250 ms made a working node silent, which ended the term, and the next term sent everything again. A recovery parsed the batch for each vote, and rebuilt it after each.

**Fix.** A timeout counts from the last progress of the slowest member that the quorum needs.

- A server sends a notice every 100 ms while it receives or handles a request. A client observes its replies as they arrive.
- Only calls that began no later than the waiting step count, so a node with a hung disk gains nothing from new requests.
- A rising version in "behind" replies is progress, and so is the end of a pause of the caller's own process.
- After a frame has taken over 100 ms, silence needs 3 s, because TCP starves single connections on a full link.
- A recovery parses and rebuilds a batch once. A member waits longer for a larger tail before it takes over.
- A write that expires between ballots no longer blames the controllers.

**Alternatives.** The kernel's count of acknowledged bytes is not portable, and a paused process's kernel keeps acknowledging. Sending only hashes in `Prepare` would save the transfers, but needs a new wire version.

**Test.** `progress_test.go` in `internal/transport/rpc` and in `internal/replication/coordinator`.

**Cost.** A notice is a reply with call ID 0, which earlier builds discard, so the wire version stays. Earlier servers send none. An active connection has one more timer event each 100 ms. A node whose handler hangs counts as slow, not silent, for 10 s. A download now fails after 4 s without progress. Hedged reads still add bytes on a slow link.

**Open.** A prefix operation gets 10 s at responsive members. A rename still counts each part of each file towards the work limit, so 30,000 files of 128 parts are refused (`client_move_of_multipart_files_fails_below_limit`). That limit is part of the format.
