#include "platform/http/bounded_server.h"

#include <poll.h>

#include "platform/io/clock.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

/// The request line, the headers and the body.
constexpr std::size_t kMaxRequestSize = 65'536;
/// The longest time without progress, and the time that a transfer has left once the server stops.
constexpr Duration kSocketTimeout = 2s;
constexpr Duration kRequestReadTimeout = 10s;
constexpr Duration kResponseWriteTimeout = 60s;

class BoundedStream final : public httplib::Stream {
 public:
  /// `tls_context` may be null.
  BoundedStream(FileDescriptor socket, SSL_CTX* tls_context, std::function<bool()> is_stopping)
      : socket_(std::move(socket)),
        bio_(BIO_new_socket(socket_.get(), BIO_NOCLOSE), BIO_free_all),
        is_stopping_(std::move(is_stopping)) {
    BIO_socket_nbio(socket_.get(), 1);
    if (tls_context == nullptr) return;
    BIO* tls_filter = BIO_new_ssl(tls_context, 0);
    bio_.reset(tls_filter != nullptr ? BIO_push(tls_filter, bio_.release()) : nullptr);
  }

  [[nodiscard]] bool is_readable() const override { return bio_ != nullptr; }
  [[nodiscard]] bool is_writable() const override { return bio_ != nullptr; }
  [[nodiscard]] socket_t socket() const override { return socket_.get(); }
  // No route uses the addresses.
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}

  ssize_t read(char* data, std::size_t size) override {
    if (input_.empty()) {
      const auto capacity = static_cast<int>(std::min(buffer_.size(), kMaxRequestSize - received_size_));
      if (capacity == 0) return -1;
      const int result = transfer_bytes([&] { return BIO_read(bio_.get(), buffer_.data(), capacity); }, read_deadline_);
      if (result <= 0) return result;
      input_ = {buffer_.data(), static_cast<std::size_t>(result)};
      received_size_ += input_.size();
    }
    const std::size_t copied_size = input_.copy(data, size);
    input_.remove_prefix(copied_size);
    return static_cast<ssize_t>(copied_size);
  }

  /// Writes all of `data`, because httplib ignores a partial write of a body.
  ssize_t write(const char* data, std::size_t size) override {
    if (write_deadline_ == kNever) write_deadline_ = get_monotonic_time() + kResponseWriteTimeout;
    for (std::string_view output(data, size); !output.empty();) {
      const int result = transfer_bytes(
          [&] { return BIO_write(bio_.get(), output.data(), static_cast<int>(output.size())); }, write_deadline_);
      if (result <= 0) return -1;
      output.remove_prefix(result);
    }
    return static_cast<ssize_t>(size);
  }

 private:
  /// Repeats `transfer` while it would block. Returns its result, or -1 after a timeout.
  int transfer_bytes(const std::function<int()>& transfer, Timestamp& deadline) {
    for (Timestamp now = get_monotonic_time(); bio_ && now < deadline; now = get_monotonic_time()) {
      if (is_stopping_()) deadline = std::min(deadline, now + kSocketTimeout);
      ERR_clear_error();
      const int result = transfer();
      if (result > 0 || BIO_should_retry(bio_.get()) == 0) return result;
      const short event = BIO_should_read(bio_.get()) != 0 ? POLLIN : POLLOUT;
      if (!wait_for_socket(socket_.get(), event, std::min(deadline, now + kSocketTimeout))) deadline = now;
    }
    return -1;
  }

  FileDescriptor socket_;
  std::unique_ptr<BIO, decltype(&BIO_free_all)> bio_;
  std::function<bool()> is_stopping_;
  Timestamp read_deadline_ = get_monotonic_time() + kRequestReadTimeout;
  Timestamp write_deadline_ = kNever;
  std::array<char, 4'096> buffer_{};
  std::string_view input_;  // The unread part of `buffer_`.
  std::size_t received_size_ = 0;
};

}  // namespace

BoundedServer::BoundedServer(std::filesystem::path certificate_file, std::filesystem::path private_key_file)
    : certificate_({std::move(certificate_file), std::move(private_key_file)}) {
  // httplib builds a static table for its first request. TSan cannot see that table's guard in the library, so this
  // builds it before any connection's thread starts.
  httplib::detail::BufferStream request;
  static_cast<httplib::Stream&>(request).write("GET / HTTP/1.1\r\n\r\n");
  bool is_closed = false;
  process_request(request, /*close_connection=*/true, is_closed, nullptr);
}

bool BoundedServer::process_and_close_socket(socket_t socket) {
  BoundedStream stream(FileDescriptor(socket), certificate_.refresh_context().get(),
                       [this] { return svr_sock_ == INVALID_SOCKET; });
  bool is_closed = false;
  // httplib would truncate or repeat a body for a Range header, and still send the status 200.
  return process_request(stream, true, is_closed, [](httplib::Request& request) { request.ranges.clear(); });
}

}  // namespace vuora
