"""libvuora as an integrator installs and uses it."""

import os
import re
import subprocess

import pytest

from lab import PROJECT_ROOT, VUORA_BINARY, run_vuora

LIBRARY_PATH = VUORA_BINARY.with_name("libvuora.so")


def run_command(*command, **environment):
    options = {"stdout": subprocess.PIPE, "text": True, "timeout": 120, "env": {**os.environ, **environment}}
    return subprocess.run(command, check=True, **options).stdout


def list_linked_libraries(path):
    return set(re.findall(r"^\s*lib(\S+?)\.so", run_command("ldd", path), re.MULTILINE))


@pytest.fixture
def prefix(tmp_path):
    for component in ("library", "development"):
        run_command(
            "cmake", "--install", VUORA_BINARY.parent, "--prefix", tmp_path / "prefix", "--component", component
        )
    return tmp_path / "prefix"


def build_with_cmake(prefix, source_directory, directory):
    run_command("cmake", "-G", "Ninja", "-S", source_directory, "-B", directory, f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", directory)


def build_with_pkg_config(prefix, source_directory, directory):
    pkg_config_directory = next(prefix.rglob("pkgconfig"))
    flags = run_command("pkg-config", "--cflags", "--libs", "vuora", PKG_CONFIG_PATH=pkg_config_directory).split()
    flags += ["-std=gnu99", "-Wall", "-Wextra", "-Wpedantic", "-Werror", f"-Wl,-rpath,{pkg_config_directory.parent}"]
    run_command("cc", source_directory / "echo.c", "-o", directory / "echo", *flags)


@pytest.mark.parametrize("build_example", [build_with_cmake, build_with_pkg_config])
def test_installed_example_runs_a_session(build_example, prefix, fleet, tmp_path):
    build_example(prefix, prefix / "share/doc/vuora/examples", tmp_path)
    (gateway,) = fleet.start_gateways(1)
    run_vuora("token", "--key-file", fleet.directory / "cluster.key", "--session", 1, "--output-directory", tmp_path)
    output = run_command(
        tmp_path / "echo",
        gateway.settings["desktop_bind"],
        gateway.settings["client_bind"],
        VUORA_DESKTOP_TOKEN=(tmp_path / "desktop.token").read_text(),
        VUORA_CLIENT_TOKEN=(tmp_path / "client.token").read_text(),
    )
    assert "shown: login:\nshown: hello\n" in output


def test_library_exports_exactly_the_functions_of_its_header():
    header = (PROJECT_ROOT / "include/vuora/vuora.h").read_text()
    expected_names = set(re.findall(r"^VUORA_API .*?(\w+)\(", header, re.MULTILINE))
    symbols = run_command("nm", "--dynamic", "--defined-only", "--just-symbols", LIBRARY_PATH).split()
    assert {symbol.split("@")[0] for symbol in symbols} - {"VUORA_0"} == expected_names


def test_library_links_no_server_library_and_gateway_links_no_media_library():
    runtime_libraries = {"c", "m", "gcc_s", "stdc++"}
    assert list_linked_libraries(LIBRARY_PATH) - runtime_libraries - {"IPSec_MB"} == {"ssl", "crypto", "isal", "fmt"}
    gateway_libraries = list_linked_libraries(VUORA_BINARY)
    assert "sqlite3" in gateway_libraries
    assert not [name for name in gateway_libraries if name.startswith(("av", "sw", "X", "xcb", "SDL"))]
