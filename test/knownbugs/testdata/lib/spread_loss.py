"""The permanent loss of members of one data group.

1. On 20 nodes, store 8 files in the spread allocation `film`, which has a retention of 2 s.
2. Choose members of one data group that has a file, such that no other group loses more than 4.
3. Kill them, and follow docs/operations.md: `nodes remove --force`, empty their directories, and start them as new nodes.
"""

import itertools
import os
import time

from lib.harness import require
from lib.processes import kill_processes, wait_for_nodes
from lib.spread_groups import enable_spreading, put_spread_file


def lose_data_group_members(cluster, node_count):
    """Return the paths that cannot be read afterwards."""
    cluster.require_cli("allocation", "create", "film")
    own_members, data_groups = enable_spreading(cluster, "film", "--retention", "2s")
    groups_by_path = {}
    for index in range(8):
        groups_by_path[f"shot-{index}"] = put_spread_file(cluster, "film", f"shot-{index}", os.urandom(400_000))
        time.sleep(2.5)  # The nodes close the put's range of IDs, which also changes the data group.
    cluster.wait_healthy()

    def count_other_losses(candidate):
        other_groups = [own_members, *(members for group, members in data_groups.items() if group != candidate[0])]
        return max(len(set(members).intersection(candidate[1])) for members in other_groups)

    chosen = min(
        ((group, nodes) for group in set(groups_by_path.values()) for nodes in itertools.combinations(data_groups[group], node_count)),
        key=count_other_losses,
    )
    require(count_other_losses(chosen) <= 4, "each choice of nodes loses a second group")
    kill_processes(cluster, *chosen[1])
    cluster.require_cli("nodes", "remove", "--force", *chosen[1])
    for node in chosen[1]:
        cluster.replace_disk(node)
    cluster.start(*chosen[1])
    wait_for_nodes(cluster, 20)
    time.sleep(20)
    return [path for path in groups_by_path if cluster.run_cli("get", f"film/{path}", "-").returncode != 0]
