"""Fixtures that the process tests share. $VUORA_BUILD_DIRECTORY selects the build."""

import contextlib
import shutil
import subprocess

import pytest

from fleet import Fleet
from host_stalls import HostStallMonitor
from isolation import confine_worker, enter_test_namespaces
from lab import ExternalService, ScenarioRun
from live_session import LiveSession

HAS_FAILED = pytest.StashKey[bool]()


def pytest_configure():
    confine_worker()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol():
    """Also encloses the setup of wider fixtures. Their files outlive the test, but their servers become unreachable."""
    with enter_test_namespaces():
        yield


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    """Keeps `tmp_path` only after a failure: each etcd cluster takes 400 MB, and a whole run 16 GB."""
    report = (yield).get_result()
    item.stash[HAS_FAILED] = item.stash.get(HAS_FAILED, False) or report.failed
    if report.when == "teardown" and not item.stash[HAS_FAILED] and "tmp_path" in item.funcargs:
        shutil.rmtree(item.funcargs["tmp_path"], ignore_errors=True)


@pytest.fixture(autouse=True)
def state_home(tmp_path_factory, monkeypatch):
    """Keeps the endpoints' state files out of the user's home directory."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture
def host_stalls():
    with HostStallMonitor() as monitor:
        yield monitor


@pytest.fixture
def start_scenario(tmp_path):
    """Returns a function that starts `vuora run` on a scenario's text, and does not wait for it."""
    runs = []

    def start_run(text, *arguments):
        runs.append(ScenarioRun(tmp_path / f"run-{len(runs)}", text, *arguments))
        return runs[-1]

    yield start_run
    for run in runs:
        run.process.kill()
        run.process.wait()


@pytest.fixture
def run_scenario(start_scenario):
    """Returns a function that runs a scenario's text to its end."""
    return lambda text, *arguments: start_scenario(text, *arguments).wait_for_results()


@pytest.fixture
def etcd(tmp_path):
    with contextlib.closing(ExternalService("directory", tmp_path / "etcd-service")) as service:
        yield service


@pytest.fixture
def postgres(tmp_path):
    with contextlib.closing(ExternalService("archive", tmp_path / "postgres-service")) as service:
        yield service


@pytest.fixture
def fleet(tmp_path):
    with contextlib.closing(Fleet(tmp_path)) as gateways:
        yield gateways


@pytest.fixture
def open_session(fleet):
    """Returns a function that starts a LiveSession. Sessions close before the fleet stops."""
    with contextlib.ExitStack() as sessions:

        def start_session(gateways, session_id=None, tokens=None, frame_size=2_000):
            tokens = tokens or gateways[0].call_api("POST", "/v1/tokens", session_id=session_id)
            return sessions.enter_context(contextlib.closing(LiveSession(tokens, gateways, frame_size)))

        yield start_session


@pytest.fixture
def start_process():
    with contextlib.ExitStack() as cleanup:

        def spawn_process(*command, **options):
            process = cleanup.enter_context(subprocess.Popen(command, **options))
            cleanup.callback(process.terminate)
            return process

        yield spawn_process
