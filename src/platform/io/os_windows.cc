#include "platform/io/os.h"

// Needs winsock2.h, which os.h includes, to come first.
#include <mmsystem.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <fstream>
#include <thread>

#include "core/base/error.h"
#include "platform/io/process_settings.h"

// Needs winsock2.h, which os.h includes.
#include <mstcpip.h>

namespace vuora {
namespace {

using Handle = std::shared_ptr<void>;

void check_windows_call(bool has_succeeded, std::string_view operation) {
  check_system_call(has_succeeded ? 0 : -1, operation);
}

TransferResult convert_transfer_error() {
  const int error = ::WSAGetLastError();
  if (error == WSAEWOULDBLOCK) return {.status = TransferStatus::would_block};
  // An ICMP error on a UDP socket has one of these two codes.
  return {.status = error == WSAECONNRESET || error == WSAENETRESET ? TransferStatus::refused : TransferStatus::failed};
}

/// Returns null if another handle has the file open for writing. Others may still read and rename it.
Handle open_exclusive_file(const std::filesystem::path& path, const std::string& operation) {
  HANDLE file = ::CreateFileW(path.c_str(), GENERIC_READ | GENERIC_WRITE | DELETE, FILE_SHARE_READ | FILE_SHARE_DELETE,
                              nullptr, OPEN_ALWAYS, FILE_ATTRIBUTE_NORMAL | FILE_FLAG_OPEN_REPARSE_POINT, nullptr);
  if (file == INVALID_HANDLE_VALUE && ::GetLastError() == ERROR_SHARING_VIOLATION) return nullptr;
  check_windows_call(file != INVALID_HANDLE_VALUE, operation);
  return {file, ::CloseHandle};
}

/// Opens the file at `path` without restricting its other handles. Returns null on failure.
Handle open_shared_file(const std::filesystem::path& path, DWORD access) {
  HANDLE file = ::CreateFileW(path.c_str(), access, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE, nullptr,
                              OPEN_EXISTING, 0, nullptr);
  return file == INVALID_HANDLE_VALUE ? nullptr : Handle(file, ::CloseHandle);
}

/// Each read opens `path` again, because an open handle would defer the file's removal by its owner.
HeldFileReader create_held_file_reader(const std::filesystem::path& path) {
  return [path](MutableByteView bytes) {
    if (const Handle file = open_shared_file(path, GENERIC_READ)) {
      DWORD read_size = 0;
      ::ReadFile(file.get(), bytes.data(), static_cast<DWORD>(bytes.size()), &read_size, nullptr);
    }
  };
}

/// Returns the name that the file at `path` gets when another mapping takes `path` over. It holds the file's index.
std::filesystem::path get_displaced_path(const std::filesystem::path& path, const std::string& operation) {
  const Handle file = open_shared_file(path, 0);
  check_windows_call(file != nullptr, operation);
  BY_HANDLE_FILE_INFORMATION information{};
  check_windows_call(::GetFileInformationByHandle(file.get(), &information), operation);
  const std::uint64_t index = (std::uint64_t{information.nFileIndexHigh} << 32) | information.nFileIndexLow;
  return absolute(path).replace_extension(std::to_string(index)) += path.extension();
}

/// Windows does not replace a mapped file, so this gives it another name, under which its owner removes it.
void replace_with_copy(const std::filesystem::path& path, const std::string& operation) {
  const std::filesystem::path displaced_path = get_displaced_path(path, operation);
  const std::wstring copy_path = displaced_path.native() + L".copy";
  check_windows_call(::CopyFileW(path.c_str(), copy_path.c_str(), FALSE), operation);
  check_windows_call(::MoveFileW(path.c_str(), displaced_path.c_str()), operation);
  check_windows_call(::MoveFileW(copy_path.c_str(), path.c_str()), operation);
}

}  // namespace

// Windows never adjusts the performance counter.
Duration read_clock_slew() { return {}; }

// QueryPerformanceCounter counts standby and hibernation.
Duration read_suspended_duration() { return {}; }

std::error_code get_last_system_error() { return {static_cast<int>(::GetLastError()), std::system_category()}; }

void close_descriptor(int descriptor) { ::closesocket(descriptor); }

FileDescriptor open_nonblocking_socket(int family, int type) {
  // Asio has started Winsock. A handle has only 32 significant bits, and INVALID_SOCKET becomes -1.
  const SOCKET handle = ::WSASocketW(family, type, 0, nullptr, 0, WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT);
  FileDescriptor socket(check_system_call(static_cast<int>(handle), "open socket"));
  u_long is_nonblocking = 1;
  check_system_call(::ioctlsocket(handle, FIONBIO, &is_nonblocking), "make socket non-blocking");
  return socket;
}

TransferResult send_to_socket(int socket, std::span<const ByteView> buffers) {
  boost::container::static_vector<WSABUF, kMaxBuffersPerSend> vectors;
  for (const ByteView bytes : buffers) {
    vectors.push_back({static_cast<ULONG>(bytes.size()), const_cast<char*>(view_as_text(bytes).data())});
  }
  DWORD size = 0;
  if (::WSASend(socket, vectors.data(), vectors.size(), &size, 0, nullptr, nullptr) != 0) {
    return convert_transfer_error();
  }
  return {.size = size};
}

TransferResult send_tcp_segment(int socket, std::span<const ByteView> buffers) {
  return send_to_socket(socket, buffers);
}

void enable_tcp_keepalive(int socket, Duration timeout) {
  constexpr int kProbeCount = 10;  // Fixed by Windows.
  tcp_keepalive settings{
      .onoff = 1, .keepalivetime = 1'000, .keepaliveinterval = static_cast<ULONG>((timeout - 1s) / kProbeCount / 1ms)};
  DWORD result_size = 0;
  check_system_call(
      ::WSAIoctl(socket, SIO_KEEPALIVE_VALS, &settings, sizeof(settings), nullptr, 0, &result_size, nullptr, nullptr),
      "enable TCP keepalive");
}

TransferResult receive_from_socket(int socket, MutableByteView buffer) {
  const int size = ::recv(socket, reinterpret_cast<char*>(buffer.data()), static_cast<int>(buffer.size()), 0);
  if (size >= 0) return {.size = static_cast<std::size_t>(size)};
  if (::WSAGetLastError() == WSAEMSGSIZE) return {.size = buffer.size()};  // A truncated datagram.
  return convert_transfer_error();
}

void shut_down_socket(int socket, ShutdownMode mode) {
  ::shutdown(socket, mode == ShutdownMode::send ? SD_SEND : SD_BOTH);
}

bool poll_socket(int socket, short events, int timeout_ms) {
  WSAPOLLFD request{.fd = static_cast<SOCKET>(socket), .events = events};
  return ::WSAPoll(&request, 1, timeout_ms) > 0;
}

std::shared_ptr<void> request_precise_timers() {
  ::timeBeginPeriod(1);  // The default is 15.6 ms.
  return {nullptr, [](void* /*pointer*/) { ::timeEndPeriod(1); }};
}

void start_detached_thread(std::function<void()> task) {
  static constexpr wchar_t kAddressInModule = 0;
  HMODULE library = nullptr;
  check_windows_call(::GetModuleHandleExW(GET_MODULE_HANDLE_EX_FLAG_FROM_ADDRESS | GET_MODULE_HANDLE_EX_FLAG_PIN,
                                          &kAddressInModule, &library),
                     "pin the library");
  std::thread(std::move(task)).detach();
}

void set_thread_name(const char* /*name*/) {}

std::filesystem::path get_user_state_directory() {
  const wchar_t* directory = ::_wgetenv(L"LOCALAPPDATA");
  if (directory == nullptr) throw InputError("LOCALAPPDATA is not set; set it or state_file");
  return directory;
}

std::filesystem::path resolve_held_file(const std::filesystem::path& held_path) {
  std::u8string name;
  std::ifstream file(held_path, std::ios::binary);
  name.assign(std::istreambuf_iterator<char>(file), {});
  // A power loss can leave the file empty or filled with zeros.
  return name.empty() || name.front() == 0 ? std::filesystem::path{} : held_path.parent_path() / name;
}

std::filesystem::path restore_held_file(const std::filesystem::path& path) {
  std::filesystem::path held_path = get_held_file_path(path);
  const std::filesystem::path source_path = resolve_held_file(held_path);
  std::error_code ignored_error;
  if (is_regular_file(source_path, ignored_error)) {
    std::filesystem::path displaced_path;
    if (exists(path, ignored_error)) {  // The instance that no gateway has admitted may still map it.
      displaced_path = get_displaced_path(path, "cannot replace " + path.string());
      ::MoveFileW(path.c_str(), displaced_path.c_str());
    }
    if (::MoveFileW(source_path.c_str(), path.c_str())) {
      ::DeleteFileW(displaced_path.c_str());
    } else {
      ::MoveFileW(displaced_path.c_str(), path.c_str());
    }
  }
  remove(held_path, ignored_error);
  return held_path;
}

MappedRegion take_over_file(const std::filesystem::path& path, std::size_t size,
                            std::function<bool(const MappedRegion&)> is_disposable, HeldFileReader* held_file) {
  const std::string operation = "cannot map " + path.string();
  Handle file = open_exclusive_file(path, operation);
  if (held_file != nullptr && !file) {
    const std::filesystem::path source_path = get_displaced_path(path, operation);
    *held_file = create_held_file_reader(source_path);
    const std::u8string name = source_path.filename().u8string();
    std::ofstream(get_held_file_path(path), std::ios::binary) << std::string(name.begin(), name.end());
  }
  for (; !file; file = open_exclusive_file(path, operation)) replace_with_copy(path, operation);
  LARGE_INTEGER file_size{};
  check_windows_call(::GetFileSizeEx(file.get(), &file_size), operation);
  if (file_size.QuadPart != 0 && std::cmp_not_equal(file_size.QuadPart, size)) {
    throw InputError(operation + ": expected an empty file or one of " + std::to_string(size) + " bytes");
  }
  const std::filesystem::path displaced_path = get_displaced_path(path, operation);
  // The mapping extends the file to `size`.
  const std::unique_ptr<void, decltype(&::CloseHandle)> mapping(
      ::CreateFileMappingW(file.get(), nullptr, PAGE_READWRITE, 0, size, nullptr), ::CloseHandle);
  check_windows_call(mapping != nullptr, operation);
  auto* start = static_cast<std::uint8_t*>(::MapViewOfFile(mapping.get(), FILE_MAP_WRITE, 0, 0, size));
  check_windows_call(start != nullptr, operation);
  return {start, [file, is_disposable = std::move(is_disposable), displaced_path](auto* view) {
            // The view ends with this statement, because a mapped file cannot be removed.
            const bool can_remove = is_disposable(MappedRegion(view, ::UnmapViewOfFile));
            if (::DeleteFileW(displaced_path.c_str()) || !can_remove) return;
            FILE_DISPOSITION_INFO disposition{TRUE};
            ::SetFileInformationByHandle(file.get(), FileDispositionInfo, &disposition, sizeof(disposition));
          }};
}

// Windows does not truncate a mapped file.
MappedFileAccess access_mapped_file(const std::filesystem::path& /*path*/, MappedRegion region) {
  return {[region](MutableByteView bytes) { std::copy_n(region.get(), bytes.size(), bytes.begin()); },
          [region](std::size_t offset, ByteView bytes) { std::ranges::copy(bytes, region.get() + offset); }};
}

}  // namespace vuora
