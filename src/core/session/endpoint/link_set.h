#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <boost/iterator/indirect_iterator.hpp>
#include <functional>

#include "core/session/endpoint/gateway_link.h"

namespace vuora {

/// How long a link may take to become ready before the next gateway is dialled. It covers a shift start.
inline constexpr Duration kReadyTimeout = 2s;
/// The same during an interruption, which leaves time for two rounds of dialling.
inline constexpr Duration kUrgentReadyTimeout = 500ms;
/// Both timeouts grow by the round trips of a client's set-up: TCP, TLS, the Hello and the path challenge.
inline constexpr int kSetupRoundTripCount = 4;

/// A new session repeats no dial for this long, which spares a gateway the handshakes at a shift start.
inline constexpr Duration kFirstDialRepeatDelay = 1500ms;

/// One endpoint's links, at most one open link for each gateway. It dials them in the order of the ranking.
template <std::derived_from<GatewayLink> Link>
class LinkSet {
 public:
  /// Bounds a search through a large fleet that is full or unreachable.
  static constexpr std::size_t kMaxLinkCount = 16;

  /// `io` and `token` must outlive the set.
  LinkSet(const EndpointConfig& config, EndpointIo& io, const Token& token)
      : io_(io), token_(token), ranking_(config, Link::kRole) {}

  [[nodiscard]] auto begin() const { return boost::make_indirect_iterator(links_.begin()); }
  [[nodiscard]] auto end() const { return boost::make_indirect_iterator(links_.end()); }
  [[nodiscard]] bool is_empty() const { return links_.empty(); }
  /// Returns the minimum to the gateway that echoed last.
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }
  [[nodiscard]] GatewayRanking& get_ranking() { return ranking_; }

  /// Replaces the fleet, and resolves its host names, so that a failover does not wait for DNS.
  void set_gateways(std::span<const GatewayAddresses> gateways) {
    ranking_.set_gateways(gateways);
    std::vector<std::string> addresses;
    for (const GatewayRanking::Entry& entry : ranking_.get_entries()) addresses.push_back(entry.target.address);
    io_.prefetch_addresses(addresses);
  }

  /// Returns the oldest link that satisfies `predicate`, or null.
  [[nodiscard]] Link* find_link(std::predicate<const Link&> auto predicate) const {
    for (Link& link : *this) {
      if (std::invoke(predicate, link)) return &link;
    }
    return nullptr;
  }

  /// Marks the link to `gateway_id` as needed, and dials it if there is none and its back-off has passed.
  void require_gateway(GatewayId gateway_id, Timestamp now) {
    for (const GatewayRanking::Entry& entry : ranking_.get_entries()) {
      if (entry.target.gateway_id != gateway_id) continue;
      if (Link* link = find_or_dial_link(entry, now)) link->mark_needed(now);
      return;
    }
  }

  /// Dials down the ranking until `required_count` links other than `primary` satisfy `is_viable`, which is called in
  /// rank order, and marks them as needed.
  void require_ranked_links(std::size_t required_count, const Link* primary, std::predicate<Link&> auto is_viable,
                            Timestamp now) {
    std::size_t unviable_count = 0;
    for (const GatewayRanking::Entry& entry : ranking_.get_entries()) {
      if (required_count == 0) return;
      Link* link = find_or_dial_link(entry, now);
      if (link == nullptr || link == primary || link->is_closing()) continue;
      if (is_viable(*link)) {
        --required_count;
      } else if (link->is_established() && ++unviable_count > kMaxUnviableLinkCount) {
        continue;
      }
      link->mark_needed(now);
    }
  }

