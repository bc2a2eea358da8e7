#include "endpoint/state_file.h"

#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <set>

#include "core/base/error.h"
#include "core/session/endpoint/record_store.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

constexpr std::string_view kStateFileExtension = ".state";
/// A gateway's default retention of its ledger.
constexpr std::chrono::days kStateFileRetention{30};

std::filesystem::path find_home_directory() {
  if (const char* home = std::getenv("HOME"); home != nullptr && *home != '\0') return home;
  passwd entry{};
  passwd* result = nullptr;
  std::array<char, 16'384> buffer;
  ::getpwuid_r(::geteuid(), &entry, buffer.data(), buffer.size(), &result);
  if (result == nullptr) throw InputError("the user has no home directory; set XDG_STATE_HOME or state_file");
  return entry.pw_dir;
}

/// Returns 0 for a missing file.
ino_t get_inode(const std::filesystem::path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

/// An earlier instance that still runs keeps the file that it has mapped, and this one continues with a copy.
std::shared_ptr<std::uint8_t> take_over_file(const std::filesystem::path& path) {
  while (true) {
    if (std::shared_ptr<std::uint8_t> region = map_file(path, RecordStore::kRegionSize)) return region;
    write_file_atomically(path, read_file(path));
  }
}

}  // namespace

std::filesystem::path create_state_directory() {
  // The XDG Base Directory Specification says to ignore a relative path.
  const char* state_home = std::getenv("XDG_STATE_HOME");
  std::filesystem::path directory =
      (state_home != nullptr && *state_home == '/' ? state_home : find_home_directory() / ".local/state") / "vuora";
  std::error_code error;
  if (create_directories(directory, error)) permissions(directory, std::filesystem::perms::owner_all, error);
  if (error) {
    throw InputError("cannot create " + directory.string() + ": " + error.message() +
                     "; set XDG_STATE_HOME or state_file");
  }
  return directory;
}

void remove_abandoned_state_files(const std::filesystem::path& directory) {
  const auto min_write_time = std::filesystem::file_time_type::clock::now() - kStateFileRetention;
  for (const std::filesystem::directory_entry& file : std::filesystem::directory_iterator(directory)) {
    std::error_code error;  // Another process may have just removed the file.
    if (file.path().extension() == kStateFileExtension && file.last_write_time(error) < min_write_time && !error) {
      remove(file.path(), error);
    }
  }
}

std::string format_state_file_name(const EndpointConfig& config) {
  const TokenClaims& claims = config.token.claims;
  std::string fleet = claims.account;
  for (const std::string& address : std::set(config.seed_addresses.begin(), config.seed_addresses.end())) {
    fleet += " " + address;
  }
  boost::crc_32_type crc;
  crc.process_bytes(fleet.data(), fleet.size());
  return std::string(get_enum_name(claims.role)) + "-" + std::to_string(claims.session_id) + "-" +
         std::to_string(crc.checksum()) + std::string(kStateFileExtension);
}

std::shared_ptr<std::uint8_t> open_state_file(const std::filesystem::path& path, SessionId session_id) {
  const std::shared_ptr<std::uint8_t> region = take_over_file(path);
  return {region.get(), [region, session_id, own_path = absolute(path), inode = get_inode(path)](void* /*start*/) {
            if (!RecordStore(region).load_records(session_id).empty() || get_inode(own_path) != inode) return;
            ::unlink(own_path.c_str());
          }};
}

}  // namespace vuora
