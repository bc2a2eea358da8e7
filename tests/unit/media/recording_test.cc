#include "media/recording.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "core/base/error.h"
#include "media/monitor_encoder.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

using testing::ElementsAre;

struct RecordedTracks {
  std::vector<std::vector<std::int64_t>> frame_times_ms;  // For each video track.
  std::vector<std::string> pointer_events;
  std::vector<std::int16_t> samples;  // The left channel.
};

RecordedTracks read_recording(const std::filesystem::path& path) {
  AVFormatContext* context = nullptr;
  check_av_call(avformat_open_input(&context, path.c_str(), nullptr, nullptr), path);
  const AvPointer<AVFormatContext> format(context);
  const AvPointer<AVPacket> packet(av_packet_alloc());
  RecordedTracks tracks{.frame_times_ms = std::vector<std::vector<std::int64_t>>(format->nb_streams / 2)};
  OpusDecoder decoder;
  for (; av_read_frame(context, packet.get()) == 0; av_packet_unref(packet.get())) {
    const int monitor_index = packet->stream_index / 2;
    const AVMediaType type = context->streams[packet->stream_index]->codecpar->codec_type;
    if (type == AVMEDIA_TYPE_VIDEO) tracks.frame_times_ms[monitor_index].push_back(packet->pts);
    if (type == AVMEDIA_TYPE_SUBTITLE) {
      const std::string_view text = view_as_text({packet->data, static_cast<std::size_t>(packet->size)});
      const std::size_t start = text.find('(');
      tracks.pointer_events.push_back(fmt::format("{} {}+{} {}", monitor_index, packet->pts, packet->duration,
                                                  text.substr(start + 1, text.find(')') - start - 1)));
    }
    if (type != AVMEDIA_TYPE_AUDIO) continue;
    const SampleView samples = decoder.decode_packet({packet->data, static_cast<std::size_t>(packet->size)});
    for (std::size_t index = 0; index < samples.size(); index += kAudioChannelCount)
      tracks.samples.push_back(samples[index]);
  }
  return tracks;
}

double compute_tone_phase(int frequency, std::int64_t sample_index) {
  return 2 * std::numbers::pi * frequency * static_cast<double>(sample_index) / kAudioSampleRate;
}

/// Returns the amplitude of `frequency` in the 200 ms from `start`.
double measure_tone(const std::vector<std::int16_t>& samples, int frequency, Duration start) {
  constexpr std::int64_t kSampleCount = kAudioSampleRate / 5;
  double real = 0;
  double imaginary = 0;
  for (std::int64_t index = 0; index < kSampleCount; ++index) {
    const double sample = samples.at((start * kAudioSampleRate / 1s) + index);
    real += sample * std::cos(compute_tone_phase(frequency, index));
    imaginary += sample * std::sin(compute_tone_phase(frequency, index));
  }
  return 2 * std::hypot(real, imaginary) / kSampleCount;
}

class RecordingTest : public testing::Test {
 protected:
  static constexpr Timestamp kStartTime{1h};
  static constexpr double kToneAmplitude = 8'000;

  static void SetUpTestSuite() { av_log_set_level(AV_LOG_ERROR); }

  void set_monitor_count(int count, bool carries_layout = true) {
    MonitorLayout layout;
    for (int index = 0; index < count; ++index) layout.monitors.push_back({index * 64, 0, 64, 64});
    encoders_.clear();
    for (int index = 0; index < count; ++index)
      encoders_.emplace_back(picture_.get_picture(), carries_layout ? layout.encode_sei() : ByteVector{});
  }

  void add_frame(std::uint32_t monitor_id, Duration time, std::optional<std::size_t> keyframe_budget = {}) {
    const EncodedPicture frame = encoders_[monitor_id].encode_picture(
        picture_.get_picture(), {.capture_time = kStartTime + time, .keyframe_budget = keyframe_budget});
    recording_->add_frame({.payload = {frame.payload.begin(), frame.payload.end()},
                           .is_keyframe = frame.is_keyframe,
                           .capture_time = kStartTime + time,
                           .monitor_id = monitor_id});
    recording_->write_packets(kStartTime + time);
  }

