#pragma once

#include <filesystem>
#include <memory>

#include "core/session/endpoint/endpoint_observer.h"

// The file behind an endpoint's RecordStore.

namespace vuora {

/// Creates `vuora` in get_user_state_directory, and returns it. Throws InputError if that fails.
[[nodiscard]] std::filesystem::path create_state_directory();

/// Removes the state files in `directory` that no endpoint has written for 30 days.
void remove_abandoned_state_files(const std::filesystem::path& directory);

/// Returns a name that a restart of the endpoint repeats. The account and the seed addresses distinguish fleets.
[[nodiscard]] std::string format_state_file_name(const EndpointConfig& config);

/// Maps the records of `session_id` at `path`, and creates the file if it is missing. An earlier instance that still
/// runs can no longer change it. The file is removed with the mapping if it then holds no record.
/// Throws as take_over_file.
[[nodiscard]] std::shared_ptr<std::uint8_t> open_state_file(const std::filesystem::path& path, SessionId session_id);

}  // namespace vuora
