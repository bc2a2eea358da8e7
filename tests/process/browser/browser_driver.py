"""Drives headless Chromium, and serves it files as a broker's web server would."""

import functools
import http.server
import os
import re
import shutil
import subprocess
import threading
import urllib.parse

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from fleet import hash_public_key
from lab import PROJECT_ROOT, wait_until

SITE_DIRECTORY = PROJECT_ROOT / "build/web"
SCREENSHOT_DIRECTORY = PROJECT_ROOT / "build/screenshots"
WINDOW_SIZE = (1280, 720)
CHROMIUM_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 10.*, EXCLUDE 198.18.*",
    "--use-fake-device-for-media-stream",
    "--use-fake-ui-for-media-stream",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]
# ChromeDriver's defaults exempt a hidden tab from the throttling that users have.
THROTTLING_SWITCHES = ["disable-background-timer-throttling", "disable-backgrounding-occluded-windows"]
MAX_COLOR_ERROR = 6


def is_same_color(first, second):
    return all(abs(a - b) <= MAX_COLOR_ERROR for a, b in zip(first, second, strict=True))


class Browser:
    """Accepts the certificates of `trusted_key`, and no other that is self-signed."""

    def __init__(self, profile_directory, trusted_key):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        trust_flag = f"--ignore-certificate-errors-spki-list={hash_public_key(trusted_key)}"
        for flag in [*CHROMIUM_FLAGS, f"--user-data-dir={profile_directory}", trust_flag]:
            options.add_argument(flag)
        options.add_experimental_option("excludeSwitches", THROTTLING_SWITCHES)
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
        self.driver.set_script_timeout(60)
        self.resize_viewport(*WINDOW_SIZE)

    def resize_viewport(self, width, height):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def run_script(self, body, *arguments):
        """Runs the body of an async function, and returns its result."""
        return self.driver.execute_script(f"return (async () => {{ {body} }})()", *arguments)

    def click_element(self, element_id):
        self.driver.find_element(By.ID, element_id).click()

    def read_text(self, element_id):
        """Returns an empty string for a hidden element."""
        return self.driver.find_element(By.ID, element_id).text

    def wait_for_text(self, element_id, expected_text):
        try:
            wait_until(lambda: expected_text in self.read_text(element_id))
        except AssertionError:
            raise AssertionError(f"#{element_id} shows {self.read_text(element_id)!r}") from None

    def read_pixel(self, x, y):
        """Returns the color that the user sees at a point of the window."""
        command = f"ffmpeg -v error -i - -vf crop=1:1:{x}:{y} -f rawvideo -pix_fmt rgb24 -".split()
        return tuple(subprocess.check_output(command, input=self.driver.get_screenshot_as_png()))

    def wait_for_color(self, color, x=WINDOW_SIZE[0] // 2, y=WINDOW_SIZE[1] // 2):
        try:
            wait_until(lambda: is_same_color(self.read_pixel(x, y), color))
        except AssertionError:
            raise AssertionError(f"the pixel is {self.read_pixel(x, y)}: {self.read_text('status')}") from None

    def save_screenshot(self, name):
        SCREENSHOT_DIRECTORY.mkdir(exist_ok=True)
        (SCREENSHOT_DIRECTORY / f"{name}.png").write_bytes(self.driver.get_screenshot_as_png())

    def list_script_errors(self):
        """Omits failed connections, which the tests cause."""
        messages = [entry["message"] for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE"]
        return [message for message in messages if not re.search("(WebSocket|establish a) connection to", message)]

    def close(self):
        self.driver.quit()


class SiteServer:
    """Serves a directory, and passes the body of each POST request to `handle_post`."""

    def __init__(self, directory=SITE_DIRECTORY):
        self.requests = []  # The request line and the headers of each.
        self.handle_post = lambda _: ""
        site = self

        class Handler(http.server.SimpleHTTPRequestHandler):
            def log_request(self, *_):
                site.requests.append(f"{self.requestline}\n{self.headers}")

            def do_POST(self):
                body = site.handle_post(self.rfile.read(int(self.headers["Content-Length"])).decode()).encode()
                self.send_response(200)
                self.end_headers()
                self.wfile.write(body)

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(Handler, directory=directory))
        self.url = f"http://127.0.0.1:{self.server.server_port}/"
        threading.Thread(target=self.server.serve_forever, args=(0.02,)).start()

    def format_link(self, **parameters):
        return f"{self.url}#{urllib.parse.urlencode(parameters, doseq=True)}"

    def close(self):
        self.server.shutdown()
        self.server.server_close()
