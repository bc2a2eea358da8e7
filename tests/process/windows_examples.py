"""libvuora.dll under Wine, against Linux gateways. Only scripts/test-windows runs this file."""

import re
import shutil
import signal
import subprocess

import pytest

from isolated_network import PROXY_URL, IsolatedNetwork
from lab import PROJECT_ROOT, run_program, wait_until

BUILD_DIRECTORY = PROJECT_ROOT / "build-windows"
PROGRAM_DIRECTORY = BUILD_DIRECTORY / "package/bin"
WINE_PREFIX = BUILD_DIRECTORY / "wine"
LIBRARY_NAMES = ("libisal.a", "libssl.lib", "libcrypto.lib")


def list_state_files():
    return list(WINE_PREFIX.glob("drive_c/users/*/AppData/Local/vuora/*"))


@pytest.fixture
def network(fleet):
    """Wine's server creates the sockets of its programs, so each test starts one in its own namespace."""
    with IsolatedNetwork(fleet) as isolated_network:
        environment = isolated_network.environment
        environment |= {
            "WINEPREFIX": str(WINE_PREFIX),
            "WINEDEBUG": "-all",
            "WINEDLLOVERRIDES": "mscoree,mshtml,winemenubuilder.exe=",
        }
        isolated_network.callback(run_program, "wineserver", "--kill", env=environment, check=False)
        # By default the server shuts down when wineboot exits, just as the test's programs start.
        WINE_PREFIX.mkdir(exist_ok=True)
        assert isolated_network.start_process("wineserver", "--persistent").wait(30) == 0
        assert isolated_network.start_process("wine", "wineboot").wait(300) == 0
        isolated_network.stream_command = ["wine", PROGRAM_DIRECTORY / "stream.exe"]
        for path in list_state_files():
            path.unlink()
        yield isolated_network


@pytest.fixture(scope="module")
def state_file_program(tmp_path_factory):
    path = tmp_path_factory.mktemp("program") / "windows_state_file.exe"
    sysroot = BUILD_DIRECTORY / "sysroot"
    flags = ["-std=gnu++20", "-static", "-DFMT_HEADER_ONLY", f"-I{PROJECT_ROOT}/src", f"-isystem{sysroot}/include"]
    libraries = [*BUILD_DIRECTORY.glob("src/*.a"), *(sysroot / "lib" / name for name in LIBRARY_NAMES)]
    link_flags = ["-Wl,--start-group", *libraries, "-Wl,--end-group", "-lws2_32", "-lwinmm", "-fstack-protector-strong"]
    source = PROJECT_ROOT / "tests/process/windows_state_file.cc"
    subprocess.run(["x86_64-w64-mingw32-g++-posix", *flags, source, *link_flags, "-o", path], check=True)
    for dll_path in PROGRAM_DIRECTORY.glob("*.dll"):
        shutil.copy(dll_path, path.parent)
    return path


def test_dll_exports_exactly_the_functions_of_its_header():
    header = (PROJECT_ROOT / "include/vuora/vuora.h").read_text()
    tables = run_program("x86_64-w64-mingw32-objdump", "-p", PROGRAM_DIRECTORY / "libvuora.dll").stdout
    exported_names = re.findall(r"^\t\[ *\d+\] (\w+)$", tables, re.MULTILINE)
    assert set(exported_names) == set(re.findall(r"^VUORA_API .*?(\w+)\(", header, re.MULTILINE))


def test_echo_example_runs_through_loss(network):
    network.start_gateways(1)
    network.add_firewall_rule("udp sport 443 numgen inc mod 5 == 0 drop", hook="input")
    tokens = {f"VUORA_{role.upper()}_TOKEN": network.issue_token(role) for role in ("desktop", "client")}
    command = [
        "wine",
        PROGRAM_DIRECTORY / "echo.exe",
        network.fleet.gateways[0].settings["desktop_bind"],
        "gateway0.test:443",
    ]
    process = network.start_process(*command, environment=tokens, stdout=subprocess.PIPE)
    assert "shown: login:\nshown: hello\n" in process.communicate(timeout=60)[0]
    assert process.returncode == 0


@pytest.mark.parametrize("proxy_url", ["", PROXY_URL], ids=["udp", "proxy"])
def test_both_roles_stream_through_loss_and_failovers(network, proxy_url):
    network.start_gateways(3)
    network.start_proxy()
    network.restrict_clients(*(["tcp dport 3128"] if proxy_url else ["tcp dport 443", "udp dport { 53, 443 }"]))
    for match in ("udp sport 443", "udp dport 443", "tcp sport 3128"):
        network.add_firewall_rule(f"{match} numgen inc mod 33 == 32 counter drop", hook="input")
    desktop = network.start_desktop()
    client = network.start_client(HTTPS_PROXY=proxy_url)
    desktop.wait_for_event("input hello")
    for signal_number in (signal.SIGKILL, signal.SIGSTOP):
        client.wait_for_frames(180)
        network.fail_primary(client, signal_number)
    assert client.measure_longest_freeze() < 2
    assert sum(map(int, re.findall(r"packets (\d+)", run_program("nft", "list ruleset").stdout))) > 10
    desktop.close_session()
    client.wait_for_event("closed session_closed")
    client.close_session()


def test_second_client_takes_over_the_session_and_its_state_file(network):
    network.start_gateways(2)
    desktop = network.start_desktop()
    first_client = network.start_client()
    first_client.wait_for_frames()
    paths = set(list_state_files())
    assert len(paths) == 2
    second_client = network.start_client()
    first_client.wait_for_event("closed replaced")
    first_client.close_session()
    second_client.wait_for_frames()
    wait_until(lambda: set(list_state_files()) == paths)
    desktop.close_session()
    second_client.close_session()
    assert not list_state_files()


def test_frame_position_survives_a_second_open(network, state_file_program, tmp_path):
    def run_mode(path, mode):
        process = network.start_process("wine", state_file_program, path, mode, cwd=tmp_path, stdout=subprocess.PIPE)
        output = process.communicate(timeout=60)[0]
        assert process.returncode == 0
        return output

    expected_indexes = {"successor": 101, "restart": 101, "refused": 101, "admitted": 51, "inactive": 101}
    indexes = {
        mode: int(run_mode(f"{mode}.state", mode) or run_mode(f"{mode}.state", "read")) for mode in expected_indexes
    }
    assert indexes == expected_indexes


def test_client_reports_a_refused_connection(network):
    network.start_client("127.0.0.1:1").wait_for_event("connecting unreachable")
