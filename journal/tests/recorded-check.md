# Recorded check of the core (7dc725c1)

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

A model ran this test, on a shared machine whose load average was 50 to 350. Timing results are therefore only leads.

## What ran

17 recorded runs of 100 to 150 s, with about 690,000 operations and 450 faults. Each had 3 controllers, 10 to 14 nodes, 3 gateways, 2 mounts, and S3, Go and CLI clients.
`record_harness/run_all.sh` has the schedules, and its README the commands. An 18th run failed in its setup, which led to the last find.

Faults: kills, pauses, flapping, full and partial cuts, power cuts on ext4 and XFS, empty, old, damaged and full disks, drains, replacements, and losses of the controllers.
New: frozen filesystems, packet loss, TCP resets, delayed nodes, killed appenders, and a rolling upgrade from ddfcc8e. The checker now also tests that no write succeeds, or lasts over 5 s, without a quorum.
It detected all 50 corruptions: 49 in one record, and one, for which that record had no operation, in another.

No run lost confirmed data or gave a wrong answer within the promises. The checker reported these, which are no finds:

- Three early runs predate two corrections of the harness. A watch now reports the copy of an earlier version as a put. An unlock on a mount publishes other threads' half-written files (lead 1). The schedule with the most such reports was clean when it was repeated with the corrections.
- One run lost a file, and stayed `degraded`. Its last append was acknowledged 0.2 s before a power cut, after which two nodes returned with old disks. Those two and three others lacked the fragment. That fits two losses among 7 holders, which exceeds P2; the record does not show the holders.
- Two writes failed as "undecided" with one node out, while the median write took 1 to 3 s. That fits the known issue about slow rounds.
- Two appends had an unknown outcome at a retention of 0 or 1 s, which the manual allows if a result is pruned. A mount user got `EIO` after its mount had restarted under a lock, which is known.

## Finds

Each repeated 3 of 3 times, and passes with `CONTROL=1`.

| Name | Class | |
|---|---|---|
| `record_proxy_repeats_pyarrow_delete` | loss | A gateway dies after pyarrow's DELETE, and nginx's repetition deletes a later save. It passes on ddfcc8e |
| `record_append_starves_behind_editor` | hang | A distant `Append` never returns while another client edits the file |
| `record_get_fails_on_slow_link` | refusal | `get` fails as unavailable at 400 kbit/s, and sometimes at 1 Mbit/s. ddfcc8e fails too |
| `record_distant_gateway_reports_unreachable_nodes` | wrong answer | The status stays `degraded` if a gateway is 60 ms from a node without a slot |

## What the record cannot show

- P2's "any 4": it reads with one random set of 4 down. It does not see who holds a stripe at the acknowledgement.
- The scale, order and throttling of repair, the scrub, and a stale member's return beyond outages of 40 s.
- Wrong clocks, torn sectors, read errors, and the confirmation of copied metadata.
- Conflicts for overlaps below 0.5 s, and latency.
- Freed space and quotas, status reports, access control, working copies, third-party S3 clients, and a mount's renames and directories.

## Leads

1. An unlock on a mount publishes every file that the process began to write under that lock, also an unrelated, half-written one. It is deliberate, but docs/mount.md does not say so clearly.
2. With 4 or 5 frozen disks and contending writers, refusals took 8 to 19 s. One writer on an idle cluster got them within 4.7 s.
3. `CreateAllocation` took 8 to 9 s to end with 5 nodes cut off (`slowNamingTimeout`), against the promised 5 s.
4. After 40 queued appenders were killed or paused, other appends took up to 11 s.
5. By reading: a proxy's copy of a pyarrow write that took over 2 s gets 409, although it was applied.
6. By reading: `Edit.Commit` repeats without a limit while another client changes the file's attributes.

## Read without a find

The changes since ddfcc8e to deadlines, the fast path, ballot holds, catch-up pages, shared prune iterators, moved files, dismissed losses, bulk serials and the deletion of a set-aside index.
One hypothesis was tested and refuted: an `Edit` commits normally after a read of over 10 s.
