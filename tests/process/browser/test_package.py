"""The npm package, installed outside the checkout."""

import contextlib
import ctypes
import os
import random
import shutil
import signal
from pathlib import Path

import pytest

from browser_driver import SiteServer
from lab import PROJECT_ROOT, run_program, wait_until
from live_session import ClientConfig, Endpoint, create_observer_options

PAGE = """<!doctype html>
<link rel="icon" href="data:,">
<script type="importmap">{"imports": {"@vuora/client": "./node_modules/@vuora/client/client/index.js"}}</script>"""
SECRET = "a secret of 20 bytes"


@pytest.fixture
def run_application(tmp_path, browser):
    """Returns a function that runs a script with the module of consumer.ts as `app`."""
    directory = tmp_path / "application"
    directory.mkdir()
    (directory / "package.json").write_text('{"type": "module"}')
    (directory / "index.html").write_text(PAGE)
    shutil.copy(Path(__file__).with_name("consumer.ts"), directory)
    (tool_directory,) = PROJECT_ROOT.glob("build/tools/emscripten-*/bin")
    (package,) = PROJECT_ROOT.glob("build/vuora-client-*.tgz")
    options = {"cwd": directory, "env": os.environ | {"PATH": f"{os.environ['PATH']}:{tool_directory}"}}
    run_program("npm", "install", "--offline", "--no-audit", "--no-update-notifier", package, **options)
    compiler_options = ["--strict", "--target", "ES2022", "--module", "NodeNext"]
    run_program(PROJECT_ROOT / "web/node_modules/.bin/tsc", *compiler_options, "consumer.ts", **options)
    with contextlib.closing(SiteServer(directory)) as site:
        browser.driver.get(site.url)
        yield lambda body, *values: browser.run_script(f"const app = await import('./consumer.js'); {body}", *values)


def test_whole_api_works_across_a_gateway_kill(session, run_application):
    desktop = session.start_desktop(SECRET.encode())
    options = {"token": session.client_token, "gateways": session.gateway_urls[:1], "secret": SECRET}
    run_application("await app.openSession(arguments[0])", options)
    wait_until(
        lambda: run_application("const s = await app.session.getStatistics(); return s.hasStandby && s.frameCount")
    )

    assert run_application("return app.session.sendInput(new Uint8Array([9, 1, 2, 3]).subarray(1))") == 0
    wait_until(lambda: desktop.inputs == [bytes([1, 2, 3])])
    wait_until(lambda: run_application("await app.session.sendAudio(new Uint8Array([7]))") or desktop.audio_packets)
    wait_until(lambda: desktop.send_bytes("audio", b"\5\6") or run_application("return app.audio[0]") == [5, 6])
    assert desktop.audio_packets[0] == b"\7"
    run_application("await app.session.setMaxFrameRate(24)")
    frame_rate = ctypes.c_uint32()
    wait_until(
        lambda: desktop.call_function("get_frame_rate_target", ctypes.byref(frame_rate)) == 0 and frame_rate.value == 24
    )
    run_application("await app.session.renewToken(arguments[0])", session.issue_token("client"))

    data = random.Random(1).randbytes(2_000_000)
    desktop.write_channel(15, data)
    assert desktop.read_channel(15, 1_000) == data[:1_000]
    session.gateways[desktop.endpoint.gateway_id].stop_process(signal.SIGKILL)
    assert desktop.read_channel(15, len(data) - 1_000) == data[1_000:]
    wait_until(lambda: run_application("return app.session.getChannelBacklog(15)") == 0)

    statistics = run_application("await app.session.close(); return app.session.getStatistics()")
    indexes = run_application("return app.frameIndexes")
    assert indexes == list(range(indexes[0], indexes[-1] + 1))
    assert len(indexes) == statistics["frameCount"] + sum(statistics["lostFrameCounts"].values())
    assert statistics["state"] == run_application("return app.events.at(-1).state") == "closed"
    assert run_application("return app.describeFailure(app.session.requestKeyframe())").startswith("closed: ")


def test_invalid_arguments_are_named(session, run_application):
    options = {"token": session.client_token, "gateways": session.gateway_urls}
    for change, expected_text in [
        ({"token": "text"}, "token is malformed"),
        ({"token": session.desktop_token}, "token must have the role client"),
        ({"gateways": []}, "at least one URL"),
        ({"gateways": ["gateway.example:443"]}, 'got "gateway.example:443"'),
        ({"gateways": ["wss://user@gateway.example"]}, "must be wss://HOST:PORT"),
        ({"secret": ""}, "at least 16 bytes, got 0"),
    ]:
        failure = run_application("return app.describeFailure(app.openSession(arguments[0]))", options | change)
        assert failure.startswith("invalid_argument: ")
        assert expected_text in failure
    run_application("await app.openSession(arguments[0])", options)
    for call, expected_text in [
        ("sendInput(new Uint8Array(1025))", "1025"),
        ("sendAudio('text')", "data must be a Uint8Array"),
        ("writeChannel(16, new Uint8Array(1))", "channel must be an integer from 0 to 15, got 16"),
        ("sendViewerMessage({type: 'touch'})", "got touch"),
        ("sendViewerMessage({type: 'pointer', x: 1.5})", "x must be an integer"),
        ("renewToken(null)", "token"),
    ]:
        failure = run_application(f"return app.describeFailure(app.session.{call})")
        assert failure.startswith("invalid_argument: "), failure
        assert expected_text in failure


def test_observer_watches_and_takes_the_input(session, run_application):
    desktop = session.start_desktop(options=create_observer_options(lambda *_: None))
    user = Endpoint("client", session.client_token, session.gateways, ClientConfig())
    session.cleanup.callback(user.close)
    token = session.issue_token("observer", permissions="watch,input")
    run_application("await app.openSession(arguments[0])", {"token": token, "gateways": session.gateway_urls})
    wait_until(lambda: run_application("return (await app.session.getStatistics()).frameCount"))
    permissions = run_application("return app.session.getPermissions()")
    assert permissions == {"watch": True, "listen": False, "input": True, "user": False}

    send_input = "app.session.sendInput(new Uint8Array([7]))"
    assert run_application(f"return app.describeFailure({send_input})").startswith("not_permitted: ")
    run_application("await app.session.requestInput(true)")
    wait_until(lambda: run_application(f"return {send_input}.then(() => true, () => false)"))
    wait_until(lambda: desktop.inputs == [b"\7"])
    assert user.close_cause is None
