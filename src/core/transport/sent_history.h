#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "core/congestion/congestion_controller.h"
#include "core/repair/loss_model.h"
#include "core/transport/datagram_arrival.h"
#include "core/transport/feedback.h"

namespace vuora {

enum class BurstKind : std::uint8_t {
  fragments,
  repairs,
  messages,
  bulk_messages,
  challenge,
  ping,
  capacity_probe,
  mtu_probe
};

/// Datagrams of equal size with consecutive sequence numbers, from one send call.
struct SentBurst {
  std::int64_t first_sequence = 0;
  Timestamp send_time;
  Timestamp return_time;
  std::int64_t frame_serial = 0;  // Counts the frames that the sender has started.
  std::uint32_t train_id = 0;
  std::uint16_t first_fragment_index = 0;
  std::uint16_t datagram_count = 1;
  std::uint16_t datagram_size = 0;
  BurstKind kind = BurstKind::ping;
  IpVersion ip_version = IpVersion::v4;
  DatagramType type = DatagramType::probe;
  bool is_segmented = false;      // The kernel took several datagrams as one.
  std::uint8_t framing_size = 0;  // Of its route.
  std::uint8_t message_size = 0;  // Of the messages that follow a whole frame in its datagram.

  void set_route(const Route& route) {
    ip_version = route.address.ip_version;
    framing_size = route.get_framing_size();
  }

  [[nodiscard]] bool has_fragments() const { return kind == BurstKind::fragments || kind == BurstKind::repairs; }
  [[nodiscard]] bool is_urgent() const { return !elicits_feedback() || kind == BurstKind::ping; }
  [[nodiscard]] bool elicits_feedback() const { return kind != BurstKind::messages && kind != BurstKind::challenge; }
  [[nodiscard]] std::int64_t get_end_sequence() const { return first_sequence + datagram_count; }
  [[nodiscard]] WireBytes get_datagram_wire_size() const {
    return compute_wire_size(datagram_size + framing_size, ip_version);
  }
  [[nodiscard]] Traffic get_traffic() const { return {datagram_count, get_datagram_wire_size() * datagram_count}; }

  /// Returns the datagrams from `sequence` up to but excluding `end_sequence`.
  [[nodiscard]] SentBurst get_slice(std::int64_t sequence, std::int64_t end_sequence) const {
    SentBurst slice = *this;
    slice.first_sequence = sequence;
    slice.first_fragment_index = static_cast<std::uint16_t>(first_fragment_index + sequence - first_sequence);
    slice.datagram_count = static_cast<std::uint16_t>(end_sequence - sequence);
    return slice;
  }
};

/// What one feedback datagram says about the path.
struct FeedbackDigest {
  boost::container::static_vector<DeliverySample, Feedback::kMaxArrivalCount> samples;
  bool ends_train = false;
  LossSample losses;         // Newly covered datagrams, and those newly lost in the network, except MTU probes.
  WireBytes covered_size;    // Since the latest feedback that gave a sample.
  int tail_loss_count = 0;   // Bursts whose first datagrams arrived and whose last did not.
  int other_loss_count = 0;  // Other bursts with a gap.
};

/// The gateway's record of unreported and missing datagrams. It matches feedback to them, and records as `recovered`
/// each lost datagram whose content the client got another way.
class SentHistory {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    /// A datagram that was reported lost may still be delivered afterwards.
    virtual void handle_delivery(const SentBurst& datagrams) = 0;
    virtual void handle_loss(const SentBurst& datagram, DropCause cause) = 0;
    [[nodiscard]] virtual bool is_replaced(const SentBurst& datagram) const = 0;
  };

  SentHistory(TransportCounters& counters, Listener& listener) : counters_(counters), listener_(listener) {
    counters_.unreported.value.emplace();
  }

  /// `burst` starts at the next sequence number.
  void record_burst(const SentBurst& burst);
  /// Returns whether `feedback` is consistent in itself, with earlier feedback and with what was sent.
  [[nodiscard]] bool is_plausible(const Feedback& feedback) const;
  /// `feedback` must be plausible.
  [[nodiscard]] FeedbackDigest apply_feedback(const Feedback& feedback);

  [[nodiscard]] std::span<const SentBurst> get_unreported_bursts() const { return bursts_; }
  /// Returns the oldest unreported burst that elicits feedback, or null.
  [[nodiscard]] const SentBurst* find_oldest_eliciting_burst() const {
    // GCC does not inline a pointer to a member function.
    const auto oldest = std::ranges::find_if(bursts_, [](const SentBurst& burst) { return burst.elicits_feedback(); });
    return oldest != bursts_.end() ? &*oldest : nullptr;
  }

 private:
  class GapCursor;
  class SampleBuilder;

  struct MissingDatagram {
    SentBurst datagram;
    std::optional<DropCause> cause;  // Unset while it may be reordered.
    bool is_recovered = false;
  };

  /// Returns whether the bursts before `covered` have exactly its size.
  [[nodiscard]] bool matches_bursts(Traffic covered) const;
  void review_missing(GapCursor& cursor, FeedbackDigest& digest);
  void cover_burst(const SentBurst& burst, GapCursor& cursor, SampleBuilder& samples, FeedbackDigest& digest);
  void declare_loss(MissingDatagram& missing, std::optional<DropCause> cause, FeedbackDigest& digest);
  void record_recoveries();

  TransportCounters& counters_;
  Listener& listener_;
  std::int64_t loss_end_sequence_ = -1;  // Follows the datagram that was last declared lost in the network.
  DeliverySample untimed_sample_;        // This and the next are of the feedback since the latest that gave a sample.
  WireBytes untimed_covered_size_;
  std::vector<SentBurst> bursts_;         // Beyond the highest sequence number reported, oldest first.
  std::vector<MissingDatagram> missing_;  // In the gaps of the newest feedback, oldest first.
};

}  // namespace vuora
