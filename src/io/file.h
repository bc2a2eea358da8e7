#pragma once

#include <filesystem>
#include <string>

namespace vuora {

/// Throws InputError, with the path and the cause, if the file cannot be read.
[[nodiscard]] std::string read_file(const std::filesystem::path& path);

/// Returns the token or password in a file, without surrounding white space.
/// Throws InputError unless the file holds exactly one line.
[[nodiscard]] std::string read_secret_file(const std::filesystem::path& path);

/// Replaces the file, with mode 0600. After a crash or power loss it has either the old or the new content.
void write_file_atomically(const std::filesystem::path& path, std::string_view content);

}  // namespace vuora
