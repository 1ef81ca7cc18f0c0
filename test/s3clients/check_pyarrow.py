"""Checks the AWS SDK for C++, through pyarrow's default behaviour, against the endpoint in AWS_ENDPOINT_URL.

Usage: check_pyarrow.py BUCKET SECOND_BUCKET
"""

import os
import random
import sys

import pyarrow
from pyarrow import fs, ipc

# pyarrow uploads parts of 10 MiB.
LARGE_CONTENT = random.Random(1).randbytes(11 << 20)


def list_files(s3: fs.S3FileSystem, directory: str) -> list[str]:
    return sorted(info.path for info in s3.get_file_info(fs.FileSelector(directory, recursive=True)) if info.is_file)


def check_streams(s3: fs.S3FileSystem, bucket: str) -> None:
    for content in [b"", b"small", LARGE_CONTENT]:
        with s3.open_output_stream(f"{bucket}/stream", metadata={"Content-Type": "image/x-exr"}) as output:
            output.write(content)
        with s3.open_input_file(f"{bucket}/stream") as file:
            assert file.metadata()["Content-Type"] == b"image/x-exr"
            assert file.read() == content
    with s3.open_input_file(f"{bucket}/stream") as file:
        assert file.read_at(1000, 10 << 20) == LARGE_CONTENT[10 << 20 :][:1000]


def check_table(s3: fs.S3FileSystem, bucket: str) -> None:
    table = pyarrow.table({"frame": range(1000)})
    with s3.open_output_stream(f"{bucket}/table.arrow") as output, ipc.new_file(output, table.schema) as writer:
        writer.write_table(table)
    with s3.open_input_file(f"{bucket}/table.arrow") as file:
        assert ipc.open_file(file).read_all() == table


def check_directories(s3: fs.S3FileSystem, bucket: str, second_bucket: str) -> None:
    name = "a b+c/déjà & <vu>"
    s3.create_dir(f"{second_bucket}/tree/empty")
    s3.copy_file(f"{bucket}/stream", f"{second_bucket}/tree/copy")
    s3.move(f"{second_bucket}/tree/copy", f"{second_bucket}/tree/{name}")
    assert s3.get_file_info(f"{second_bucket}/tree/empty").type == fs.FileType.Directory
    assert s3.get_file_info(f"{second_bucket}/tree/{name}").size == len(LARGE_CONTENT)
    assert list_files(s3, second_bucket) == [f"{second_bucket}/tree/{name}"]
    s3.delete_dir(f"{second_bucket}/tree")
    assert s3.get_file_info(f"{second_bucket}/tree").type == fs.FileType.NotFound


def run_checks(bucket: str, second_bucket: str) -> None:
    s3 = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"])
    check_streams(s3, bucket)
    check_table(s3, bucket)
    check_directories(s3, bucket, second_bucket)


if __name__ == "__main__":
    run_checks(*sys.argv[1:])
