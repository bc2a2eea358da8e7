#pragma once

// The rows of a run's tables. Times count from the scenario's time 0. Every row is a trivially copyable aggregate.
// Rows are stored raw, and released runs must stay readable: a new member may only take the place of padding, which is
// zero in older files. Anything else needs a new table.

#include <cstring>

#include "core/protocol/ledger_records.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// The time of something that did not happen. It is exported as an empty field.
inline constexpr Duration kNoTime = Duration::min();

struct CapturedRow {
  static constexpr std::string_view kTableName = "captured";
  static constexpr Duration kDeferralUnit = 2ms;
  std::uint32_t session_id = 0;
  std::uint32_t size_bytes = 0;
  std::int64_t frame_index = 0;
  Duration capture_time{};
  std::int64_t reference_index = -1;
  std::uint64_t checksum = 0;
  float target_mbps = 0;  // The rate target that the encoder was obeying.
  bool is_keyframe = false;
  /// The screen changed, but the tick is empty for lack of a grant, credit or rate. Other empty ticks are static.
  bool is_skipped = false;
  /// The screen changed this many kDeferralUnit before `capture_time`, at a tick that the frame rate target left out.
  std::uint8_t deferral = 0;
  MonitorId monitor_id = 0;

  [[nodiscard]] Duration get_change_time() const { return capture_time - (deferral * kDeferralUnit); }
  [[nodiscard]] bool is_static() const { return size_bytes == 0 && !is_skipped; }
};

struct OutcomeRow {
  static constexpr std::string_view kTableName = "outcomes";
  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  std::int64_t frame_index = 0;
  Duration time{};
  std::uint64_t checksum = 0;
  bool is_shown = false;
  bool is_decoded = false;
  LossReason reason = LossReason::unknown;
  bool has_monitor_id = false;  // The client named the frame's monitor.
  MonitorId monitor_id = 0;
};

struct WireRow {
  static constexpr std::string_view kTableName = "wire";
  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  Duration time{};
  std::uint32_t datagram_count = 0;
  std::uint32_t wire_bytes = 0;
};

/// UDP datagrams that reached a client's process, in a run whose `wire` rows come from the gateways' hosts.
struct ArrivalRow {
  static constexpr std::string_view kTableName = "arrivals";

  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  Duration time{};
  std::uint32_t datagram_count = 0;
  std::uint32_t wire_bytes = 0;
  std::uint32_t gap_datagram_count = 0;  // What their sequence numbers show to be missing before them.
  std::uint32_t gap_wire_bytes = 0;
};

/// In a run without a relay, a datagram that a client sent into its TCP tunnel or read from it. One that it read has a
/// `wire` row with the same time. Those that a reset or a kill left in a TCP buffer have no row.
struct TunnelUseRow {
  static constexpr std::string_view kTableName = "tunnel_uses";

  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  Duration time{};
  std::uint32_t read_wire_bytes = 0;  // 0 if the client sent it.
};

VUORA_ENUM(RelayDropCause, uplink_queue, link_queue, random_loss, mtu, udp_blocked, partition, stale_address,
           client_absent, policer, uplink_loss, host_network);

/// Rows with the same session, gateway and cause add up.
struct RelayDropRow {
  static constexpr std::string_view kTableName = "relay_drops";
  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  Duration time{};
  std::uint32_t datagram_count = 0;
  std::uint32_t wire_bytes = 0;
  RelayDropCause cause = RelayDropCause::uplink_queue;
};

struct SendRow {
  static constexpr std::string_view kTableName = "sends";
  std::uint32_t session_id = 0;
  GatewayId gateway = 0;
  std::int64_t frame_index = 0;
  Duration enqueue_time{};
  Duration first_send_time = kNoTime;
  Duration last_send_time = kNoTime;
  Duration dequeue_time{};
  float pacing_mbps = 0;
  float estimate_mbps = 0;
  bool is_discarded = false;
  LossReason reason = LossReason::unknown;
  std::uint8_t shard_index = 0;
  bool is_resent = false;     // The desktop had given the frame to another gateway first. Zero padding in earlier runs.
  float unsent_fraction = 0;  // Padding in a run whose status file has version 1.
};

VUORA_ENUM(MessageChannel, cursor, input, audio_down, audio_up, cursor_shape, camera);
VUORA_ENUM(MessageStage, sent, received, unconfirmed);

/// One end's observation of a message. The `messages` table joins both ends.
struct MessageRow {
  static constexpr std::string_view kTableName = "messages";
  std::uint32_t session_id = 0;
  MessageChannel channel = MessageChannel::cursor;
  MessageStage stage = MessageStage::sent;
  std::uint16_t size_kilobits = 0;  // Of a received message, rounded down.
  std::int64_t message_index = 0;
  Duration time{};
};

/// `down` is from the desktop to the client.
VUORA_ENUM(ChannelDirection, down, up);
/// `reset`: the session told this end's application that the stream is broken, so its unread bytes may be lost.
/// `acknowledged`: the session told the writer that the other end has `byte_count` bytes.
VUORA_ENUM(ChannelStage, written, read, reset, acknowledged);

