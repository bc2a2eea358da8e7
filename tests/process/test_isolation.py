"""The separation of concurrent tests."""

import os
import socket
from pathlib import Path

import pytest

from isolation import select_worker_cores


@pytest.mark.parametrize(
    ("cores", "expected_parts"),
    [
        ({3}, [[3], [3]]),
        ({0, 1, 2, 3}, [[0, 1, 2, 3]]),
        ({8, 9, 10, 11, 12}, [[8, 9], [10, 11, 12]]),
        ({0, 2, 4, 6}, [[0, 2], [4, 6], [0, 2]]),
    ],
)
def test_workers_share_cores_only_if_each_cannot_have_two(cores, expected_parts):
    worker_count = len(expected_parts)
    assert [select_worker_cores(cores, index, worker_count) for index in range(worker_count)] == expected_parts


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a namespace needs root")
def test_test_has_its_own_namespaces_and_shared_memory():
    for name in ("net", "mnt", "ipc"):
        assert Path("/proc/thread-self/ns", name).readlink() != Path(f"/proc/{os.getppid()}/ns", name).readlink()
    assert not list(Path("/dev/shm").iterdir())
    with socket.create_server(("127.0.0.1", 80)) as server, socket.create_connection(server.getsockname()):
        pass
