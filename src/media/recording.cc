#include "media/recording.h"

#include <fmt/core.h>

namespace vuora {

void Recording::add_frame(DecodableFrame frame) {
  if (!mixer_) mixer_.emplace(frame.capture_time);
  if (frame.is_keyframe) handle_keyframe(frame);
  if (keyframe_monitors_.contains(frame.monitor_id)) frames_.push_back(std::move(frame));
}

void Recording::handle_keyframe(const DecodableFrame& frame) {
  const std::optional<MonitorLayout> layout = MonitorLayout::decode_sei(frame.payload);
  const bool has_new_layout = std::exchange(layout_, layout) != layout && !keyframe_monitors_.empty();
  const bool lacks_track = file_->is_started() && !keyframe_monitors_.contains(frame.monitor_id);
  monitor_count_ = layout ? layout->monitors.size() : std::max<std::size_t>(monitor_count_, frame.monitor_id + 1);
  if (has_new_layout || lacks_track) {
    finish_file(frame.capture_time);
    file_.emplace(path_);
    keyframe_monitors_.clear();
  }
  keyframe_monitors_.insert(frame.monitor_id);
  if (lacks_track && !has_new_layout) request_missing_keyframes();  // A new layout brings them by itself.
}

void Recording::request_missing_keyframes() {
  for (std::uint32_t id = 0; id < monitor_count_; ++id) {
    if (!keyframe_monitors_.contains(id)) keyframe_requests_.push_back(id);
  }
}

void Recording::add_audio(const AudioPacket& packet) {
  if (!mixer_) mixer_.emplace(packet.capture_time);
  mixer_->add_packet(packet);
}

void Recording::add_pointer(const CursorPosition& position, Timestamp time) {
  if (!mixer_) pointer_positions_.clear();
  pointer_positions_.emplace_back(time, position);
}

void Recording::write_packets(Timestamp now) {
  if (!mixer_) return;
  if (!file_->is_started()) {
    const bool has_all_keyframes = monitor_count_ > 0 && keyframe_monitors_.size() >= monitor_count_;
    if (!has_all_keyframes && now < mixer_->get_next_time() + kKeyframeTimeout) return;
    start_file();
    request_missing_keyframes();
  }
  write_until(now - kReorderDelay);
  if (now < flush_time_) return;
  file_->flush_file();
  flush_time_ = now + kFlushInterval;
}

void Recording::finish_recording(Timestamp now) {
  if (mixer_) finish_file(now);
}

void Recording::start_file() {
  for (const std::uint32_t id : keyframe_monitors_) {
    file_->add_monitor(*std::ranges::find(frames_, id, &DecodableFrame::monitor_id));
  }
  file_->start_file(mixer_->get_next_time(), mixer_->get_context());
  fmt::print(stderr, "vuora-media: recording to {}\n", file_->get_path().string());
}

void Recording::write_until(Timestamp end_time) {
  while (mixer_->get_next_time() < end_time) {
    const Timestamp audio_time = mixer_->get_next_time();
    for (; !frames_.empty() && frames_.front().capture_time <= audio_time; frames_.pop_front()) {
      file_->write_frame(frames_.front());
    }
    write_pointer(audio_time);
    file_->write_audio(mixer_->encode_packet(), audio_time);
  }
}

void Recording::write_pointer(Timestamp time) {
  while (pointer_positions_.size() > 1 && pointer_positions_[1].first <= time) pointer_positions_.pop_front();
  if (time < pointer_time_ || pointer_positions_.empty()) return;
  file_->write_pointer(pointer_positions_.front().second, time, kPointerInterval);
  pointer_time_ = time + kPointerInterval;
}

void Recording::finish_file(Timestamp end_time) {
  if (!file_->is_started()) start_file();
  write_until(end_time);
  for (const DecodableFrame& frame : std::exchange(frames_, {})) file_->write_frame(frame);
  file_->finish_file();
}

}  // namespace vuora
