#pragma once

#include <functional>

#include "core/protocol/aead.h"
#include "core/protocol/frame.h"
#include "core/protocol/ledger_records.h"
#include "core/transport/datagram_arrival.h"
#include "core/transport/datagram_cipher.h"
#include "core/transport/frame_reassembler.h"
#include "core/transport/message_parts.h"
#include "core/transport/receive_history.h"
#include "core/transport/tunnel_selector.h"

namespace vuora {

/// The client's end of one connection's datagram path: replay protection, reassembly, parity and feedback.
/// It also answers path challenges, and chooses between UDP and the TCP tunnel. Sans-I/O and not thread-safe.
class PathReceiver {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    /// Called once for each complete frame, in order of completion. `body` holds exactly the frame's body.
    virtual void handle_frame_body(PooledBuffer body, Timestamp now) = 0;
    virtual void handle_messages(ByteView encoded_messages, Timestamp arrival_time, Timestamp now) = 0;
    virtual void send_datagram(ByteView datagram, bool is_tunnelled) = 0;
  };

  PathReceiver(SessionId session_id, const ChannelSecrets& secrets, BufferPool& pool, Observer& observer,
               Timestamp now);

  /// Returns false if the datagram is malformed, forged, stale or a duplicate.
  bool handle_datagram(const DatagramArrival& arrival, Timestamp now);

  /// Returns when the caller must next call send_feedback; kNever if there is nothing to report.
  [[nodiscard]] Timestamp get_feedback_time() const;
  /// Sends the current feedback with `encoded_messages`, which hold at most kMaxMessagePayloadSize + 60 bytes.
  /// `remove_slew` converts the reported times to a clock of constant rate.
  void send_feedback(ByteView encoded_messages, Timestamp now,
                     const std::function<Timestamp(Timestamp)>& remove_slew = std::identity{});

  /// If part of frame `index` has arrived, returns why the rest has not: `network_loss`, `client_socket_overflow`, or
  /// `late` if no sequence gap explains it.
  [[nodiscard]] std::optional<LossReason> explain_partial_frame(FrameIndex index) const;
  /// Returns until when a reordered fragment of frame `index` may still arrive.
  [[nodiscard]] Timestamp get_reordering_deadline(FrameIndex index) const;
  /// Frees the partial frames before `index`, and ignores their later fragments.
  void release_frames_before(FrameIndex index);

  /// The stream has delivered the gateway's Close, which follows its last tunnelled datagram.
  void record_tunnel_end() { history_.record_tunnel_end(); }
  void record_final_silence(std::uint32_t socket_drop_count, Timestamp now) {
    history_.record_final_silence(static_cast<std::int32_t>(socket_drop_count - socket_drop_count_) > 0, now);
    socket_drop_count_ = socket_drop_count;
  }
  [[nodiscard]] const ReceiveCounters& get_counters() const { return history_.get_counters(); }
  void select_tunnel() { tunnel_selector_.select_tunnel(); }
  void require_udp_answer() { tunnel_selector_.require_udp_answer(); }
  void record_udp_answer() { tunnel_selector_.record_udp_answer(); }
  /// While `is_limited`, no datagram exceeds kMinDatagramSize, whatever the gateway has measured.
  void set_size_limited(bool is_limited) { is_size_limited_ = is_limited; }
  [[nodiscard]] bool is_lossy() const;
  [[nodiscard]] bool is_tunnelled() const { return tunnel_selector_.is_tunnelled(); }

 private:
  /// Decrypts in place, and returns the payload if the datagram is authentic.
  [[nodiscard]] std::optional<ByteView> open_datagram(const GatewayHeader& header, MutableByteView datagram);
  /// Returns the datagram's sequence number, unless it is a duplicate.
  [[nodiscard]] std::optional<std::int64_t> record_datagram(const GatewayHeader& header,
                                                            const DatagramArrival& arrival);
  void send_sealed(DatagramType type, ByteView payload, bool is_tunnelled);

  SessionId session_id_;
  Observer& observer_;
  DatagramSealer sealer_;
  AeadCipher receive_cipher_;
  std::int64_t highest_receive_nonce_ = 0;
  std::uint32_t socket_drop_count_ = 0;
  Timestamp feedback_time_;
  Timestamp probe_feedback_time_ = kNever;
  Timestamp pause_feedback_time_ = kNever;
  bool should_repeat_report_ = false;
  bool is_size_limited_ = false;
  bool has_base_size_ = false;  // See GatewayHeader::kBaseSizeFlag.
  std::optional<PathChallenge> challenge_;
  int remaining_response_count_ = 0;
  TunnelSelector tunnel_selector_;
  FrameReassembler reassembler_;
  PartAssembler assembler_;
  ByteVector feedback_payload_;
  ReceiveHistory history_;
};

}  // namespace vuora
