#include "core/transport/path_receiver.h"

#include <boost/container/small_vector.hpp>
#include <utility>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// The gateway learns the client's address from its datagrams, so these repeat until a route answers.
constexpr Duration kContactRetryInterval = 80ms;
/// A probe train is reported once it has paused for this long.
constexpr Duration kProbeFeedbackDelay = 4ms;
/// The number of reports that carry the response to one challenge.
constexpr int kChallengeResponseCount = 4;
/// On a lossy path, the last report before a pause of the frames is repeated. If a NAT rebinding caused the pause, that
/// report carries the new address, and the next heartbeat would come too late to prevent a freeze.
constexpr Duration kReportRepeatDelay = 20ms;

Duration get_max_feedback_delay(DatagramType fragment_type) {
  if (fragment_type == DatagramType::prompt_fragment) return kMaxPromptFeedbackDelay;
  return is_lazy_type(fragment_type) ? kMaxLazyFeedbackDelay : kMaxFeedbackDelay;
}

}  // namespace

PathReceiver::PathReceiver(SessionId session_id, const ChannelSecrets& secrets, BufferPool& pool, Observer& observer,
                           Timestamp now)
    : session_id_(session_id),
      observer_(observer),
      sealer_(session_id, secrets.send),
      receive_cipher_(secrets.receive, kDatagramKeyUpdateShift),
      feedback_time_(now),
      reassembler_(pool) {}

bool PathReceiver::handle_datagram(const DatagramArrival& arrival, Timestamp now) {
  if (arrival.bytes.size() < kControlOverhead || arrival.bytes.size() > kMaxDatagramSize) return false;
  const auto header = load_header<GatewayHeader>(arrival.bytes);
  const std::optional<ByteView> payload = open_datagram(header, arrival.bytes);
  if (!payload) return false;
  const std::optional<std::int64_t> sequence = record_datagram(header, arrival);
  if (!sequence) return false;

  has_base_size_ = (header.type_and_flag & GatewayHeader::kBaseSizeFlag) != 0;
  switch (header.get_type()) {
    case DatagramType::fragment:
    case DatagramType::prompt_fragment:
    case DatagramType::lazy_fragment:
    case DatagramType::spaced_fragment: {
      feedback_time_ = std::min(feedback_time_, arrival.arrival_time + get_max_feedback_delay(header.get_type()));
      const auto fragment_header = load_header<FragmentHeader>(arrival.bytes.subspan(sizeof(GatewayHeader)));
      const ByteView fragment = payload->first(std::min<std::size_t>(payload->size(), fragment_header.body_size));
      if (fragment.size() < payload->size())
        observer_.handle_messages(payload->subspan(fragment.size()), arrival.arrival_time, now);
      std::optional<PooledBuffer> body = reassembler_.add_fragment(fragment_header, fragment, *sequence);
      const bool reports_pause = header.get_type() == DatagramType::lazy_fragment ||
                                 reassembler_.find_partial_frame(fragment_header.frame_number).has_value();
      pause_feedback_time_ = reports_pause ? arrival.arrival_time + kMaxFeedbackDelay : kNever;
      should_repeat_report_ = !is_lazy_type(header.get_type()) && is_lossy();
      if (body) observer_.handle_frame_body(std::move(*body), now);
      return true;
    }
    case DatagramType::messages:
      // The next report or heartbeat acknowledges them. A report of their own would be echoed by a standby, endlessly.
      observer_.handle_messages(*payload, arrival.arrival_time, now);
      return true;
    case DatagramType::bulk_messages:
      feedback_time_ = std::min(feedback_time_, arrival.arrival_time + kMaxFeedbackDelay);
      observer_.handle_messages(*payload, arrival.arrival_time, now);
      return true;
    case DatagramType::message_part:
      feedback_time_ = std::min(feedback_time_, arrival.arrival_time + kMaxFeedbackDelay);
      if (const auto message = assembler_.add_part(*payload))
        observer_.handle_messages(*message, arrival.arrival_time, now);
      return true;
    case DatagramType::probe:
      feedback_time_ = std::min(feedback_time_, arrival.arrival_time + kMaxFeedbackDelay);
      probe_feedback_time_ = now + kProbeFeedbackDelay;
      return true;
    case DatagramType::challenge:
      if (payload->size() != sizeof(PathChallenge)) return false;
      challenge_ = load_header<PathChallenge>(*payload);
      remaining_response_count_ = kChallengeResponseCount;
      feedback_time_ = now;
      return true;
    default:
      return false;
  }
}

std::optional<ByteView> PathReceiver::open_datagram(const GatewayHeader& header, MutableByteView datagram) {
  const std::size_t overhead = is_fragment_type(header.get_type()) ? kFragmentOverhead : kControlOverhead;
  if (header.session_id != session_id_ || datagram.size() < overhead) return std::nullopt;
  const std::size_t header_size = overhead - kAeadTagSize;
  const MutableByteView sealed = datagram.subspan(header_size);
  const std::int64_t nonce = expand_counter(header.nonce, highest_receive_nonce_);
  if (!receive_cipher_.open_message(nonce, datagram.first(header_size), sealed, sealed.data())) {
    return std::nullopt;
  }
  highest_receive_nonce_ = std::max(highest_receive_nonce_, nonce);
  return sealed.first(datagram.size() - overhead);
}

