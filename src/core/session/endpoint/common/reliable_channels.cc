#include "core/session/endpoint/common/reliable_channels.h"

#include "core/base/error.h"

namespace vuora {
namespace {

void check_channel_number(ChannelNumber channel) {
  if (channel < kChannelCount) return;
  throw InputError("channel must be less than " + std::to_string(kChannelCount) + ", got " + std::to_string(channel));
}

}  // namespace

ReliableChannels::ReliableChannels(Role role)
    : profile_(role == Role::desktop ? ChannelPacer::kDownstreamProfile : ChannelPacer::kUpstreamProfile),
      sender_(profile_) {}

std::optional<std::size_t> ReliableChannels::write_bytes(ChannelNumber channel, ByteView data, Timestamp now) {
  if (get_unacknowledged_size(channel)) return sender_.write_bytes(channel, data, now);
  reset_channels_.reset(channel);
  return std::nullopt;
}

std::optional<std::size_t> ReliableChannels::read_bytes(ChannelNumber channel, MutableByteView output, Timestamp now) {
  check_channel_number(channel);
  return receiver_.read_bytes(channel, output, now);
}

std::optional<std::size_t> ReliableChannels::get_unacknowledged_size(ChannelNumber channel) const {
  check_channel_number(channel);
  return reset_channels_[channel] ? std::nullopt : std::optional(sender_.get_unacknowledged_size(channel));
}

std::optional<std::size_t> ReliableChannels::poll_backlog(ChannelNumber channel) {
  const std::optional<std::size_t> size = get_unacknowledged_size(channel);
  if (size || polled_resets_[channel]) return size.value_or(0);
  polled_resets_.set(channel);
  return std::nullopt;
}

void ReliableChannels::handle_segment(const ChannelSegment& segment, Timestamp now) {
  change_time_ = now;
  changed_channels_ |= receiver_.handle_segment(segment, now);
}

void ReliableChannels::handle_acknowledgment(const ChannelAcknowledgment& acknowledgment, Timestamp now) {
  std::array<std::size_t, kTotalChannelCount> previous_sizes{};
  for (ChannelNumber channel = 0; channel < kTotalChannelCount; ++channel) {
    previous_sizes[channel] = sender_.get_unacknowledged_size(channel);
  }
  change_time_ = now;
  sender_.handle_acknowledgment(acknowledgment, now);
  for (ChannelNumber channel = 0; channel < kTotalChannelCount; ++channel) {
    if (sender_.get_unacknowledged_size(channel) < previous_sizes[channel]) changed_channels_.set(channel);
  }
}

void ReliableChannels::reset_streams(Timestamp now) {
  change_time_ = now;
  for (ChannelNumber channel = 0; channel < kChannelCount; ++channel) {
    if (!sender_.is_used(channel)) continue;
    reset_channels_.set(channel);
    polled_resets_.reset(channel);
  }
  sender_ = ChannelSender(profile_);
  changed_channels_ |= reset_channels_ | receiver_.reset_streams();
}

void ReliableChannels::close_streams() {
  is_closed_ = true;
  for (ChannelNumber channel = 0; channel < kChannelCount; ++channel) {
    if (sender_.get_unacknowledged_size(channel) > 0) changed_channels_.set(channel);
  }
}

ChannelSet ReliableChannels::take_changed_channels() { return std::exchange(changed_channels_, {}); }

bool ReliableChannels::has_unacknowledged_bytes() const {
  for (ChannelNumber channel = 0; channel < kChannelCount; ++channel) {
    if (sender_.get_unacknowledged_size(channel) > 0) return true;
  }
  return false;
}

}  // namespace vuora
