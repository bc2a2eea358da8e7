#include "media/capture_timer.h"
#include "media/commands.h"
#include "media/receiving_session.h"
#include "media/sending_session.h"
#include "media/video_decoder.h"
#include "media/video_encoder.h"
#include "media/viewer_window.h"
#include "media/x_display.h"

namespace vuora {
namespace {

/// The longest time that input waits while the viewer waits for a frame.
constexpr Duration kInputPollInterval = 2ms;
/// The longest time that a grant or the clipboard waits while the sender waits for a change of the screen.
constexpr Duration kGrantPollInterval = 5ms;
/// While frames wait, the viewer presents a picture only this often.
constexpr Duration kBusyPresentInterval = 50ms;

}  // namespace

void send_display(const SessionOptions& options, const std::string& display_name, int frame_rate) {
  const std::unique_ptr<ScreenCapture> capture = open_x_capture(display_name);
  const std::unique_ptr<InputSink> input_sink = open_x_input(display_name);
  const std::unique_ptr<Clipboard> clipboard = open_x_clipboard(display_name, /*reads_current_text=*/false);
  ScreenImage previous_image = capture->capture_image();
  VideoEncoder encoder(previous_image.width, previous_image.height, frame_rate);
  SendingSession session(options, /*obeys_targets=*/true, input_sink.get());
  session.wait_for_first_grant();
  CaptureTimer timer;
  while (session.sleep_until(timer.get_earliest_time())) {
    const bool is_due = session.has_grant() || timer.needs_refinement(get_session_time());
    const bool has_changed = capture->wait_for_change(is_due ? 0ms : kGrantPollInterval);
    if (const std::optional<CursorImage> shape = capture->take_cursor_shape())
      session.set_cursor_shape(shape->encode_shape());
    session.synchronize_clipboard(*clipboard);
    if (!is_due && !has_changed) continue;
    const Timestamp capture_time = get_session_time();
    const ScreenImage image = capture->capture_image();
    if (image.width != previous_image.width || image.height != previous_image.height) {
      encoder = VideoEncoder(image.width, image.height, frame_rate);  // Its first picture is a keyframe.
    }
    previous_image = image;
    const EncodedPicture picture =
        encoder.encode_picture(image.pixels, image.row_size, session.get_target_bit_rate(), session.take_grant());
    session.submit_frame(picture.payload, picture.is_keyframe, capture_time);
    timer.record_picture(capture_time, Duration{1s} / session.limit_frame_rate(frame_rate), picture.is_rate_limited);
  }
  session.finish_session();
}

void view_display(const SessionOptions& options, bool shows_late_frames) {
  ViewerWindow window;
  const std::optional<std::string> display_name = window.find_x_display();
  const std::unique_ptr<Clipboard> clipboard =
      display_name ? open_x_clipboard(*display_name, /*reads_current_text=*/true) : nullptr;
  VideoDecoder decoder;
  ReceivingSession session(options);
  if (shows_late_frames) session.show_late_frames();
  DecodeQueue queue;
  AvPointer<AVFrame> newest_picture;
  Timestamp present_time;
  while (session.is_running() && window.poll_events([&](const InputEvent& event) { session.send_input(event); })) {
    for (DecodableFrame& frame : session.take_frames(queue.is_empty() ? kInputPollInterval : 0ms)) {
      queue.push_frame(std::move(frame));
    }
    if (clipboard) session.synchronize_clipboard(*clipboard);
    if (std::optional<CursorImage> shape = session.take_cursor_shape()) window.set_cursor(std::move(*shape));
    const Timestamp now = get_session_time();
    if (queue.poll_keyframe_request(now)) session.request_keyframe();
    const std::optional<DecodableFrame> frame = queue.pop_frame(now);
    if (!frame) continue;
    AvPointer<AVFrame> picture = decoder.decode_picture(frame->payload);
    if (const auto frame_rate = queue.record_decode_duration(get_session_time() - now)) {
      session.set_max_frame_rate(*frame_rate);
    }
    if (picture && frame->is_shown) newest_picture = std::move(picture);
    if (newest_picture && (queue.is_empty() || now - present_time >= kBusyPresentInterval)) {
      window.show_picture(*std::exchange(newest_picture, nullptr));
      present_time = now;
    }
  }
  session.finish_session();
}

}  // namespace vuora
