#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <ctime>
#include <thread>

#include "core/base/error.h"
#include "platform/io/clock.h"
#include "platform/io/clock_pair.h"
#include "platform/io/file.h"
#include "platform/io/os.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

TransferResult convert_transfer_result(ssize_t result) {
  if (result >= 0) return {.size = static_cast<std::size_t>(result)};
  if (errno == EAGAIN) return {.status = TransferStatus::would_block};
  return {.status = errno == ECONNREFUSED ? TransferStatus::refused : TransferStatus::failed};
}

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

Timestamp get_clock_time(clockid_t clock_id) {
  timespec time{};
  check_system_call(::clock_gettime(clock_id, &time), "clock_gettime");
  return Timestamp{(time.tv_sec * 1s) + Duration{time.tv_nsec}};
}

/// Returns the monotonic clock minus the clock `clock_id`.
Duration read_clock_difference(clockid_t clock_id) {
  const ClockPair clocks = read_clock_pair(get_monotonic_time, [clock_id] { return get_clock_time(clock_id); });
  return clocks.monotonic_time - clocks.other_time;
}

TransferResult send_buffers(int socket, std::span<const ByteView> buffers, int extra_flags) {
  const int flags = MSG_NOSIGNAL | MSG_DONTWAIT | extra_flags;
  if (buffers.size() == 1) return convert_transfer_result(::send(socket, buffers[0].data(), buffers[0].size(), flags));
  boost::container::static_vector<iovec, kMaxBuffersPerSend> vectors;
  for (const ByteView bytes : buffers) vectors.push_back({const_cast<std::uint8_t*>(bytes.data()), bytes.size()});
  const msghdr header{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  return convert_transfer_result(::sendmsg(socket, &header, flags));
}

}  // namespace

Duration read_clock_slew() { return read_clock_difference(CLOCK_MONOTONIC_RAW); }

Duration read_suspended_duration() { return -read_clock_difference(CLOCK_BOOTTIME); }

std::error_code get_last_system_error() { return {errno, std::generic_category()}; }

void close_descriptor(int descriptor) { ::close(descriptor); }

FileDescriptor open_nonblocking_socket(int family, int type) {
  return FileDescriptor(check_system_call(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open socket"));
}

TransferResult send_to_socket(int socket, std::span<const ByteView> buffers) {
  return send_buffers(socket, buffers, 0);
}

TransferResult send_tcp_segment(int socket, std::span<const ByteView> buffers) {
  return send_buffers(socket, buffers, MSG_EOR);
}

void enable_tcp_keepalive(int socket, Duration timeout) {
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

TransferResult receive_from_socket(int socket, MutableByteView buffer) {
  return convert_transfer_result(::recv(socket, buffer.data(), buffer.size(), MSG_DONTWAIT));
}

void shut_down_socket(int socket, ShutdownMode mode) {
  ::shutdown(socket, mode == ShutdownMode::send ? SHUT_WR : SHUT_RDWR);
}

bool poll_socket(int socket, short events, int timeout_ms) {
  pollfd request{.fd = socket, .events = events};
  return ::poll(&request, 1, timeout_ms) > 0;
}

std::shared_ptr<void> request_precise_timers() { return nullptr; }

// libvuora is linked with `-z nodelete`.
void start_detached_thread(std::function<void()> task) { std::thread(std::move(task)).detach(); }

std::filesystem::path get_user_state_directory() {
  // The XDG Base Directory Specification says to ignore a relative path.
  const char* state_home = std::getenv("XDG_STATE_HOME");
  return state_home != nullptr && *state_home == '/' ? state_home : find_home_directory() / ".local/state";
}

std::filesystem::path resolve_held_file(const std::filesystem::path& held_path) { return held_path; }

std::filesystem::path restore_held_file(const std::filesystem::path& path) {
  std::filesystem::path held_path = get_held_file_path(path);
  std::error_code ignored_error;
  rename(held_path, path, ignored_error);  // It keeps both names if they are links to one file.
  remove(held_path, ignored_error);
  return held_path;
}

MappedRegion take_over_file(const std::filesystem::path& path, std::size_t size,
                            std::function<bool(const MappedRegion&)> is_disposable, HeldFileReader* held_file) {
  MappedRegion region = map_file(path, size);
  if (held_file != nullptr && !region) {
    const auto file =
        std::make_shared<FileDescriptor>(open_file(path, O_RDONLY | O_NOFOLLOW, "cannot read " + path.string()));
    *held_file = [file](MutableByteView bytes) { std::ignore = ::pread(file->get(), bytes.data(), bytes.size(), 0); };
    std::error_code ignored_error;
    create_hard_link(path, get_held_file_path(path), ignored_error);
  }
  for (; !region; region = map_file(path, size)) write_file_atomically(path, read_file(path));
  return {region.get(), [region, is_disposable = std::move(is_disposable), own_path = absolute(path),
                         inode = get_inode(path)](void* /*start*/) {
            if (!is_disposable(region)) return;
            for (const std::filesystem::path& name : {own_path, get_held_file_path(own_path)}) {
              if (get_inode(name) == inode) ::unlink(name.c_str());
            }
          }};
}

MappedFileAccess access_mapped_file(const std::filesystem::path& path, MappedRegion region) {
  const std::string operation = "cannot read " + path.string();
  const auto file = std::make_shared<FileDescriptor>(open_file(path, O_RDWR | O_NOFOLLOW, operation));
  return {[file, operation](MutableByteView bytes) {
            check_system_call(::pread(file->get(), bytes.data(), bytes.size(), 0), operation);
          },
          [file, region = std::move(region)](std::size_t offset, ByteView bytes) {
            std::ignore = ::pwrite(file->get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
          }};
}

}  // namespace vuora
