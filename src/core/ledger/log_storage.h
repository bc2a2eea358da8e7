#pragma once

#include <map>
#include <stdexcept>
#include <string>

#include "core/base/bytes.h"

namespace vuora {

class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One directory of append-only files. Each method may block, and throws StorageError on failure.
class LogStorage {
 public:
  virtual ~LogStorage() = default;

  /// Returns the size of each file by name.
  [[nodiscard]] virtual std::map<std::string, std::size_t> list_files() const = 0;
  /// Returns fewer than `size` bytes if the file ends first, and none if it does not exist.
  [[nodiscard]] virtual ByteVector read_file(const std::string& name, std::size_t offset, std::size_t size) const = 0;
  /// Creates the file if needed, and returns once `bytes` are durable. A failure may leave a part of them.
  virtual void append_file(const std::string& name, ByteView bytes) = 0;
  /// Ignores a file that does not exist.
  virtual void remove_file(const std::string& name) = 0;
};

}  // namespace vuora
