#include "core/transport/ingest_channel.h"

#include <algorithm>

#include "core/base/prefetch.h"

namespace vuora {
namespace {

/// TCP's offloads make a larger message cheaper on the stream.
constexpr std::size_t kMaxSmallFragmentCount = 2;
/// But TCP acknowledges each segment of a stream that is mostly idle, so a light session has a higher limit.
constexpr std::size_t kMaxLightFragmentCount = 12;
constexpr WireRate kMaxLightIngestRate = WireRate::from_mbps(2);
constexpr Duration kLightIngestBurstDuration = 1s;
constexpr Duration kMaxLightIngestDebt = 500ms;
/// The rest of the peer's replay window is for probes and acknowledgments.
constexpr std::size_t kIngestWindowSize = 48;
/// Covers the peer's tick and scheduling delay, so that a healthy path carries no probes.
constexpr Duration kIngestTimeoutMargin = 50ms;
constexpr Duration kLossyIngestTimeoutMargin = 10ms;
/// A host that was late once is often late again.
constexpr Duration kIngestLatenessDecayTime = 4s;
/// A stream message that is this much older than a datagram's acknowledgment waits for a retransmission timeout.
constexpr Duration kIngestStreamStallTimeout = 30ms;
/// The first probes of a path, whose round trip is unknown, and which a firewall may block.
constexpr Duration kFirstIngestProbeInterval = 200ms;
constexpr Duration kMaxIngestProbeInterval = 10s;
/// After a cut, the channel must recover before the desktop replaces its connection.
constexpr Duration kOutageProbeBackoff = 100ms;
/// A longer silence is a failure or an overload, in which the heartbeats find its end, and probes only add load.
constexpr Duration kMaxIngestCutDuration = 500ms;
constexpr Duration kMaxOutageProbeBackoff = 2s;
/// The stream is probed together with this one of the probes that have had no answer.
constexpr int kStreamProbeIndex = 2;
constexpr int kLossyStreamProbeIndex = 6;
/// Each third probe has kBaseDatagramSize, for a path with a smaller MTU.
constexpr int kIngestProbesPerBaseSize = 3;
/// A fragment that is lost this often while other datagrams arrive probably exceeds the MTU.
constexpr int kMaxIngestLossCount = 12;
constexpr Duration kIngestLossLifetime = 2s;
constexpr Duration kIngestOverflowLifetime = 1s;
/// A firewall must not forget the stream, which the next keyframe needs.
constexpr Duration kMaxIngestStreamSilence = 30s;

/// `nonce` is below `end_nonce`. The last two parameters are the state of the peer's DatagramOpener.
bool is_opened(std::int64_t nonce, std::int64_t end_nonce, std::uint64_t opened_bits) {
  const std::int64_t age = end_nonce - 1 - nonce;
  return age < DatagramOpener::kReplayWindowSize && ((opened_bits >> age) & 1U) != 0;
}

}  // namespace

IngestChannel::IngestChannel(SessionId session_id, const ChannelSecrets& secrets, std::size_t max_datagram_size,
                             Output& output)
    : output_(output),
      light_limit_(kMaxLightIngestRate, kLightIngestBurstDuration, Timestamp::min() + kLightIngestBurstDuration),
      max_datagram_size_(max_datagram_size),
      opener_(secrets.receive),
      sealer_(session_id, secrets.send) {}

void IngestChannel::start_probing() {
  if (is_path_closed_) return;
  probe_start_time_ = probe_time_ = now_;
  probe_count_ = 0;
}

void IngestChannel::close_datagram_path() {
  move_to_stream();
  is_path_closed_ = true;
  datagram_size_ = 0;
  probe_start_time_ = probe_time_ = failure_time_ = kNever;
}

bool IngestChannel::may_use_datagrams() const {
  // The peer would have to hold datagrams behind any number of messages of which this end has no copy.
  return has_datagram_path() && acknowledged_count_ >= outgoing_.get_first_sequence() &&
         now_ >= peer_overflow_end_time_;
}

bool IngestChannel::prefers_datagrams(std::size_t size) const {
  const std::size_t count = (size + get_fragment_size() - 1) / get_fragment_size();
  const std::size_t max_count = light_limit_.get_ready_time() <= now_ ? kMaxLightFragmentCount : kMaxSmallFragmentCount;
  return count <= max_count && sent_datagrams_.size() + count <= kIngestWindowSize &&
         record_time_ > now_ - kMaxIngestStreamSilence;
}

Duration IngestChannel::get_probe_timeout() const {
  if (round_trip_ == Duration::max()) return kFirstIngestProbeInterval;
  return round_trip_ + (lateness_ * 3 / 2) + (is_lossy() ? kLossyIngestTimeoutMargin : kIngestTimeoutMargin);
}

void IngestChannel::send_message(ByteView message, ByteView payload, Duration max_acknowledgment_delay) {
  if (opener_.get_end_nonce() == 0) {
    acknowledged_count_ = outgoing_.skip_message() + 1;
    record_time_ = now_;
    output_.write_record(message, payload);
    return;
  }
  if (outgoing_.get_size() > kMaxUnacknowledgedIngestSize) {
    move_to_stream();
    outgoing_.release_messages(outgoing_.get_next_sequence());
  }
  const std::size_t size = message.size() + payload.size();
  const bool uses_datagrams = is_bypassing_stream() || (may_use_datagrams() && prefers_datagrams(size));
  if (light_limit_.get_ready_time() < now_ + kMaxLightIngestDebt)
    light_limit_.charge_bytes({static_cast<std::int64_t>(size)}, now_);
  const std::int64_t sequence = outgoing_.add_message(message, payload, !uses_datagrams, now_);
  if (!uses_datagrams) {
    send_record(IngestRecordType::message, sequence, message, payload);
    return;
  }
  outgoing_.queue_fragments(sequence, get_fragment_size(), max_acknowledgment_delay);
  send_fragments();
}

void IngestChannel::send_record(IngestRecordType type, std::int64_t sequence, ByteView message, ByteView payload) {
  const IngestRecordHeader header{.type = type,
                                  .delivered_count = static_cast<std::uint32_t>(incoming_.get_delivered_count()),
                                  .sequence = static_cast<std::uint32_t>(sequence)};
  record_prefix_.resize(sizeof(header));
  std::memcpy(record_prefix_.data(), &header, sizeof(header));
  record_prefix_.insert(record_prefix_.end(), message.begin(), message.end());
  // The count covers every fragment that has arrived, and a probe is answered at once.
  if (incoming_.is_empty() && acknowledgment_time_ > now_) acknowledgment_time_ = kNever;
  record_time_ = now_;
  output_.write_record(record_prefix_, payload);
}

void IngestChannel::send_fragments() {
  while (sent_datagrams_.size() < kIngestWindowSize) {
    const std::optional<IngestSendBuffer::QueuedFragment> queued = outgoing_.take_fragment();
    if (!queued) break;
    // One acknowledgment for each half of the window keeps it open.
    const bool fills_half = sent_datagrams_.size() >= kIngestWindowSize / 2 - 1 &&
                            sealer_.get_next_nonce() >= urgent_nonce_ + std::int64_t{kIngestWindowSize / 2};
    const Duration delay = fills_half ? 0ns : queued->max_acknowledgment_delay;
    if (delay == 0ns) urgent_nonce_ = sealer_.get_next_nonce();
    sent_datagrams_.push_back({sealer_.get_next_nonce(), now_, now_ + delay, *queued});
    if (probe_start_time_ == kNever) probe_time_ = std::min(probe_time_, now_ + delay + get_probe_timeout());
    send_datagram(queued->fragment, outgoing_.get_bytes(queued->fragment), 0, delay);
  }
}

void IngestChannel::send_probe() {
  ++probe_count_;
  last_probe_time_ = now_;
  const std::size_t tested_size = probe_count_ % kIngestProbesPerBaseSize == 0 ? kBaseDatagramSize : max_datagram_size_;
  const std::size_t size = has_datagram_path() ? kIngestOverhead : tested_size;
  // Without a path, the list holds only probes.
  if (!has_datagram_path() && sent_datagrams_.size() >= kIngestWindowSize / 4)
    sent_datagrams_.erase(sent_datagrams_.begin());
  sent_datagrams_.push_back({.nonce = sealer_.get_next_nonce(), .send_time = now_, .probe_size = size});
  send_datagram({}, {}, size - kIngestOverhead, 0ns);
}

void IngestChannel::send_datagram(const IngestFragment& fragment, ByteView bytes, std::size_t padding_size,
                                  std::optional<Duration> max_acknowledgment_delay) {
  constexpr Duration kMaxDelay = (IngestDatagramHeader::kNoAcknowledgment - 1) * 1ms;
  const IngestDatagramHeader header{
      .flags = now_ < overflow_end_time_ ? IngestDatagramHeader::kOverflowFlag : std::uint8_t{0},
      .delivered_count = static_cast<std::uint32_t>(incoming_.get_delivered_count()),
      .end_nonce = static_cast<std::uint32_t>(opener_.get_end_nonce()),
      .opened_bits = opener_.get_opened_bits(),
      .max_acknowledgment_delay_ms =
          max_acknowledgment_delay ? static_cast<std::uint16_t>(std::min(*max_acknowledgment_delay, kMaxDelay) / 1ms)
                                   : IngestDatagramHeader::kNoAcknowledgment,
      .sequence = static_cast<std::uint32_t>(fragment.sequence),
      .fragment_count = fragment.count,
      .fragment_index = fragment.index};
  std::array<std::uint8_t, kMaxIngestDatagramSize> buffer;
  const MutableByteView datagram = std::span(buffer).first(kIngestOverhead + bytes.size() + padding_size);
  const MutableByteView payload = datagram.subspan(sizeof(ClientHeader), datagram.size() - kClientOverhead);
  std::memcpy(payload.data(), &header, sizeof(header));
  std::fill_n(std::ranges::copy(bytes, payload.begin() + sizeof(header)).out, padding_size, 0);
  sealer_.seal_datagram(DatagramType::ingest, payload, datagram);
  acknowledgment_time_ = kNever;
  output_.write_datagram(datagram);
}

ByteView IngestChannel::handle_record(ByteView record) {
  IngestFragment fragment{.sequence = incoming_.get_delivered_count(), .count = 1};
  const auto header =
      record.size() >= sizeof(IngestRecordHeader) ? load_header<IngestRecordHeader>(record) : IngestRecordHeader{};
  if (header.type >= IngestRecordType::probe && header.type <= IngestRecordType::message) {
    record = record.subspan(sizeof(header));
    fragment.sequence = expand_counter(header.sequence, fragment.sequence);
    handle_delivered_count(expand_counter(header.delivered_count, acknowledged_count_));
    update_probe_time();
    send_fragments();
    if (header.type == IngestRecordType::probe && !is_path_closed_) send_record(IngestRecordType::answer, 0, {}, {});
    // The peer may have read its stream before its datagrams.
    if (header.type == IngestRecordType::answer && std::exchange(is_stream_probed_, false) && has_datagram_path() &&
        probe_start_time_ != kNever) {
      failure_time_ = now_ + get_probe_timeout();
    }
    if (header.type != IngestRecordType::message) return {};
  }
  has_failed_ = has_failed_ || record.empty();
  return !has_failed_ && incoming_.add_fragment(fragment, record) ? record : ByteView{};
}

std::optional<ByteView> IngestChannel::handle_datagram(MutableByteView datagram, Timestamp overflow_time) {
  if (datagram.size() < kIngestOverhead || datagram.size() > kMaxIngestDatagramSize) return std::nullopt;
  const std::int64_t previous_end_nonce = opener_.get_end_nonce();
  const std::optional<OpenedDatagram> opened =
      opener_.open_datagram(datagram, DatagramType::ingest, DatagramType::ingest);
  if (!opened) return std::nullopt;
  const auto header = load_header<IngestDatagramHeader>(opened->payload);
  overflow_end_time_ = overflow_time + kIngestOverflowLifetime;
  if (header.max_acknowledgment_delay_ms != IngestDatagramHeader::kNoAcknowledgment) {
    acknowledgment_time_ = std::min(acknowledgment_time_, now_ + (header.max_acknowledgment_delay_ms.value() * 1ms));
  }
  if (opener_.get_end_nonce() > previous_end_nonce + 1) acknowledgment_time_ = now_;
  if (incoming_losses_.record_window(opener_.get_end_nonce(), opener_.get_opened_bits(), now_ < overflow_end_time_,
                                     now_))
    record_loss();

  ByteView message;
  if (header.fragment_count > 0) {
    const ByteView bytes = opened->payload.subspan(sizeof(header));
    const IngestFragment fragment{expand_counter(header.sequence, incoming_.get_delivered_count()),
                                  header.fragment_count, header.fragment_index};
    has_failed_ = has_failed_ || bytes.empty();
    if (!has_failed_ && incoming_.add_fragment(fragment, bytes)) message = bytes;
  }
  handle_acknowledgment(header);
  // The peer's probe has arrived, so one in the other direction may too.
  const bool is_probe = header.fragment_count == 0 && header.max_acknowledgment_delay_ms == 0;
  // Without the interval, two late ends would answer each other's probes for ever.
  if (is_probe && !has_datagram_path() && !is_path_closed_ && last_probe_time_ <= now_ - kFirstIngestProbeInterval) {
    probe_start_time_ = std::min(probe_start_time_, now_);
    probe_time_ = now_;
  }
  return message;
}

void IngestChannel::record_loss() {
  has_stream_stalled_ = has_stream_stalled_ && is_lossy();
  loss_end_time_ = now_ + kIngestLossLifetime;
}

void IngestChannel::record_lateness(std::int64_t end_nonce, std::uint64_t opened_bits) {
  // After a lost acknowledgment, the older datagrams have waited for a probe and not for the peer.
  const bool may_follow_loss = is_lossy() || acknowledgment_time_ <= now_ || !has_datagram_path();
  Timestamp due_time = kNever;
  for (const SentDatagram& sent : sent_datagrams_) {
    if (sent.nonce < end_nonce && is_opened(sent.nonce, end_nonce, may_follow_loss ? opened_bits & 1U : opened_bits))
      due_time = std::min(due_time, sent.probe_size > 0 ? sent.send_time : sent.due_time);
  }
  if (due_time == kNever) return;
  const double age = to_seconds(now_ - std::exchange(lateness_time_, now_)) / to_seconds(kIngestLatenessDecayTime);
  lateness_ = std::max(now_ - due_time, from_seconds(to_seconds(lateness_) / (1 + std::max(age, 0.0))));
}

void IngestChannel::handle_delivered_count(std::int64_t delivered_count) {
  has_failed_ = has_failed_ || delivered_count > outgoing_.get_next_sequence();
  if (has_failed_ || delivered_count <= acknowledged_count_) return;
  acknowledged_count_ = delivered_count;
  outgoing_.release_messages(delivered_count);
  std::erase_if(sent_datagrams_, [delivered_count](const SentDatagram& sent) {
    return sent.probe_size == 0 && sent.content.fragment.sequence < delivered_count;
  });
}

void IngestChannel::handle_acknowledgment(const IngestDatagramHeader& header) {
  const std::int64_t end_nonce = expand_counter(header.end_nonce, sealer_.get_next_nonce());
  has_failed_ = has_failed_ || end_nonce > sealer_.get_next_nonce();
  const bool has_overflowed = (header.flags & IngestDatagramHeader::kOverflowFlag) != 0;
  if (has_failed_) return;
  if (outgoing_losses_.record_window(end_nonce, header.opened_bits, has_overflowed, now_)) record_loss();
  record_lateness(end_nonce, header.opened_bits);
  handle_delivered_count(expand_counter(header.delivered_count, acknowledged_count_));
  if (has_failed_) return;
  if (end_nonce > std::exchange(settled_nonce_, std::max(settled_nonce_, end_nonce))) {
    const std::size_t queued_count = outgoing_.get_queued_count();
    if (settle_datagrams(end_nonce, header.opened_bits)) fail_path();
    // The peer cannot keep up, and only TCP holds a sender back.
    if (has_overflowed && outgoing_.get_queued_count() > queued_count) {
      peer_overflow_end_time_ = now_ + kIngestOverflowLifetime;
      move_to_stream();
    }
  }
  update_probe_time();
  if (is_lossy() && has_datagram_path() &&
      outgoing_.get_stream_wait_time() < now_ - round_trip_ - lateness_ - kIngestStreamStallTimeout) {
    has_stream_stalled_ = true;
  }
  if (is_bypassing_stream()) outgoing_.queue_stream_messages(get_fragment_size());
  if (outgoing_.get_queued_count() > 0) send_fragments();
}

bool IngestChannel::settle_datagrams(std::int64_t end_nonce, std::uint64_t opened_bits) {
  const auto end = std::ranges::lower_bound(sent_datagrams_, end_nonce, {}, &SentDatagram::nonce);
  bool has_path_failed = false;
  // The newest comes first, so that the retransmissions leave in their original order.
  for (auto sent = std::make_reverse_iterator(end); sent != sent_datagrams_.rend(); ++sent) {
    if (is_opened(sent->nonce, end_nonce, opened_bits)) {
      round_trip_ = std::min(round_trip_, now_ - sent->send_time);
      if (sent->probe_size > kIngestOverhead) datagram_size_ = std::max(datagram_size_, sent->probe_size);
    } else if (sent->probe_size == 0) {
      outgoing_.queue_retransmission(sent->content);
      has_path_failed = has_path_failed || sent->content.loss_count >= kMaxIngestLossCount;
    }
  }
  sent_datagrams_.erase(sent_datagrams_.begin(), end);
  if (has_datagram_path()) probe_start_time_ = kNever;
  return has_path_failed;
}

void IngestChannel::move_to_stream() {
  sent_datagrams_.clear();
  outgoing_.move_to_stream(std::bind_front(&IngestChannel::send_record, this, IngestRecordType::message));
  update_probe_time();
}

void IngestChannel::fail_path() {
  move_to_stream();
  datagram_size_ = 0;
  failure_time_ = kNever;
  start_probing();
}

void IngestChannel::update_probe_time() {
  Timestamp due_time = kNever;
  for (const SentDatagram& sent : sent_datagrams_) due_time = std::min(due_time, sent.due_time);
  if (due_time == kNever && has_datagram_path()) probe_start_time_ = kNever;
  if (probe_start_time_ != kNever) return;
  probe_time_ = due_time == kNever ? kNever : due_time + get_probe_timeout();
  failure_time_ = kNever;
}

void IngestChannel::handle_timeout() {
  if (now_ >= failure_time_) fail_path();
  if (now_ >= probe_time_) {
    if (probe_start_time_ == kNever) start_probing();
    send_probe();
    // Only an answer on the stream distinguishes a failed path from a late peer, to which copies would only add load.
    if (has_datagram_path() && probe_count_ >= (is_lossy() ? kLossyStreamProbeIndex : kStreamProbeIndex) &&
        failure_time_ == kNever && !std::exchange(is_stream_probed_, true)) {
      send_record(IngestRecordType::probe, 0, {}, {});
    }
    const Duration elapsed_time = now_ - probe_start_time_;
    const Duration outage_backoff =
        std::clamp(elapsed_time - kMaxIngestCutDuration, kOutageProbeBackoff, kMaxOutageProbeBackoff);
    const Duration max_backoff = has_datagram_path() ? outage_backoff : kMaxIngestProbeInterval;
    probe_time_ = now_ + get_probe_timeout() + std::min(is_lossy() ? elapsed_time / 4 : elapsed_time, max_backoff);
  }
  if (now_ >= acknowledgment_time_) send_datagram({}, {}, 0, std::nullopt);
}

void IngestChannel::list_hot_memory(PrefetchList& list) const {
  list.add_prefix(*this, outgoing_);
  opener_.list_hot_memory(list);
}

}  // namespace vuora
