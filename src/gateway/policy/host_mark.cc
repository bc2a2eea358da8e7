#include "gateway/policy/host_mark.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>

#include "core/protocol/codec.h"
#include "platform/io/file_descriptor.h"

namespace vuora {
namespace {

constexpr std::string_view kHostMarkPrefix = "/dev/shm/vuora-policy-v1-";
/// A mark has a fixed size, so that one write replaces it.
constexpr std::size_t kHostMarkSize = 128;

}  // namespace

HostMark::HostMark(std::string_view copy_name)
    : path_(fmt::format("{}{:016x}", kHostMarkPrefix, XXH3_64bits(copy_name.data(), copy_name.size()))) {}

std::optional<MarkedState> HostMark::read_state() const {
  const FileDescriptor file(::open(path_.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status{};
  std::array<std::uint8_t, kHostMarkSize> bytes{};
  // Any user can create the file.
  if (::fstat(file.get(), &status) != 0 || status.st_uid != ::geteuid() ||
      ::read(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    return std::nullopt;
  }
  return Decoder(bytes).decode_value<MarkedState>();
}

void HostMark::write_state(const MarkedState& state) const {
  ByteVector bytes;
  encode_value(state, bytes);
  bytes.resize(kHostMarkSize);
  const FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  // An outdated mark would vouch for an old copy.
  if (::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) ::unlink(path_.c_str());
}

void HostMark::remove_stale_marks() {
  const auto min_time = std::filesystem::file_time_type::clock::now() - PolicyTable::kSessionRetention;
  std::error_code error;  // A mark may be another user's, or another gateway may remove it.
  for (const auto& entry :
       std::filesystem::directory_iterator(std::filesystem::path(kHostMarkPrefix).parent_path(), error)) {
    if (entry.path().native().starts_with(kHostMarkPrefix) && entry.last_write_time(error) < min_time && !error)
      remove(entry.path(), error);
  }
}

}  // namespace vuora
