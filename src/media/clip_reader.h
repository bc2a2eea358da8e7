#pragma once

#include "media/clip/access_unit_parser.h"
#include "media/libav.h"

namespace vuora {

/// Reads H.264 or HEVC from a raw stream or any container. Its methods throw InputError.
class ClipReader {
 public:
  /// The path "-" is standard input.
  explicit ClipReader(const std::string& path);

  /// Returns nothing at the end. The payload is valid until the next call.
  [[nodiscard]] std::optional<ClipFrame> read_frame();

 private:
  void open_filter();
  [[nodiscard]] bool read_filtered_packet();
  [[nodiscard]] Duration compute_interval();

  std::string error_prefix_;
  AvPointer<AVFormatContext> format_;
  AVStream* stream_ = nullptr;
  AvPointer<AVBSFContext> filter_;
  AvPointer<AVPacket> packet_{check_allocation(av_packet_alloc())};
  std::optional<AccessUnitParser> parser_;
  bool has_started_ = false;
  std::int64_t previous_decode_time_ = AV_NOPTS_VALUE;  // These two are in the stream's time base.
  std::int64_t previous_duration_ = 0;
};

}  // namespace vuora
