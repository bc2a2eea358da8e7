#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "platform/io/file_descriptor.h"

namespace vuora {

/// Calls open(2) with `flags` and O_CLOEXEC. Throws std::system_error, naming `operation`.
[[nodiscard]] FileDescriptor open_file(const std::filesystem::path& path, int flags, std::string_view operation,
                                       mode_t mode = 0644);

/// Calls mmap(2). The result's last copy unmaps the memory. Throws std::system_error, naming `operation`.
[[nodiscard]] std::shared_ptr<std::uint8_t> map_memory(std::size_t size, int protection, int flags, int descriptor,
                                                       std::string_view operation);

/// Throws InputError, with the path and the cause, if the file cannot be read.
[[nodiscard]] std::string read_file(const std::filesystem::path& path);

/// Returns the token or password in a file, without surrounding white space.
/// Throws InputError unless the file holds exactly one line.
[[nodiscard]] std::string read_secret_file(const std::filesystem::path& path);

/// Replaces the file. After a crash or power loss it has either the old or the new content.
void write_file_atomically(const std::filesystem::path& path, std::string_view content,
                           std::filesystem::perms mode = std::filesystem::perms{0600});

/// Appends to the file, which keeps its owner and mode, and returns once `content` is on the disk. A new file gets
/// `mode`. If the write fails, it truncates the file to its previous size and throws std::system_error.
void append_file_durably(const std::filesystem::path& path, std::string_view content, std::filesystem::perms mode);

/// Creates the directory and its missing parents, and returns once they would survive a power loss.
void create_directories_durably(const std::filesystem::path& path);

/// Maps the file for writing, shared. A missing or empty file gets `size` zero bytes and mode 0600.
/// The mapping holds the exclusive advisory lock, and the result is null if another one has it.
/// Throws InputError if it has another size, and std::system_error on any other failure.
[[nodiscard]] std::shared_ptr<std::uint8_t> map_file(const std::filesystem::path& path, std::size_t size);

/// Blocks until it has the exclusive advisory lock on a file or directory, which lasts as long as the result.
[[nodiscard]] FileDescriptor lock_path(const std::filesystem::path& path);

}  // namespace vuora
