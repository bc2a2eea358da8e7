"""The viewer's monitors, resizing, camera and observing, against `vuora-media send`."""

import subprocess

import pytest
from selenium.webdriver.common.actions.action_builder import ActionBuilder

from color_desktop import BLUE, GREEN
from lab import wait_until
from media_session import MEDIA_BINARY, VirtualDisplay


@pytest.fixture
def desktop(session, start_process):
    """The left half of its 640 by 360 pixels is green, and the right half blue."""
    display = VirtualDisplay(start_process)
    for color, x in ((GREEN, 0), (BLUE, 320)):
        options = ["-bg", f"#{bytes(color).hex()}", "-geometry", f"53x40+{x}+0", "-fn", "6x13"]
        start_process("xterm", *options, "-e", "cat", env=display.environment)
    return display


@pytest.fixture
def start_sender(session, desktop, start_process, tmp_path):
    def spawn_sender(*options, **link_parameters):
        (tmp_path / "desktop.token").write_text(session.desktop_token)
        options += ("--token-file", tmp_path / "desktop.token", "--display", desktop.name, "--fps", "10")
        start_process(MEDIA_BINARY, "send", "--gateway", session.gateways[0].settings["desktop_bind"], *options)
        session.open_viewer(**link_parameters)

    return spawn_sender


def test_user_sees_all_monitors_or_points_on_one(browser, desktop, start_sender):
    for name, x, output in (("left", 0, "screen"), ("right", 320, "none")):
        command = ["xrandr", "--setmonitor", name, f"320/85x360/95+{x}+0", output]
        subprocess.run(command, env=desktop.environment, check=True)
    start_sender("--chroma", "444")
    browser.wait_for_color(GREEN, 500)
    browser.wait_for_color(BLUE, 780)
    browser.click_element("toolbar-toggle")
    for expected_text in ("Monitor 1", "Monitor 2"):
        browser.click_element("monitor")
        browser.wait_for_text("monitor", expected_text)
    browser.wait_for_color(BLUE, 500)
    pointer = ActionBuilder(browser.driver)
    pointer.pointer_action.move_to_location(640, 400)
    pointer.perform()
    wait_until(lambda: desktop.run_xdotool("getmouselocation").startswith("x:480 y:200 "))


def test_resizable_desktop_follows_the_window_up_to_its_largest_size(browser, desktop, start_sender):
    browser.resize_viewport(501, 300)
    start_sender("--resizable")
    wait_until(lambda: browser.run_script("return [picture.width, picture.height]") == [500, 300])
    assert desktop.list_monitors() == ["500x300+0+0"]
    browser.resize_viewport(1280, 720)
    wait_until(lambda: desktop.list_monitors() == ["640x360+0+0"])
    browser.wait_for_color(BLUE, 1200)


def test_observer_sees_the_pointer_and_moves_it_only_with_the_control(
    session, browser, desktop, start_sender, start_process, tmp_path
):
    (tmp_path / "client.token").write_text(session.client_token)
    options = ["--gateway", session.gateways[0].settings["client_bind"], "--token-file", tmp_path / "client.token"]
    start_process(MEDIA_BINARY, "receive", *options, "--output", tmp_path / "user.h264")
    start_sender("--allow-observers", "--resizable", token=session.issue_token("observer", permissions="watch,input"))
    browser.wait_for_color(GREEN, 500)

    def move_pointer(x, y):
        pointer = ActionBuilder(browser.driver)
        pointer.pointer_action.move_to_location(x, y)
        pointer.perform()

    browser.click_element("toolbar-toggle")
    assert [browser.read_text(name) for name in ("camera", "clipboard", "fit")] == ["", "", ""]
    desktop.run_xdotool("mousemove", "10", "150")
    move_pointer(600, 600)
    wait_until(lambda: 0 < browser.run_script("return cursor.getBoundingClientRect().x") <= 20)
    browser.click_element("control")
    browser.wait_for_text("notice", "You control")
    assert desktop.run_xdotool("getmouselocation").startswith("x:10 y:150 ")
    move_pointer(640, 400)
    wait_until(lambda: desktop.run_xdotool("getmouselocation").startswith("x:320 y:200 "))


def test_camera_reaches_the_desktop(browser, start_sender, tmp_path):
    camera_path = tmp_path / "camera.h264"
    start_sender("--camera-output", camera_path)
    browser.wait_for_color(GREEN, 500)
    browser.click_element("toolbar-toggle")
    browser.click_element("camera")
    entries = ["-count_frames", "-show_entries", "stream=width,height,nb_read_frames", "-of", "csv"]

    def has_pictures():
        fields = subprocess.run(["ffprobe", "-v", "quiet", *entries, camera_path], capture_output=True).stdout.split(
            b","
        )
        return fields[1:3] == [b"640", b"480"] and int(fields[3]) >= 5

    wait_until(has_pictures)
