#pragma once

#include "protocol/aead.h"
#include "protocol/frame.h"
#include "protocol/ledger_records.h"
#include "transport/datagram_arrival.h"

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

  /// Returns false if the datagram is malformed, forged or a duplicate.
  bool handle_datagram(const DatagramArrival& arrival, Timestamp now);

  /// Returns when the caller must next call send_feedback; kNever if there is nothing to report.
  [[nodiscard]] Timestamp get_feedback_time() const;
  /// Sends the current feedback with `encoded_messages`, which hold at most kMaxMessagePayloadSize + 64 bytes.
  void send_feedback(ByteView encoded_messages, Timestamp now);

  /// If part of frame `index` has arrived, returns why the rest has not: `network_loss`, `client_socket_overflow`, or
  /// `late` if no sequence gap explains it.
  [[nodiscard]] std::optional<LossReason> explain_partial_frame(FrameIndex index) const;
  /// Frees the partial frames before `index`, and ignores their later fragments.
  void release_frames_before(FrameIndex index);

  [[nodiscard]] const ReceiveCounters& get_counters() const;
  [[nodiscard]] bool is_tunnelled() const;
};

}  // namespace vuora
