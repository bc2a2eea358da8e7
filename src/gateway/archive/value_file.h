#pragma once

// A small file that holds the encoding of one value twice, which detects damage.

#include "core/protocol/codec.h"
#include "platform/io/file.h"

namespace vuora {

/// Of a file that queries read, like the log.
inline constexpr std::filesystem::perms kQueryFileMode{0640};

/// Returns nothing if the file is missing or damaged. Throws InputError if it is unreadable.
template <typename Value>
[[nodiscard]] std::optional<Value> read_value_file(const std::filesystem::path& path) {
  if (!exists(path)) return std::nullopt;
  const std::string content = read_file(path);
  const std::string first_copy = content.substr(0, content.size() / 2);
  if (content != first_copy + first_copy) return std::nullopt;
  return Decoder(view_as_bytes(first_copy)).decode_value<Value>();
}

/// Throws std::system_error on failure.
template <typename Value>
void write_value_file(const std::filesystem::path& path, const Value& value,
                      std::filesystem::perms mode = std::filesystem::perms{0600}) {
  const std::string copy(view_as_text(Encoder().encode_message(value)));
  write_file_atomically(path, copy + copy, mode);
}

}  // namespace vuora
