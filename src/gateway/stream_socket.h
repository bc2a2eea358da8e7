#pragma once

#include "base/prefetch.h"
#include "io/record_stream.h"
#include "io/tls_acceptor.h"
#include "transport/path_sender.h"

namespace vuora {

/// One accepted TCP connection, with the gateway's bounds on its input and output. No call blocks.
class StreamSocket {
 public:
  StreamSocket(AcceptedConnection connection, BufferPool& pool);

  void prefetch_key() const;
  /// Reads once into `buffer`, passes each completed record to `handle_record`, and returns the size read.
  template <typename Handler>
  std::size_t receive_records(MutableByteView buffer, Handler handle_record) {
    const bool is_full = records_.receive_records(buffer, [&](StreamRecord record) {
      if (!is_finishing_) handle_record(std::move(record));
    });
    const std::size_t size = records_.get_last_read_size();
    expected_read_size_ = is_full ? size : ((expected_read_size_ * 7) + size) / 8;
    return size;
  }
  [[nodiscard]] std::size_t get_expected_read_size() const { return expected_read_size_; }

  /// Queues a message for flush_output.
  void write_message(ByteView message);
  void flush_output();
  [[nodiscard]] bool has_output() const { return records_.get_unsent_size() > 0; }
  /// Returns whether the peer has left so much unread that messages were dropped.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }

  /// Tunnels a burst, and returns how many of its leading datagrams the kernel took, the last one perhaps in part.
  [[nodiscard]] std::size_t write_burst(const Burst& burst);
  [[nodiscard]] bool is_writable() const;
  /// Ignores further input, and sends FIN once the output is flushed.
  void finish_output() { is_finishing_ = true; }
  [[nodiscard]] bool is_finishing() const { return is_finishing_; }

  [[nodiscard]] const RecordStream& get_records() const { return records_; }
  [[nodiscard]] int get_descriptor() const { return records_.get_socket(); }
  [[nodiscard]] const SocketAddress& get_peer_address() const { return peer_address_; }

 private:
  RecordStream records_;
  bool has_overflowed_ = false;
  bool is_finishing_ = false;
  std::size_t expected_read_size_ = 0;
  SocketAddress peer_address_;
};

}  // namespace vuora
