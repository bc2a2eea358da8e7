"""libvuora as an integrator installs and uses it."""

import os
import re

import pytest

from lab import PROJECT_ROOT, VUORA_BINARY, run_program, run_vuora

LIBRARY_PATH = VUORA_BINARY.with_name("libvuora.so")


def list_linked_libraries(path):
    return set(re.findall(r"^\s*lib(\S+?)\.so", run_program("ldd", path).stdout, re.MULTILINE))


@pytest.fixture
def prefix(tmp_path):
    for component in ("library", "development"):
        run_program(
            "cmake", "--install", VUORA_BINARY.parent, "--prefix", tmp_path / "prefix", "--component", component
        )
    return tmp_path / "prefix"


def build_with_cmake(prefix, source_directory, directory):
    run_program("cmake", "-G", "Ninja", "-S", source_directory, "-B", directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_program("cmake", "--build", directory)


def build_with_pkg_config(prefix, source_directory, directory):
    pkg_config_directory = next(prefix.rglob("pkgconfig"))
    environment = os.environ | {"PKG_CONFIG_PATH": pkg_config_directory}
    flags = run_program("pkg-config", "--cflags", "--libs", "vuora", env=environment).stdout.split()
    flags += ["-std=gnu99", "-Wall", "-Wextra", "-Wpedantic", "-Werror", f"-Wl,-rpath,{pkg_config_directory.parent}"]
    run_program("cc", source_directory / "echo.c", "-o", directory / "echo", *flags)


def build_with_released_header(prefix, source_directory, directory):
    library_path = next(prefix.rglob("libvuora.so"))
    flags = ["-I", PROJECT_ROOT / "tests/fixtures/api-0.1.0", "-Werror", f"-Wl,-rpath,{library_path.parent}"]
    run_program("cc", source_directory / "echo.c", library_path, "-o", directory / "echo", *flags)


def run_example(program, fleet):
    directory = program.parent
    (gateway,) = fleet.start_gateways(1)
    run_vuora("token", "--key-file", fleet.directory / "cluster.key", "--session", 1, "--output-directory", directory)
    roles = ("desktop", "client")
    addresses = [gateway.settings[f"{role}_bind"] for role in roles]
    tokens = {f"VUORA_{role.upper()}_TOKEN": (directory / f"{role}.token").read_text() for role in roles}
    return run_program(program, *addresses, env=os.environ | tokens, cwd=directory).stdout


@pytest.mark.parametrize("build_example", [build_with_cmake, build_with_pkg_config, build_with_released_header])
def test_installed_example_runs_a_session(build_example, prefix, fleet, tmp_path):
    build_example(prefix, prefix / "share/doc/vuora/examples", tmp_path)
    assert "shown: login:\nshown: hello\n" in run_example(tmp_path / "echo", fleet)


def test_call_example_carries_monitors_camera_audio_and_cursor_shape(prefix, fleet, tmp_path):
    build_with_cmake(prefix, prefix / "share/doc/vuora/examples", tmp_path)
    output = run_example(tmp_path / "call", fleet)
    for line in ("monitor 0: picture", "monitor 1: picture", "camera: shown", "cursor shape: 16384 bytes"):
        assert line in output
    assert int(re.search(r"audio: 5 bytes, (\d+) ms old", output)[1]) >= 20


def test_x264_example_keeps_its_budgets_and_its_rate_target(prefix, fleet, start_process, tmp_path):
    build_with_cmake(prefix, prefix / "share/doc/vuora/examples", tmp_path)
    (gateway,) = fleet.start_gateways(1)
    for token in gateway.call_api("POST", "/v1/tokens", session_id=1, max_mbps=3):
        (tmp_path / f"{token['role']}.token").write_text(token["token"])
    options = ["--gateway", gateway.settings["client_bind"], "--token-file", tmp_path / "client.token"]
    start_process(VUORA_BINARY.with_name("vuora-media"), "receive", *options, "--output", tmp_path / "output.h264")
    environment = os.environ | {"VUORA_TOKEN": (tmp_path / "desktop.token").read_text()}
    output = run_program(tmp_path / "x264_desktop", gateway.settings["desktop_bind"], "3", env=environment).stdout
    print(output)
    keyframes, seconds = (
        [(int(size), int(limit)) for size, limit in re.findall(rf"(\d+) of (\d+) {unit}", output)]
        for unit in ("bytes", "bits")
    )
    assert keyframes and all(size <= budget for size, budget in keyframes)
    assert keyframes[0][0] > keyframes[0][1] / 2
    assert 0.7 < sum(size for size, _ in seconds) / sum(target for _, target in seconds) < 1.1


def test_fetch_content_provides_the_installed_target_name_and_only_the_library(tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(integrator C)
        include(FetchContent)
        FetchContent_Declare(vuora SOURCE_DIR "{PROJECT_ROOT}")
        FetchContent_MakeAvailable(vuora)
        add_executable(echo "{PROJECT_ROOT}/examples/echo.c")
        target_link_libraries(echo PRIVATE vuora::vuora)
    """)
    run_program("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "build")
    run_program("ninja", "-C", tmp_path / "build", f"{PROJECT_ROOT}/examples/echo.c^")  # The header is found.
    assert "libvuora.so" in run_program("ninja", "-C", tmp_path / "build", "-t", "query", "echo").stdout
    targets = run_program("ninja", "-C", tmp_path / "build", "-t", "targets", "all").stdout
    assert "vuora_core_base" in targets and not re.search("vuora_gateway|unit_tests", targets)


def test_library_exports_exactly_the_functions_of_its_header():
    header = (PROJECT_ROOT / "include/vuora/vuora.h").read_text()
    expected_names = set(re.findall(r"^VUORA_API [^(]*?(\w+)\(", header, re.MULTILINE))
    symbols = run_program("nm", "--dynamic", "--defined-only", "--just-symbols", LIBRARY_PATH).stdout.split()
    assert {symbol.split("@")[0] for symbol in symbols} - {"VUORA_0"} == expected_names


def test_library_links_no_server_library_and_gateway_links_no_media_library():
    runtime_libraries = {"c", "m", "gcc_s", "stdc++"}
    assert list_linked_libraries(LIBRARY_PATH) - runtime_libraries - {"IPSec_MB"} == {"ssl", "crypto", "isal", "fmt"}
    gateway_libraries = list_linked_libraries(VUORA_BINARY)
    assert "sqlite3" in gateway_libraries
    assert not [name for name in gateway_libraries if name.startswith(("av", "sw", "X", "xcb", "SDL"))]