  /// Repeats each slow dial in parallel, because TCP repeats a lost SYN only after 1 s, and again after 3 s. A stalled
  /// stream is dialled again for the same reason. The first link continues, so a gateway that is merely busy loses no
  /// work.
  void repeat_slow_dials(Timestamp now) {
    for (std::size_t index = 0; index < links_.size() && links_.size() < kMaxRepeatingLinkCount; ++index) {
      const LinkParameters& slow = links_[index]->get_parameters();
      boost::container::static_vector<Link*, kMaxLinkCount> attempts;
      for (Link& link : *this) {
        if (link.get_parameters().target.is_same_gateway(slow.target)) attempts.push_back(&link);
      }
      const Duration interval = get_dial_repeat_interval(attempts.size());
      const auto is_overdue = [&](const Link* link) {
        const bool is_pending = link->has_opened() ? is_stream_stalled(*link, now) : !link->is_closing();
        return is_pending && now - link->get_parameters().dial_time >= interval;
      };
      if (!std::ranges::all_of(attempts, is_overdue) || ranking_.is_backing_off(slow.target, now)) continue;
      // The two oldest attempts stay, because a handshake on a slow path outlasts several intervals.
      if (attempts.size() == kMaxParallelDialCount) attempts[2]->set_finished();
      dial_link(slow.target, slow.is_retry, now);
    }
  }

  /// Records the handshake of `opened`, and schedules its Hello, which replaces any other connection to its gateway.
  void mark_opened(Link& opened, Timestamp now) {
    const bool has_predecessor = find_gateway(opened.get_parameters().target)->is_established();
    opened.mark_opened(has_predecessor ? now + kReplacementDelay : now);
  }

  /// Records a handshake, Welcome or echo on `answered`, which shows the other gateways' links that this end works.
  void record_answer(const Link& answered, Timestamp now) {
    for (Link& link : *this) {
      if (!link.get_parameters().target.is_same_gateway(answered.get_parameters().target)) {
        link.get_echoes().record_other_echo(now);
      }
    }
  }

  /// Returns whether the echo is newer than every earlier one on `link`.
  bool handle_echo(Link& link, const ClockOffset::Sample& sample, Timestamp now) {
    const bool was_silent = link.get_echoes().is_silent();
    if (!link.handle_echo(sample, now)) return false;
    if (was_silent && !link.get_echoes().is_silent()) cancel_parallel_dials(link);
    record_answer(link, now);
    round_trip_ = link.get_clock().get_min_round_trip();
    return true;
  }

  /// Cancels the other links to the gateway of `opened`, where a second Hello would replace the first connection.
  void cancel_parallel_dials(const Link& opened) {
    for (Link& link : *this) {
      if (&link != &opened && link.get_parameters().target.is_same_gateway(opened.get_parameters().target)) {
        link.set_finished();
      }
    }
  }

  /// Cancels every back-off and every stalled dial, because a gateway may have returned since it was last dialled.
  void restart_search(Timestamp now) {
    ranking_.cancel_backoff();
    for (Link& link : *this) {
      const LinkParameters& parameters = link.get_parameters();
      const bool is_stalled = now - parameters.dial_time >= (parameters.is_retry ? kUrgentReadyTimeout : kReadyTimeout);
      if (link.get_phase() == LinkPhase::dialling && is_stalled) link.set_finished();
    }
  }

  void record_failure(const Link& link) {
    // A long path needs most of promise 5's 2 s for the set-up, so its back-off does not grow.
    const LinkParameters& parameters = link.get_parameters();
    if (round_trip_ > kLongRoundTrip && find_link(&Link::is_responsive) == nullptr) {
      ranking_.clear_failures(parameters.target, parameters.dial_time);
    }
    ranking_.record_failure(parameters.target, parameters.dial_time);
  }

  /// Closes the links other than `primary` that have failed or are no longer needed.
  void release_standbys(const Link* primary, Timestamp now) {
    for (Link& link : *this) {
      if (&link == primary) {
        link.mark_needed(now);
      } else if (link.is_established() && link.get_echoes().has_failed()) {
        record_failure(link);
        link.start_close(CloseReason::standby_released, now);
      } else if (!link.is_closing() &&
                 now - find_gateway(link.get_parameters().target)->get_needed_time() >= kReleaseDelay) {
        ranking_.clear_failures(link.get_parameters().target, now + kReleasedBackoff);
        link.start_close(CloseReason::standby_released, now);
      }
    }
  }

