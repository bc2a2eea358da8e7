#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "media/libav.h"

namespace vuora {

/// The packets of the video stream of a file or pipe, in any container. Its methods throw InputError.
class VideoInput {
 public:
  /// The path "-" is standard input. Opening a pipe waits for its first bytes.
  explicit VideoInput(const std::string& path);

  /// Returns false at the end.
  [[nodiscard]] bool read_packet(AVPacket& packet);
  /// Starts a thread that ends the input once `condition` holds, also while the calling thread waits for a pipe in
  /// read_packet.
  [[nodiscard]] std::jthread interrupt_when(std::function<bool()> condition);
  [[nodiscard]] bool is_interrupted() const { return is_interrupted_; }
  [[nodiscard]] AVStream& get_stream() const { return *stream_; }
  [[nodiscard]] const std::string& get_error_prefix() const { return error_prefix_; }

 private:
  std::string error_prefix_;
  std::atomic<bool> is_interrupted_ = false;
  AvPointer<AVFormatContext> format_;
  AVStream* stream_ = nullptr;
};

}  // namespace vuora
