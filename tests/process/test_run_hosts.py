"""`vuora run --hosts`. Each host is a process on this machine, on loopback or in a network namespace of its own."""

import contextlib
import json
import os
import signal
import socket

import pytest

from kernel_network import enter_network_namespace, run_ip
from lab import run_program, run_vuora
from test_run import assert_ledger_equals_wire, find_last_gateways, find_process_id, format_group, needs_root


def create_host_options(tmp_path, host_count):
    key_file = tmp_path / "cluster.key"
    key_file.write_text(f"1 {os.urandom(32).hex()}\n")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    return ["--hosts=" + ",".join(["127.0.0.1"] * host_count), f"--port={port}", f"--key-file={key_file}"]


def test_every_host_refuses_a_trace_that_differs(start_scenario, tmp_path):
    options = create_host_options(tmp_path, 2)
    parts = []
    for index in range(2):
        (trace := tmp_path / f"host-{index}/trace.csv").parent.mkdir()
        trace.write_text(f"timestamp_us,size_bytes,keyframe\n0,{1000 + index},1\n")
        text = f"duration_s = 1\ngroups = [{{ name = 'a', session_count = 2, trace = '{trace}' }}]"
        parts.append(start_scenario(text, *options, f"--host-index={index}"))

    for part in parts:
        assert part.wait_for_exit() == 2
        assert "host 1: the traces" in part.output


@pytest.mark.sanitizer
def test_first_host_checks_the_parts_of_all_hosts(start_scenario, tmp_path):
    text = "duration_s = 5\ncluster.gateway_count = 3\nevents = [{at_s = 2, action = 'drain_gateway', gateway = 1}]"
    text += format_group("moved", "gateway = 1", 4) + format_group("office", "link.sessions_per_link = 4", 4)
    options = create_host_options(tmp_path, 3)
    first, *others = [start_scenario(text, *options, f"--host-index={index}") for index in range(3)]

    first.wait_for_results()
    assert [part.wait_for_exit() for part in others] == [0, 0]
    assert "Clock error: at most" in first.output
    last_gateways = find_last_gateways(first, after_s=3.5)
    assert len(last_gateways) == 8
    assert set(last_gateways.values()) == {0, 2}
    assert_ledger_equals_wire(first)

    # A later run recognizes and removes every file of this one.
    scenario = first.output_directory.parent / "short.toml"
    scenario.write_text("duration_s = 1" + format_group("office", "", 1))
    run_vuora("simulate", scenario, "--output", first.output_directory)
    names = {path.name for path in first.output_directory.iterdir()}
    assert names == {"vuora-run.toml", "inputs", "tables", "summary.json"}


@needs_root
def test_datagrams_lost_between_hosts_are_counted(start_scenario, tmp_path):
    text = "duration_s = 4" + format_group("a", session_count=6)
    run_vuora("key", "generate", key_file := tmp_path / "hosts.key")
    options = ["--hosts=198.18.0.1,198.18.0.2", f"--key-file={key_file}"]
    with contextlib.ExitStack() as namespaces:
        namespaces.enter_context(enter_network_namespace())
        gateway_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        namespaces.callback(os.close, gateway_namespace)
        with enter_network_namespace():
            run_ip(
                f"link add eth1 type veth peer name eth0 netns /proc/{os.getpid()}/fd/{gateway_namespace}",
                "address add 198.18.0.2/24 dev eth1",
                "link set eth1 up",
            )
            rule = "iifname eth1 meta l4proto udp numgen inc mod 40 == 39 drop"
            chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
            run_program("nft", "-f", "-", input=f"table ip loss {{\n{chain}\n}}\n")
            other = start_scenario(text, *options, "--host-index=1")
        run_ip("address add 198.18.0.1/24 dev eth0", "link set eth0 up")
        first = start_scenario(text, *options, "--host-index=0").wait_for_results()

    assert other.wait_for_exit() == 0
    assert {row["host"] for row in first.read_table("session_hosts")} == {1}
    assert_ledger_equals_wire(first)
    lost_count = sum(row["datagram_count"] for row in first.read_table("relay_drops") if row["cause"] == "host_network")
    ledger = [row for row in first.read_table("ledger") if row["state"] in ("recovered", "dropped")]
    assert 0 < lost_count <= sum(row["datagram_count"] for row in ledger)
    assert not [row for row in first.summary["clauses"] if row["promise"] == 4 and row["violations"]]


