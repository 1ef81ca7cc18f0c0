"""Runs the external S3 clients against a test cluster."""

import os
import shutil
import subprocess

from lib.harness import Cluster, require


def find_client(name: str) -> str:
    path = shutil.which(f".tools/s3-clients/bin/{name}") or shutil.which(name)
    require(path, f"{name} is not installed")
    return path


def run_client(cluster: Cluster, *command: object, **variables: str) -> subprocess.CompletedProcess[bytes]:
    """Run command with the cluster's admin key, and without the account's configuration."""
    manifest = cluster.read_manifest()
    environment = {
        "PATH": os.environ["PATH"],
        "HOME": str(cluster.directory.parent),
        "AWS_ACCESS_KEY_ID": manifest["access_key"],
        "AWS_SECRET_ACCESS_KEY": manifest["secret_key"],
        "AWS_DEFAULT_REGION": "ostraka",
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    return subprocess.run(list(map(str, command)), env={**environment, **variables}, capture_output=True)
