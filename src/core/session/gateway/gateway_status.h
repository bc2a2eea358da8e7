#pragma once

#include <vector>

#include "core/protocol/observer.h"
#include "core/scheduler/account.h"
#include "core/scheduler/uplink_status.h"
#include "core/transport/path_sender.h"

namespace vuora {

struct SessionStatus {
  SessionId session_id = 0;
  std::string account;
  std::uint32_t weight = 1;
  Epoch epoch = 0;  // 0 on a standby.
  bool is_desktop_attached = false;
  bool is_client_attached = false;
  std::optional<SocketAddress> client_address;  // Of its TCP connection.
  bool has_standby = false;
  std::optional<ObserverClaims> observer;
  /// In the last whole second.
  Bottleneck bottleneck = Bottleneck::none;
  bool is_client_silent = false;
  int monitor_count = 0;  // The open ones. 0 on a standby.
  WireRate fair_share;
  WireRate offered_rate;
  PayloadRate rate_target;
  WireBytes backlog;
  WireBytes debt;  // The session's part of the gateway's debt.
  PathStatus path;
  GatewayRecord gateway_record;
  ClientRecord client_record;
};

/// Input that the gateway refused or bounded, and datagrams that its own sockets dropped.
VUORA_ENUM(Rejection, handshake_failed, handshake_timeout, handshake_limit, access_denied, connection_limit,
           gateway_full, invalid_stream_message, invalid_datagram, unknown_session, message_rate_limit,
           keyframe_request_coalesced, frame_too_large, slow_reader, receive_socket_overflow, icmp_error, account_full,
           observer_refused);

/// Upper bounds of the queue delay histogram. One more bucket holds larger values.
inline constexpr std::array<Duration, 10> kQueueDelayBounds{250us, 500us, 1ms,  2500us, 5ms,
                                                            10ms,  25ms,  50ms, 100ms,  250ms};

/// Totals since the process started. Datagram totals are in the ledger.
struct GatewayCounters {
  std::uint64_t received_frame_count = 0;
  EnumArray<LossReason, std::uint64_t> discarded_frame_counts;
  std::uint64_t keyframe_grant_count = 0;
  EnumArray<MoveCause, std::uint64_t> activation_counts;  // Starts and moves.
  std::uint64_t reroute_count = 0;
  std::uint64_t reroute_return_count = 0;
  std::uint64_t slow_resume_count = 0;  // Activations after which the client decoded no frame for 1.4 s.
  EnumArray<Rejection, std::uint64_t> rejection_counts;
  std::array<std::uint64_t, kQueueDelayBounds.size() + 1> queue_delay_counts{};  // Sent frames, enqueue to dequeue.
  Duration queue_delay_sum{};
};

struct GatewayStatus {
  Availability availability = Availability::available;
  std::optional<DegradationCause> degradation_cause;
  std::size_t active_session_count = 0;
  std::size_t standby_session_count = 0;
  std::size_t missing_standby_count = 0;  // Active sessions whose desktop has no live standby.
  std::size_t observer_count = 0;         // Of the active sessions.
  UplinkStatus uplink;
  std::vector<AccountStatus> accounts;  // The configured ones that have a connection.
  GatewayCounters counters;
  std::vector<SessionStatus> sessions;
};

}  // namespace vuora
