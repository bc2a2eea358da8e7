#include "lab/records/frame_file.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "core/base/error.h"

namespace vuora {

void create_frame_file(const std::filesystem::path& video_path, const std::filesystem::path& output_path) {
  std::string program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("vuora-media");
  std::string command = "split";
  std::string input_option = "--input=" + std::filesystem::absolute(video_path).string();
  std::string output_option = "--output=" + output_path.string();
  const std::array<char*, 5> arguments{program.data(), command.data(), input_option.data(), output_option.data()};
  pid_t process_id = 0;
  if (const int error = ::posix_spawn(&process_id, program.c_str(), nullptr, nullptr, arguments.data(), environ)) {
    throw InputError(fmt::format("the key `video` needs the program {}: {}", program, std::strerror(error)));
  }
  int status = 0;
  if (::waitpid(process_id, &status, 0) < 0 || status != 0) {
    throw InputError(fmt::format("the key `video` must name H.264 or HEVC video, got {}", video_path.string()));
  }
}

}  // namespace vuora
