"""The viewer's decoder."""

import subprocess

from color_desktop import BLUE, GREEN, RED, encode_keyframe
from lab import VUORA_BINARY, run_program, wait_until


def test_single_frame_of_a_static_screen_is_shown_also_after_a_corrupt_one(session, browser):
    desktop = session.show_desktop()
    desktop.is_static = True
    desktop.show_color(GREEN)
    browser.wait_for_color(GREEN)

    grant_count = desktop.grant_count
    desktop.frame = encode_keyframe(RED)[:40]
    browser.wait_for_text("status", "The picture could not be decoded")
    wait_until(lambda: desktop.grant_count > grant_count)
    desktop.show_color(BLUE)
    browser.wait_for_color(BLUE)


def test_clip_with_reordered_frames_plays(session, browser, tmp_path):
    source = "testsrc2=s=640x360:r=30:d=1[first];color=0x1e783c:s=640x360:r=30:d=30[last];[first][last]concat"
    tags = "-colorspace smpte170m -color_primaries bt709 -color_trc iec61966-2-1"
    options = f"-v error -filter_complex {source} -c:v libx264 -preset veryfast -bf 2 -g 60 {tags}"
    run_program("ffmpeg", *options.split(), tmp_path / "clip.mp4")
    (tmp_path / "desktop.token").write_text(session.desktop_token)
    command = [VUORA_BINARY.with_name("vuora-media"), "send", "--token-file", "desktop.token", "--input", "clip.mp4"]
    with subprocess.Popen(
        [*command, "--gateway", session.gateways[0].settings["desktop_bind"]], cwd=tmp_path
    ) as sender:
        try:
            session.open_viewer()
            browser.wait_for_color((0x1E, 0x78, 0x3C))
        finally:
            sender.kill()


def test_frame_rate_limit_follows_a_saturated_decoder_and_is_lifted_afterwards(browser, site):
    browser.driver.get(site.url)
    limits = browser.run_script("""
        const limit = new (await import("./viewer/frame_rate_limit.js")).FrameRateLimit();
        return [0, 4, ...Array(30).fill(0)].map((queueSize, second) => {
            for (let count = 0; count < 30; ++count) limit.recordDecodedFrame(queueSize);
            return limit.updateLimit(1000 * (second + 1));
        });""")
    assert limits[:3] == [0, 24, 26]
    assert limits[-1] == 0