/// One end's progress in one direction of a reliable channel.
struct ChannelRow {
  static constexpr std::string_view kTableName = "channels";
  std::uint32_t session_id = 0;
  ChannelDirection direction = ChannelDirection::down;
  ChannelStage stage = ChannelStage::written;
  bool is_corrupt = false;      // Bytes read since the previous row differ from those written at their offset.
  std::uint64_t stream_id = 0;  // Both ends know it. A stream that replaces another has a new one.
  Duration time{};
  std::int64_t byte_count = 0;  // Cumulative: what the session accepted from the writer, or gave to the reader.
};

/// The stored part of the scheduler's UplinkStatus.
struct UplinkSample {
  WireRate pacing_rate;
  WireRate share_per_weight;
  WireRate offered_rate;
  WireBytes debt;
  WireBytes forgiven_debt;  // Cumulative.
  WireBytes sent;           // Cumulative.
};

struct UplinkRow {
  static constexpr std::string_view kTableName = "uplink";
  GatewayId gateway = 0;
  Duration time{};
  UplinkSample status;
};

/// `state` and `cause` are NUL-terminated names, so that the checker shares no type with the ledger.
struct LedgerRow {
  static constexpr std::string_view kTableName = "ledger";
  std::uint32_t session_id = 0;
  Epoch epoch = 0;
  GatewayId gateway = 0;
  bool is_complete = true;  // False if the record may lack its tail.
  std::array<char, 16> state{};
  std::array<char, 32> cause{};
  Traffic traffic;

  [[nodiscard]] std::string_view get_state() const { return {state.data(), ::strnlen(state.data(), state.size())}; }
  [[nodiscard]] std::string_view get_cause() const { return {cause.data(), ::strnlen(cause.data(), cause.size())}; }
};

struct EventRow {
  static constexpr std::string_view kTableName = "events";
  Duration time{};
  Duration end_time = kNoTime;    // When a pause, restart, partition or outage really ended.
  std::uint32_t event_index = 0;  // In Scenario::events.
};

VUORA_ENUM(ProcessRole, gateway, desktop, client, relay, tap, runner, service);

struct ProcessRow {
  static constexpr std::string_view kTableName = "processes";
  ProcessRole role = ProcessRole::gateway;
  std::uint32_t index = 0;
  double cpu_s = 0;
  std::int64_t max_rss_bytes = 0;
};

/// A process that ended by itself or did not stop, in a run on several hosts. The run continued without it.
struct ProcessFailureRow {
  static constexpr std::string_view kTableName = "process_failures";

  ProcessRole role = ProcessRole::gateway;
  std::uint32_t index = 0;
  std::uint32_t host_index = 0;
  Duration time{};
};

inline constexpr Duration kMinRigDelay = 2ms;

/// A desktop, client or relay thread ran over kMinRigDelay late, or the relay's own socket overflowed.
/// The checker decides from these rows whether the test rig invalidated the run.
struct RigDelayRow {
  static constexpr std::string_view kTableName = "rig_delays";
  ProcessRole role = ProcessRole::relay;
  std::uint32_t index = 0;
  Duration time{};  // When the delay ended.
  Duration lateness{};
  std::uint32_t overflow_count = 0;
  /// A relay thread carries the access links whose index modulo `shard_count` is `shard_index`. Both are 0 in the
  /// runs of release 0.3.0 and earlier, where the row stands for the whole relay.
  std::uint16_t shard_index = 0;
  std::uint16_t shard_count = 0;
};

/// How busy the cores of one host of a real run were.
struct HostLoadRow {
  static constexpr std::string_view kTableName = "host_load";
  std::uint32_t host_index = 0;
  Duration start_time{};
  Duration end_time{};
  double idle_percent = 0;
  double steal_percent = 0;  // Of the time in which the cores had work: what the hypervisor gave to others.
};

/// How the cores of one host spent the same period, in core-seconds, and what its network devices carried.
struct HostTimeRow {
  static constexpr std::string_view kTableName = "host_time";

  std::uint32_t host_index = 0;
  Duration start_time{};
  Duration end_time{};
  double user_s = 0;
  double kernel_s = 0;
  double disk_wait_s = 0;
  double steal_s = 0;
  double idle_s = 0;
  std::int64_t sent_bytes = 0;  // This and the rest omit loopback.
  std::int64_t received_bytes = 0;
  std::int64_t sent_packets = 0;
  std::int64_t received_packets = 0;
  std::int64_t dropped_packets = 0;  // In both directions.
};

static_assert(sizeof(CapturedRow) == 48 && sizeof(OutcomeRow) == 40 && sizeof(WireRow) == 24 &&
                  sizeof(RelayDropRow) == 32 && sizeof(SendRow) == 64 && sizeof(MessageRow) == 24 &&
                  sizeof(ChannelRow) == 32 && sizeof(UplinkRow) == 64 && sizeof(EventRow) == 24 &&
                  sizeof(RigDelayRow) == 32,
              "the size of a stored row changed, so released runs would no longer open");

}  // namespace vuora
