"""Additions to harness.py for allocations with data groups."""

import json
import os
import subprocess
import sys
from pathlib import Path

from lib.harness import require, wait_until


def read_json(cluster, *arguments, **options):
    return json.loads(cluster.require_cli(*arguments, "--json", **options))


def list_members(cluster, allocation):
    """Return the node names of the own group by slot, and those of each data group by its ID."""
    inspection = read_json(cluster, "allocation", "inspect", allocation)
    data_groups = {group["group"]: [member["node"] for member in group["members"]] for group in inspection.get("data_groups", [])}
    return [member["node"] for member in inspection["members"]], data_groups


def enable_spreading(cluster, allocation, *flags):
    """Set --placement spread, and return the result of list_members once the allocation has four data groups."""
    cluster.require_cli("allocation", "set", allocation, "--placement", "spread", *flags)
    wait_until(lambda: len(list_members(cluster, allocation)[1]) >= 4, 30, f"data groups of {allocation}")
    return list_members(cluster, allocation)


def read_data_versions(cluster, allocation):
    inspection = read_json(cluster, "allocation", "inspect", allocation)
    return {group["group"]: max(member["version"] for member in group["members"]) for group in inspection["data_groups"]}


def put_spread_file(cluster, allocation, path, content):
    """Store content, and return the ID of its data group. No other write may run."""
    versions = read_data_versions(cluster, allocation)
    cluster.require_cli("put", "-", f"{allocation}/{path}", stdin=content)
    changed = [group for group, version in read_data_versions(cluster, allocation).items() if version > versions[group]]
    require(len(changed) == 1, f"the put of {path} changed the data groups {changed}, expected one")
    return changed[0]


def build_program(cluster):
    """Build main.go in the directory that has the name of the running script."""
    program = cluster.directory.parent / "program"
    build = subprocess.run(["go", "build", "-o", program, Path(sys.argv[0]).resolve().with_suffix("") / "main.go"])
    require(build.returncode == 0, "go build failed")
    return program


def set_node_options(**variables):
    """Set flags of the processes that start later: set_node_options(capacity="1GiB") sets OSTRAKA_CAPACITY."""
    os.environ.update({f"OSTRAKA_{name.upper()}": str(value) for name, value in variables.items()})
