#pragma once

// The messages between a gateway and the two ends of a session, encoded by protocol/codec.h.
// A stream record holds one message. A datagram holds several.

#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/protocol/continuation.h"
#include "core/protocol/flow_control.h"
#include "core/protocol/forwarded_messages.h"
#include "core/protocol/heartbeat.h"
#include "core/protocol/message_variant.h"
#include "core/protocol/observer.h"
#include "core/protocol/rate_messages.h"
#include "core/protocol/signed_checkpoint.h"

namespace vuora {

// Stream messages of both roles.

/// An endpoint's first message. Of two instances in one role, the gateway keeps the one with the lower `instance_age`.
struct Hello {
  std::uint64_t instance_id = 0;  // Random for each start of the endpoint.
  Duration instance_age{};
  std::uint64_t membership_digest = 0;  // Of the last Membership received. The gateway omits an identical list.
  /// Set by a client that knows of its replacement, and connects only to hand over its records. The answer is Close.
  bool is_replaced = false;
};

/// Asks for Hello again, while another instance holds the role. A Hello that the network delayed may be from an
/// instance that has since exited, and looks younger than it is.
struct HelloRequest {};

/// Each value is derived from the session id and one cluster key, and so names the fleet whatever its addresses.
using KeyFingerprints = std::vector<std::string>;

/// The answer to Hello.
struct Welcome {
  GatewayId gateway_id = 0;
  ConnectionId connection_id = 0;  // 0 for a desktop.
  KeyFingerprints key_fingerprints;
};

struct GatewayAddresses {
  static constexpr bool kIsExtensible = true;

  GatewayId gateway_id = 0;
  std::string desktop_address;  // host:port, TCP.
  std::string client_address;   // host:port, TCP and UDP.
  std::string zone;             // Empty if the gateway has none.

  bool operator==(const GatewayAddresses&) const = default;
};

/// The session's top-ranked gateways, sent after Welcome and whenever they change. A client's copy has no desktop
/// addresses.
struct Membership {
  std::uint64_t digest = 0;
  std::vector<GatewayAddresses> gateways;
};

/// What a desktop looks for.
///   standby         an `available` gateway near the top of its ranking
///   slot            any gateway with a free slot
///   healthy_slot    an `available` one
///   fewer_sessions  one of those with the fewest sessions
///   future_slot     as `slot`, but the desktop has no client yet, and only reports whether there is one
VUORA_ENUM(ReferralNeed, standby, slot, healthy_slot, fewer_sessions, future_slot);

/// A desktop asks which gateways to dial, because those that it has tried cannot take the session.
struct ReferralRequest {
  static constexpr std::size_t kMaxExcludedCount = 48;

  ReferralNeed need = ReferralNeed::slot;
  std::string avoided_zone;  // That of the primary, which may have failed as a whole.
  std::vector<GatewayId> excluded_ids;
};

/// A client asks for the addresses of gateways that its desktop has named, and that its Membership lacks.
struct AddressRequest {
  static constexpr std::size_t kMaxGatewayCount = 16;

  std::vector<GatewayId> gateway_ids;
};

/// The answer to either request. It is empty if no gateway qualifies, or if the free slots are promised to others.
struct Referral {
  std::vector<GatewayAddresses> gateways;
};

/// Replaces the connection's claims, which extends their expiry and may change the weight.
struct TokenRenewal {
  std::string token;
};

/// The connection's claims with the time of their last check, for the endpoint's later connections.
struct ResumptionToken {
  std::string token;
  KeyFingerprints key_fingerprints;
};

/// The key of the token with these claims will retire before that token expires.
struct RenewalRequest {
  std::uint32_t key_id = 0;
  WallTime issue_time;
};

/// Records of this session for the gateway to store. `gateway_records` are accepted only from a desktop.
struct LedgerHandover {
  static constexpr std::size_t kMaxRecordCount = 16;

