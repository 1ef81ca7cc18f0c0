"""Checks boto3's default behaviour against the endpoint in AWS_ENDPOINT_URL.

Usage: check_boto3.py BUCKET SECOND_BUCKET
"""

import io
import os
import random
import sys
import urllib.request
from collections.abc import Callable
from typing import Any

import boto3
from botocore.client import BaseClient
from botocore.exceptions import ClientError

# upload_fileobj and copy use multipart requests from 8 MiB.
LARGE_CONTENT = random.Random(1).randbytes(9 << 20)
CHECKSUM_ALGORITHMS = ["CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256", "SHA512", "XXHASH64", "XXHASH3", "XXHASH128"]


def require_error(expected_code: str, call: Callable[..., object], **arguments: object) -> None:
    try:
        call(**arguments)
    except ClientError as error:
        actual_code = error.response["Error"]["Code"]
    else:
        actual_code = None
    assert actual_code == expected_code, f"{call.__name__}: expected {expected_code}, got {actual_code}"


def check_managed_transfers(s3: BaseClient, bucket: str, second_bucket: str) -> None:
    s3.upload_fileobj(io.BytesIO(LARGE_CONTENT), bucket, "large")
    s3.copy({"Bucket": bucket, "Key": "large"}, bucket, "copy")
    s3.copy({"Bucket": bucket, "Key": "copy"}, second_bucket, "copy")
    output = io.BytesIO()
    s3.download_fileobj(second_bucket, "copy", output)
    assert output.getvalue() == LARGE_CONTENT


def check_checksums(s3: BaseClient, bucket: str) -> None:
    for algorithm in CHECKSUM_ALGORITHMS:
        field = f"Checksum{algorithm}"
        stored = s3.put_object(Bucket=bucket, Key="checksum", Body=LARGE_CONTENT[:5000], ChecksumAlgorithm=algorithm)
        response = s3.get_object(Bucket=bucket, Key="checksum")
        assert response[field] == stored[field], algorithm
        assert response["Body"].read() == LARGE_CONTENT[:5000]
    # boto3 verifies a full-object checksum while it reads.
    s3.upload_fileobj(io.BytesIO(LARGE_CONTENT), bucket, "checksum", ExtraArgs={"ChecksumAlgorithm": "CRC64NVME"})
    response = s3.get_object(Bucket=bucket, Key="checksum")
    assert response["ChecksumType"] == "FULL_OBJECT"
    assert response["Body"].read() == LARGE_CONTENT


def check_listings(s3: BaseClient, bucket: str) -> None:
    keys = sorted(["keys/", "keys//a", "keys/a b+c", "keys/%2F", "keys/../d", "keys/é\r\n", "keys/<&>"])
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key)
    for operation in ["list_objects", "list_objects_v2"]:
        pages = s3.get_paginator(operation).paginate(Bucket=bucket, Prefix="keys/", PaginationConfig={"PageSize": 2})
        assert list(pages.search("Contents[].Key")) == keys, operation
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    assert [deleted["Key"] for deleted in response["Deleted"]] == keys
    assert s3.list_objects_v2(Bucket=bucket, Prefix="keys/")["KeyCount"] == 0


def check_conditions(s3: BaseClient, bucket: str) -> None:
    target: dict[str, Any] = {"Bucket": bucket, "Key": "conditional"}
    etag = s3.put_object(**target, Body=b"content", IfNoneMatch="*")["ETag"]
    require_error("PreconditionFailed", s3.put_object, **target, Body=LARGE_CONTENT, IfNoneMatch="*")
    require_error("304", s3.get_object, **target, IfNoneMatch=etag)
    require_error("PreconditionFailed", s3.delete_object, **target, IfMatch='"0"')
    require_error("NoSuchUpload", s3.upload_part, **target, UploadId="absent", PartNumber=1, Body=LARGE_CONTENT)
    require_error("NotImplemented", s3.put_object, **target, Body=LARGE_CONTENT, ServerSideEncryption="AES256")
    s3.delete_object(**target, IfMatch=etag)
    require_error("NoSuchKey", s3.get_object, **target)


def check_metadata(s3: BaseClient, bucket: str) -> None:
    # botocore signs the tab as a space, and old releases of fsspec pass the empty ACL.
    s3.put_object(Bucket=bucket, Key="metadata", Metadata={"note": "a\tb"}, ACL="")
    assert s3.head_object(Bucket=bucket, Key="metadata")["Metadata"] == {"note": "a\tb"}


def check_presigned_urls(s3: BaseClient, bucket: str) -> None:
    target = {"Bucket": bucket, "Key": "presigned a+b"}
    request = urllib.request.Request(s3.generate_presigned_url("put_object", target), data=b"content", method="PUT")
    urllib.request.urlopen(request).close()
    with urllib.request.urlopen(s3.generate_presigned_url("get_object", target)) as response:
        assert response.read() == b"content"


def run_checks(bucket: str, second_bucket: str) -> None:
    s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
    assert [entry["Name"] for entry in s3.list_buckets()["Buckets"]] == [bucket, second_bucket]
    check_managed_transfers(s3, bucket, second_bucket)
    check_checksums(s3, bucket)
    check_listings(s3, bucket)
    check_conditions(s3, bucket)
    check_metadata(s3, bucket)
    check_presigned_urls(s3, bucket)


if __name__ == "__main__":
    run_checks(*sys.argv[1:])
