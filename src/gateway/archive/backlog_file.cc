#include "gateway/archive/backlog_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/ledger/log_storage.h"
#include "core/protocol/codec.h"
#include "platform/io/file.h"

namespace vuora {

void write_backlog_file(const std::filesystem::path& path, const std::vector<LedgerEntry>& entries) {
  if (entries.empty()) {
    remove(path);
    return;
  }
  ByteVector bytes;
  encode_value(kRecordFormatVersion, bytes);
  encode_value(entries, bytes);
  write_file_atomically(path, view_as_text(bytes), std::filesystem::perms{0640});
}

std::vector<LedgerEntry> read_backlog_file(const std::filesystem::path& path, uid_t owner) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  if (file.get() < 0 && errno == ENOENT) return {};
  struct stat status{};
  check_system_call(::fstat(check_system_call(file.get(), path.native()), &status), path.native());
  if (status.st_uid != owner) return {};
  ByteVector bytes(status.st_size);
  check_system_call(::read(file.get(), bytes.data(), bytes.size()), path.native());
  Decoder decoder(bytes);
  const std::uint8_t version = decoder.decode_value<std::uint8_t>().value_or(0);
  auto entries = Decoder(decoder.get_remaining_bytes(), version).decode_value<std::vector<LedgerEntry>>();
  const auto has_record = [](const LedgerEntry& entry) { return entry.gateway || entry.client; };
  if (version > kRecordFormatVersion || !entries || !std::ranges::all_of(*entries, has_record)) {
    throw StorageError(fmt::format("{} is damaged, or needs a later release", path.string()));
  }
  return std::move(*entries);
}

}  // namespace vuora
