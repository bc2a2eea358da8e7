#include "endpoint/state_file.h"

#include <boost/crc.hpp>
#include <boost/endian/buffers.hpp>
#include <fstream>
#include <set>

#include "core/base/error.h"
#include "core/session/endpoint/record_store.h"
#include "platform/io/os.h"

namespace vuora {
namespace {

constexpr std::string_view kStateFileExtension = ".state";
/// A gateway's default retention of its ledger.
constexpr std::chrono::days kStateFileRetention{30};

using FleetChecksum = boost::endian::little_uint32_buf_t;

/// The unused ones are 0.
std::span<FleetChecksum> get_fleet_checksums(std::uint8_t* region) {
  const MutableByteView bytes = RecordStore::get_spare_bytes(region);
  return {reinterpret_cast<FleetChecksum*>(bytes.data()), bytes.size() / sizeof(FleetChecksum)};
}

std::uint32_t compute_text_checksum(std::string_view text) {
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return crc.checksum();
}

std::uint32_t compute_fleet_checksum(const std::string& account, const std::string& name) {
  return compute_text_checksum(account + " " + name);
}

/// Returns the public names that belong to only one fleet.
std::vector<std::string> list_fleet_names(const EndpointConfig& config) {
  std::vector<std::string> names = config.seed_addresses;
  names.emplace(names.begin(), view_as_text(encode_identity(config.token)));
  return names;
}

void add_fleet_checksum(std::uint8_t* region, std::uint32_t checksum) {
  for (FleetChecksum& stored : get_fleet_checksums(region)) {
    if (stored.value() == 0) stored = checksum;
    if (stored.value() == checksum) return;
  }
}

bool has_fleet_checksum(const std::filesystem::path& path, const EndpointConfig& config) {
  ByteVector region(RecordStore::kRegionSize);
  std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(region.data()), std::ssize(region));
  return std::ranges::any_of(list_fleet_names(config), [&](const std::string& name) {
    return std::ranges::count(get_fleet_checksums(region.data()),
                              compute_fleet_checksum(config.token.claims.account, name), &FleetChecksum::value) > 0;
  });
}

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
  return std::string(get_enum_name(claims.role)) + "-" + std::to_string(claims.session_id) + "-" +
         std::to_string(compute_text_checksum(fleet)) + std::string(kStateFileExtension);
}

std::filesystem::path prepare_default_state_file(const std::filesystem::path& directory, const EndpointConfig& config) {
  const std::filesystem::path name = format_state_file_name(config);
  const auto prefix = name.native().substr(0, name.native().rfind('-') + 1);
  std::filesystem::path path = directory / name;
  if (!exists(path)) {
    for (const std::filesystem::directory_entry& file : std::filesystem::directory_iterator(directory)) {
      const std::filesystem::path stem = file.path().stem();
      // A file that a successor has displaced has a second extension.
      const bool is_same_session =
          stem.native().starts_with(prefix) && !stem.has_extension() && file.path().extension() == kStateFileExtension;
      if (is_same_session && has_fleet_checksum(file.path(), config)) path = file.path();
    }
  }
  std::error_code error;
  if (file_size(path, error) != RecordStore::kRegionSize && !error && !is_symlink(path))
    resize_file(path, RecordStore::kRegionSize, error);
  return path;
}

void record_fleet_checksums(EndpointConfig& config) {
  const auto add_name = [region = config.record_region,
                         account = config.token.claims.account](const std::string& name) {
    add_fleet_checksum(region.get(), compute_fleet_checksum(account, name));
  };
  // The first checksum is of the account alone. A gateway books a handover to the account of the current token.
  const std::span<FleetChecksum> checksums = get_fleet_checksums(config.record_region.get());
  if (!checksums.empty() && checksums.front().value() != 0 &&
      checksums.front().value() != compute_fleet_checksum(config.token.claims.account, "")) {
    std::fill_n(config.record_region.get(), RecordStore::kRegionSize, 0);
  }
  add_name("");
  std::ranges::for_each(list_fleet_names(config), add_name);
  config.handle_gateways = [add_name, role = config.token.claims.role](const std::vector<GatewayAddresses>& gateways) {
    for (const GatewayAddresses& gateway : gateways)
      add_name(role == Role::client ? gateway.client_address : gateway.desktop_address);
  };
}

std::shared_ptr<std::uint8_t> open_state_file(const std::filesystem::path& path, SessionId session_id) {
  return take_over_file(path, RecordStore::kRegionSize, [session_id](const MappedRegion& region) {
    return RecordStore(region).load_records(session_id).empty();
  });
}

}  // namespace vuora
