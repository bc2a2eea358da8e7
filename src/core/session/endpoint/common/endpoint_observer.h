#pragma once

#include <functional>
#include <memory>

#include "core/protocol/admission.h"
#include "core/protocol/audio_counters.h"
#include "core/protocol/token.h"
#include "core/session/endpoint/common/record_store.h"

namespace vuora {

struct DialTarget {
  std::optional<GatewayId> gateway_id;  // Unset for a seed address.
  std::string address;

  [[nodiscard]] bool is_same_gateway(const DialTarget& other) const {
    return gateway_id == other.gateway_id && (gateway_id || address == other.address);
  }
};

/// `opened`: the handshake completed. `busy`, `redirected`: the gateway sent a DialRefusal. `failed`: any
/// ConnectionError. `abandoned`: the endpoint closed the dial, which had timed out or was no longer needed.
VUORA_ENUM(DialOutcome, opened, busy, redirected, failed, abandoned);

struct DialRecord {
  const DialTarget& target;
  DialPurpose purpose = DialPurpose::login;
  Timestamp dial_time;
  DialOutcome result = DialOutcome::opened;
};

struct EndpointConfig {
  Token token;
  std::vector<GatewayAddresses> gateways;      // The known fleet. A gateway's Membership replaces it.
  std::vector<std::string> seed_addresses;     // Gateways of unknown id, dialled to learn the fleet.
  std::optional<GatewayId> preferred_gateway;  // Ranked first until the first activation.
  /// Where a restarted application that kept its own position continues, so that no index repeats or is skipped.
  std::optional<FrameIndex> next_frame_index;
  std::uint64_t seed = 0;    // For the instance id and jitter. It must differ on each start.
  Duration token_age{};      // Since `token` was issued, so that its renewal is requested at half-life.
  WallTime start_wall_time;  // It orders two desktops that no gateway has seen together. 0 if unknown.
  /// The memory of a RecordStore. It keeps promise 4 when this process crashes together with a gateway's host.
  std::shared_ptr<std::uint8_t> record_region;
  /// Set if `record_region` is a copy of the state of a desktop that still runs. Returns that desktop's current state,
  /// or null. It is called once, at the first activation, and must not wait long.
  std::function<std::shared_ptr<std::uint8_t>()> take_predecessor_region = nullptr;
  /// Called with each new list of the fleet's addresses for this role, and with its KeyFingerprints. Returns further
  /// records of a predecessor, to be handed over.
  std::function<std::vector<EndpointRecord>(const std::vector<std::string>&)> handle_fleet_names = [](const auto&) {
    return std::vector<EndpointRecord>{};
  };
  /// Called with each Welcome.
  std::function<void()> handle_admission = [] {};
  /// The same at both ends, and unknown to the gateways. Without one, an active gateway could pose as the other end.
  ByteVector broker_secret;
  /// Returns the sum of a time daemon's corrections to the clock that supplies `now`. See UnslewedClock.
  std::function<Duration()> read_clock_slew = [] { return Duration{}; };
  /// Returns the total time for which the host was suspended, and which the clock that supplies `now` omits.
  std::function<Duration()> read_suspended_duration = [] { return Duration{}; };
  /// Called once for each dial, when its result is known.
  std::function<void(const DialRecord&)> record_dial = [](const DialRecord& /*record*/) {};
  /// A desktop reroutes around a silent or cut-off primary, which shortens the freeze from 0.85 s to 0.2 s. The lab
  /// turns it off to compare the two, and to test the failover that follows when no reroute is possible.
  bool reroutes_on_silence = true;
};

/// `connecting` covers the start and every failover. `refused` is retried; `closed` is final.
VUORA_ENUM(SessionState, connecting, active, refused, closed);

inline constexpr std::string_view kFleetFullCause = "fleet_full";
/// A gateway has refused a dial for lack of CPU time, and has named the time of the next.
inline constexpr std::string_view kGatewayBusyCause = "gateway_busy";
/// The other end has another broker secret, or a gateway has changed its key share.
inline constexpr std::string_view kSecretMismatchCause = "secret_mismatch";
/// The primary answers, but does not hear the other end.
inline constexpr std::string_view kCounterpartSilentCause = "peer_silent";

struct SessionEvent {
  SessionState state = SessionState::connecting;
  GatewayId gateway_id = 0;  // When active.
  Epoch epoch = 0;
  std::string_view cause;  // The static name of a MoveCause, ConnectionError or CloseReason, or a cause above.

  bool operator==(const SessionEvent&) const = default;
};

/// A client's current view of its link to the primary. It is zero while there is none.
struct LinkStatistics {
  Duration round_trip{};     // With queues.
  double loss_fraction = 0;  // Of the downstream datagrams, before repair.
  Bottleneck bottleneck = Bottleneck::none;
};

/// Counters are cumulative since the session object was created.
struct SessionStatistics {
  SessionState state = SessionState::connecting;
  GatewayId gateway_id = 0;  // When active.
  Epoch epoch = 0;
  bool has_standby = false;
  bool is_tunnelled = false;        // Client only.
  Duration round_trip{};            // The minimum to the primary gateway.
  PayloadRate rate_target;          // Desktop only.
  FrameRate frame_rate_target = 0;  // Desktop only. 0 is no limit.
  PayloadBytes frame_size_limit;    // The same.
  std::uint64_t frame_count = 0;    // Submitted by a desktop, or shown by a client.
  PayloadBytes frame_bytes;         // Of those frames.
  EnumArray<LossReason, std::uint64_t> lost_frame_counts;
  LinkStatistics link;  // Client only.
  AudioCounters received_audio;
  AudioCounters sent_audio;  // As the other end has reported it.
};

/// Of a desktop's frame at the client, or of a camera frame at the desktop.
struct FrameOutcome {
  FrameIndex index = 0;
  std::optional<LossReason> loss_reason;  // Unset if the frame is to be shown.
  ByteView payload;                       // For the decoder. A lost frame has one only if it is `late`: decode only.
  bool is_keyframe = false;
  Duration age{};  // Since capture, if there is a payload.
  GatewayId gateway_id = 0;
  std::optional<MonitorId> monitor_id;  // As in LossNotice for a frame that did not arrive.
};

struct AudioFrame {
  std::uint64_t index = 0;
  ByteView payload;
  Duration age{};  // Since capture, measured as FrameOutcome::age is in the same direction.
};

/// Callbacks of both roles. They may call the session's submit, send, renew, get and close methods.
class EndpointObserver {
 public:
  virtual ~EndpointObserver() = default;

  virtual void handle_session_event(const SessionEvent& event, Timestamp now) = 0;
  /// Half of the token's lifetime has passed. Repeats until the application calls renew_token.
  virtual void handle_token_expiring(Timestamp now) = 0;
  /// Called in index order, and never twice for a frame. A gap in the indexes is a loss.
  virtual void handle_audio(const AudioFrame& frame, Timestamp now) = 0;
  /// Bytes of a reliable channel have arrived or were acknowledged, or the channel was reset.
  virtual void handle_channel_change(std::uint32_t /*channel*/, Timestamp /*now*/) {}
};

/// The largest cursor update, input event or audio message of an application.
inline constexpr std::size_t kMaxApplicationMessageSize = 1'024;

}  // namespace vuora