std::optional<std::int64_t> PathReceiver::record_datagram(const GatewayHeader& header, const DatagramArrival& arrival) {
  const Traffic covered = history_.get_counters().covered;
  // A tunnelled datagram has the counter's value when it was read, which a queued UDP datagram's may predate.
  const bool follows_overflow = static_cast<std::int32_t>(arrival.socket_drop_count - socket_drop_count_) > 0;
  if (follows_overflow) socket_drop_count_ = arrival.socket_drop_count;
  const std::size_t packet_size = arrival.bytes.size() + arrival.route.get_framing_size();
  const ReceivedDatagram datagram{.sent_before = {expand_counter(header.sequence, covered.datagram_count),
                                                  {expand_counter(header.wire_offset, covered.wire_bytes.count)}},
                                  .wire_size = compute_wire_size(packet_size, header.get_ip_version()),
                                  .arrival_time = arrival.arrival_time,
                                  .follows_overflow = follows_overflow,
                                  .is_tunnelled = arrival.route.is_tunnelled};
  if (!history_.record_datagram(datagram)) return std::nullopt;
  if (arrival.route.is_tunnelled) {
    tunnel_selector_.record_tunnel_arrival(arrival.arrival_time);
  } else if (header.get_type() == DatagramType::challenge) {
    tunnel_selector_.record_udp_answer();
  } else {
    tunnel_selector_.record_udp_arrival();
  }
  return datagram.sent_before.datagram_count;
}

bool PathReceiver::is_lossy() const {
  constexpr std::int64_t kMaxCleanLossCount = 16;  // MTU probes.
  constexpr std::int64_t kDatagramsPerLoss = 500;
  const ReceiveCounters& counters = history_.get_counters();
  const std::int64_t lost_count = (counters.covered - counters.received).datagram_count;
  return lost_count > kMaxCleanLossCount + (counters.covered.datagram_count / kDatagramsPerLoss);
}

Timestamp PathReceiver::get_feedback_time() const {
  return std::min({feedback_time_, probe_feedback_time_, pause_feedback_time_, history_.get_report_time()});
}

void PathReceiver::send_feedback(ByteView encoded_messages, Timestamp now,
                                 const std::function<Timestamp(Timestamp)>& remove_slew) {
  Feedback feedback = history_.build_feedback(now);
  feedback.report_time = remove_slew(now);
  for (ReportedArrival& arrival : feedback.arrivals) {
    const Duration age = feedback.report_time - remove_slew(now - std::chrono::microseconds{arrival.age_us});
    arrival.age_us = static_cast<std::uint32_t>(
        std::clamp<std::int64_t>(std::chrono::round<std::chrono::microseconds>(age).count(), 0, UINT32_MAX));
  }
  if (remaining_response_count_ > 0) {
    --remaining_response_count_;
    feedback.challenge_response = challenge_;
  }

  const bool tries_other_route = tunnel_selector_.record_report(now);
  if (tries_other_route || is_tunnelled()) history_.record_tunnel_use(is_tunnelled(), now);
  if (tries_other_route) send_sealed(DatagramType::client_messages, {}, !is_tunnelled());
  feedback_time_ = tunnel_selector_.is_undecided() ? now + kContactRetryInterval : kNever;
  probe_feedback_time_ = kNever;
  pause_feedback_time_ = std::exchange(should_repeat_report_, false) ? now + kReportRepeatDelay : kNever;

  feedback_payload_.clear();
  encode_value(feedback, feedback_payload_);
  const bool uses_base_size = has_base_size_ && !is_size_limited_;
  if (!uses_base_size || kClientOverhead + feedback_payload_.size() + encoded_messages.size() <= kBaseDatagramSize) {
    feedback_payload_.insert(feedback_payload_.end(), encoded_messages.begin(), encoded_messages.end());
  } else {
    send_sealed(DatagramType::client_messages, encoded_messages, is_tunnelled());
  }
  constexpr std::size_t kMaxPartSize = kMinDatagramSize - kClientOverhead;
  if (uses_base_size || feedback_payload_.size() <= kMaxPartSize) {
    send_sealed(DatagramType::feedback, feedback_payload_, is_tunnelled());
    return;
  }
  for (const ByteVector& part :
       split_payload(feedback_payload_, static_cast<std::uint16_t>(sealer_.get_next_nonce()), kMaxPartSize)) {
    send_sealed(DatagramType::feedback_part, part, is_tunnelled());
  }
}

void PathReceiver::send_sealed(DatagramType type, ByteView payload, bool is_tunnelled) {
  boost::container::small_vector<std::uint8_t, kBaseDatagramSize> datagram(kClientOverhead + payload.size(),
                                                                           boost::container::default_init);
  sealer_.seal_datagram(type, payload, {datagram.data(), datagram.size()});
  observer_.send_datagram({datagram.data(), datagram.size()}, is_tunnelled);
}

std::optional<LossReason> PathReceiver::explain_partial_frame(FrameIndex index) const {
  const std::optional<SequenceRange> sequences = reassembler_.find_partial_frame(index);
  if (!sequences) return std::nullopt;
  return history_.explain_range(sequences->first, sequences->last);
}

Timestamp PathReceiver::get_reordering_deadline(FrameIndex index) const {
  // A frame of which nothing has arrived may be in any gap.
  const SequenceRange sequences =
      reassembler_.find_partial_frame(index).value_or(SequenceRange{0, history_.get_counters().covered.datagram_count});
  return history_.get_reordering_deadline(sequences.first, sequences.last);
}

void PathReceiver::release_frames_before(FrameIndex index) { reassembler_.release_frames_before(index); }

}  // namespace vuora
