#pragma once

// What libvuora needs from the operating system, beyond Asio and the standard library. os_posix.cc and os_windows.cc
// implement it, together with the two functions that file_descriptor.h declares.

#ifdef _WIN32
#include <winsock2.h>
#include <ws2tcpip.h>
#else
#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#endif

#include <filesystem>
#include <functional>
#include <memory>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "platform/io/file_descriptor.h"

namespace vuora {

/// `refused` reports an ICMP error for an earlier datagram, or a stream that the peer has refused.
enum class TransferStatus : std::uint8_t { success, would_block, refused, failed };

struct TransferResult {
  TransferStatus status = TransferStatus::success;
  std::size_t size = 0;
};

enum class ShutdownMode : std::uint8_t { send, both };

/// One call takes a whole tunnelled burst.
inline constexpr std::size_t kMaxBuffersPerSend = 64;

/// Returns the sum of the corrections that a time daemon has made to the monotonic clock.
[[nodiscard]] Duration read_clock_slew();
/// Returns the total time in system suspend that the monotonic clock omits.
[[nodiscard]] Duration read_suspended_duration();

/// No child process inherits the socket. Throws std::system_error.
[[nodiscard]] FileDescriptor open_nonblocking_socket(int family, int type);
/// Sends the concatenation of at most kMaxBuffersPerSend `buffers`. Never raises SIGPIPE.
[[nodiscard]] TransferResult send_to_socket(int socket, std::span<const ByteView> buffers);
[[nodiscard]] inline TransferResult send_to_socket(int socket, ByteView bytes) {
  return send_to_socket(socket, std::span<const ByteView>(&bytes, 1));
}
/// The same, but Linux adds no later bytes to the last TCP segment. Windows detects an MTU black hole by itself.
[[nodiscard]] TransferResult send_tcp_segment(int socket, std::span<const ByteView> buffers);
/// Probes an idle connection about every second, and fails it after `timeout` without an acknowledgment.
/// Throws std::system_error.
void enable_tcp_keepalive(int socket, Duration timeout);
[[nodiscard]] TransferResult receive_from_socket(int socket, MutableByteView buffer);
void shut_down_socket(int socket, ShutdownMode mode);
/// Returns whether `socket` reports one of the poll `events` or an error within `timeout_ms`.
[[nodiscard]] bool poll_socket(int socket, short events, int timeout_ms);

/// Timeouts have a resolution of 1 ms or better for as long as the result exists.
[[nodiscard]] std::shared_ptr<void> request_precise_timers();
/// Runs `task` on a thread that nothing waits for. The library is not unloaded under it. Throws std::system_error.
void start_detached_thread(std::function<void()> task);

/// Returns $XDG_STATE_HOME or ~/.local/state, and %LOCALAPPDATA% on Windows. Throws InputError if there is none.
[[nodiscard]] std::filesystem::path get_user_state_directory();

using MappedRegion = std::shared_ptr<std::uint8_t>;
/// Reads from offset 0 of the file that another mapping has kept. Leaves `bytes` unchanged on failure.
using HeldFileReader = std::function<void(MutableByteView bytes)>;

/// Returns the second name that take_over_file gives to the held file when it sets `*held_file`. Windows
/// cannot remove a link to a mapped file, so there it is a file that holds the held file's name.
[[nodiscard]] inline std::filesystem::path get_held_file_path(const std::filesystem::path& path) {
  return absolute(path).replace_extension("held") += path.extension();
}
/// Returns the path at which to read the file that `held_path`, a result of get_held_file_path or a link to it, names.
[[nodiscard]] std::filesystem::path resolve_held_file(const std::filesystem::path& held_path);
/// Returns the held file, if there is one, to `path`. Returns get_held_file_path(path), which it has removed.
std::filesystem::path restore_held_file(const std::filesystem::path& path);

/// Maps `path` for writing, shared. A missing or empty file gets `size` zero bytes. If another mapping holds the file,
/// that one keeps it, and `path` becomes a copy. When the result is released, the file is removed if `is_disposable`
/// returns true and no later call has taken it over. `*held_file`, unless null, is set if a copy was made.
/// Throws InputError if the file has another size, and std::system_error on any other failure.
[[nodiscard]] MappedRegion take_over_file(const std::filesystem::path& path, std::size_t size,
                                          std::function<bool(const MappedRegion&)> is_disposable,
                                          HeldFileReader* held_file = nullptr);

/// Unlike the mapping itself, these raise no signal if the file is truncated.
struct MappedFileAccess {
  /// Reads from offset 0. Throws std::system_error on failure.
  std::function<void(MutableByteView bytes)> read_bytes;
  /// Ignores a failure.
  std::function<void(std::size_t offset, ByteView bytes)> write_bytes;
};

/// `region` is what take_over_file has just returned for `path`. The result holds it. Throws std::system_error.
[[nodiscard]] MappedFileAccess access_mapped_file(const std::filesystem::path& path, MappedRegion region);

}  // namespace vuora
