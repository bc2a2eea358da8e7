#pragma once

#include <filesystem>
#include <memory>

#include "core/session/endpoint/common/endpoint_observer.h"

// The file behind an endpoint's RecordStore.

namespace vuora {

/// Returns the content of the state file at `path`. The bytes that cannot be read are 0.
[[nodiscard]] ByteVector read_state_region(const std::filesystem::path& path);

/// Creates `vuora` in get_user_state_directory, and returns it. Throws InputError if that fails.
[[nodiscard]] std::filesystem::path create_state_directory();

/// Removes the state files in `directory` that no endpoint has written for 30 days, both by this host's clock and by
/// the fleet's. `issue_time` is that of a current token. Both clocks may be wrong together, so the newest
/// `min_kept_count` files always stay. The default is 32 MiB of them.
void remove_abandoned_state_files(const std::filesystem::path& directory, WallTime issue_time,
                                  std::size_t min_kept_count = 1'024);

/// Returns a name that a restart of the endpoint repeats. The account and the seed addresses distinguish fleets.
[[nodiscard]] std::string format_state_file_name(const EndpointConfig& config);

/// Returns the default state file in `directory`. A token does not name its fleet, so a file with another name is
/// chosen only if it is of the same role, session and account, and its endpoint knew this token or one of the seed
/// addresses. Gives a damaged file its size again.
[[nodiscard]] std::filesystem::path prepare_default_state_file(const std::filesystem::path& directory,
                                                               const EndpointConfig& config);

/// Keeps checksums of the token and of the fleet's addresses in `config.record_region`, for prepare_default_state_file.
/// Also keeps the token's issue time. Clears a region that belongs to another account.
void record_fleet_checksums(EndpointConfig& config);

/// Extends `config.handle_fleet_names` to return the records of the session's other default state files beside
/// `own_path`, once a name shows that a file is of the same fleet. It then calls `handle_adopted_file`.
void adopt_other_state_files(const std::filesystem::path& own_path, EndpointConfig& config,
                             std::function<void(const std::filesystem::path&)> handle_adopted_file);

/// Maps the records of `session_id` at `path`, and creates the file if it is missing. An earlier instance that still
/// runs can no longer change it. The file is removed with the mapping if it then holds no record.
/// Throws as take_over_file.
[[nodiscard]] std::shared_ptr<std::uint8_t> open_state_file(const std::filesystem::path& path, SessionId session_id);

}  // namespace vuora