def test_failed_process_leaves_the_other_records_and_an_invalid_run(start_scenario, tmp_path):
    text = "duration_s = 4" + format_group("a", session_count=4)
    options = create_host_options(tmp_path, 3)
    first, *others = [start_scenario(text, *options, f"--host-index={index}") for index in range(3)]
    others[0].wait_until_started()
    os.kill(find_process_id(others[0], "client"), signal.SIGKILL)

    assert first.wait_for_results().process.returncode == 3
    assert "client 0 on host 1 failed" in first.output
    assert [part.wait_for_exit() for part in others] == [0, 0]
    assert find_last_gateways(first, after_s=3) == {1: 0, 3: 0}


@pytest.mark.parametrize("mode", ["gathered", "divided"])
def test_lost_host_leaves_the_other_records_and_an_invalid_run(start_scenario, tmp_path, mode):
    text = "duration_s = 4\ncluster.gateway_count = 3" + format_group("a", "gateway = 2")
    options = [*create_host_options(tmp_path, 3), f"--check={mode}"]
    first, lost, last = [start_scenario(text, *options, f"--host-index={index}") for index in range(3)]
    lost.wait_until_started()
    lost.process.kill()

    assert first.wait_for_results().process.returncode == 3
    assert "runner 1 on host 1 failed" in first.output
    assert last.wait_for_exit() == 0
    assert first.summary["picture"][0]["shown_fps"] > 0


def test_divided_check_judges_every_session_and_keeps_its_results(start_scenario, tmp_path):
    text = "duration_s = 5\ncluster.gateway_count = 2\nevents = [{at_s = 2, action = 'kill_gateway', gateway = 1}]"
    text += format_group("a", "gateway = 1", 3) + format_group("b", "gateway = 0", 3)
    options = [*create_host_options(tmp_path, 4), "--check=divided"]
    first, *others = [start_scenario(text, *options, f"--host-index={index}") for index in range(4)]

    summary = first.wait_for_results().summary
    assert [part.wait_for_exit() for part in others] == [0, 0, 0]
    exports = [run_vuora("export", part.output_directory, "captured", check=False) for part in (first, *others)]
    assert [export.returncode for export in exports] == [3] * 4
    assert "each host's output directory has only its own rows" in exports[0].stderr
    clauses = {row["clause"]: row for row in summary["clauses"]}
    assert clauses["one_outcome"]["judged"] == sum(len(export.stdout.splitlines()) - 1 for export in exports)
    assert clauses["ledger_sent"]["judged"] >= 6
    assert clauses["ledger_sent"]["violations"] == 0

    (first.output_directory / "summary.json").unlink()
    assert run_vuora("check", first.output_directory, check=False).returncode == first.process.returncode
    assert json.loads((first.output_directory / "summary.json").read_text()) == summary
    run_vuora("report", first.output_directory)


@pytest.mark.parametrize("check", ["gathered", "divided"])
def test_observers_run_on_several_hosts(start_scenario, tmp_path, check):
    text = "duration_s = 6\ncluster.gateway_count = 3\nevents = [{at_s = 3, action = 'kill_gateway', gateway = 1}]"
    text += format_group("watched", "gateway = 1\nobserver_count = 2", 3) + format_group(
        "other", "observer_count = 1", 3
    )
    options = [*create_host_options(tmp_path, 3), f"--check={check}"]
    first, *others = [start_scenario(text, *options, f"--host-index={index}") for index in range(3)]

    first.wait_for_results()
    assert [part.wait_for_exit() for part in others] == [0, 0]
    summary = json.loads((first.output_directory / "summary.json").read_text())
    shown_fps = {row["group"]: row["min_session_fps"] for row in summary["picture"]}
    assert min(shown_fps["watched.observers"], shown_fps["other.observers"]) > 0
