# An edited file was served with its old checksum

Status: current

Found by an independent test of the clients, by a model (`client_kept_attributes_break_s3_download`).

**Symptom.** A Go program edited a file that boto3 had stored, and passed the file's attributes to the put. boto3 then refused the download.

**Cause.** The gateway keeps checksums and part sizes in ordinary attributes, and trusted them for any content.

**Fix.** A put or a new upload omits `x-amz-checksum-*`, `s3-completion` and `s3-part-sizes` from the attributes that it is given. `BeforeCommit`, which sees
the content, can still set them. Copies keep them.

**Test.** `TestS3/kept-attributes`.

**Cost.** A file that already has a wrong checksum keeps it until it is written again.
