#pragma once

#include "core/protocol/stream_record.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/stream_layer.h"

namespace vuora {

/// Records over a non-blocking TCP socket whose handshake is complete. The caller's event loop watches the socket and
/// bounds get_unsent_size. Not thread-safe.
class RecordStream {
 public:
  /// All bytes pass through `layer`, unless it is null.
  RecordStream(FileDescriptor socket, const ChannelSecrets& secrets, std::size_t max_body_size, BufferPool& pool,
               std::unique_ptr<StreamLayer> layer = nullptr);

  [[nodiscard]] int get_socket() const { return socket_.get(); }
  [[nodiscard]] StreamLayer* get_layer() const { return layer_.get(); }

  /// Sends in TCP segments that fit any MTU, because Linux retransmits a larger one for ever if ICMP is filtered.
  /// Only flush_full_segments and a layer are exempt.
  void limit_segment_size() { is_segment_size_limited_ = !layer_; }

  /// Seals `message` followed by `payload` straight into the output queue.
  void queue_message(ByteView message, ByteView payload = {});
  void queue_datagram(ByteView datagram);
  /// Sends until the queue is empty or the socket is full. If the connection is broken, it discards the queue, and
  /// receive_records reports the failure after the peer's last records.
  void flush_output() { send_output(is_segment_size_limited_); }
  void flush_full_segments() { send_output(false); }
  [[nodiscard]] std::size_t get_unsent_size() const { return unsent_size_ + (layer_ ? layer_->get_unsent_size() : 0); }
  /// Removes the queued records of which no byte is sent, and returns their number. All must be datagrams.
  std::size_t discard_unsent_datagrams();

  /// Reads once into `scratch`, and calls `handle_record(StreamRecord)`, which must not destroy the stream, for each
  /// completed record. Returns whether more input may be waiting.
  template <typename Handler>
  bool receive_records(MutableByteView scratch, Handler handle_record) {
    ByteView input = receive_bytes(scratch);
    const bool is_full = layer_ ? layer_->may_have_input() : input.size() == scratch.size();
    last_read_size_ = input.size();
    while (std::optional<StreamRecord> record = reader_.read_record(input)) handle_record(std::move(*record));
    return is_full && !has_failed();
  }

  [[nodiscard]] std::size_t get_last_read_size() const { return last_read_size_; }

  /// Returns whether receive_records met the end of the stream, a socket error or an invalid record.
  [[nodiscard]] bool has_failed() const { return has_ended_ || has_invalid_record(); }
  [[nodiscard]] bool has_invalid_record() const { return reader_.has_failed(); }

  void list_hot_memory(PrefetchList& list) const { reader_.list_hot_memory(list); }

 private:
  void send_output(bool uses_small_segments);
  [[nodiscard]] MutableByteView append_buffer(std::size_t size);
  void remove_sent_bytes(std::size_t size);
  [[nodiscard]] ByteView receive_bytes(MutableByteView scratch);

  FileDescriptor socket_;
  std::unique_ptr<StreamLayer> layer_;
  BufferPool* pool_;
  RecordWriter writer_;
  RecordReader reader_;
  std::vector<PooledBuffer> output_queue_;
  std::size_t output_offset_ = 0;  // The bytes of the first buffer that are already sent.
  std::size_t unsent_size_ = 0;
  std::size_t last_read_size_ = 0;
  bool has_ended_ = false;
  bool is_segment_size_limited_ = false;
};

}  // namespace vuora
