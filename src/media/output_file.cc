#include "media/output_file.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>

#include "core/base/error.h"

namespace vuora {

OutputFile::OutputFile(const std::string& path)
    : error_prefix_("cannot write " + path),
      file_(path == "-" ? ::dup(STDOUT_FILENO) : ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0666)) {
  if (file_.get() < 0) throw InputError(error_prefix_ + ": " + std::strerror(errno));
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