  std::uint64_t handover_id = 0;
  std::vector<GatewayRecord> gateway_records;
  std::vector<ClientRecord> client_records;
  std::vector<SignedCheckpoint> signed_checkpoints;
};

/// The records of the handover are on the gateway's disk.
struct LedgerReceipt {
  std::uint64_t handover_id = 0;
};

/// Starts an orderly close, and is the gateway's answer to an endpoint's Close.
/// It follows the final checkpoint and the last datagram. A client waits briefly until it has covered `sent`, and
/// writes its final ClientRecord to the stream. The gateway still accepts handovers, until the endpoint closes the
/// stream.
struct Close {
  CloseReason reason = CloseReason::session_closed;
  Traffic sent;
};

/// Returns whether the access policy closes a connection with `reason`.
[[nodiscard]] constexpr bool is_access_refusal(CloseReason reason) {
  return reason == CloseReason::session_ended || reason == CloseReason::session_revoked ||
         reason == CloseReason::token_expired || reason == CloseReason::key_retired;
}

/// Returns whether a gateway accepts handovers from an attached peer after a Close with `reason`.
[[nodiscard]] constexpr bool is_orderly_close(CloseReason reason) {
  return reason == CloseReason::session_closed || reason == CloseReason::standby_released ||
         reason == CloseReason::replaced || is_access_refusal(reason);
}

/// Returns for how long a gateway accepts records after a Close with `reason`. Each gateway applies the policy once a
/// second, so a standby may close that much before the primary's final record exists.
[[nodiscard]] constexpr Duration get_final_record_timeout(CloseReason reason) {
  return is_access_refusal(reason) ? 2500ms : 900ms;
}

// Desktop and gateway.

/// The time over which stalls and losses make a gray failure.
inline constexpr Duration kHealthWindow = 2s;
/// Promise 5 moves no session for one stall of this length.
inline constexpr Duration kMaxLoneStall = 300ms;
/// A gateway stays degraded this long after the last evidence, so that an intermittent fault attracts no sessions.
inline constexpr Duration kRecoveryDelay = 10s;

/// Travels with each frame. A desktop that sends no frame answers each SessionUpdate with one.
struct DesktopHeartbeat {
  Timestamp desktop_time;
  std::uint64_t checkpoint_version = 0;  // Of the newest checkpoint received for the attached client's connection.
  bool has_standby = false;
  ShortDuration max_echo_delay;  // The gateway sends a SessionUpdate within this time.
  /// For how long this stream stalled within kHealthWindow.
  ShortDuration stall_duration;
};

/// Followed in the same record by the frame's body.
struct FrameHeader {
  DesktopHeartbeat heartbeat;
  std::optional<CursorUpdate> cursor;  // One that has waited for this frame; see BatchDelays.
};

/// Asks the desktop to move the session, if another gateway grants a reservation.
struct MoveRequest {
  MoveCause cause = MoveCause::drain;
  WireRate share;  // The session's recent fair share of the uplink.
  WireRate offered_rate;
  bool permits_search = false;  // Whether the desktop may dial further gateways after its standby has refused.
};

/// A desktop acts on a balancing MoveRequest for this long, and asks each gateway once in that time.
inline constexpr Duration kDestinationSearchTimeout = 2s;

/// Returns whether a move for `cause` is made only to even out the gateways' loads.
[[nodiscard]] constexpr bool is_balancing_move(MoveCause cause) {
  return cause == MoveCause::overload || cause == MoveCause::rebalance || cause == MoveCause::count;
}

/// Asks a standby to keep a session slot for a planned move or a reroute.
struct ReservationRequest {
  MoveRequest move;
};

inline constexpr Duration kReservationLifetime = 1s;
/// The budget of a keyframe that a desktop grants itself lasts this long at the rate target.
inline constexpr Duration kOwnKeyframeDuration = 60ms;

struct ReservationAnswer {
  bool is_granted = false;
};

/// Makes this gateway the primary. It answers with a SessionUpdate whose `answered_epoch` is `epoch`.
struct Activate {
  Epoch epoch = 0;
  MoveCause cause = MoveCause::session_start;
  ConnectionId connection_id = 0;    // The client connection to activate.
  FrameIndex first_frame_index = 0;  // Every index from here on reaches this gateway as a frame or a LossNotice.
  EncoderCapabilities encoder;
  PayloadBytes last_keyframe_size;  // Of the last granted keyframe; 0 if there was none.
  PathEstimate path;
  /// With `continuation`, by monitor id: the newest tick at which the screen changed, which may never be shown.
  std::vector<std::optional<FrameIndex>> newest_change_indexes;
  std::optional<Continuation> continuation;
};

/// Closes a client connection, such as that of a device that a newer one replaced.
struct DetachClient {
  ConnectionId connection_id = 0;
  CloseReason reason = CloseReason::replaced;
};

/// The gateway keeps `payload`, and sends it as a reliable EndToEndMessage if that client instance is replaced or finds
/// no desktop.
struct DeferredMessage {
  std::uint64_t client_instance_id = 0;
  ByteView payload;
};

/// The monitors that need a picture, from now until the end of the epoch. Without this message, only the first does.
struct OpenMonitors {
  MonitorMask monitors = 1;
};

/// A client whose address the gateway has validated.
struct AttachedClient {
  std::uint64_t instance_id = 0;
  Duration instance_age{};
  Duration silence{};      // Since its last ClientStatus.
  bool is_silent = false;  // The silence is longer than the loss of a few heartbeats explains.
  ShortDuration round_trip;
  Epoch highest_epoch = 0;
  std::optional<FrameIndex> next_frame_index;
  PathEstimate path;
  GatewayRecord checkpoint;  // `identity.epoch` is that of the connection's last activation.
};

/// A change of a ledger record reaches the desktop within this time.
inline constexpr Duration kCheckpointInterval = 75ms;
/// The same while a light session's frames have this `max_echo_delay`, for the counts that the client's reports
/// confirm within kCheckpointInterval.
inline constexpr Duration kSteadyCheckpointInterval = 160ms;

/// An update that is due this soon goes with the current frame, which saves the gateway a wake-up.
inline constexpr Duration kUpdateSlack = 20ms;

/// The heartbeat echo, ledger checkpoint and rate target. Also sent after Welcome and when the client changes.
struct SessionUpdate {
  std::optional<Timestamp> echoed_desktop_time;
  Duration hold_time{};  // From the arrival of that heartbeat until `gateway_time`.
  Timestamp gateway_time;
  Availability availability = Availability::available;
  GatewayHealth health;
  Epoch answered_epoch = 0;  // Of the last Activate. It was refused unless the checkpoint has this epoch.
  std::optional<AttachedClient> client;
  FlowControl flow_control;
  std::optional<FrameRate> frame_rate_target;
  std::optional<ShortDuration> client_lateness;  // See ClientStatus::lateness.
  std::optional<FlowProgress> progress;          // Only from the primary of a session that has a standby.
};

/// The closed record of a client connection. The desktop hands it to another gateway, which makes a second copy.
struct FinalCheckpoint {
  GatewayRecord record;
};

/// Asks a desktop to serve an observer that waits at this gateway. It is repeated until the desktop has connected with
/// `token`. On the observer's own session, it renews that token.
struct ObserverInvitation {
  std::string token;
  std::vector<GatewayAddresses> gateways;  // As in Membership.
};

/// A desktop's answer to an invitation that it does not accept. The gateway passes it to the observer.
struct ObserverRefusal {
  SessionId observer_id = 0;
  ObserverRefusalReason reason = ObserverRefusalReason::observers_disabled;
};

using DesktopToGateway =
    MessageVariant<Hello, Close, TokenRenewal, LedgerHandover, EndToEndMessage, DesktopHeartbeat, FrameHeader,
                   CursorUpdate, LossNotice, Activate, DetachClient, ReservationRequest, FrameOffer, DeferredMessage,
                   ReferralRequest, OpenMonitors, ObserverRefusal, SuspendFlow, ConfirmReroute>;
using GatewayToDesktop =
    MessageVariant<Welcome, Close, Membership, LedgerReceipt, EndToEndMessage, SessionUpdate, FinalCheckpoint,
                   KeyframeGrant, LossNotice, MoveRequest, HelloRequest, ResumptionToken, ReservationAnswer,
                   FrameRequest, RenewalRequest, Referral, ObserverInvitation>;

// Client and gateway.

/// The members of ClientStatus with the same names, for the frames of one monitor.
struct MonitorStatus {
  std::optional<FrameIndex> last_decoded_index;
  std::optional<FrameIndex> last_undecodable_index;
  std::optional<FrameIndex> newest_late_index;
};

/// The client's heartbeat. It is cumulative, and travels with every feedback datagram.
struct ClientStatus {
  Timestamp client_time;
  Epoch highest_epoch = 0;                       // On any connection.
  std::optional<FrameIndex> next_frame_index;    // The first frame without an outcome; unset before the first epoch.
  std::optional<FrameIndex> last_decoded_index;  // The newest frame given to the decoder.
  /// The newest frame that the client lost by its own verdict. The gateway grants a recovery frame unless one follows.
  std::optional<FrameIndex> last_undecodable_index;
  /// Set while the newest frame with a payload was decoded but not shown.
  std::optional<FrameIndex> newest_late_index;
  std::uint64_t next_cursor_index = 0;  // One past the newest CursorUpdate received on this connection.
  std::optional<EchoRequest> echo_request;
  std::optional<FrameRate> max_frame_rate;  // What the decoder sustains.
  std::optional<ShortDuration> lateness;    // Of this connection's recent echoes, if that is significant.
  /// By monitor id. Unset while the client knows only the first monitor.
  std::optional<std::vector<MonitorStatus>> monitors;
  /// The monitors that have shown no keyframe since a Continuation that needs one.
  std::optional<MonitorMask> unrefreshed_monitors;
};

/// How well a gateway serves one client. It encodes in one byte.
struct ServiceCondition {
  bool is_degraded = false;                  // The gateway.
  Bottleneck bottleneck = Bottleneck::none;  // In the last whole second.

