# Bugs

Each entry has who found the bug, its cause, its fix, its test and its cost. The scripts that they name belong to the independent tests; only those of
[open bugs](../../README.md#known-issues) are in this repository. A `TestKnownBug…` that no longer exists became an ordinary test, or was replaced, with a later fix.

The suspected bugs and their outcomes are listed by area: [cli](leads-cli.md), [controllers](leads-controllers.md), [engine](leads-engine.md), [gateway](leads-gateway.md) and [node](leads-node.md).

- [A resumed gateway applied writes that their clients had abandoned](abandoned-s3-write.md)
- [An absent key stopped the node, and a different one stayed](absent-and-different-keys.md)
- [Appends starved, collapsed, or failed with their base](appends-starve.md)
- [Adding flash to a half-full node pruned earlier versions](adding-flash-prunes-versions.md)
- [A backup replaced a symbolic link](backup-replaced-link.md)
- [A full disk queue froze a whole node](cache-probe-freezes-node.md)
- [A canceled merge of access keys had a data race](canceled-shard-merge-races.md)
- [A write that waited at its coordinator replaced later saves](base-version-after-wait.md)
- [A batch recreates a file whose deletion has no record](batch-beyond-retained-log.md)
- [A batch's conflict checks counted towards its limit](batch-checks-exceed-limit.md)
- [A batch gave two files one ID](batch-duplicates-file-id.md)
- [Operations that must not share a batch](batch-packing.md)
- [A batch that wrote a path twice missed its conflict](batch-writes-path-twice.md)
- [Bucket calls trusted the cache of names, or discarded it](bucket-name-cache.md)
- [Two gateways combined the starts of a call wrongly](call-start-across-gateways.md)
- [Bulk deletions in one bucket made others fail](bulk-delete-overload.md)
- [A full member cannot delete many keys](bulk-deletion-fills-filesystem.md)
- [Each step of a call had its own timeout](call-deadline.md)
- [After a restart of the controllers, running nodes counted as down](catalogs-delay-heartbeats.md)
- [A removal or revocation was acknowledged before any node had synced it](changes-acknowledged-before-witnesses.md)
- [rclone skipped changed files that the CLI had stored](cli-files-without-md5.md)
- [The CLI's output and exit codes misled](cli-output.md)
- [Times selected the wrong version](cli-times.md)
- [Restarts and missing files delayed the freeing of space](collection-after-restart.md)
- [Two commands on one working copy disturbed each other](concurrent-working-copy-commands.md)
- [A conflicting completion took over 5 s to fail without a quorum](conflicting-completion-outlasts-quorum.md)
- [A call to the controllers misjudged its attempts](controller-call-attempts.md)
- [A controller on a full filesystem exited, and then discarded its state](controller-on-full-filesystem.md)
- [Controllers lost their quorum, or did not regain it](controllers-lose-quorum.md)
- [A node in a crash loop was never replaced](crash-loop-never-replaced.md)
- [Recovering controllers denied an acknowledged access to the history](recovery-denies-history-access.md)
- [A recovery undid the forced deletion of a lost allocation](recovery-undoes-forced-deletion.md)
- [The keys of an earlier format 2 backup overrode a better one](earlier-backup-overrides-keys.md)
- [Three leads in the controllers' API](controller-api-leads.md)
- [A creation waited for members that were cut off](creation-waits-for-cut-off-members.md)
- [A creation was acknowledged although no node had its name](creation-without-members.md)
- [A controller voted and answered with a damaged database or log](damaged-controller-state.md)
- [A damaged staged fragment counted as a holder](damaged-holder.md)
- [The dashboard misranked allocations and nodes, and omitted data groups](dashboard-rankings.md)
- [The dashboard showed stale or wrong states](dashboard.md)
- [A fence that an unheard group skipped was never applied](deferred-fences.md)
- [A lost file that was renamed and then deleted kept the status degraded](deleted-lost-file-stays-current.md)
- [A directory that remained lost its permissions](deletion-dropped-directory-permissions.md)
- [One full member could not store a deletion, so no node freed the files](deletion-exceeds-full-member.md)
- [`put -r` deleted or replaced what the user had not](deletions-of-put.md)
- [`dev up` failed after a node was removed](dev-up-after-removal.md)
- [Transfers changed permissions and times that nobody had changed](directory-permissions.md)
- [`discard-group` accepted a healthy group](discard-of-healthy-group.md)
- [A third controller diverged from, or crashed, two that had started on old images](diverged-controller.md)
- [An allocation with divergent histories could not be deleted](divergent-allocation-undeletable.md)
- [A download replaced a save that it had not seen](download-overwrote-save.md)
- [The drain of a slow node never ended](drain-of-slow-node.md)
- [Each pass of a drain copied a whole snapshot](drain-repeats-snapshot.md)
- [A read at a time returned a later write](early-batch-times.md)
- [A copy of over 30 s replaced an overlapping save](early-header-hides-conflict.md)
- [A Go edit lacked two of a save's conditions](edit-conditions.md)
- [An empty disk voted in a group that an old state lacked](empty-disk-votes-in-lost-group.md)
- [Replaced members of an empty group outvoted its real members after a recovery](empty-group-replaced-without-witness.md)
- [One empty node made empty controllers deny every allocation](empty-node-ends-wait-of-empty-controllers.md)
- [Content with an equal MD5 hid the conflict of a copy or a batch](equal-md5-hides-conflict.md)
- [Two multipart uploads of equal content conflicted](equal-uploads-conflict.md)
- [Nodes erased replicas on the controllers' word](erasure-without-evidence.md)
- [Nodes stopped without space, inodes or descriptors](exhausted-resources.md)
- [Expired shared locks kept new readers out](expired-locks-fill-limit.md)
- [A failed or interrupted download left damage, or reported success](failed-download.md)
- [On an old state, failed mounts ended every vote of a group](failed-mounts-on-old-state.md)
- [The fault test timed two calls as one](fault-test-times-two-calls.md)
- [A fault test that stopped early reported thousands of lost writes](fault-test-without-final-reads.md)
- [A file that changed during its upload was stored as a mixture, or stopped the command](file-changed-during-upload.md)
- [Fixed timeouts ended requests that were making progress](fixed-timeouts.md)
- [A force gave up the disks of later failed mounts](force-admits-later-empty-disks.md)
- [A force skipped two checks of a recovery](force-skips-verification.md)
- [Two forced recoveries issued the same IDs](forced-recoveries-share-ids.md)
- [A forced recovery confirmed outdated groups](forced-recovery-confirms-groups.md)
- [A node that had handed over a slot reported stalled pruning for good](former-member-reports-stalled-pruning.md)
- [A malformed forwarded write took 90 times its size](forwarded-write-memory.md)
- [Three full members and one down stopped deletions](full-members-block-deletions.md)
- [A full node could not free space](full-nodes.md)
- [The gateway's log lacked request IDs and callers](gateway-log-gaps.md)
- [Wrong answers and error classes of the Go client](go-client-answers.md)
- [A change of grants misjudged renamed and deleted allocations](grants-by-name.md)
- [Each grant on a large key kept a copy of the key in the controllers' memory](grants-fill-raft-log.md)
- [Guards of `restore` and `rm` had gaps](guards-of-restore-and-rm.md)
- [A pruned tombstone or an MD5 collision hid a conflict](hidden-conflicts.md)
- [Idle connections made a controller exit](idle-connections-stop-controller.md)
- [An incomplete state raised the epoch of an outdated group](incomplete-state-raises-epochs.md)
- [An interrupted pipeline stored a truncated file](interrupted-pipeline.md)
- [An interrupted `put` kept its stripes for an hour](interrupted-put-keeps-disks-full.md)
- [Old images denied an allocation whose nodes had all joined later](joins-without-witnesses.md)
- [An edited file was served with its old checksum](kept-checksum-attribute.md)
- [A key that left the cache was denied or forgotten](key-cache-misses.md)
- [A key without a grant could block buckets and discover them](key-without-grant.md)
- [Writes lost their conflict check during a wait](late-base-versions.md)
- [Client calls and commands began their conflict check late](late-conflict-checks-of-clients.md)
- [A node whose disk was mounted late stayed down](late-mount.md)
- [A backup that was restored after a recovery stopped a node](later-backup-stops-node.md)
- [Commands on links, and on names that changed their type](links-and-type-changes.md)
- [`get` replaced another local file than the named one](local-target-of-get.md)
- [A lock covered one kernel node, and not what its holder read and wrote](lock-covers-one-node.md)
- [F_GETLK judged an expiry by the local clock](lock-test-uses-local-clock.md)
- [A long copy or completion outlasted the client's read timeout](long-copy-timeout.md)
- [One allocation's work blocked a connection for all others](long-work-under-the-lock.md)
- [`--lost-file-timeout` destroyed versions early](lost-file-timeout.md)
- [A lost lock did not fence all that held it](lost-lock-fences-too-few.md)
- [A copy of an object onto itself reverted a save](metadata-copy-reverts-save.md)
- [The migration of a record misjudged subdirectories](migration-of-records.md)
- [The gateway served requests as other ones](misread-s3-requests.md)
- [A close reported the conflict of another file](mount-close-reports-other-conflict.md)
- [Two directories had one inode number](mount-directories-share-inode.md)
- [A directory's time hid new files from Git and Python](mount-directory-time.md)
- [A mount's directory was whatever had its path](mount-directory-was-a-path.md)
- [A failed or late save dropped written bytes](mount-draft-loses-writes.md)
- [A mount of all allocations forgot its bases](mount-evicted-allocation.md)
- [A rename published a file whose save had failed](mount-failed-save-is-forgotten.md)
- [A mount guessed the base of a save](mount-guessed-bases.md)
- [A mount reported an intact file as pruned](mount-intact-file-reported-as-pruned.md)
- [The kernel repeated a conflicting call, which then succeeded](mount-kernel-repeats-conflict.md)
- [A mount's listings omitted names](mount-listings-omit-names.md)
- [A save stored the holes of a sparse file, and failed late at the limit on extents](mount-sparse-save-fills-holes.md)
- [The save of random writes downloaded its file many times](stress-random-writes-make-close-download-file-many-times.md)
- [On full nodes, a mount could not delete the files of a directory without a marker](mount-delete-fails-on-full-nodes.md)
- [A mount's memory grew with its concurrent saves](stress-concurrent-saves-exceed-mount-memory.md)
- [A suspended mount failed the save of a spread file whose bytes it had](mount-expired-spread-upload-fails-save.md)
- [One unavailable small file blocked its directory on a mount](mount-lookup-waits-for-content.md)
- [An open trusted what the kernel had cached](mount-open-trusts-kernel-cache.md)
- [Programs succeeded on an exhausted quota](mount-quota-fails-late.md)
- [The change feed reported the deletion of a link that never existed](mount-rename-deletes-absent-link.md)
- [A rename of a file to its own name deadlocked](mount-rename-to-own-name.md)
- [A mount opened the files of a deleted snapshot](mount-reused-snapshot-name.md)
- [An unmount discarded closed files](mount-unmount-drops-releases.md)
- [Two users of one mount shared an edit](mount-users-share-edit.md)
- [A second user's overwrite was refused, without a conflict copy](mount-second-user-is-refused.md)
- [A clean restart of a mount fenced the holder of a free lock](mount-clean-restart-fences-holder-of-free-lock.md)
- [Another mount's append landed inside one writev](mount-long-writev-append-is-split.md)
- [mkdir got ESTALE just after its parent was replaced](mount-mkdir-below-replaced-directory-is-stale.md)
- [A directory's rename made an outdated editor current](mount-directory-rename-advances-base.md)
- [A library's fallback replaced the save that had refused its rename](mount-copy-after-refused-rename.md)
- [The second rename of a temporary file was not checked](mount-second-rename-is-unchecked.md)
- [A shell that had saved a file could never save it after a colleague](mount-shell-never-advances-base.md)
- [Waiting for a lock counted as a read](mount-open-before-lock-is-a-read.md)
- [A program read a colleague's save into its own output](mount-reopened-output-is-another-save.md)
- [A refused truncation diverted another program's appends](mount-refused-truncation-diverts-log.md)
- [An append made a mount forget a failed save](mount-append-hides-failed-save.md)
- [A save that had timed out made all later ones conflict](mount-timed-out-save-is-a-conflict.md)
- [Programs succeeded on an exhausted total quota](mount-total-quota-fails-late.md)
- [A copy missed an append that preceded its open](mount-copy-ends-at-cached-size.md)
- [A lock's holder found names that the previous holder had removed](mount-lock-keeps-removed-names.md)
- [A working directory without a marker became the next one at its path](mount-unmarked-working-directory-follows-name.md)
- [A viewer outside a mount's PID namespace made an editor current](mount-other-pid-namespace-shares-base.md)
- [A creation by an append erased its process's base](mount-creation-by-append-erases-base.md)
- [A quota dropped the writes of a mapping](mount-quota-drops-mapped-writes.md)
- [A directory that was renamed and back left its open files behind](mount-returned-directory-has-two-nodes.md)
- [A change of the mode made an overlapping open stale](mount-mode-change-hides-save.md)
- [A read from another process's pages gave a lock's holder a conflict](mount-cached-read-under-lock.md)
- [Changes to a pruned version were kept only in the cache directory](mount-pruned-base-keeps-no-copy.md)
- [A lock's holder did not read its own writes through an earlier descriptor](mount-locked-write-is-hidden-from-earlier-descriptor.md)
- [An unlock saved a database whose journal it could not save](mount-unlock-saves-database-without-journal.md)
- [A deletion before the rename hid an overlapping save](mount-deletion-before-rename.md)
- [The outcome of the mount's untested cases](mount-leads.md)
- [A full cache disk and a restart hid a conflict](mount-full-cache-loses-bases.md)
- [A copy of another user's log had an outdated base](mount-read-of-appends-is-outdated.md)
- [A lock left the kernel with the earlier size of its file](mount-lock-leaves-earlier-size.md)
- [A lock that could not update a file kept its earlier size](mount-unrefreshed-lock-keeps-size.md)
- [An unlock succeeded although its writes were in a conflict copy](mount-unlock-hides-shared-conflict.md)
- [A mapped write counted for another process](mount-mapped-write-has-another-writer.md)
- [A mapping erased a write through its process's other descriptor](mount-mapping-erases-joined-write.md)
- [A descriptor that was opened under a lock missed its holder's writes](mount-open-under-lock-is-not-joined.md)
- [A reader that had lost its lock read a later version](mount-broken-lock-reads-later-version.md)
- [The next holder of a lock read a refused save](mount-lock-waiter-reads-refused-save.md)
- [An unlock did not save the mapping of another file](mount-unlock-skips-other-mapping.md)
- [An unlock published an unrelated, incomplete file](mount-unlock-publishes-unrelated-file.md)
- [An exit released its lock before it saved a file](mount-exit-unlocks-before-saving.md)
- [The threads of one process confused its bases](mount-threads-confuse-bases.md)
- [A copy ended at the size of a refused overwrite](mount-copy-ends-at-size-of-branch.md)
- [A directory's time missed other machines' files above 500 names, and under a lock](mount-large-directory-time.md)
- [Vim took a save just after a listing for a conflict](mount-stale-stat-stops-vim-save.md)
- [An outage stopped an open log, and dropped mapped writes](mount-outage-stops-open-log.md)
- [An editor that duplicated a descriptor replaced a colleague's save](mount-editor-counts-as-shell.md)
- [A full cache disk refused each lock](mount-full-cache-refuses-locks.md)
- [A mount's memory grew with its concurrent readers](mount-readers-exceed-memory.md)
- [A refused rename stored a directory's marker](mount-refused-rename-stores-marker.md)
- [Members confirmed a new name before they had synced it](name-confirmed-before-sync.md)
- [After a clock step, a recovery gave a name to its deleted allocation](names-ordered-by-clock.md)
- [Commands saw only one file type of a name](names-with-several-types.md)
- [A write key could fill a node's disk queue with names](naming-outside-budget.md)
- [Without a Base, the newer file won](newer-file-won-without-record.md)
- [A node that joined empty controllers waits after their restore](node-of-empty-controllers-waits-after-restore.md)
- [An old pyarrow's move deleted a source that it had not copied](old-cpp-sdk-ignores-error-in-body.md)
- [Flash from before a node had a hard disk kept it from starting](old-flash-without-marker.md)
- [An old hard disk went unnoticed after a node had gained flash](old-hard-disk-after-adding-flash.md)
- [An old hard disk with a reused pack ID kept a node from starting](old-hard-disk-repeats-pack-id.md)
- [A node started empty on exchanged devices](old-or-exchanged-device-roles.md)
- [Controllers trusted an old state after too few nodes](old-state-trusted-early.md)
- [`log` and `stat` omitted facts](omissions-of-log-and-stat.md)
- [A gateway forgot the names that were in use at the end of an outage](outage-drops-cached-names.md)
- [An outdated record reverted a restore or an undo](outdated-record.md)
- [A prune used an outdated retention](outdated-retention.md)
- [A multipart copy was refused below the limits on size and parts](part-copy-extent-limit.md)
- [Two safety fixes stopped partitioned gateways](partitioned-gateways.md)
- [New allocations and rebuilds stayed on full nodes while others were empty](placement-on-full-nodes.md)
- [New allocations and replacements got unreachable nodes](placement-on-unreachable-nodes.md)
- [The status was unavailable if round trips took 100 ms](probe-timeout-on-long-paths.md)
- [A prune was repeated without end behind an undecided change of the retention](prune-behind-undecided-retention.md)
- [An undecided prune blocked the listings of six members](prune-blocks-listings.md)
- [A prune passed full members, and two losses then destroyed every version of a file](prune-past-full-members.md)
- [Uploads and batches missed a pruned deletion](pruned-deletions.md)
- [Prunes stalled the members of a busy allocation](prunes-stall-members.md)
- [A put waited twice for a quorum](put-waited-twice.md)
- [pyarrow's copy timed out before its first stripe arrived](pyarrow-copy-first-stripe.md)
- [A download by s5cmd or rclone mixes two versions](ranged-download-mixes-versions.md)
- [rclone drops the permissions of directories](rclone-directory-permissions.md)
- [rclone repeats an upload after a conflict, and replaces the other save](rclone-repeats-conflict.md)
- [A read failed beside a writer with slow rounds](read-beside-slow-rounds.md)
- [A node with a read-only hard disk restarted forever, and was healthy in between](read-only-hard-disk.md)
- [A readable copy of a range was named as lost](readable-copy-named-as-lost.md)
- [A rebalancing omitted promised moves, and overwrote a replacement](rebalancing-omissions.md)
- [A rebalancing released members whose real disks were unmounted](rebalancing-released-incomplete-member.md)
- [A rebuild filled a small flash device, and the node hung](rebuild-fills-flash.md)
- [The last 32 rebuilds of a backlog lost their order](rebuild-order-dropped.md)
- [A working copy used the record of another directory](record-of-another-directory.md)
- [A recovery forgot a gateway that was down](recovery-forgets-gateway.md)
- [A recovery or verification could not end](recovery-never-ends.md)
- [A recovery reverted names and drains](recovery-reverts-names-and-drains.md)
- [A deletion that every member refused had an unknown outcome](refused-deletion-unknown.md)
- [Refused saves, relayed batches and foreign stores used a node's last space](refused-saves-use-space.md)
- [A refused snapshot caused a data race in etcd](refused-snapshot-races.md)
- [`nodes remove` still refused four nodes that died during a save, by chance](removal-refused-during-rollbacks.md)
- [`nodes remove` refused four nodes that died during a save](removal-with-undecided-save.md)
- [`nodes remove` revoked running nodes without a drain](removal-without-drain.md)
- [A repeated completion failed beside equal uploads](repeated-completion-loses-digest.md)
- [A repeated completion had an unknown outcome if its file was replaced](repeated-completion-of-replaced-file.md)
- [After a failed start of etcd, a controller could not stop](repeated-etcd-start.md)
- [A write key could replace committed fragments](replaced-fragments.md)
- [A replaced node withheld the fragments of its damaged store](replaced-node-salvage.md)
- [A node with a hung disk was never replaced, nor one during frequent elections](replacement-never-begins.md)
- [After a restart of the controllers, 7 down nodes blocked a large cluster](restart-blocks-large-cluster.md)
- [A restored subdirectory reverted stored changes](restored-subdirectory.md)
- [A write took the number of another write's base version](reused-base-version.md)
- [A process without a route to the leader missed revocations](revocation-needs-leader.md)
- [A revoked admin key could change a restored state](revoked-admin-key-in-recovery.md)
- [A revoked key finished its open S3 requests](revoked-key-finishes-requests.md)
- [Routed writes failed although a quorum was reachable](router-fallbacks.md)
- [rclone lost a file, and s3fs stored wrong bytes](s3-client-compatibility.md)
- [Valid copies and completions were refused, or lost their parts](s3-copies-and-completions.md)
- [Fixed timeouts ended S3 transfers that advanced](s3-transfer-timeouts.md)
- [s3fs stored wrong bytes after a truncation](s3fs-truncation.md)
- [After the loss of its hard disk, a node with a large index never rebuilt](salvage-deadlocks-on-filled-flash.md)
- [Three defects of the salvage](salvage.md)
- [The scrub and `repair status` reported too little](scrub-and-repair-status.md)
- [The scrub passed damaged fragments whose pages were cached](scrub-reads-page-cache.md)
- [The scrub skipped a file that was renamed behind its cursor](scrub-skips-renamed-file.md)
- [An SDK's repetition replaces a later save, or hides an applied attempt](sdk-repetition.md)
- [Secrets reached logs](secrets-in-logs.md)
- [Two accounts in one working copy](shared-working-copy.md)
- [Downloads failed for 22 s after connections were silently dropped](silent-connections.md)
- [Commands on one file or link ignored the working copy](single-entry-commands.md)
- [Slots moved to full nodes, and to a node whose files were deleted](slots-moved-to-unfit-nodes.md)
- [A forced deletion outlasted its quorum by over 5 s](slow-forced-deletion.md)
- [Slow rounds lost their ballots, and writes failed beside a quorum](slow-rounds-lose-ballots.md)
- [The expiry of a snapshot ended reads while four nodes were down](snapshot-expiry-ends-reads.md)
- [The loss of a snapshot's file left the status healthy](snapshot-lost-file-expiring.md)
- [An early rotation of the log could lose its headroom](sparse-rotation-loses-headroom.md)
- [A recovery did not end if stale nodes had registered first](stale-nodes-block-recovery.md)
- [Stalled downloads held their read-ahead](stalled-downloads.md)
- [A stalled reader of the log stopped a server](stalled-log-stops-server.md)
- [A stalled save of a paused writer is replaced without a conflict](stalled-save-is-replaced.md)
- Open: [Below format 5, a stalled deletion or second round is replaced without a conflict](open-stalled-write-in-format-4.md)
- [A save got a false conflict under overload](false-conflict-under-overload.md)
- [A save was refused because two new members had no logs](admitted-member-refused-save.md)
- [The status counted a gateway that refused connections](starting-gateway-counted.md)
- [A new leader reported a running gateway as down](new-leader-missed-gateway.md)
- [The status misjudged whether saves work](status-misjudges-saves.md)
- [The status treated data groups as allocations of their own](status-of-data-groups.md)
- [The status said that no current file needs a renamed, lost file's content](status-notice-denies-need.md)
- [The status never named the lost files of a large allocation](status-search-timed-out.md)
- [The status kept an old capacity, and a loss that no longer mattered](status-of-space-and-losses.md)
- [The status ignored different hashes of a recently written allocation](status-skips-active-hashes.md)
- [The status was unavailable because of probes that no save depends on](status-trusts-indirect-probes.md)
- [The status was only degraded with five nodes out](status-trusts-outdated-probes.md)
- [The status was unavailable while members reached only followers](status-without-leader.md)
- [Writes failed while stragglers applied large batches](stragglers-apply-large-batches.md)
- [Removed and superseded processes voted and acknowledged](superseded-processes.md)
- [A write key could see a batch from before its grant](tail-before-grant.md)
- [Test clusters found their reserved ports in use](test-port-collision.md)
- [A test's paused mount was resumed](test-paused-mount-was-resumed.md)
- [An append was torn, read at a wrong offset, or replaced a new log](torn-and-replacing-appends.md)
- [A scan ended early, and a rebuilt member lacked files](truncated-scans.md)
- [Two owners held one exclusive lock](two-holders-of-one-lock.md)
- [The rename of a lost file released its only readable version](rename-released-readable-version.md)
- Partly open: [A new file at a lost file's former path releases its last readable version](open-former-path-releases-readable-version.md)
- [The warning about a lost file told the operator to delete an intact one](prune-warning-names-intact-file.md)
- [A former file started the lost-file timeout of an intact, renamed file](former-file-started-lost-file-timeout.md)
- Open: [A repeated creation undoes the deletion of its allocation](open-repeated-creation-undoes-deletion.md)
- Open: [An attempt that times out at a paused gateway gets a false conflict](open-abandoned-attempt-is-a-false-conflict.md)
- Open: [The close of a raced creation restores a deleted name](open-raced-creation-restores-deleted-name.md)
- [With three members down, a deletion keeps too much, or frees it slowly](open-deletion-beside-absent-members.md)
- [One lost save keeps all later saves through its temporary name](open-lost-file-keeps-later-saves.md)
- [Spread content was deleted on an unchecked member's list](release-from-unchecked-replica.md)
- [The first write to a paused home replaced a later save](first-write-to-a-paused-home.md)
- [A node that had left erased a batch that the members had lost](lost-tail-was-released.md)
- [A power cut kept a replaced node from releasing its slot](power-cut-blocked-release.md)
- [A repeated copy forgot the conflict of its first attempt](repeated-copy-forgot-conflict.md)
- [After an append or a range write, a small file's ETag was no MD5](small-file-etag.md)
- [The extent lists of earlier versions filled the disks outside the total quota](extent-lists-outside-quota.md)
- [A deleted allocation kept its last 32 batches](deleted-allocation-kept-batches.md)
- [A watch misjudged the gaps of the log](watch-gaps.md)
- [The result of a repetition expired with its first attempt](repetition-result-expires-early.md)
- [A new kind of change was permitted to users by default](rights-were-a-deny-list.md)
- [An edit could not replace a lost range](edit-of-lost-range.md)
- [Small files were stored in data groups](small-files-in-data-groups.md)
- [A takeover gave a false conflict](takeover-false-conflict.md)
- [Three old disks rolled back a save that five members held](three-old-disks.md)
- [A write conflicted with an acknowledged one that old disks had lost](false-conflict-beside-old-disks.md)
- [A damaged tentative fragment stalled a handover](damaged-tail-stalled-handover.md)
- [A read key could fetch earlier content of release 0.1.0](guessable-blob-from-before-grant.md)
- [Two recent disk images rolled back an acknowledged deletion](two-old-disks.md)
- [One unattended conflict dropped later versions](unattended-conflict-dropped-versions.md)
- [A repeated completion and a prefix restore were acknowledged without 7 holders](unconfirmed-repetitions.md)
- [An undo after an unrecorded transfer was overwritten](undo-after-unrecorded-transfer.md)
- [Fragments on an unmounted hard disk counted as lost, and a drain erased them](unmounted-fragments-count-as-lost.md)
- [A node with an unmounted hard disk reported a capacity of 2 EiB](unmounted-hard-disk-capacity.md)
- [A recovery forced a refused deletion onto full members, whose stores then blocked](recovery-forced-refused-deletion.md)
- Open: [Waits and leaks of the nodes that stay](open-node-waits-and-leaks.md)
- Open: [The promised quorums of the controllers contradict each other](open-controller-quorums-contradict.md)
- Open: [`flock` on a directory excludes nobody on another mount](open-lock-of-a-directory.md)
- A limit: [A long pause truncates ffmpeg's input](paused-download-truncates-transcode.md)
- Open: [Two controllers with old disks wait beside a current one](open-two-old-controllers-wait.md)
- Open in part: [A node of the format 3 release changed its index before it exited](open-earlier-release-opens-its-store.md)
- Open in part: [A group with a conflict changed no member](open-conflict-freezes-its-group.md)
- [An intact pack was logged as damaged after a power cut](unsealed-pack-logged-as-damaged.md)
- [A drain's copy escaped the throttle](unthrottled-copy.md)
- [After an upgrade, a lagging member committed wrong stored bytes](upgrade-counts-usage-from-straggler.md)
- [Disks of release 0.1.0 were misjudged as witnesses](upgrade-on-old-controllers.md)
- [Uploads were listed by gateway, and a false source condition read as "not found"](upload-order-and-source-condition.md)
- [Users' requests failed beside a prune or a change of settings](user-beside-admin-batch.md)
- [Any key could exhaust a controller's memory](user-requests-exhaust-controller.md)
- [Empty disks and a pause of repair left a group with five voters](vote-given-up-without-six-voters.md)
- [An empty node that joined empty controllers never started again](withdrawn-node-never-rejoins.md)
- [Saves fail behind a large rename](write-behind-large-rename.md)
- [Writes failed beside a slow, isolated or full member](writes-beside-impaired-members.md)
- [Writes gave up while a quorum kept answering them](writes-give-up-with-a-quorum.md)
- [The revoked first admin key created a lasting key on empty controllers](revoked-first-admin-key.md)
- [A valid key was denied during a recovery, and by a removed gateway](valid-key-denied.md)
- [Behind a load balancer, ffmpeg's saves were dropped](ffmpeg-behind-connection-pool.md)
- [An SDK's repetition replaced a save that had overlapped its first attempt](repetition-began-anew.md)
- [A request that arrived gradually at a paused gateway replaced a save](gradual-arrival-at-paused-gateway.md)
- [A metadata copy erased extended attributes](metadata-copy-erased-attributes.md)
- [A forked process's write was taken for a repetition](forked-sdk-reuses-invocation-id.md)
- [A refused write was applied later, through a proxy's copy](refused-write-applied-by-proxy-copy.md)
- [A download of a replaced object got "no such key"](pruned-read-denied-key.md)
- [A hard-linked copy of a working copy shared its record](hard-linked-record.md)
- [A command through a bind mount erased the entries of a working copy](bind-mount-erased-record.md)
- [A subdirectory that moved to a new disk lost its record](new-disk-erased-record.md)
- [A disk whose root the user may not write had no record](unwritable-mount-had-no-record.md)
- [A command on a subdirectory missed a late write in a merged working copy's trash](merged-trash-unseen.md)
- [`put -r --force` replaced saves that were made after it began](forced-upload-replaced-later-save.md)
- [`get -r --force` replaced a local save that was made after it began](forced-download-replaced-later-save.md)
- [`get -r --no-record` replaced a working copy's edit without the trash](download-without-record-skipped-trash.md)
- [`put` without a final slash hid a directory](put-hid-directory.md)
- Partly open: [`put -r` brought back a deleted directory that had no marker](upload-restored-unmarked-directory.md)
- [`get -r` stopped at one unavailable file](download-stopped-at-unavailable-file.md)
- [`watch` reported a copy of an earlier version as one of the current file](watch-misreported-version-copy.md)
- [A client's close hid up to 50 ms of its request's age](close-advanced-arrival-time.md)
- [A full disk deleted the only copy of an edit from the trash](full-disk-emptied-edit-from-trash.md)
- [A pause just after an accept hid the age of the first request](first-request-lost-its-arrival-time.md)
- [The controllers relied on a state that lacked an acknowledged change](recorders-and-verifiers.md)
- [A revocation needed all but three nodes](revocation-needed-all-but-three-nodes.md)
- [A recovery ended without a new group](recovery-ended-without-a-new-group.md)
- [A request with a delayed body outlasted the revocation of its key](delayed-body-outlasted-revocation.md)
- [A follower forgot the downtime of a node in a crash loop](follower-forgot-crash-loop.md)
- [A lost data group that no file used kept the status degraded](unused-lost-data-group-stayed-degraded.md)
- [A readable copy of a spread file was named as lost](readable-spread-copy-named-as-lost.md)
- [A drain filled the other nodes](drain-filled-nodes.md)
- [A revocation by name answered that the key may be revoked](revocation-by-name.md)
- [A command stopped at its first unacknowledged change](command-stopped-at-unknown-outcome.md)
- [An outdated state denied an acknowledged grant](outdated-state-denied-grant.md)
- [An image from before the first node kept the keys of a revoked key](image-kept-keys-of-revoked-key.md)
- [A backup of empty controllers admitted no node](backup-of-empty-controllers.md)
- [A recovery undid the drain of a node without a slot](recovery-undid-drain-of-spare.md)
- [A recovery listed a deleted allocation](recovery-listed-deleted-allocation.md)
- [A restore undid an adoption](restore-undid-adoption.md)
- [The deletion of a lost allocation ignored its locked snapshots](lost-allocation-ignored-locks.md)
- [An empty controller filled its own filesystem](new-raft-log-space.md)
- [A repeated overwrite was refused in a busy bucket](repetition-outlasted-logs.md)
- [Leads in the CLI, the working copies and the gateway](leads-clients.md)
- [The repetition of a refused write replaced a save](repetition-at-another-gateway.md)
- [ffmpeg's frames conflicted at two gateways, or filled their bucket's share](ffmpeg-frames-at-two-gateways.md)
- [A request of the SDK for C++ got another call's result, or was applied twice](proxy-repeated-cpp-attempt.md)
- [A gateway's pause in one test failed the next](flaky-test-after-gateway-pause.md)
- [A proxy's prompt copy of a write by the SDK for C++ replaced another client's save](prompt-copy-of-cpp-attempt.md)
- [The repetition of an attempt that a lost gateway had received replaced a save](repetition-of-lost-attempt.md)
- [A repetition replaced another access key's save that its own key had renamed](repetition-replaced-renamed-save.md)
- Open: [The removal of a running gateway fails repetitions with 500](open-gateway-removal-counts-as-crash.md)
- Open: [A repetition of a lost attempt can still replace a change](open-gaps-of-lost-attempts.md)
- [A gateway's prompt restart hid its crash](prompt-restart-hid-crash.md)
- [A gateway's start long after its crash refused repetitions again](start-after-old-crash-refused-repetitions.md)
- [A handover omitted an attempt that had lasted over 2 minutes](handover-omitted-long-attempt.md)
- [A large handover evicted the receiver's own attempts](large-handover-evicted-attempts.md)
- [A handover omitted the start of an old local attempt](handover-omitted-old-start.md)
- [A delayed handover let a repetition replace another access key's save](delayed-handover-replaced-save.md)
- [A proxy's late copy of a write by the SDK for C++ was applied again](late-copy-of-cpp-attempt.md)
- [A paused gateway applied an earlier frame of ffmpeg last](frame-at-paused-gateway.md)
- [A gateway that was cut off from the controllers was not asked](down-gateway-was-not-asked.md)
- [A cached copy with a future `Last-Modified` got a wrong 304](future-last-modified.md)
- [A repeated `put -r` restored files that were deleted after its interruption](repeated-put-restored-deleted-file.md)
- [A working copy took an equal MD5 for equal content](working-copy-trusted-md5.md)
- [A delayed first attempt of pyarrow was applied after its repetition](overtaken-attempt-applied-twice.md)
- [`get -r --delete` deleted the last copy of a renamed, unavailable file](download-deleted-last-copy.md)
- [`get -r --force` replaced a save between its start and its scan](forced-download-replaced-save-before-scan.md)
- [After a restore of an inner working copy, `put -r --delete` deleted a newer file](inner-restore-deleted-newer-file.md)
- [A proxy's copy of a repetition got a false conflict](copied-repetition-false-conflict.md)
- [A PUT that arrived gradually at a paused gateway undid a deletion](paused-gateway-missed-deletion.md)
- [With a revoked key, a mount of all allocations reported them as absent](revoked-key-saw-absent-allocations.md)
- Open: [A mount may not trace its caller: a long writev can be torn, and mkdir can get ESTALE](open-mount-untraced-call-is-misjudged.md)
- Open: [An open file is pruned after its replacement](open-mount-open-file-is-pruned.md)
- Open: [Changes to disjoint locked ranges conflict](open-mount-disjoint-ranges-conflict.md)
- Open: [An unlock skips the mapping of a locked file that was shortened](open-mount-unlock-skips-shortened-mapping.md)
- Open: [An open fails in a directory that is replaced twice during the call](open-mount-swapped-directory-is-stale.md)
- Open: [Five members vote on empty directories, and then all return to their previous disks: the group has five voters, so its files are unavailable](open-recovery-five-previous-disks-stall-group.md)
- Open: [`ffmpeg -update 1` sends frames milliseconds apart through a proxy that buffers requests: it reorders them, so an earlier frame stays](open-s3-ffmpeg-last-frame-is-lost-behind-nginx.md)
- Open: [A save follows an upload by rclone, before rclone has verified that: rclone takes it for a damaged upload, and deletes it](open-s3-rclone-deletes-later-save.md)
- Open: [A repetition by the SDK for C++ gets 500 instead of its result](open-cpp-repetition-lacks-its-result.md)
- Open: [A forked pyarrow job gets 500 after another program's save](open-forked-job-fails-after-other-save.md)
- Open in part: [A gateway's orderly restart fails an SDK's repetitions](open-restart-refuses-repetitions.md)
- Open: [As PID 1, `put -` misses a signal that precedes its handlers](open-early-signal-misses-pid-1.md)
- Open: [Three refusals of copies and moves](open-refusals-of-copies-and-moves.md)
- Open: [An allocation is deleted and created again: `watch --since` resumes in the new one, and skips changes](open-snapshot-watch-resumes-in-another-allocation.md)
- [Many writing processes stopped the release of spread content](spread-many-writers-stop-release.md)
- [One absent member delayed the deletion of all spread content](spread-deletion-keeps-space-while-one-node-is-down.md)
- [The expiry aborted a spread multipart upload during a part](spread-expiry-aborts-upload-with-running-part.md)
- [A short upload timeout refused small spread saves](spread-short-upload-timeout-refuses-small-saves.md)
- [A spread allocation with a full group refused large files](spread-full-group-refuses-large-files.md)
- [The total quota was checked only after the upload](spread-total-quota-checked-after-upload.md)
- [Watchers of one large version stalled the saves](stress-watchers-stall-saves-after-large-version.md)
- [Listings of a snapshot failed after a million newer files](stress-snapshot-listing-scans-newer-files.md)
- [Three full members of a data group stopped pruning for good](spread-full-members-block-pruning.md)
- [An append starved behind a faster editor](append-starved-behind-editor.md)
- [A download failed on a slow link](stripe-timed-out-on-slow-link.md)
- [A distant gateway made a node without a slot seem unreachable](distant-gateway-blamed-spare-node.md)
- [`put -r` from two merged working copies replaces a colleague's save](merged-working-copies.md)
- [`get` replaces a file whose writer the kernel does not show](open-invisible-writer.md)
- [A write that took the controllers over 2 s never ended](slow-controller-write-restarted.md)
- [A repeated `put -r --atomic` restored a deleted file beside a later save](atomic-repetition-restored-deleted-file.md)
- [With four hung disks, a refusal took 8 s or more](refusal-beside-hung-disks.md)
- [Killed appenders delayed the others by up to 16 s](dead-appenders-delay-others.md)
- [`put -r` over a slow link failed beside another writer](forwarded-writes-expire-on-slow-link.md)
- Open: [Requests fail on a link of 1 or 2 Mbit/s](open-requests-fail-on-very-slow-link.md)
- Open: [Before cluster version 4, a rename stops the prunes of a spread allocation](open-rename-stops-prunes-in-format-3.md)
- [A write kept a stale known version after a probe](probe-counted-as-refusal-of-version.md)
- [A repeated `put -r` created a deleted directory again](repeated-put-restored-directory.md)
- Open: [Exceptions that fixes added to the promises](../promise-review.md#exceptions)
- Open: [An append starves behind a mount's range saves](open-append-starves-behind-range-saves.md)
- Open: [One save at an idle gateway blocks the stores of four full members](open-idle-save-blocks-full-members.md)
- By design: [After a copy by tar, an edit in the second of its fetch is a conflict](truncated-time-is-a-conflict.md)
- Open: [Deletions beside four full members have an unknown outcome](open-deletion-beside-full-members-is-unknown.md)
- [The first detection of merged working copies missed four merges](merged-working-copy-gaps.md)
- [The marker of a working copy failed backups and other accounts' commands](marker-refused-backups.md)
- [`put -r --dry-run` hid the conflict of a repeated creation](dry-run-hid-conflict-of-repetition.md)
- [A merge into a younger copy of a working copy is not detected](merge-into-younger-copy.md)
- [A save under a lock got a conflict after a loss of the quorum](locked-save-conflicts-after-quorum-loss.md)
- [A lock after `fchmod` of a new file truncated it](lock-after-fchmod-truncated-new-file.md)
- Partly open: [An unlink of a raced creation deleted nothing](unlink-of-raced-creation-deleted-nothing.md)
- [A deletion during the first lock of a new file dropped its mode](lock-raced-by-deletion-dropped-mode.md)
- [A `chmod` after a raced creation changed nothing](chmod-after-raced-creation-was-dropped.md)
- [An append to a file that was only created replaced another append](append-to-unpublished-creation-replaced-file.md)
- [A lock on a new file that was never stored excluded nobody](lock-on-dropped-creation.md)
- [A marker that could not be renamed hid a merge, or made each edit a conflict](marker-was-not-replaced.md)
- Partly open: [`put -r` and `restore --dry-run` took a lost file for an intact one](commands-on-lost-files.md)
- [A lock that waited during a conflict read the conflict copy](waiting-lock-reads-conflict-copy.md)
- Open: [`flock FILE COMMAND` fails after the previous holder's conflict](open-waiter-refused-after-conflict.md)
- [A merge into a working copy on a mount replaced a colleague's save](merge-without-birth-times.md)
- [A mapped write that was only in a conflict copy was confirmed](mapped-write-in-conflict-copy-is-confirmed.md)
- [An extension under a lock did not reach the holder's other descriptor](extension-misses-other-inode.md)
- [A copy ended early after appends on two mounts](copy-after-two-appends-is-short.md)
- Partly open: [A locked append after a truncation reported an offset behind the earlier end](locked-append-counts-from-earlier-end.md)
- Open: [A lock's holder misses its mapped write through its other descriptor](open-other-descriptor-misses-mapped-write.md)
- [After a killed `put -r`, `--dry-run` omitted a directory that the repetition stores](dry-run-omitted-pending-directory.md)
- By design: [`rsync -r` of a working copy into a new directory counts as a merge](copy-without-times-was-a-merge.md)
- Open: [A re-elected leader reports running nodes as down](open-reelected-leader-reports-nodes-down.md)
- [A read failed with no reply from any member](first-read-without-replies.md)
- [An allocation with thousands of clients did not recover from a stall](busy-allocation-does-not-recover.md)
- [The deletion of a cached name hid an overlapping save](mount-deletion-of-cached-name-hides-overlap.md)
- [An editor outside the PID namespace that forked during its save replaced another](mount-hidden-editor-forks.md)
- [Uploads without a write quorum were once refused after 8 s](refusal-after-eight-seconds.md)
- Open: [A mount of a linked prefix hides its saves](open-mount-of-linked-prefix-hides-saves.md)
- Open: [The busiest allocations fail at 40,000 op/s, and drain slowly](open-busy-allocation-drains-slowly.md)
