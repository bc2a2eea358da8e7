#include "core/ledger/memory_storage.h"

namespace vuora {

void MemoryStorage::check_available() const {
  if (fault_ == DiskFault::unavailable) throw StorageError("the simulated disk is unavailable");
}

std::map<std::string, std::size_t> MemoryStorage::list_files() const {
  check_available();
  std::map<std::string, std::size_t> sizes;
  for (const auto& [name, bytes] : files_) sizes[name] = bytes.size();
  return sizes;
}

ByteVector MemoryStorage::read_file(const std::string& name, std::size_t offset, std::size_t size) const {
  check_available();
  const auto file = files_.find(name);
  if (file == files_.end() || offset >= file->second.size()) return {};
  const ByteView bytes = ByteView(file->second).subspan(offset, std::min(size, file->second.size() - offset));
  return {bytes.begin(), bytes.end()};
}

void MemoryStorage::append_file(const std::string& name, ByteView bytes) {
  check_available();
  const ByteView written = fault_ == DiskFault::full ? bytes.first(bytes.size() / 2) : bytes;
  ByteVector& file = files_[name];
  file.insert(file.end(), written.begin(), written.end());
  if (fault_ == DiskFault::full) throw StorageError("the simulated disk is full");
}

void MemoryStorage::remove_file(const std::string& name) {
  check_available();
  files_.erase(name);
}

}  // namespace vuora
