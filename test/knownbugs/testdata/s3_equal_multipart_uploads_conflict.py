"""Two overlapping multipart uploads of equal content and headers must not conflict.

Steps: create two uploads of one key with the same headers, upload the same part to each, and complete both.
Expected: both completions return 200, as two overlapping PutObject requests with equal content do.
CONTROL=1 creates the second upload after the first is complete.
"""

from lib.harness import IS_CONTROL, check_promise, require, start_cluster

PATH, CONTENT = "film/texture.bin", b"equal content" * 100_000

with start_cluster() as cluster:
    s3 = cluster.create_s3_client()
    s3.put("film")
    first_id = s3.create_upload(PATH)
    second_id = None if IS_CONTROL else s3.create_upload(PATH)
    first_status = s3.complete_upload(PATH, first_id, s3.upload_part(PATH, first_id, CONTENT))
    require(first_status == 200, f"first completion: status={first_status}")
    second_id = second_id or s3.create_upload(PATH)
    second_status = s3.complete_upload(PATH, second_id, s3.upload_part(PATH, second_id, CONTENT))
    check_promise(second_status != 409, "the second of two multipart uploads with equal content, ETag and headers got 409 OperationAborted")
    require(second_status == 200, f"second completion: status={second_status}")
    s3.require_content(PATH, CONTENT)
