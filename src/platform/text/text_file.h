#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace vuora {

/// Returns the content of a regular file. Throws InputError if it is unreadable, binary or larger than 256 MB.
[[nodiscard]] std::string read_text_file(const std::filesystem::path& path);

/// Creates or replaces a file. Throws std::system_error if the write fails.
void write_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace vuora
