"""Accounts on a running gateway: the command, the limits, status and metrics."""

import time

from lab import run_vuora, wait_until

ACCOUNT = 'São "a"/b'


def get_account_status(gateway):
    return next(iter(gateway.get_status()["accounts"]), {})


def test_limits_apply_to_running_sessions(fleet, open_session):
    (gateway,) = fleet.start_gateways(1)

    def start_session(session_id):
        tokens = gateway.run_command("token", "--session", session_id, "--account", ACCOUNT)
        return open_session([gateway], tokens=tokens, frame_size=20_000)

    for session_id in (1, 2):
        start_session(session_id).wait_for_frames()
    settings = {"account": ACCOUNT, "weight": 2, "max_mbps": 4, "max_sessions": 2}
    arguments = ("account", "set", ACCOUNT, "--weight", 2, "--max-mbps", 4, "--max-sessions", 2)
    assert gateway.run_command(*arguments) == gateway.run_command("account", "list") == [settings]
    wait_until(lambda: get_account_status(gateway).get("share_mbps") == 4)

    start_time = time.monotonic()
    start_bytes = get_account_status(gateway)["sent_wire_bytes"]
    third = start_session(3)
    wait_until(lambda: gateway.get_status()["standby_sessions"] == 1)
    wait_until(lambda: get_account_status(gateway)["sent_wire_bytes"] > start_bytes + 1_000_000)
    assert time.monotonic() - start_time > 1.8  # 1 MB takes 2 s at 4 Mbps.
    assert gateway.get_status()["active_sessions"] == 2
    assert 'vuora_account_active_sessions{account="São \\"a\\"/b"} 2' in gateway.send_request("GET", "/metrics")[1]

    gateway.run_command("account", "set", ACCOUNT)
    third.wait_for_frames()
    assert get_account_status(gateway)["active_sessions"] == 3

    gateway.run_command("account", "remove", ACCOUNT)
    wait_until(lambda: not get_account_status(gateway))
    third.wait_for_frames()


def test_command_refuses_invalid_settings(fleet):
    (gateway,) = fleet.start_gateways(1)
    for arguments, message in [
        (("",), "name must not be empty"),
        (("a" * 65,), "1 to 64 bytes"),
        (("a", "--weight", 0), "weight"),
        (("a", "--max-mbps", "nan"), "max_mbps"),
        (("a", "--max-mbps", "inf"), "max_mbps"),
    ]:
        result = run_vuora("account", "set", *arguments, "--config", gateway.config_file, check=False)
        assert result.returncode == 2 and message in result.stderr
    assert gateway.run_command("account", "list") == []


def test_run_configures_the_accounts_of_its_scenario_on_every_gateway(start_scenario):
    groups = "".join(
        f"""[[groups]]
        name = "on_{gateway}"
        account = "acme"
        gateway = {gateway}
        session_count = 1
        trace = "traces/video.csv"
        adaptive = false
        keyframe_bytes = 20000
        """
        for gateway in (0, 1)
    )
    accounts = 'accounts = [{name = "acme", max_mbps = 4}]'
    run = start_scenario(f"duration_s = 3\nwarmup_s = 1\ncluster.gateway_count = 2\n{accounts}\n{groups}")
    (account,) = run.wait_for_results().summary["accounts"]
    assert 0 < account["wire_mbps"] < 2 * 4.4 < account["offered_mbps"]
