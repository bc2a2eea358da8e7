#pragma once

#include "core/base/prefetch.h"
#include "core/base/token_bucket.h"
#include "core/transport/path_sender.h"
#include "platform/io/record_stream.h"
#include "platform/io/tls_acceptor.h"

namespace vuora {

/// One accepted TCP connection, with the gateway's bounds on its input and output. No call blocks.
class StreamSocket {
 public:
  StreamSocket(AcceptedConnection connection, BufferPool& pool);

  void prefetch_key() const { key_memory_.prefetch_ranges(); }
  struct ReadResult {
    std::size_t cost = 0;  // The size read, with a minimum for each record.
    bool may_have_input = false;
  };

  /// Reads once into `buffer`, and passes each completed record to `handle_record`.
  template <typename Handler>
  ReadResult receive_records(MutableByteView buffer, Timestamp now, Handler handle_record) {
    std::size_t record_count = 0;
    const bool is_full = records_.receive_records(limit_read_buffer(buffer, now), [&](StreamRecord record) {
      ++record_count;
      if (!is_finishing_) handle_record(std::move(record));
    });
    return charge_read(record_count, is_full, now);
  }

  /// Returns when the input rate limit permits the next read. Until then, TCP holds the sender back.
  [[nodiscard]] Timestamp get_read_time() const { return input_limit_.get_ready_time(); }

  [[nodiscard]] std::size_t get_expected_read_size() const { return expected_read_size_; }
  /// Returns whether the stream's frames are so large that they take milliseconds to cross an access link.
  [[nodiscard]] bool has_high_rate() const { return has_high_rate_; }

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
  [[nodiscard]] MutableByteView limit_read_buffer(MutableByteView buffer, Timestamp now) const;
  ReadResult charge_read(std::size_t record_count, bool is_full, Timestamp now);

  RecordStream records_;
  TokenBucket input_limit_;
  Timestamp flood_end_time_;
  std::size_t expected_read_size_ = 0;
  Timestamp rate_window_start_time_;
  WireBytes rate_window_size_;
  bool has_high_rate_ = false;
  bool has_overflowed_ = false;
  bool is_finishing_ = false;
  SocketAddress peer_address_;
  PrefetchList key_memory_;
};

}  // namespace vuora