  using Packed = std::uint32_t;

  [[nodiscard]] Packed pack_members() const { return (static_cast<Packed>(bottleneck) * 2) + (is_degraded ? 1 : 0); }
  [[nodiscard]] static ServiceCondition unpack_members(Packed packed) {
    return {packed % 2 != 0,
            packed / 2 < kEnumSize<Bottleneck> ? static_cast<Bottleneck>(packed / 2) : Bottleneck::none};
  }
};

/// Answers the newest EchoRequest. A new primary repeats it until `ClientStatus::highest_epoch` confirms the
/// activation.
struct ClientEcho {
  Timestamp echoed_client_time;
  Timestamp receive_time;  // When that ClientStatus arrived, on the gateway's clock.
  Duration hold_time{};    // From `receive_time` until this echo was queued.
  Epoch epoch = 0;
  FrameIndex first_frame_index = 0;  // From Activate.
  bool is_desktop_attached = false;
  ServiceCondition condition;
  DeliveryCounts requests;           // Up to the echoed one.
  std::uint32_t probe_count = 0;     // As in LossProbe.
  ShortDuration heartbeat_interval;  // Unless 0, it replaces the usual one of a static screen or a standby.
  std::optional<ComparisonPlan> comparison_plan;
  std::optional<QueueReport> network_queue;  // From another client in the same network.
  std::optional<Continuation> continuation;  // From Activate, until the client has confirmed the epoch.
};

/// The client holds a SignedCheckpoint that counts this many datagrams as sent.
struct CheckpointReceipt {
  std::int64_t sent_count = 0;
};

using ClientToGateway = MessageVariant<Hello, Close, TokenRenewal, LedgerHandover, EndToEndMessage, ClientRecord,
                                       CheckpointReceipt, AddressRequest>;
/// Loss notices use the stream only before Close, for the frames that the client has not acknowledged.
using GatewayToClient =
    MessageVariant<Welcome, Close, Membership, LedgerReceipt, EndToEndMessage, LossNotice, HelloRequest,
                   SignedCheckpoint, ResumptionToken, RenewalRequest, Referral, ObserverRefusal>;
using ClientDatagramMessage = MessageVariant<ClientStatus, EndToEndMessage, ClientRecord>;
using GatewayDatagramMessage = MessageVariant<ClientEcho, EndToEndMessage, CursorUpdate, LossNotice, LossProbe>;

}  // namespace vuora
