# Bucket calls trusted the cache of names, or discarded it

Status: current

Found by an independent test of the S3 gateway, by a model (`s3_head_bucket_reports_deleted_bucket`, `s3_refused_delete_bucket_stops_bucket`,
`s3_rclone_with_admin_key_needs_controllers`).

**Symptom.** HeadBucket found a deleted bucket. Without controllers, a refused DeleteBucket stopped the bucket, and rclone with an admin key could not save.

**Cause.** HeadBucket answered from the cache. DeleteBucket invalidated the entry before a lookup that then failed. An admin's CreateBucket always asked the
controllers.

**Fix.** HeadBucket confirms the cached ID by a quorum read, and so does CreateBucket for a cached name. DeleteBucket looks the name up without invalidating it.

**Failed attempt.** A read of the allocation's version waits for every undecided write, so with 4 nodes down HeadBucket got 503 and s5cmd hung. An independent test
of this fix, by a model, found that (`s3_head_bucket_fails_with_four_nodes_down`). HeadBucket now reads one path.

**Test.** `TestS3/deleted-bucket`, `TestS3/controller-outage`, `TestS3/outage`.

**Cost.** HeadBucket, GetBucketLocation and GetBucketVersioning cost a read, and need 6 members.
