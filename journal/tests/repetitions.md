# Recorded check, clients and connectors (a80a3508)

By a model that had written none of the code. The outcome of each find is in [the index of bugs](../bugs/README.md).

A model ran this test, on a shared machine whose load average was 40 to 290. Timing results of the record are therefore only leads.

## What ran

14 recorded runs of 100 to 120 s, with about 489,000 operations and 379 faults. Each had 3 controllers, 10 to 14 nodes, 3 gateways, 2 mounts, and S3, Go and CLI clients.
Faults: kills, pauses, flapping, full and partial cuts, packet loss, resets, throttling, frozen filesystems, power cuts on ext4 and XFS, empty, old, damaged and full disks, drains, replacements, losses of the controllers, killed appenders, and a rolling upgrade from ddfcc8e.

The harness now also checks two working copies whose commands are killed, renames and exclusive creations on two mounts, watches that resume by position, and the start of a repeated S3 call. The last 9 runs had those.
The checker detected all 57 corruptions: 55 in one record, and two, for which that record had no operation, in another. The rule on a repeated call's start has no corruption.

No run lost confirmed data or gave a wrong answer. The checker reported these, which are no finds:

- Calls of over 7 s: of S3 clients cut off from their gateway (now excused), of gateways cut off from the controllers, appends in the run with killed appenders, one `CreateAllocation` without a quorum, and a few others that were not examined.
- 35 `EIO` of mount users, each on a mount that had been killed earlier. That fits docs/mount.md on locks after a restart; the record does not prove it.
- Two errors of the new rules, both corrected: an interrupted `get -r` exits with 1, and lead 3.

Outside the record: about 130 transfers over links of 0.4 to 100 Mbit/s, 440 runs of `ffmpeg -update 1` beside pauses, and 70 random saves through each interface, compared with a working copy.

## Finds

Each repeated at least twice, and passes with `CONTROL=1`.

| Name | Class | |
|---|---|---|
| `record_proxy_copy_follows_pyarrow_repetition` | loss | nginx's copy of attempt 1 follows pyarrow's own repetition, and deletes a later save |
| `record_gateway_cut_from_controllers_is_not_asked` | loss | A serving gateway that is marked down is not asked, so a repetition replaces a save, and ffmpeg's last frame is lost |
| `record_paused_gateway_applies_earlier_frame_last` | loss | After a pause of 1 s, a gateway replaces ffmpeg's last frame by an earlier one |
| `record_atomic_repetition_restores_deleted_file` | loss | After a killed `put -r`, `put -r --atomic` stores a file that a colleague has deleted |
| `record_fast_clock_repeats_pyarrow_delete` | loss | With a client's clock 4 s ahead, nginx's copy deletes a later save. Only the journal names this |
| `record_put_tree_fails_beside_another_writer` | refusal | `put -r` at 10 to 50 Mbit/s fails if anyone else saves in the allocation |
| `record_put_fails_on_slow_link` | refusal | `put` fails at 2 Mbit/s and below |

## What the record cannot show

- P2's "any 4": it reads with one random set of 4 down. It does not see who holds a stripe at the acknowledgement.
- The scale, order and throttling of repair, the scrub, and a stale member's return beyond outages of 40 s.
- Wrong clocks, torn sectors, read errors, and the confirmation of copied metadata.
- Conflicts for overlaps below 0.5 s, and latency.
- Freed space, quotas, status reports, access control, a working copy's trash and backups, and a mount's attributes.
- Third-party S3 clients, proxies, and links that stay slow.

## Leads

1. By reading: `checkCallerIsStillValid` omits a gateway's reads, and a gateway's body has no timeout. So a removed gateway's request with a withheld body would get the secrets of later keys. It needs a modified gateway, and was not tried. [Fixed since](../bugs/controller-api-leads.md).
2. `put -r` by an allocation's only writer at 4 Mbit/s failed or timed out in 8 of 8 runs beside 15 other transfers (ddfcc8e: 1 of 8), but in none of 7 with fewer. Load is not ruled out.
   **Outcome:** most had the error of [the forwarded writes that expired](../bugs/forwarded-writes-expire-on-slow-link.md). After that fix, the same script passed 6 of 6 such transfers at 4 Mbit/s. [At 2 Mbit/s some fail](../bugs/open-requests-fail-on-very-slow-link.md), as with ddfcc8e.
3. A rename on a mount into a directory that another mount renames at the same time succeeds, and restores the old directory. Seen once; nothing was lost. **Outcome,** by reading: it is the rule for each new name (`commitInDirectories`), which lets a save by rename outlast the removal of its directory. The manual now says so.
4. By reading: `FetchClientWrites` takes a gateway that is silent for 1 s for one that knows nothing, as after a cut between two gateways.
   Outcome: it now counts as [lost](../bugs/repetition-of-lost-attempt.md), so a repetition spares the saves of other access keys. A first attempt of the SDK for C++ then lacks evidence, and is refused. Frames of ffmpeg can still be misordered, as they can with a pause; that was not run.
5. By reading: `Edit.Commit` waits for its turn with the edit's shared deadline, unlike `Append`, and a paused appender's ticket can delay it by 64 s.
   **Outcome:** no refusal. Contact with a quorum extends that deadline, and an edit behind a dead ticket with a turn of 16 s succeeded after it. A turn of 64 s needs five evictions of one append. The doubling stays, or a slow appender would never finish.
6. By reading: `put -r --dry-run` does not show the conflict of a repeated creation.

## Tested without a find

A watch position of another cluster is refused. A killed `put -r` can be repeated after `rm -r`, `mv` or a prune. Digests agree across S3, the CLI and the mount. A PUT of 1 MiB gets its conflict after a pause of 0.35 s.
