#pragma once

// The cluster key file has one key per line: its id, then its secret as 64 hexadecimal digits. `#` starts a comment.

#include <filesystem>

#include "core/protocol/token.h"

namespace vuora {

[[nodiscard]] ClusterKey generate_cluster_key(std::uint32_t key_id);

/// Returns at least one key, in file order. Throws InputError with the line number, but never the line's content.
[[nodiscard]] std::vector<ClusterKey> read_key_file(const std::filesystem::path& path);

/// Replaces the file atomically, with mode 0600.
void write_key_file(const std::filesystem::path& path, const std::vector<ClusterKey>& keys);

/// Adds a new key, and returns its id. An existing file keeps its comments, owner and mode.
std::uint32_t append_generated_key(const std::filesystem::path& path);

}  // namespace vuora
