# Leads on the gateway and the status

Status: current

A model went through the suspicions and open findings of earlier entries. "Ran" means real processes unless a unit test is named; "read" means that only the code was read.

| Case | State | Evidence |
|---|---|---|
| A node in a crash loop fires no alert | Already fixed | Ran `promtool test rules`: `OstrakaUnstable` fires if one minute in four is healthy |
| Such a node is never replaced | A known issue; no fix was tried | Ran with `--replace-after 30s`: it kept its slot through 10 crashes in 135 s, and lost it 32 s after the last. All 100 saves succeeded, and all 100 statuses during its downtimes were `degraded`. A sum of downtimes would also move the data of a node that is only restarted often (`TestKnownBugNodeInACrashLoopIsNeverReplaced`) |
| A member that stopped for a handover counts toward saves | [Fixed](status-without-leader.md) | Ran the unit test |
| The status is unavailable if four members cannot reach the leader | [Fixed](status-without-leader.md) | Ran, with rejected and dropped packets. The leader does not step down |
| Dead nodes without slots lower the fair load | Fixed | Ran `TestReplacedNodesDoNotLowerTheShareOfANewNode`: a new node got 1,105 allocations, where 1,286 are nine tenths of its share |
| A disk that is mounted late leaves its node down | [Fixed](late-mount.md) | Ran the unit under a user instance of systemd |
| A node with a hung disk, or during frequent elections, is never replaced | [Fixed](replacement-never-begins.md) | Ran the first on a frozen filesystem, and the unit test of the second |
| A full filesystem shows as a node that is down, and saves time out | Already fixed | Ran with four full filesystems: `node_full` and `no_space`; one save got 500, and the next four 507 |
| The status is healthy beside one failed link between idle nodes | Stands; the status is true, so no fix was tried | Ran: 2 of 40 statuses. Saves do not use that link. Probing all pairs would take [30,000 handshakes](../health-model.md#reachability) at 600 nodes |
| It is healthy while a firewall blocks the S3 port | No fix possible; a known issue | Ran (`status_healthy_beside_blocked_s3_port`). No process of the cluster has the users' path; the manual says so |
| It is healthy beside damage that nothing has read | No fix possible; a known issue | Ran (`status_healthy_beside_unread_damage`). Only a read finds it, and a status cannot read 4 PB |
| It is healthy beside blocked forwarding ports, or a follower's blocked API port | Stands; the status is true | Ran each with dropped packets: 10 of 10 saves succeeded |
| It misses a running upload's incomplete stripe for 1.5 s | A known issue; no fix was tried | Ran (`status_healthy_beside_incomplete_upload`): two failures after a healthy status ended the upload, as not applied. In 2 runs, `nodes remove` of those two nodes answered 1.6 and 2.0 s after the stripes, and refused. Nothing is acknowledged, and an earlier report would cost each short upload a request |
| It compares no hashes of an allocation that is being written | [Fixed](status-skips-active-hashes.md) | Ran the unit test |
| For a node that can dial nobody, the findings name its targets | Stands; the findings are true | Ran. Each names both nodes, and the health is `degraded` |
| A lost earlier version keeps the status degraded | [Already fixed](status-of-space-and-losses.md) | Ran its script |
| `domain_overloaded` stays with very uneven domains | Stands; the finding is true | Ran the planner with domains of 5, 4, 1, 1, 1 and 1 nodes: 4 of 24 groups kept 4 members in one, because it bounds a node's load. The finding asks for more nodes |
| A released member reports `unknown_group` | Not reproduced | Ran one drain: none of 232 statuses in 35 s |
| A node without contact during a recovery counts as unheard | A known issue; no fix was tried | With empty controllers, one run did not show it. Ran after a restore from a backup (`recovery_resumed_node_stays_unheard`): the node resumed, and the status was healthy. Once it was killed, the finding returned, and `nodes remove` refused. The controllers never got its records, so that errs on the safe side. A restart ends it |
| The browser test omits a case of the [dashboard's bugs](dashboard.md) | All ten are covered | Only the banner of a killed controller had no assertion. Full disks are an injected finding there, and a closed port has no case of its own |
| A slow lookup of a key hides a conflict | [Already fixed](late-base-versions.md) | Ran its script |
| XML attributes escape the limit on tags | Already fixed | Ran the new `TestAttributesCountTowardTheLimitOnTags` |
| After silent drops of connections, a GET takes 16 s to fail | Not reproduced | Ran with all of a gateway's connections to the nodes dropped. No GET took over 4.1 s, but GETs failed for 5 s for a small file, and for 22 s for one of 4 MiB, which a [later fix](silent-connections.md) shortened |
| rclone drops empty directories and their permissions | [No fix possible](rclone-directory-permissions.md) | Ran |
| rclone and restic repeat an upload after a conflict, and replace the other save | [Three attempts failed](rclone-repeats-conflict.md); a known issue | Ran both (`s3_rclone_repeats_conflicting_upload`, `s3_restic_repeats_conflicting_initialization`) |
| A download by s5cmd or rclone mixes two versions | [Three attempts failed](ranged-download-mixes-versions.md); a known issue | Ran (`s3_ranged_download_mixes_versions`) |
| pyarrow's copies time out on a congested link | [Fixed](pyarrow-copy-first-stripe.md) | Ran, with boto3 as the control |
| An SDK's final 503 can follow an applied attempt, and its repetition replaces a later save | [Three attempts failed](sdk-repetition.md); known issues | Ran both, with the AWS CLI and boto3 |
| A proxy hides that a client has abandoned its write | [No fix possible](abandoned-s3-write.md); a known issue | Ran with nginx, whose default does not hide it |
| DeleteBucket of an emptied bucket destroys its earlier versions | Stands, by design | Ran: 204. It needs an admin key. A refusal would fail `aws s3 rb --force` for the whole retention, and S3 has no call here to delete versions. The manual now says so |
| A cache with a future `Last-Modified` of release 0.1.0 gets a wrong 304 | Already fixed until that time arrives; then [fixed in part](future-last-modified.md) | Ran `TestS3/modified-since-the-future`, and `s3_future_last_modified_validates_stale_copy`, which assumes the cached time. Afterwards the request equals that of a client which asks about a later time, and must get 304 |
| A copied range's ETag is not its MD5 | Stands, documented | Ran. The MD5 would need a read of every copied part |
| Without `--domain`, a virtual-host request reaches another bucket | [Fixed in part](misread-s3-requests.md); an attempt at the rest failed, a known issue | Ran (`s3_virtual_host_request_is_read_as_path_style`) |
| A restart of a gateway fails long transfers | [Already fixed](s3-transfer-timeouts.md) | Ran its script. The systemd unit [no longer limits](../contradictions.md) the wait |
| Many downloads exhaust a gateway's memory | [Fixed further](stalled-downloads.md) | Ran: the script failed with nodes down |
| The manual says that a stalled upload is never aborted, and that the gateway closes it after a minute | Both hold, for different things | Read. Nodes keep the data while the uploading process runs. The gateway ends one silent request, which holds buffers; the stored parts of its upload stay |
| The status is briefly unavailable during a rolling restart | Not reproduced | Ran 126 restarts of controllers, nodes and one of two gateways: none of 1,452 statuses |
