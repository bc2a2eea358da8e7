#pragma once

#include "media/clip/access_unit_parser.h"
#include "media/video_input.h"

namespace vuora {

/// Reads H.264 or HEVC from a raw stream or any container. Its methods throw InputError.
class ClipReader {
 public:
  /// The path "-" is standard input.
  explicit ClipReader(const std::string& path);

  /// Returns nothing at the end. The payload is valid until the next call.
  [[nodiscard]] std::optional<ClipFrame> read_frame();
  /// As VideoInput::interrupt_when. The frame that read_frame then returns may be incomplete.
  [[nodiscard]] std::jthread interrupt_when(std::function<bool()> condition) {
    return input_.interrupt_when(std::move(condition));
  }

 private:
  void open_filter();
  void apply_new_parameter_sets();
  [[nodiscard]] bool read_filtered_packet();
  [[nodiscard]] Duration compute_interval();

  VideoInput input_;
  std::string error_prefix_ = input_.get_error_prefix();
  AVStream* stream_ = &input_.get_stream();
  AvPointer<AVBSFContext> filter_;
  AvPointer<AVPacket> packet_{check_allocation(av_packet_alloc())};
  std::optional<AccessUnitParser> parser_;
  bool has_started_ = false;
  bool has_new_parameter_sets_ = false;
  std::int64_t previous_decode_time_ = AV_NOPTS_VALUE;  // These two are in the stream's time base.
  std::int64_t previous_duration_ = 0;
};

}  // namespace vuora
