#pragma once

#include <deque>
#include <functional>
#include <string>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// A file or pipe whose reader cannot block the caller for longer than a timeout.
class OutputFile {
 public:
  /// The path "-" is standard output. Throws InputError.
  /// It waits for a FIFO's reader while `keeps_waiting` returns true.
  OutputFile(const std::string& path, const std::function<bool()>& keeps_waiting);

  void queue_bytes(ByteView bytes) { queued_bytes_.insert(queued_bytes_.end(), bytes.begin(), bytes.end()); }
  /// Writes the first few kilobytes of the queue. Returns false if the reader made no room for them within `timeout`.
  /// Throws std::system_error.
  bool write_chunk(Duration timeout);
  [[nodiscard]] std::size_t get_queued_size() const { return queued_bytes_.size(); }

 private:
  std::string error_prefix_;
  FileDescriptor file_;
  std::deque<std::uint8_t> queued_bytes_;
};

}  // namespace vuora
