#pragma once

#include <filesystem>

#include "core/ledger/log_storage.h"

namespace vuora {

[[nodiscard]] inline std::filesystem::path get_ledger_directory(const std::filesystem::path& data_directory) {
  return data_directory / "ledger";
}

/// Returns the canonical form of a path that need not exist. On a failing disk, it leaves links unresolved.
[[nodiscard]] std::filesystem::path resolve_storage_path(const std::filesystem::path& path);

/// Log files in an existing directory. Thread-safe, with one writer for each file.
class FileStorage final : public LogStorage {
 public:
  explicit FileStorage(std::filesystem::path directory) : directory_(std::move(directory)) {}

  [[nodiscard]] std::map<std::string, std::size_t> list_files() const override;
  [[nodiscard]] ByteVector read_file(const std::string& name, std::size_t offset, std::size_t size) const override;
  void append_file(const std::string& name, ByteView bytes) override;
  void remove_file(const std::string& name) override;

 private:
  std::filesystem::path directory_;
};

}  // namespace vuora
