#pragma once

#include "core/base/token_bucket.h"
#include "core/transport/ingest_loss_counter.h"
#include "core/transport/ingest_reorder_buffer.h"
#include "core/transport/ingest_send_buffer.h"

namespace vuora {

/// Carries the messages between a desktop and a gateway reliably and in order, over their TCP stream and over
/// datagrams. Both ends run one. Small messages take datagrams, whose acknowledgments travel with the peer's messages.
/// Large ones take the stream, unless loss has stalled it. Delay alone causes no retransmission. Without a datagram
/// path, it adds nothing to the stream. Sans-I/O. See journal/datagram-ingest.md.
class IngestChannel {
 public:
  class Output {
   public:
    virtual ~Output() = default;
    /// Sends one stream record whose plaintext is `message` followed by `payload`.
    virtual void write_record(ByteView message, ByteView payload) = 0;
    virtual void write_datagram(ByteView datagram) = 0;
  };

  /// No datagram exceeds `max_datagram_size`, which is from kBaseDatagramSize to kMaxIngestDatagramSize.
  IngestChannel(SessionId session_id, const ChannelSecrets& secrets, std::size_t max_datagram_size, Output& output);

  /// The other methods use the time of the last call.
  void set_time(Timestamp now) { now_ = now; }
  /// Starts to test the datagram path. The peer does so when the first probe arrives.
  void start_probing();
  /// Uses only the stream from now on, so that the end of the stream cannot overtake a message.
  void close_datagram_path();

  /// The peer sends an acknowledgment of its own if it has sent no message within `max_acknowledgment_delay`.
  void send_message(ByteView message, ByteView payload, Duration max_acknowledgment_delay);

  /// These two return the input's message if it is the next one, and otherwise an empty view. Call take_message after
  /// handling it, until that returns nothing.
  [[nodiscard]] ByteView handle_record(ByteView record);
  /// Decrypts in place, and returns nothing if `datagram` is malformed, forged or replayed. `overflow_time` is when the
  /// receiving socket last overflowed.
  [[nodiscard]] std::optional<ByteView> handle_datagram(MutableByteView datagram, Timestamp overflow_time);
  /// Returns the next message, if it arrived early or in fragments.
  [[nodiscard]] std::optional<ByteVector> take_message() { return incoming_.take_message(); }
  /// Returns whether the peer has broken the protocol. No further message is returned.
  [[nodiscard]] bool has_failed() const { return has_failed_ || incoming_.has_failed(); }

  [[nodiscard]] Timestamp get_next_timeout() const {
    return std::min({acknowledgment_time_, probe_time_, failure_time_});
  }
  void handle_timeout();

  [[nodiscard]] bool has_datagram_path() const { return datagram_size_ > 0; }
  /// Returns whether even large messages take datagrams, because TCP's timeouts would stall them.
  [[nodiscard]] bool is_bypassing_stream() const { return may_use_datagrams() && is_lossy() && has_stream_stalled_; }
  /// Returns whether the messages take datagrams at a low rate, and none has been lost recently.
  [[nodiscard]] bool is_light_and_lossless() const {
    return may_use_datagrams() && !is_lossy() && light_limit_.get_ready_time() <= now_;
  }
  /// Returns the minimum, or Duration::max() before the first sample.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  /// Returns about how many bytes wait for room in the window of datagrams.
  [[nodiscard]] std::size_t get_queued_size() const { return outgoing_.get_queued_count() * datagram_size_; }
  /// These two omit the datagrams that a socket's overflow may explain.
  [[nodiscard]] DeliveryCounts get_outgoing_counts() const { return outgoing_losses_.get_counts(); }
  [[nodiscard]] DeliveryCounts get_incoming_counts() const { return incoming_losses_.get_counts(); }

  void list_hot_memory(PrefetchList& list) const;

 private:
  /// A fragment or a probe that no acknowledgment has covered.
  struct SentDatagram {
    std::int64_t nonce = 0;
    Timestamp send_time;
    Timestamp due_time = kNever;  // Of its acknowledgment, without the round trip.
    IngestSendBuffer::QueuedFragment content;
    std::size_t probe_size = 0;  // 0 for a fragment.
  };

  [[nodiscard]] bool may_use_datagrams() const;
  /// These two need a datagram path.
  [[nodiscard]] bool prefers_datagrams(std::size_t size) const;
  [[nodiscard]] std::size_t get_fragment_size() const { return datagram_size_ - kIngestOverhead; }
  [[nodiscard]] bool is_lossy() const { return now_ < loss_end_time_; }
  [[nodiscard]] Duration get_probe_timeout() const;

  void send_record(IngestRecordType type, std::int64_t sequence, ByteView message, ByteView payload);
  void send_fragments();
  void send_probe();
  /// Sends `bytes` and `padding_size` zeros, with the current acknowledgment.
  void send_datagram(const IngestFragment& fragment, ByteView bytes, std::size_t padding_size,
                     std::optional<Duration> max_acknowledgment_delay);

  void record_loss();
  void record_lateness(std::int64_t end_nonce, std::uint64_t opened_bits);
  void handle_delivered_count(std::int64_t delivered_count);
  void handle_acknowledgment(const IngestDatagramHeader& header);
  /// Returns whether a fragment has now been lost so often that the path must count as failed.
  [[nodiscard]] bool settle_datagrams(std::int64_t end_nonce, std::uint64_t opened_bits);
  void move_to_stream();
  void fail_path();
  void update_probe_time();

  Output& output_;
  TokenBucket light_limit_;  // It has a balance while the session is light.
  Timestamp now_;
  Timestamp record_time_;  // Of the last one sent on the stream.
  Timestamp acknowledgment_time_ = kNever;
  Timestamp probe_time_ = kNever;
  Timestamp last_probe_time_ = Timestamp::min();
  Timestamp probe_start_time_ = kNever;  // Set until a probe is answered.
  Timestamp failure_time_ = kNever;      // Set once the stream has answered, and the datagrams have not.
  Timestamp loss_end_time_ = Timestamp::min();
  Timestamp overflow_end_time_ = Timestamp::min();       // Of this end's socket.
  Timestamp peer_overflow_end_time_ = Timestamp::min();  // Of the peer's, if it has dropped a datagram of this channel.
  Duration round_trip_ = Duration::max();                // The minimum.
  Duration lateness_{};  // The peak delay of acknowledgments beyond their due time, which decays.
  Timestamp lateness_time_;
  std::size_t max_datagram_size_;
  std::size_t datagram_size_ = 0;    // 0 until a probe of that size is answered, and after a failure of the path.
  int probe_count_ = 0;              // Since `probe_start_time_`.
  bool has_stream_stalled_ = false;  // Since the path became lossy.
  bool is_stream_probed_ = false;    // Until the answer arrives.
  bool is_path_closed_ = false;
  bool has_failed_ = false;
  std::int64_t acknowledged_count_ = 0;  // Of the outgoing messages.
  std::int64_t settled_nonce_ = 0;       // One past the highest that the peer has opened.
  std::int64_t urgent_nonce_ = 0;        // Of the last fragment that asked for an acknowledgment at once.
  IngestLossCounter outgoing_losses_;
  IngestLossCounter incoming_losses_;
  DatagramOpener opener_;
  IngestReorderBuffer incoming_;
  DatagramSealer sealer_;
  std::vector<SentDatagram> sent_datagrams_;  // Oldest first.
  IngestSendBuffer outgoing_;
  ByteVector record_prefix_;
};

}  // namespace vuora