  /// Adds one second, whose capture times have jitter.
  void add_tone(AudioSource source, int frequency, Duration start) {
    OpusEncoder encoder;
    for (int index = 0; index < 1s / kAudioPacketDuration; ++index) {
      std::vector<std::int16_t> samples;
      for (int offset = 0; offset < kPacketSampleCount; ++offset) {
        const double phase = compute_tone_phase(frequency, (index * kPacketSampleCount) + offset);
        samples.insert(samples.end(), kAudioChannelCount, static_cast<std::int16_t>(kToneAmplitude * std::sin(phase)));
      }
      const ByteView packet = encoder.encode_packet(samples);
      const Timestamp time = kStartTime + start + (index * kAudioPacketDuration) + (index % 3 * 7'300us);
      recording_->add_audio({source, static_cast<std::uint64_t>(index), time, {packet.begin(), packet.end()}});
    }
  }

  [[nodiscard]] RecordedTracks read_file(const std::string& name) const {
    return read_recording(directory_.get_path() / name);
  }

  TemporaryDirectory directory_;
  std::optional<Recording> recording_{std::in_place, directory_.get_path() / "call.mkv"};
  ScreenPicture picture_{64, 64, AV_PIX_FMT_YUV420P};
  std::vector<VideoEncoder> encoders_;
};

TEST_F(RecordingTest, UnfinishedFileHasFramesAndBothVoicesAtTheirCaptureTimes) {
  set_monitor_count(2);
  add_frame(0, 0ms);
  add_frame(1, 100ms);
  add_tone(AudioSource::desktop, 400, 500ms);
  add_tone(AudioSource::user, 1'000, 1s);
  add_frame(0, 2500ms);
  recording_->write_packets(kStartTime + 2520ms + Recording::kReorderDelay + Recording::kFlushInterval);

  const RecordedTracks tracks = read_file("call.mkv");
  EXPECT_THAT(tracks.frame_times_ms, ElementsAre(ElementsAre(0, 2500), ElementsAre(100)));
  for (const auto& [start, has_desktop, has_user] :
       {std::tuple{200ms, 0, 0}, {600ms, 1, 0}, {1200ms, 1, 1}, {1700ms, 0, 1}, {2200ms, 0, 0}}) {
    EXPECT_NEAR(measure_tone(tracks.samples, 400, start) / kToneAmplitude, has_desktop, 0.1) << start.count();
    EXPECT_NEAR(measure_tone(tracks.samples, 1'000, start) / kToneAmplitude, has_user, 0.1) << start.count();
  }
}

TEST_F(RecordingTest, ShowsThePointerOnItsMonitor) {
  set_monitor_count(2);
  recording_->add_pointer({10, 20}, kStartTime - 1s);
  add_frame(0, 0ms);
  add_frame(1, 0ms);
  recording_->add_pointer({70, 30}, kStartTime + 150ms);
  recording_->add_pointer({INT32_MIN, 30}, kStartTime + 250ms);
  recording_->finish_recording(kStartTime + 1s);
  EXPECT_THAT(read_file("call.mkv").pointer_events, ElementsAre("0 0+100 10,20", "0 100+100 10,20", "1 200+100 6,30"));
}

TEST_F(RecordingTest, NewLayoutAndRestartEachStartAnotherFile) {
  set_monitor_count(1);
  add_frame(0, 0ms);
  add_frame(0, 900ms);
  set_monitor_count(2);
  add_frame(0, 1000ms);
  add_frame(1, 1020ms);
  recording_->finish_recording(kStartTime + 2s);
  recording_.emplace(directory_.get_path() / "call.mkv");
  set_monitor_count(1);
  add_frame(0, 3s);
  recording_->finish_recording(kStartTime + 4s);

  EXPECT_THAT(read_file("call.mkv").frame_times_ms, ElementsAre(ElementsAre(0, 900)));
  EXPECT_THAT(read_file("call-2.mkv").frame_times_ms, ElementsAre(ElementsAre(0), ElementsAre(20)));
  EXPECT_THAT(read_file("call-3.mkv").frame_times_ms, ElementsAre(ElementsAre(0)));
}

TEST_F(RecordingTest, UnannouncedMonitorStartsFileWithKeyframesOfAll) {
  set_monitor_count(2, /*carries_layout=*/false);
  add_frame(0, 0ms);
  add_frame(1, 100ms);
  EXPECT_THAT(recording_->take_keyframe_requests(), ElementsAre(0));
  add_frame(0, 150ms);
  add_frame(0, 200ms, 10'000);
  recording_->finish_recording(kStartTime + 1s);

  EXPECT_THAT(read_file("call-2.mkv").frame_times_ms, ElementsAre(ElementsAre(100), ElementsAre(0)));
}

TEST_F(RecordingTest, RecordsSoundWithoutVideo) {
  add_tone(AudioSource::user, 400, 0s);
  recording_->write_packets(kStartTime + Recording::kKeyframeTimeout);
  EXPECT_GT(measure_tone(read_file("call.mkv").samples, 400, 100ms), 0.9 * kToneAmplitude);
}

TEST_F(RecordingTest, LeavesNoEmptyFileAndRefusesWhatIsNoRegularFile) {
  recording_->finish_recording(kStartTime);
  recording_.reset();
  EXPECT_TRUE(std::filesystem::is_empty(directory_.get_path()));
  EXPECT_THROW(Recording{directory_.get_path()}, InputError);
  EXPECT_THROW(Recording{directory_.get_path() / "missing" / "call.mkv"}, InputError);
}

}  // namespace
}  // namespace vuora
