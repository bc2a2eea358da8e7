#pragma once

#include "core/base/enum.h"
#include "core/ledger/log_storage.h"

namespace vuora {

/// With `full`, an append stores half of its bytes and fails. With `unavailable`, every call fails.
VUORA_ENUM(DiskFault, none, full, unavailable);

/// A simulated disk. Not thread-safe.
class MemoryStorage : public LogStorage {
 public:
  void set_fault(DiskFault fault) { fault_ = fault; }
  /// Gives access to the contents, to wipe, truncate or corrupt them.
  [[nodiscard]] std::map<std::string, ByteVector>& get_files() { return files_; }

  [[nodiscard]] std::map<std::string, std::size_t> list_files() const override;
  [[nodiscard]] ByteVector read_file(const std::string& name, std::size_t offset, std::size_t size) const override;
  void append_file(const std::string& name, ByteView bytes) override;
  void remove_file(const std::string& name) override;

 private:
  void check_available() const;

  std::map<std::string, ByteVector> files_;
  DiskFault fault_ = DiskFault::none;
};

}  // namespace vuora
