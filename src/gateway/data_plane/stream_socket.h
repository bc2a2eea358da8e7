#pragma once

#include "core/base/prefetch.h"
#include "core/base/token_bucket.h"
#include "core/session/gateway/ingest_queue.h"
#include "core/transport/path_sender.h"
#include "gateway/data_plane/tunnel_congestion_control.h"
#include "platform/io/record_stream.h"
#include "platform/io/tls_acceptor.h"

namespace vuora {

/// One accepted TCP connection, with the gateway's bounds on its input and output. No call blocks.
class StreamSocket {
 public:
  StreamSocket(AcceptedConnection connection, BufferPool& pool);

  void prefetch_key() const { key_memory_.prefetch_ranges(); }

  /// Reads once into `buffer`, and passes each completed record to `handle_record`.
  template <typename Handler>
  StreamRead receive_records(MutableByteView buffer, Timestamp now, Handler handle_record) {
    std::size_t record_count = 0;
    const bool is_full = records_.receive_records(limit_read_buffer(buffer, now), [&](StreamRecord record) {
      ++record_count;
      if (!is_finishing_) handle_record(std::move(record));
    });
    return charge_read(record_count, is_full, now);
  }

  /// Returns when the input rate limit permits the next read. Until then, TCP holds the sender back.
  [[nodiscard]] Timestamp get_read_time() const { return input_limit_.get_ready_time(); }

  void expect_input(std::size_t size) { profile_.expect_input(size); }
  [[nodiscard]] const StreamProfile& get_profile() const { return profile_; }

  /// Queues a message for flush_output.
  void write_message(ByteView message);
  void flush_output();
  [[nodiscard]] bool has_output() const { return records_.get_unsent_size() > 0; }
  /// Returns whether the peer has left so much unread that messages were dropped.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }

  /// Tunnels a burst, and returns how many of its leading datagrams the kernel took, the last one perhaps in part.
  [[nodiscard]] std::size_t write_burst(const Burst& burst, Timestamp now);
  [[nodiscard]] bool is_writable() const;
  /// Ignores further input, and sends FIN once the output is flushed.
  void finish_output() { is_finishing_ = true; }
  [[nodiscard]] bool is_finishing() const { return is_finishing_; }

  [[nodiscard]] const RecordStream& get_records() const { return records_; }
  [[nodiscard]] int get_descriptor() const { return records_.get_socket(); }
  [[nodiscard]] const SocketAddress& get_peer_address() const { return peer_address_; }

 private:
  [[nodiscard]] MutableByteView limit_read_buffer(MutableByteView buffer, Timestamp now) const;
  StreamRead charge_read(std::size_t record_count, bool is_full, Timestamp now);

  RecordStream records_;
  TokenBucket input_limit_;
  Timestamp flood_end_time_;
  StreamProfile profile_;
  bool has_overflowed_ = false;
  bool is_finishing_ = false;
  std::uint8_t read_count_ = 0;  // It wraps.
  SocketAddress peer_address_;
  TunnelCongestionControl congestion_control_;
  PrefetchList key_memory_;
};

}  // namespace vuora
