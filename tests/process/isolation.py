"""Separates concurrent tests: each test has its own namespaces, and each pytest-xdist worker its own cores."""

import contextlib
import ctypes
import errno
import os
from pathlib import Path

from kernel_network import CLONE_NEWNET, LIBC, run_ip
from lab import run_program

CLONE_NEWNS = 0x00020000
CLONE_NEWIPC = 0x08000000
MIN_CORES_PER_WORKER = 2
# Gateways scan the first for each other's files. In the others, an X server names its socket and its keymap after the
# number of its display, which is unique only within its network namespace. Each has its usual mode.
PRIVATE_DIRECTORIES = {Path("/dev/shm"): "1777", Path("/tmp/.X11-unix"): "1777", Path("/var/lib/xkb"): "755"}


def select_worker_cores(cores, worker_index, worker_count):
    """Returns one worker's part of `cores`. Workers share a part only if it would have under MIN_CORES_PER_WORKER."""
    part_count = max(min(worker_count, len(cores) // MIN_CORES_PER_WORKER), 1)
    part_index = worker_index % part_count
    return sorted(cores)[len(cores) * part_index // part_count : len(cores) * (part_index + 1) // part_count]


def confine_worker():
    """A test then neither delays another worker's processes nor measures their load as a stall of the host."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    os.sched_setaffinity(0, select_worker_cores(os.sched_getaffinity(0), worker_index, worker_count))


@contextlib.contextmanager
def enter_test_namespaces():
    """Moves the calling thread to new network, mount and IPC namespaces, unless the user may not create them.

    The thread stays there until the next call, because setns(2) refuses a mount namespace while a test's threads run.
    """
    if LIBC.unshare(CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWIPC) != 0:
        assert ctypes.get_errno() == errno.EPERM, os.strerror(ctypes.get_errno())
        yield
        return
    run_program("mount", "--make-rprivate", "/")
    run_ip("link set lo up")
    with contextlib.ExitStack() as mounts:
        for directory, mode in PRIVATE_DIRECTORIES.items():
            run_program("mkdir", "--parents", "--mode", mode, directory)  # It stays on the host, so no umask may apply.
            run_program("mount", "--types", "tmpfs", "tmpfs", directory)
            mounts.callback(run_program, "umount", "--lazy", directory)
        yield
