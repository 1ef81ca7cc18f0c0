# Bugs of the format 2 release

Each entry has who found the bug, its cause, its fix, its test and its cost. The scripts that they name belong to the independent tests; only those of
[open bugs](../README.md#known-issues) are in this repository.

The suspected bugs and their outcomes are listed by area: [cli](leads-cli.md), [controllers](leads-controllers.md), [engine](leads-engine.md), [gateway](leads-gateway.md), [node](leads-node.md).

- [A resumed gateway applied writes that their clients had abandoned](bug-abandoned-s3-write.md)
- [An absent key stopped the node, and a different one stayed](bug-absent-and-different-keys.md)
- [A backup replaced a symbolic link](bug-backup-replaced-link.md)
- [A write that waited at its coordinator replaced later saves](bug-base-version-after-wait.md)
- [A batch recreates a file whose deletion has no record](bug-batch-beyond-retained-log.md)
- [A batch's conflict checks counted towards its limit](bug-batch-checks-exceed-limit.md)
- [Operations that must not share a batch](bug-batch-packing.md)
- [A batch that wrote a path twice missed its conflict](bug-batch-writes-path-twice.md)
- [Bucket calls trusted the cache of names, or discarded it](bug-bucket-name-cache.md)
- [Bulk deletions in one bucket made others fail](bug-bulk-delete-overload.md)
- [A full member cannot delete many keys](bug-bulk-deletion-fills-filesystem.md)
- [After a restart of the controllers, running nodes counted as down](bug-catalogs-delay-heartbeats.md)
- [A removal or revocation was acknowledged before any node had synced it](bug-changes-acknowledged-before-witnesses.md)
- [rclone skipped changed files that the CLI had stored](bug-cli-files-without-md5.md)
- [The CLI's output and exit codes misled](bug-cli-output.md)
- [Times selected the wrong version](bug-cli-times.md)
- [Restarts and missing files delayed the freeing of space](bug-collection-after-restart.md)
- [Two commands on one working copy disturbed each other](bug-concurrent-working-copy-commands.md)
- [A conflicting completion took over 5 s to fail without a quorum](bug-conflicting-completion-outlasts-quorum.md)
- [A call to the controllers misjudged its attempts](bug-controller-call-attempts.md)
- [A controller on a full filesystem exited, and then discarded its state](bug-controller-on-full-filesystem.md)
- [Controllers lost their quorum, or did not regain it](bug-controllers-lose-quorum.md)
- [A creation was acknowledged although no node had its name](bug-creation-without-members.md)
- [A controller voted and answered with a damaged database or log](bug-damaged-controller-state.md)
- [A damaged staged fragment counted as a holder](bug-damaged-holder.md)
- [The dashboard showed stale or wrong states](bug-dashboard.md)
- [A fence that an unheard group skipped was never applied](bug-deferred-fences.md)
- [A lost file that was renamed and then deleted kept the status degraded](bug-deleted-lost-file-stays-current.md)
- [A directory that remained lost its permissions](bug-deletion-dropped-directory-permissions.md)
- [One full member could not store a deletion, so no node freed the files](bug-deletion-exceeds-full-member.md)
- [`put -r` deleted or replaced what the user had not](bug-deletions-of-put.md)
- [`dev up` failed after a node was removed](bug-dev-up-after-removal.md)
- [Transfers changed permissions and times that nobody had changed](bug-directory-permissions.md)
- [`discard-group` accepted a healthy group](bug-discard-of-healthy-group.md)
- [A third controller diverged from, or crashed, two that had started on old images](bug-diverged-controller.md)
- [An allocation with divergent histories could not be deleted](bug-divergent-allocation-undeletable.md)
- [A download replaced a save that it had not seen](bug-download-overwrote-save.md)
- [The drain of a slow node never ended](bug-drain-of-slow-node.md)
- [Each pass of a drain copied a whole snapshot](bug-drain-repeats-snapshot.md)
- [A read at a time returned a later write](bug-early-batch-times.md)
- [A copy of over 30 s replaced an overlapping save](bug-early-header-hides-conflict.md)
- [An empty disk voted in a group that an old state lacked](bug-empty-disk-votes-in-lost-group.md)
- [Replaced members of an empty group outvoted its real members after a recovery](bug-empty-group-replaced-without-witness.md)
- [One empty node made empty controllers deny every allocation](bug-empty-node-ends-wait-of-empty-controllers.md)
- [Content with an equal MD5 hid the conflict of a copy or a batch](bug-equal-md5-hides-conflict.md)
- [Two multipart uploads of equal content conflicted](bug-equal-uploads-conflict.md)
- [Nodes erased replicas on the controllers' word](bug-erasure-without-evidence.md)
- [Nodes stopped without space, inodes or descriptors](bug-exhausted-resources.md)
- [A failed or interrupted download left damage, or reported success](bug-failed-download.md)
- [On an old state, failed mounts ended every vote of a group](bug-failed-mounts-on-old-state.md)
- [A file that changed during its upload was stored as a mixture, or stopped the command](bug-file-changed-during-upload.md)
- [Fixed timeouts ended requests that were making progress](bug-fixed-timeouts.md)
- [A force gave up the disks of later failed mounts](bug-force-admits-later-empty-disks.md)
- [A force skipped two checks of a recovery](bug-force-skips-verification.md)
- [Two forced recoveries issued the same IDs](bug-forced-recoveries-share-ids.md)
- [A forced recovery confirmed outdated groups](bug-forced-recovery-confirms-groups.md)
- [A malformed forwarded write took 90 times its size](bug-forwarded-write-memory.md)
- [Three full members and one down stopped deletions](bug-full-members-block-deletions.md)
- [A full node could not free space](bug-full-nodes.md)
- [The gateway's log lacked request IDs and callers](bug-gateway-log-gaps.md)
- [Wrong answers and error classes of the Go client](bug-go-client-answers.md)
- [A change of grants misjudged renamed and deleted allocations](bug-grants-by-name.md)
- [Each grant on a large key kept a copy of the key in the controllers' memory](bug-grants-fill-raft-log.md)
- [Guards of `restore` and `rm` had gaps](bug-guards-of-restore-and-rm.md)
- [A pruned tombstone or an MD5 collision hid a conflict](bug-hidden-conflicts.md)
- [Idle connections made a controller exit](bug-idle-connections-stop-controller.md)
- [An incomplete state raised the epoch of an outdated group](bug-incomplete-state-raises-epochs.md)
- [An interrupted pipeline stored a truncated file](bug-interrupted-pipeline.md)
- [Old images denied an allocation whose nodes had all joined later](bug-joins-without-witnesses.md)
- [An edited file was served with its old checksum](bug-kept-checksum-attribute.md)
- [A key that left the cache was denied or forgotten](bug-key-cache-misses.md)
- [A key without a grant could block buckets and discover them](bug-key-without-grant.md)
- [Writes lost their conflict check during a wait](bug-late-base-versions.md)
- [Client calls and commands began their conflict check late](bug-late-conflict-checks-of-clients.md)
- [A node whose disk was mounted late stayed down](bug-late-mount.md)
- [A backup that was restored after a recovery stopped a node](bug-later-backup-stops-node.md)
- [Commands on links, and on names that changed their type](bug-links-and-type-changes.md)
- [`get` replaced another local file than the named one](bug-local-target-of-get.md)
- [A long copy or completion outlasted the client's read timeout](bug-long-copy-timeout.md)
- [One allocation's work blocked a connection for all others](bug-long-work-under-the-lock.md)
- [`--lost-file-timeout` destroyed versions early](bug-lost-file-timeout.md)
- [A copy of an object onto itself reverted a save](bug-metadata-copy-reverts-save.md)
- [The migration of a record misjudged subdirectories](bug-migration-of-records.md)
- [The gateway served requests as other ones](bug-misread-s3-requests.md)
- [Members confirmed a new name before they had synced it](bug-name-confirmed-before-sync.md)
- [After a clock step, a recovery gave a name to its deleted allocation](bug-names-ordered-by-clock.md)
- [Commands saw only one file type of a name](bug-names-with-several-types.md)
- [A write key could fill a node's disk queue with names](bug-naming-outside-budget.md)
- [Without a Base, the newer file won](bug-newer-file-won-without-record.md)
- [A node that joined empty controllers waits after their restore](bug-node-of-empty-controllers-waits-after-restore.md)
- [An old pyarrow's move deleted a source that it had not copied](bug-old-cpp-sdk-ignores-error-in-body.md)
- [Controllers trusted an old state after too few nodes](bug-old-state-trusted-early.md)
- [`log` and `stat` omitted facts](bug-omissions-of-log-and-stat.md)
- [A gateway forgot the names that were in use at the end of an outage](bug-outage-drops-cached-names.md)
- [An outdated record reverted a restore or an undo](bug-outdated-record.md)
- [A prune used an outdated retention](bug-outdated-retention.md)
- [A multipart copy was refused below the limits on size and parts](bug-part-copy-extent-limit.md)
- [Two safety fixes stopped partitioned gateways](bug-partitioned-gateways.md)
- [New allocations and rebuilds stayed on full nodes while others were empty](bug-placement-on-full-nodes.md)
- [New allocations and replacements got unreachable nodes](bug-placement-on-unreachable-nodes.md)
- [The status was unavailable if round trips took 100 ms](bug-probe-timeout-on-long-paths.md)
- [A prune was repeated without end behind an undecided change of the retention](bug-prune-behind-undecided-retention.md)
- [A prune passed full members, and two losses then destroyed every version of a file](bug-prune-past-full-members.md)
- [Uploads and batches missed a pruned deletion](bug-pruned-deletions.md)
- [A put waited twice for a quorum](bug-put-waited-twice.md)
- [pyarrow's copy timed out before its first stripe arrived](bug-pyarrow-copy-first-stripe.md)
- [A download by s5cmd or rclone mixes two versions](bug-ranged-download-mixes-versions.md)
- [rclone drops the permissions of directories](bug-rclone-directory-permissions.md)
- [rclone repeats an upload after a conflict, and replaces the other save](bug-rclone-repeats-conflict.md)
- [A rebalancing omitted promised moves, and overwrote a replacement](bug-rebalancing-omissions.md)
- [A rebalancing released members whose real disks were unmounted](bug-rebalancing-released-incomplete-member.md)
- [The last 32 rebuilds of a backlog lost their order](bug-rebuild-order-dropped.md)
- [A working copy used the record of another directory](bug-record-of-another-directory.md)
- [A recovery forgot a gateway that was down](bug-recovery-forgets-gateway.md)
- [A recovery or verification could not end](bug-recovery-never-ends.md)
- [A recovery reverted names and drains](bug-recovery-reverts-names-and-drains.md)
- [A deletion that every member refused had an unknown outcome](bug-refused-deletion-unknown.md)
- [Refused saves, relayed batches and foreign stores used a node's last space](bug-refused-saves-use-space.md)
- [`nodes remove` still refused four nodes that died during a save, by chance](bug-removal-refused-during-rollbacks.md)
- [`nodes remove` refused four nodes that died during a save](bug-removal-with-undecided-save.md)
- [`nodes remove` revoked running nodes without a drain](bug-removal-without-drain.md)
- [A repeated completion failed beside equal uploads](bug-repeated-completion-loses-digest.md)
- [A repeated completion had an unknown outcome if its file was replaced](bug-repeated-completion-of-replaced-file.md)
- [After a failed start of etcd, a controller could not stop](bug-repeated-etcd-start.md)
- [A write key could replace committed fragments](bug-replaced-fragments.md)
- [A replaced node withheld the fragments of its damaged store](bug-replaced-node-salvage.md)
- [A node with a hung disk was never replaced, nor one during frequent elections](bug-replacement-never-begins.md)
- [After a restart of the controllers, 7 down nodes blocked a large cluster](bug-restart-blocks-large-cluster.md)
- [A restored subdirectory reverted stored changes](bug-restored-subdirectory.md)
- [A write took the number of another write's base version](bug-reused-base-version.md)
- [A process without a route to the leader missed revocations](bug-revocation-needs-leader.md)
- [A revoked admin key could change a restored state](bug-revoked-admin-key-in-recovery.md)
- [A revoked key finished its open S3 requests](bug-revoked-key-finishes-requests.md)
- [Routed writes failed although a quorum was reachable](bug-router-fallbacks.md)
- [rclone lost a file, and s3fs stored wrong bytes](bug-s3-client-compatibility.md)
- [Valid copies and completions were refused, or lost their parts](bug-s3-copies-and-completions.md)
- [Fixed timeouts ended S3 transfers that advanced](bug-s3-transfer-timeouts.md)
- [s3fs stored wrong bytes after a truncation](bug-s3fs-truncation.md)
- [Three defects of the salvage](bug-salvage.md)
- [The scrub and `repair status` reported too little](bug-scrub-and-repair-status.md)
- [The scrub passed damaged fragments whose pages were cached](bug-scrub-reads-page-cache.md)
- [The scrub skipped a file that was renamed behind its cursor](bug-scrub-skips-renamed-file.md)
- [An SDK's repetition replaces a later save, or hides an applied attempt](bug-sdk-repetition.md)
- [Secrets reached logs](bug-secrets-in-logs.md)
- [Two accounts in one working copy](bug-shared-working-copy.md)
- [Downloads failed for 22 s after connections were silently dropped](bug-silent-connections.md)
- [Commands on one file or link ignored the working copy](bug-single-entry-commands.md)
- [Slots moved to full nodes, and to a node whose files were deleted](bug-slots-moved-to-unfit-nodes.md)
- [A forced deletion outlasted its quorum by over 5 s](bug-slow-forced-deletion.md)
- [A recovery did not end if stale nodes had registered first](bug-stale-nodes-block-recovery.md)
- [Stalled downloads held their read-ahead](bug-stalled-downloads.md)
- [A stalled reader of the log stopped a server](bug-stalled-log-stops-server.md)
- [The status counted a gateway that refused connections](bug-starting-gateway-counted.md)
- [The status misjudged whether saves work](bug-status-misjudges-saves.md)
- [The status kept an old capacity, and a loss that no longer mattered](bug-status-of-space-and-losses.md)
- [The status ignored different hashes of a recently written allocation](bug-status-skips-active-hashes.md)
- [The status was unavailable because of probes that no save depends on](bug-status-trusts-indirect-probes.md)
- [The status was unavailable while members reached only followers](bug-status-without-leader.md)
- [Removed and superseded processes voted and acknowledged](bug-superseded-processes.md)
- [A write key could see a batch from before its grant](bug-tail-before-grant.md)
- [Test clusters found their reserved ports in use](bug-test-port-collision.md)
- [A scan ended early, and a rebuilt member lacked files](bug-truncated-scans.md)
- [Two recent disk images rolled back an acknowledged deletion](bug-two-old-disks.md)
- [A repeated completion and a prefix restore were acknowledged without 7 holders](bug-unconfirmed-repetitions.md)
- [An undo after an unrecorded transfer was overwritten](bug-undo-after-unrecorded-transfer.md)
- [A drain's copy escaped the throttle](bug-unthrottled-copy.md)
- [Disks of release 0.1.0 were misjudged as witnesses](bug-upgrade-on-old-controllers.md)
- [Uploads were listed by gateway, and a false source condition read as "not found"](bug-upload-order-and-source-condition.md)
- [Users' requests failed beside a prune or a change of settings](bug-user-beside-admin-batch.md)
- [Any key could exhaust a controller's memory](bug-user-requests-exhaust-controller.md)
- [Empty disks and a pause of repair left a group with five voters](bug-vote-given-up-without-six-voters.md)
- [An empty node that joined empty controllers never started again](bug-withdrawn-node-never-rejoins.md)
- [Saves fail behind a large rename](bug-write-behind-large-rename.md)
- [Writes failed beside a slow, isolated or full member](bug-writes-beside-impaired-members.md)
- [Writes gave up while a quorum kept answering them](bug-writes-give-up-with-a-quorum.md)
