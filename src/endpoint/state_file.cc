#include "endpoint/state_file.h"

#include <boost/crc.hpp>
#include <boost/endian/buffers.hpp>
#include <fstream>
#include <map>
#include <set>

#include "core/base/error.h"
#include "core/session/endpoint/common/record_store.h"
#include "platform/io/os.h"

namespace vuora {
namespace {

constexpr std::string_view kStateFileExtension = ".state";
/// A gateway's default retention of its ledger.
constexpr std::chrono::days kStateFileRetention{30};

using FleetChecksum = boost::endian::little_uint32_buf_t;
using IssueHour = boost::endian::little_uint32_buf_t;  // Since 1970.

/// The unused ones are 0. The IssueHour of the endpoint's first token follows them.
std::span<FleetChecksum> get_fleet_checksums(std::uint8_t* region) {
  const MutableByteView bytes = RecordStore::get_spare_bytes(region);
  if (bytes.empty()) return {};
  return {reinterpret_cast<FleetChecksum*>(bytes.data()), (bytes.size() - sizeof(IssueHour)) / sizeof(FleetChecksum)};
}

IssueHour* find_issue_hour(std::uint8_t* region) {
  const MutableByteView bytes = RecordStore::get_spare_bytes(region);
  return bytes.empty() ? nullptr : reinterpret_cast<IssueHour*>(bytes.last(sizeof(IssueHour)).data());
}

/// Returns the year 1970 if the file has no issue time.
std::chrono::sys_time<std::chrono::hours> read_issue_time(const std::filesystem::path& path) {
  ByteVector region = read_state_region(path);
  const IssueHour* hour = find_issue_hour(region.data());
  return std::chrono::sys_time<std::chrono::hours>{std::chrono::hours{hour != nullptr ? hour->value() : 0}};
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

bool has_fleet_checksum(ByteVector region, const std::string& account, const std::vector<std::string>& names) {
  return std::ranges::any_of(names, [&](const std::string& name) {
    return std::ranges::count(get_fleet_checksums(region.data()), compute_fleet_checksum(account, name),
                              &FleetChecksum::value) > 0;
  });
}

/// Returns the other default state files of the same role and session id, which may be of any account and fleet.
std::vector<std::filesystem::path> list_other_state_files(const std::filesystem::path& own_path) {
  const std::filesystem::path name = own_path.filename();
  const auto prefix = name.native().substr(0, name.native().rfind('-') + 1);
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::directory_entry& file : std::filesystem::directory_iterator(own_path.parent_path())) {
    const std::filesystem::path stem = file.path().stem();
    // A file that a successor has displaced has a second extension.
    const bool is_same_session =
        stem.native().starts_with(prefix) && !stem.has_extension() && file.path().extension() == kStateFileExtension;
    if (is_same_session && file.path().filename() != name) paths.push_back(file.path());
  }
  return paths;
}

}  // namespace

ByteVector read_state_region(const std::filesystem::path& path) {
  ByteVector region(RecordStore::kRegionSize);
  std::ifstream(path, std::ios::binary).read(reinterpret_cast<char*>(region.data()), std::ssize(region));
  return region;
}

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

void remove_abandoned_state_files(const std::filesystem::path& directory, WallTime issue_time,
                                  std::size_t min_kept_count) {
  const auto min_time = std::chrono::floor<std::chrono::seconds>(
      std::min<WallTime>(std::chrono::system_clock::now(), issue_time) - kStateFileRetention);
  std::multimap<std::filesystem::file_time_type, std::filesystem::path, std::greater<>> paths;
  for (const std::filesystem::directory_entry& file : std::filesystem::directory_iterator(directory)) {
    if (file.path().extension() != kStateFileExtension) continue;
    std::error_code error;  // Another process may have just removed the file.
    if (const auto write_time = file.last_write_time(error); !error) paths.emplace(write_time, file.path());
  }
  for (std::size_t file_count = 0; const auto& [write_time, path] : paths) {
    const bool is_old = ++file_count > min_kept_count && write_time < std::chrono::file_clock::from_sys(min_time);
    std::error_code ignored_error;
    if (is_old && read_issue_time(path) < min_time) remove(path, ignored_error);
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
  std::filesystem::path path = directory / format_state_file_name(config);
  if (!exists(path)) {
    for (const std::filesystem::path& other_path : list_other_state_files(path)) {
      if (has_fleet_checksum(read_state_region(other_path), config.token.claims.account, list_fleet_names(config))) {
        path = other_path;
      }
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
  if (!checksums.empty() && !config.token.claims.account.empty()) {  // A token without an account matches any.
    const std::uint32_t own_checksum = compute_fleet_checksum(config.token.claims.account, "");
    if (checksums.front().value() == compute_fleet_checksum("", "")) checksums.front() = own_checksum;
    if (checksums.front().value() != 0 && checksums.front().value() != own_checksum) {
      std::fill_n(config.record_region.get(), RecordStore::kRegionSize, 0);
    }
  }
  add_name("");
  std::ranges::for_each(list_fleet_names(config), add_name);
  config.handle_fleet_names = [add_name](const std::vector<std::string>& names) {
    std::ranges::for_each(names, add_name);
    return std::vector<EndpointRecord>{};
  };
  if (IssueHour* hour = find_issue_hour(config.record_region.get())) {
    *hour = static_cast<std::uint32_t>(config.token.claims.issue_time.time_since_epoch() / 1h);
  }
}

void adopt_other_state_files(const std::filesystem::path& own_path, EndpointConfig& config,
                             std::function<void(const std::filesystem::path&)> handle_adopted_file) {
  // They are read here, because a blocked disk must not stop a running session.
  std::map<std::filesystem::path, ByteVector> regions;
  for (const std::filesystem::path& path : list_other_state_files(own_path)) regions[path] = read_state_region(path);
  config.handle_fleet_names =
      [regions = std::move(regions), claims = config.token.claims, handle_fleet_names = config.handle_fleet_names,
       handle_adopted_file = std::move(handle_adopted_file)](const std::vector<std::string>& names) mutable {
        std::vector<EndpointRecord> records = handle_fleet_names(names);
        std::erase_if(regions, [&](const auto& item) {
          if (!has_fleet_checksum(item.second, claims.account, names)) return false;
          const auto region = std::make_shared<ByteVector>(item.second);
          std::ranges::copy(RecordStore({region, region->data()}).load_records(claims.session_id),
                            std::back_inserter(records));
          handle_adopted_file(item.first);
          return true;
        });
        return records;
      };
}

std::shared_ptr<std::uint8_t> open_state_file(const std::filesystem::path& path, SessionId session_id) {
  return take_over_file(path, RecordStore::kRegionSize, [session_id](const MappedRegion& region) {
    return RecordStore(region).load_records(session_id).empty();
  });
}

}  // namespace vuora
