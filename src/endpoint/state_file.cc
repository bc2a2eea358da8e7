#include "endpoint/state_file.h"

#include <boost/crc.hpp>
#include <set>

#include "core/base/error.h"
#include "core/session/endpoint/record_store.h"
#include "platform/io/os.h"

namespace vuora {
namespace {

constexpr std::string_view kStateFileExtension = ".state";
/// A gateway's default retention of its ledger.
constexpr std::chrono::days kStateFileRetention{30};

}  // namespace

std::filesystem::path create_state_directory() {
  std::filesystem::path directory = get_user_state_directory() / "vuora";
  std::error_code error;
  if (create_directories(directory, error)) permissions(directory, std::filesystem::perms::owner_all, error);
  if (error) {
    throw InputError("cannot create " + directory.string() + ": " + error.message() +
                     "; set state_file to a writable path");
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
  return take_over_file(path, RecordStore::kRegionSize, [session_id](const MappedRegion& region) {
    return RecordStore(region).load_records(session_id).empty();
  });
}

}  // namespace vuora
