#include "io/file.h"

#include <fcntl.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>

#include "base/byte_order_mark.h"
#include "base/error.h"
#include "io/file_descriptor.h"

namespace vuora {

std::string read_file(const std::filesystem::path& path) {
  const std::string operation = "cannot read " + path.string();
  try {
    const FileDescriptor file(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
    std::string content;
    std::array<char, 65'536> buffer;
    while (const ssize_t size = check_system_call(::read(file.get(), buffer.data(), buffer.size()), operation)) {
      content.append(buffer.data(), size);
    }
    return content;
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

std::string read_secret_file(const std::filesystem::path& path) {
  std::string secret(skip_byte_order_mark(read_file(path)));
  boost::algorithm::trim(secret);
  if (secret.empty() || secret.find_first_of("\r\n") != std::string::npos) {
    throw InputError(path.string() + " must hold exactly one non-empty line");
  }
  return secret;
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content) {
  const std::string operation = "cannot write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(check_system_call(::mkostemp(temporary_path.data(), O_CLOEXEC), operation));
  try {
    while (!content.empty()) {
      content.remove_prefix(check_system_call(::write(file.get(), content.data(), content.size()), operation));
    }
    check_system_call(::fsync(file.get()), operation);
    std::filesystem::rename(temporary_path, path);
  } catch (const std::system_error&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  const std::filesystem::path directory_path = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(check_system_call(::open(directory_path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  check_system_call(::fsync(directory.get()), operation);
}

}  // namespace vuora
