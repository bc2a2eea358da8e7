"""A live X desktop in the browser, through `vuora cluster` and `vuora-media`."""

import json
import signal
import subprocess

from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.action_builder import ActionBuilder

from lab import PROJECT_ROOT, run_vuora, wait_until

TERMINAL_COLOR = (0x14, 0x21, 0x3D)


def wait_for_file(path):
    return wait_until(lambda: path.exists() and path.read_text().endswith("\n") and path.read_text())


def test_user_types_and_points_while_a_gateway_is_killed(browser, tmp_path):
    directory = tmp_path / "demo"
    command = [PROJECT_ROOT / "scripts/browser-demo", "--no-build", directory]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as demo:
        try:
            assert any("Press Enter" in line for line in demo.stdout)
            browser.resize_viewport(800, 360)  # Half the desktop's size, between bars of 80 pixels.
            browser.driver.get((directory / "viewer.url").read_text().strip())
            browser.wait_for_color(TERMINAL_COLOR, 400, 300)
            command = ["status", "--session", 1, "--config", directory / "gateway-0.toml", "--format", "json"]
            wait_until(lambda: json.loads(run_vuora(*command).stdout).get("transport") == "quic")

            pointer = ActionBuilder(browser.driver)
            pointer.pointer_action.move_to_location(180, 120).click()
            pointer.perform()
            ActionChains(browser.driver).send_keys(f"cd {tmp_path}; clear", Keys.ENTER, "echo 'Typed, ").perform()
            demo.stdin.write("\n")
            ActionChains(browser.driver).send_keys(
                "during a KILLL", Keys.BACKSPACE, "!' | tee typed", Keys.ENTER
            ).perform()
            assert "Killed gateway" in demo.stdout.readline()
            assert wait_for_file(tmp_path / "typed") == "Typed, during a KILL!\n"
            line = r"xdotool getmouselocation >pointer; printf '\e]11;#1e783c\a'"
            ActionChains(browser.driver).send_keys(line, Keys.ENTER).perform()
            assert wait_for_file(tmp_path / "pointer").startswith("x:200 y:240 ")
            browser.wait_for_color((0x1E, 0x78, 0x3C), 400, 300)
            browser.resize_viewport(1280, 720)
            browser.click_element("toolbar-toggle")
            browser.save_screenshot("live_desktop")
        finally:
            demo.send_signal(signal.SIGTERM)
