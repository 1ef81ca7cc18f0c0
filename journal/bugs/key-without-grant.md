# A key without a grant could block buckets and discover them

Status: current

Found by an independent test of the guards, by a model (`guards_key_without_grant_blocks_gateway`, `guards_response_time_reveals_bucket`).

**Symptom.** 600 CreateBucket requests without a body made a gateway refuse everything. A 403 took 104 ms for an existing bucket, and 3 to 12 ms for any other
name.

**Cause.** CreateBucket was charged to the bucket that it named, and read its body before the check of the key. A name was resolved first, and only an existing
one led to the paced lookup of the key.

**Fix.** CreateBucket checks the key first. Calls without a checked grant are charged to the key. The gateway looks up only a name that one of the key's grants
has. By reading, XML attributes also escaped the limit on a body's tags; they now count.

**Test.** `TestS3/key-without-grant`, `TestNameWithoutAGrantIsNotLookedUp`, `TestOversizedDocumentsAreRefused`.

**Cost.** None measured.