  void erase_finished_links() {
    std::erase_if(links_, [](const auto& link) { return link->get_phase() == LinkPhase::finished; });
  }

 private:
  // The top-ranked gateways stay connected even when they cannot take the session: a restarted peer dials them first.
  static constexpr std::size_t kMaxUnviableLinkCount = 2;
  // Keeps a link through a brief disagreement between the two ends.
  static constexpr Duration kReleaseDelay = 1s;
  // Limits the handshakes that a session costs a full fleet.
  static constexpr Duration kReleasedBackoff = 10s;
  // The two round trips of a handshake on a long path. It doubles after the first repetition.
  static constexpr Duration kDialRepeatInterval = 300ms;
  // For one gateway, which admits eight streams of a session.
  static constexpr std::size_t kMaxParallelDialCount = 5;
  // TCP has retransmitted three times by then, and waits as long again before each further attempt.
  static constexpr Duration kStalledStreamTimeout = 1500ms;
  // The path challenge and the echo, and the loss of each.
  static constexpr int kFirstEchoRoundTripCount = 5;
  // After an outage or a pause, a silent link that is intact has this long to echo before a new one replaces it.
  static constexpr Duration kReplacementDelay = 250ms;
  // A search with this many links has enough alternatives without repeating a dial.
  static constexpr std::size_t kMaxRepeatingLinkCount = 8;

  [[nodiscard]] Duration get_dial_repeat_interval(std::size_t attempt_count) const {
    if (round_trip_ <= kLongRoundTrip) return attempt_count == 1 ? kDialRepeatInterval : 2 * kDialRepeatInterval;
    // A long path leaves no time to notice that a handshake has lost a segment, so two run at once.
    return attempt_count == 1 ? kProbeHeartbeatInterval : std::max(kDialRepeatInterval, round_trip_);
  }

  [[nodiscard]] static bool is_stream_stalled(const Link& link, Timestamp now) {
    // A cut that follows the handshake leaves the Hello to TCP's retransmissions.
    if (link.get_phase() == LinkPhase::dialling) return link.get_hello_delay(now) >= kStalledStreamTimeout;
    // On a slow path or host, a new link would need as long as this one for its first echo.
    const Duration first_echo_timeout =
        link.get_echoes().has_echoed() ? 0s : kFirstEchoRoundTripCount * link.get_hello_delay(now);
    return link.is_established() && link.get_stall_duration(now) >= std::max(kStalledStreamTimeout, first_echo_timeout);
  }

  /// Returns the oldest link to `target`, which stands for its parallel dials.
  [[nodiscard]] Link* find_gateway(const DialTarget& target) const {
    return find_link([&](const Link& link) { return link.get_parameters().target.is_same_gateway(target); });
  }

  Link* find_or_dial_link(const GatewayRanking::Entry& entry, Timestamp now) {
    if (Link* link = find_gateway(entry.target)) return link;
    if (now < entry.retry_time || links_.size() >= kMaxLinkCount) return nullptr;
    if (!entry.target.gateway_id && find_link(&Link::is_established) != nullptr) return nullptr;
    if (!entry.is_member && find_link(&Link::is_responsive) != nullptr) return nullptr;
    return dial_link(entry.target, entry.failure_count > 0, now);
  }

  Link* dial_link(const DialTarget& target, bool is_retry, Timestamp now) {
    io_.open_link(++last_link_id_, target.address, token_);
    links_.push_back(std::make_unique<Link>(LinkParameters{io_, last_link_id_, target, is_retry, now}));
    return links_.back().get();
  }

  EndpointIo& io_;
  const Token& token_;
  GatewayRanking ranking_;
  std::vector<std::unique_ptr<Link>> links_;
  LinkId last_link_id_ = 0;
  Duration round_trip_{};
};

}  // namespace vuora
