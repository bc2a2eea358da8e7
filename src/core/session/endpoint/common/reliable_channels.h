#pragma once

#include "core/session/endpoint/common/channel_sender.h"

namespace vuora {

/// One end of a session's kChannelCount ordered two-way byte streams. Each byte arrives exactly once, also across
/// failovers. A restart of the other end resets the streams, and the next call on each used stream reports that.
/// The methods throw InputError for a channel number that is out of range.
class ReliableChannels {
 public:
  explicit ReliableChannels(Role role);

  /// Returns how many leading bytes of `data` were accepted, or nothing once after a reset.
  [[nodiscard]] std::optional<std::size_t> write_bytes(ChannelNumber channel, ByteView data, Timestamp now);
  /// Returns the number of bytes copied to `output`, or nothing once after the last byte before a reset.
  [[nodiscard]] std::optional<std::size_t> read_bytes(ChannelNumber channel, MutableByteView output, Timestamp now);
  /// Returns how many written bytes have not reached the other end, or nothing if write_bytes has a reset to report.
  [[nodiscard]] std::optional<std::size_t> get_unacknowledged_size(ChannelNumber channel) const;
  /// The same, but it returns nothing only once for each reset. write_bytes still reports that reset.
  [[nodiscard]] std::optional<std::size_t> poll_backlog(ChannelNumber channel);
  /// Returns whether the unacknowledged sizes are final.
  [[nodiscard]] bool is_closed() const { return is_closed_; }

  // The session calls the methods below.

  void handle_segment(const ChannelSegment& segment, Timestamp now);
  void handle_acknowledgment(const ChannelAcknowledgment& acknowledgment, Timestamp now);
  /// Another instance has replaced the other end.
  void reset_streams(Timestamp now);
  /// The session has ended. Each channel with unacknowledged bytes counts as changed.
  void close_streams();
  /// Returns the channels on which bytes arrived or were acknowledged, or that were reset, since the last call.
  [[nodiscard]] ChannelSet take_changed_channels();
  /// Returns when a channel that take_changed_channels would return changed, or kNever.
  [[nodiscard]] Timestamp get_change_time() const { return changed_channels_.any() ? change_time_ : kNever; }
  [[nodiscard]] bool has_unacknowledged_bytes() const;
  [[nodiscard]] Timestamp get_next_timeout() const {
    return std::min(sender_.get_next_timeout(), receiver_.get_next_timeout());
  }
  [[nodiscard]] ChannelSender& get_sender() { return sender_; }
  [[nodiscard]] ChannelReceiver& get_receiver() { return receiver_; }

 private:
  ChannelPacer::Profile profile_;
  ChannelSender sender_;
  ChannelReceiver receiver_;
  ChannelSet changed_channels_;
  Timestamp change_time_;
  ChannelSet reset_channels_;  // Those whose writer has yet to learn of a reset.
  ChannelSet polled_resets_;   // Those of `reset_channels_` that poll_backlog has reported.
  bool is_closed_ = false;
};

}  // namespace vuora
