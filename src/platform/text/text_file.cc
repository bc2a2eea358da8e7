#include "platform/text/text_file.h"

#include <fmt/core.h>

#include <cerrno>
#include <fstream>

#include "core/base/error.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

/// A day of frame sizes at 60 fps takes about 100 MB.
constexpr std::uintmax_t kMaxTextFileSize = 256'000'000;

[[noreturn]] void reject_file(const std::filesystem::path& path, std::string_view cause) {
  throw InputError(fmt::format("cannot read {}: {}", path.string(), cause));
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) reject_file(path, error.message());
  if (size > kMaxTextFileSize) {
    reject_file(path, fmt::format("{} bytes exceed the limit of {}", size, kMaxTextFileSize));
  }
  std::string text = read_file(path);
  if (text.find('\0') != std::string::npos)
    reject_file(path, "it has NUL bytes, as UTF-16 text does; save it as UTF-8");
  return text;
}

void write_text_file(const std::filesystem::path& path, std::string_view text) {
  std::ofstream file(path, std::ios::binary);
  if (!(file << text).flush()) throw std::system_error(errno, std::generic_category(), "write " + path.string());
}

}  // namespace vuora
