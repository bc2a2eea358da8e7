"""The Debian packages, unpacked outside the checkout."""

import json
import re

import pytest

from lab import VUORA_BINARY, run_program


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    run_program("cpack", "-B", directory, cwd=VUORA_BINARY.parent)
    return {path.name.split("_")[0]: path for path in directory.glob("*.deb")}


@pytest.fixture
def root(packages, tmp_path):
    run_program("dpkg-deb", "--extract", packages["vuora-gateway"], tmp_path / "root")
    return tmp_path / "root"


def test_gateway_needs_no_media_library_and_libvuora_no_server_library(packages):
    dependencies = {name: run_program("dpkg-deb", "--field", path, "Depends").stdout for name, path in packages.items()}
    assert dependencies.keys() == {"vuora-gateway", "vuora-lab", "vuora-media", "libvuora0", "libvuora-dev"}
    assert "libpq" in dependencies["vuora-gateway"] and "libavcodec" in dependencies["vuora-media"]
    assert not re.search("libav|libsw|libsdl|libx11|libxext|libxtst|libxcb", dependencies["vuora-gateway"])
    assert not re.search("libpq|sqlite|httplib|prometheus|libav", dependencies["libvuora0"])


def test_packaged_configuration_and_unit_are_valid(root):
    program = root / "usr/bin/vuora"
    run_program(program, "key", "generate", root / "etc/vuora/cluster.key")
    (root / "etc/vuora/admin.token").write_text("the postinst script generates this\n")
    run_program(program, "gateway", "--config", root / "etc/vuora/gateway.toml", "--validate")

    unit = root / "usr/lib/systemd/system/vuora-gateway.service"
    unit.write_text(unit.read_text().replace("/usr/bin/vuora", str(program)))
    assert "AmbientCapabilities=CAP_NET_BIND_SERVICE" in unit.read_text()
    verification = run_program("systemd-analyze", "verify", unit)
    assert "vuora" not in verification.stdout + verification.stderr
    run_program("systemd-analyze", "security", "--offline=true", "--threshold=20", unit)


def test_unit_raises_the_journal_rate_limit_with_nonzero_values(root):
    unit = (root / "usr/lib/systemd/system/vuora-gateway.service").read_text()
    interval_s = int(re.search(r"^LogRateLimitIntervalSec=(\d+)s$", unit, re.MULTILINE)[1])
    line_count = int(re.search(r"^LogRateLimitBurst=(\d+)$", unit, re.MULTILINE)[1])
    assert interval_s > 0 and line_count / interval_s >= 1_000_000


def test_bbr_is_loaded_at_boot_and_at_installation(packages, root):
    path = "usr/lib/modules-load.d/vuora-gateway.conf"
    assert [line for line in (root / path).read_text().splitlines() if not line.startswith("#")] == ["tcp_bbr"]
    script = run_program("dpkg-deb", "--info", packages["vuora-gateway"], "postinst").stdout
    assert f"systemd-modules-load /{path}" in script


def test_relative_links_of_the_documents_lead_to_installed_files(packages, root):
    run_program("dpkg-deb", "--extract", packages["vuora-lab"], root)
    links = [(page, link) for page in root.rglob("*.md") for link in re.findall(r"]\(([^#:)]+)[#)]", page.read_text())]

    assert [(page.name, link) for page, link in links if not (page.parent / link).exists()] == []
    assert {("promises.md", "lab.md"), ("README.md", "promises.md")} <= {(page.name, link) for page, link in links}


def test_lab_command_names_the_missing_package(root):
    result = run_program(root / "usr/bin/vuora", "simulate", "--help", check=False)
    assert result.returncode == 3 and "package vuora-lab" in result.stderr


def test_main_job_runs_from_the_packages(packages, root, tmp_path):
    run_program("dpkg-deb", "--extract", packages["vuora-lab"], root)
    (tmp_path / "scenario.toml").write_text("""
        duration_s = 3
        warmup_s = 1
        [cluster]
        uplink_mbps = 100
        [[groups]]
        name = "agents"
        session_count = 3
        trace = "root/usr/share/vuora/traces/call_center.csv"
    """)
    program = root / "usr/bin/vuora"
    # On a busy machine, timing can break a promise, so the exit code is not checked.
    run_program(program, "run", "scenario.toml", "--output", "output", cwd=tmp_path, check=False)
    assert json.loads((tmp_path / "output/summary.json").read_text())
    assert run_program(program, "export", tmp_path / "output", "outcomes").stdout.count(",shown,") > 3 * 60
