"""The viewer's cursor, clipboard, sound, microphone and full screen, against the formats of docs/media.md."""

import array
import ctypes
import itertools
import math
import struct

from selenium.webdriver import ActionChains, Keys

from color_desktop import BLUE
from lab import wait_until

CLIPBOARD_CHANNEL = 0
SAMPLE_RATE = 48_000
PACKET_SAMPLE_COUNT = 960
OPUS_APPLICATION_AUDIO = 2049


def prefix_size(message):
    return struct.pack(">I", len(message)) + message


def load_opus():
    opus = ctypes.CDLL("libopus.so.0")
    opus.opus_encoder_create.restype = opus.opus_decoder_create.restype = ctypes.c_void_p
    return opus


def encode_tone(frequency_hz):
    opus = load_opus()
    encoder = ctypes.c_void_p(opus.opus_encoder_create(SAMPLE_RATE, 1, OPUS_APPLICATION_AUDIO, None))
    packet = ctypes.create_string_buffer(1024)
    for first_index in itertools.count(step=PACKET_SAMPLE_COUNT):
        indexes = range(first_index, first_index + PACKET_SAMPLE_COUNT)
        samples = array.array("h", [int(10_000 * math.sin(math.tau * frequency_hz * i / SAMPLE_RATE)) for i in indexes])
        size = opus.opus_encode(encoder, samples.tobytes(), PACKET_SAMPLE_COUNT, packet, len(packet))
        yield packet.raw[:size]


def decode_peak(packets):
    opus = load_opus()
    decoder = ctypes.c_void_p(opus.opus_decoder_create(SAMPLE_RATE, 1, None))
    samples = (ctypes.c_int16 * PACKET_SAMPLE_COUNT)()
    peak = 0
    for packet in packets:
        assert opus.opus_decode(decoder, packet, len(packet), samples, len(samples), 0) == PACKET_SAMPLE_COUNT
        peak = max(peak, *samples)
    return peak


def test_cursor_has_the_shape_and_position_that_the_desktop_sends(session, browser):
    desktop = session.show_desktop()
    shape = struct.pack(">4H", 32, 32, 4, 6) + bytes([*BLUE, 255]) * 32 * 32
    for data in (b"short", shape):
        assert desktop.call_function("set_cursor_shape", data, ctypes.c_size_t(len(data))) == 0
    wait_until(lambda: ") 4 6, default" in browser.run_script("return picture.style.cursor"))
    desktop.send_bytes("cursor", struct.pack(">ii", 100, 50))
    browser.wait_for_color(BLUE, 2 * 100 - 4, 2 * 50 - 6)


def test_clipboard_travels_both_ways_and_precedes_the_paste_key(session, browser):
    desktop = session.show_desktop()
    permissions = {"permissions": ["clipboardReadWrite", "clipboardSanitizedWrite"]}
    browser.driver.execute_cdp_cmd("Browser.grantPermissions", permissions)
    desktop.write_channel(CLIPBOARD_CHANNEL, prefix_size(bytes(1_500_000)))  # Too large, so the viewer skips it.
    desktop_text = "<b>Größe</b> 😀\n" * 50_000
    desktop.write_channel(CLIPBOARD_CHANNEL, prefix_size(desktop_text.encode()))
    wait_until(lambda: browser.run_script("return navigator.clipboard.readText()") == desktop_text)

    local_text = "päivää " * 20_000
    browser.run_script("await navigator.clipboard.writeText(arguments[0])", local_text)
    ActionChains(browser.driver).key_down(Keys.CONTROL).send_keys("v").key_up(Keys.CONTROL).perform()
    wait_until(lambda: any(b"AB04" in event for event in desktop.inputs))
    expected_bytes = prefix_size(local_text.encode())
    assert desktop.read_channel(CLIPBOARD_CHANNEL, len(expected_bytes), timeout_s=0) == expected_bytes

    desktop.write_channel(CLIPBOARD_CHANNEL, prefix_size(b"from the desktop"))
    wait_until(lambda: browser.run_script("return navigator.clipboard.readText()") == "from the desktop")
    browser.click_element("toolbar-toggle")
    browser.click_element("clipboard")
    ActionChains(browser.driver).send_keys(Keys.END, " and back").perform()
    browser.save_screenshot("clipboard_dialog")
    browser.click_element("clipboard-send")
    assert desktop.read_channel(CLIPBOARD_CHANNEL, 29) == prefix_size(b"from the desktop and back")
    input_count = len(desktop.inputs)
    ActionChains(browser.driver).send_keys("a").perform()
    wait_until(lambda: any(b"AC01" in event for event in desktop.inputs[input_count:]))


def test_sound_microphone_and_full_screen(session, browser):
    desktop = session.show_desktop()
    browser.run_script("""
        const start = AudioBufferSourceNode.prototype.start;
        window.playedBuffers = [];
        AudioBufferSourceNode.prototype.start = function (time) {
            playedBuffers.push(this.buffer.getChannelData(0));
            start.call(this, time);
        };""")
    browser.click_element("toolbar-toggle")
    packets = encode_tone(1_000)
    wait_until(lambda: desktop.send_bytes("audio", next(packets)) or browser.run_script("return playedBuffers[9]"))
    samples = browser.run_script("return [...playedBuffers[9]]")
    period_count = sum(first < 0 <= second for first, second in itertools.pairwise(samples))
    assert abs(period_count - 1_000 * PACKET_SAMPLE_COUNT / SAMPLE_RATE) <= 1

    assert desktop.audio_packets == []
    browser.click_element("microphone")
    wait_until(lambda: decode_peak(list(desktop.audio_packets)) > 1_000)  # Chromium's fake device beeps.

    browser.click_element("fullscreen")
    wait_until(lambda: browser.run_script("return document.fullscreenElement !== null"))
