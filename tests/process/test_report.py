"""`vuora check`, `export` and `report` on a simulated failover, with the report loaded in headless Chromium."""

import csv
import html
import json
import re
import subprocess
from xml.etree import ElementTree

import pytest

from lab import PROJECT_ROOT, run_vuora

GROUP_NAME = '=<img src="x">&,é'
SCENARIO = f"""
duration_s = 4
warmup_s = 0.5
cluster = {{ gateway_count = 2, uplink_mbps = 100 }}
groups = [{{ name = '{GROUP_NAME}', session_count = 3, gateway = 0, trace = '{PROJECT_ROOT}/data/traces/idle.csv' }}]
events = [{{ at_s = 1.5, action = "kill_gateway", gateway = 0 }}]
"""

# The report permits no script, so a second page loads it in a frame and prints what the browser laid out.
PROBE_PAGE = """<meta charset="utf-8"><iframe src="output/report.html" width="400"></iframe><script>
onload = () => {
  const page = frames[0].document;
  const selectAll = (selector) => [...page.querySelectorAll(selector)];
  document.body.textContent = JSON.stringify({
    verdict: page.querySelector("#verdict strong").textContent,
    smooth_percent: page.querySelector("#smooth_percent").textContent,
    group_name: page.querySelector("#frame_delay td").textContent,
    external_count: selectAll("[src], [href], script").length,
    plot_heights: selectAll("svg").map((plot) => plot.getBoundingClientRect().height),
    page_width: page.documentElement.scrollWidth,
  });
};
</script>"""


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    (directory / "scenario.toml").write_text(SCENARIO)
    run_vuora("simulate", directory / "scenario.toml", "--output", directory / "output")
    return directory / "output"


def test_report_renders_in_chromium(run_directory, tmp_path):
    assert run_vuora("report", run_directory).stdout.strip() == str(run_directory / "report.html")
    probe_path = run_directory.parent / "probe.html"
    probe_path.write_text(PROBE_PAGE)
    flags = ["--headless", "--no-sandbox", "--allow-file-access-from-files", "--host-resolver-rules=MAP * ~NOTFOUND"]
    command = ["chromium", *flags, f"--user-data-dir={tmp_path}", "--dump-dom", probe_path.as_uri()]
    document = subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout
    page = json.loads(html.unescape(re.search("<body>(.*)</body>", document, re.DOTALL)[1]))

    summary = json.loads((run_directory / "summary.json").read_text())
    assert page["verdict"] == "All five promises hold."
    assert page["smooth_percent"] == f"{summary['figures']['smooth_percent']:.2f}"
    assert page["group_name"] == GROUP_NAME
    assert page["external_count"] == 0
    assert len(page["plot_heights"]) == 7
    assert min(page["plot_heights"]) > 100
    assert page["page_width"] <= 400


def test_plot_is_a_standalone_svg_file(run_directory, tmp_path):
    run_vuora("report", run_directory, "--plot", "delay", "--output", tmp_path / "delay.svg")
    line = ElementTree.parse(tmp_path / "delay.svg").find("{http://www.w3.org/2000/svg}polyline")
    assert line[0].text == GROUP_NAME
    assert line.get("points")


def test_exported_name_is_no_spreadsheet_formula(run_directory):
    rows = csv.DictReader(run_vuora("export", run_directory, "sessions").stdout.splitlines())
    assert [row["group"] for row in rows] == ["'" + GROUP_NAME] * 3


@pytest.mark.parametrize("arguments", [["check"], ["report"], ["export", "wire"]])
def test_directory_without_a_run_is_bad_input(arguments, tmp_path):
    result = run_vuora(arguments[0], tmp_path, *arguments[1:], check=False)
    assert result.returncode == 2
    assert "is not an output directory" in result.stderr
