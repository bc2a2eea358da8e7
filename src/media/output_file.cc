#include "media/output_file.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <filesystem>
#include <thread>

#include "core/base/error.h"

namespace vuora {

OutputFile::OutputFile(const std::string& path, const std::function<bool()>& keeps_waiting)
    : error_prefix_("cannot write " + path) {
  constexpr Duration kReaderPollInterval = 20ms;
  while (true) {
    const int descriptor =
        path == "-" ? ::dup(STDOUT_FILENO) : ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NONBLOCK, 0666);
    if (descriptor >= 0) {
      file_ = FileDescriptor(descriptor);
      return;
    }
    if (errno != ENXIO || !std::filesystem::is_fifo(path))
      throw InputError(error_prefix_ + ": " + std::strerror(errno));
    if (!keeps_waiting()) throw std::runtime_error(error_prefix_ + ": no reader has opened it");
    std::this_thread::sleep_for(kReaderPollInterval);
  }
}

bool OutputFile::write_chunk(Duration timeout) {
  pollfd request{.fd = file_.get(), .events = POLLOUT};
  if (::poll(&request, 1, static_cast<int>(timeout / 1ms)) <= 0) return false;
  std::array<std::uint8_t, PIPE_BUF> chunk;  // A writable pipe takes this much without blocking.
  const std::size_t size = std::min(chunk.size(), queued_bytes_.size());
  std::copy_n(queued_bytes_.begin(), size, chunk.begin());
  const ssize_t written_size = check_system_call(::write(file_.get(), chunk.data(), size), error_prefix_);
  queued_bytes_.erase(queued_bytes_.begin(), queued_bytes_.begin() + written_size);
  return true;
}

}  // namespace vuora
