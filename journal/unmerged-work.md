# What was kept of two unmerged changes

## On top of format 2

A change of 31,000 lines on top of the format 2 release failed CI, on [a port collision](bugs/test-port-collision.md). It mixed features, speed work and
bug fixes, and it changed format 2, which had been released meanwhile.

Removing the features from it would have left their changes of the format and the protocol to be found one by one. So the work restarted from the release,
and each fix was ported or rewritten, with a test.

| Bug that the change had found | Outcome |
|---|---|
| A node that left a group and returned answered reads as a voter | Fixed |
| Two restores of a prefix were acknowledged without confirming their holders | Fixed |
| A forced recovery confirmed outdated groups; controllers with a recent old state answered "not found" | Fixed; the second by another rule |
| `discard-group` deleted a group whose sixth member had just been heard | Fixed |
| `--lost-file-timeout` destroyed a version too early | Fixed |
| `DeleteObjects` was refused halfway | Fixed. It also happened without that change's admission control |
| Homes preempted each other when rounds were slow | [Fixed](bugs/writes-give-up-with-a-quorum.md) |
| Nodes exited or hung without space, inodes or descriptors; compaction began too late | Fixed |
| A failed accept disabled a controller's peer port | Fixed |
| Stalled downloads exhausted a gateway's memory | Fixed, without the `--memory` budget |
| A controller exits on a full filesystem, or without descriptors | Fixed later, for [space](bugs/controller-on-full-filesystem.md) and for [descriptors](bugs/idle-connections-stop-controller.md) |
| A down member stops pruning | Fixed later, by [another rule](pruning.md) |
| `log PATH` reads the whole history; deletions and releases of large blobs are slow | Left, as speed work |

The tests that open clusters killed under load were kept too.

Left out as features or speed work: group splits, balancing by bytes, usage lists, wide batches, one-round staging, admission control, ranged reads, the cache of
large files, direct index lookups, the soak test, and the additions to the load generator.

## On top of format 3

A second change, of about 34,000 lines, failed CI three times, each time for one or two cluster tests. Commit 656c6375 has its last state, and the next commit returns to the release, ddfcc8e.

**Its features and speed work are only in that commit**, each with its journal entry: the mirror, roles and prefix grants, the audit log, encrypted secrets, relocation, pins of open files, a pushed `watch`, accepts above a gap, frames in two rounds, and the work on small operations, hard disks and the mount's speed.

The scripts of 105 known bugs of the release ran on it, on a loaded machine. 86 still showed their bug, 4 did not finish their setup, and 15 passed once:
`client_hard_linked_copy_shares_record`, `core_refusal_waits_anew_for_undecided_write`, `core_three_old_disks_roll_back_fast_path_save`, `core_long_wait_at_home_exhausts_write_deadline`, `library_new_raft_log_needs_128_mib`, `mount_open_after_listing_misses_append`, `mount_open_follows_replaced_link`, `mount_open_beside_stat_misses_append`, `operator_created_allocation_is_denied_after_recovery`, `operator_revoked_first_admin_key_creates_admin_key`, `record_takeover_gives_false_conflict`, `s3_ffmpeg_put_refused_behind_connection_pool`, `spread_put_exceeds_failure_deadline`, `storage_range_copy_keeps_whole_source`, `stress_random_writes_make_close_download_file_many_times`.

| Bug that the change had found | Outcome on main |
|---|---|
| Prunes stalled the members; slow rounds lost their ballots; a call had several deadlines | Fixed: [prunes](bugs/prunes-stall-members.md), [ballots](bugs/slow-rounds-lose-ballots.md), [deadline](bugs/call-deadline.md) |
| ffmpeg's saves behind a connection pool; a repetition after a truncated attempt; a proxy's copy of a refused attempt | Fixed: [pool](bugs/ffmpeg-behind-connection-pool.md), [repetition](bugs/repetition-began-anew.md), [copy](bugs/refused-write-applied-by-proxy-copy.md) |
| An abandoned HTTPS write, whose alert hides its arrival | Covered by [the rule for several packets](bugs/gradual-arrival-at-paused-gateway.md), by reading |
| A FIN hid 50 ms; a pruned read was "not found" | Fixed: [FIN](bugs/close-advanced-arrival-time.md), [read](bugs/pruned-read-denied-key.md) |
| `cp -al` shared a record; `--no-record` skipped the trash; a full disk deleted an edit; a merged trash was unseen; `put -r --force` replaced later saves | Fixed: [record](bugs/hard-linked-record.md), [no record](bugs/download-without-record-skipped-trash.md), [full disk](bugs/full-disk-emptied-edit-from-trash.md), [merged](bugs/merged-trash-unseen.md), [force](bugs/forced-upload-replaced-later-save.md) |
| An open missed an append or a replaced link; another process's save advanced a base; a revoked first admin key created a key; a creation on too few members; a false conflict in a recovery; the first write to a paused home | Known bugs of the release too. Fixed: [open](bugs/mount-open-trusts-kernel-cache.md), [base](bugs/mount-guessed-bases.md), [key](bugs/revoked-first-admin-key.md), [creation](bugs/recorders-and-verifiers.md), [conflict](bugs/takeover-false-conflict.md), [home](bugs/first-write-to-a-paused-home.md) |
| A working copy takes an equal MD5 for equal content | [Fixed](bugs/working-copy-trusted-md5.md) |
| A repetition in a recreated bucket; superseded frames of ffmpeg; a pipelined request; a trashed file with another hard link; merged working copies | Each showed. The [frames](bugs/ffmpeg-frames-at-two-gateways.md) and [the others](bugs/leads-clients.md) are fixed, and so is [the last kind of merge](bugs/merged-working-copies.md) |
| rclone deletes a later save; `watch` from before a grant waits; five previous disks stall a group | Each script showed it on main. The `watch` is [fixed](bugs/watch-gaps.md), and the others are among [the known issues](../README.md#known-issues) |
| An adoption is undone by a restore; a later recovery renames the remaining claimant; a backup of empty controllers admits no node; a deleted allocation is listed again, and a drain is undone, after a restore | Each showed on main, the renamed claimant only by reading. All are fixed: [adoption and claimant](bugs/restore-undid-adoption.md), [backup](bugs/backup-of-empty-controllers.md), [deletion](bugs/recovery-listed-deleted-allocation.md), [drain](bugs/recovery-undid-drain-of-spare.md) |
| A revoked key pauses repair; a repeated revocation is "not found" | Neither shows. Empty controllers refuse a pause (`TestRevokedFirstAdminKeyChangesNothingThroughEmptyControllers`), and [no key is revoked by name](bugs/revocation-by-name.md) |
| A lost file's timeout did not restart; a full member could not store a deleted allocation's last records; an unsealed pack was logged as damaged | Each showed. Fixed: [timeout](bugs/lost-file-timeout.md#a-file-that-is-lost-again), [records](bugs/bulk-deletion-fills-filesystem.md#the-last-records-of-a-deleted-allocation), [pack](bugs/unsealed-pack-logged-as-damaged.md) |
| Nearly full members stall deletions | It showed. They no longer [block](bugs/recovery-forced-refused-deletion.md), but a deletion that does not fit is still refused |
| A data group needs the controllers for an unknown key | It showed. It is the [known issue](../README.md#known-issues) of first lookups without controllers, and [docs/spreading.md](../docs/spreading.md) states it. A data group has no catalog entry with the grants, so a fix needs a new way to delegate access |
| On a mount: a `chmod` made an overlapping open stale; a cached read under a lock conflicted; disjoint locked ranges conflict; a direct read misses appends | The first two are fixed, the third is a known issue, and the last was only read: [the outcomes](bugs/mount-leads.md) |
| Bugs of the mirror, roles, the audit log, pins, relocation, gaps and the purge | Main lacks those features |
