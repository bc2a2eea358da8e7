#pragma once

#include <boost/container/static_vector.hpp>

#include "core/session/gateway/client_connection.h"
#include "core/session/gateway/endpoint_stream.h"

namespace vuora {

enum class AttachmentState : std::uint8_t { awaiting_hello, attached, closing };

/// One connection of a session's desktop or client.
struct SessionEndpoint {
  EndpointStream stream;
  ChannelSecrets secrets;
  AttachmentState state = AttachmentState::awaiting_hello;
  bool accepts_handovers = false;  // While closing, if an endpoint asked for the close.
  bool has_left_session = false;   // It is a client that has closed or was replaced.
  Timestamp close_time = kNever;   // When a draining desktop, or an endpoint that owes its final records, is closed.
  std::unique_ptr<ClientConnection> connection;
};

/// Attaches, checks and closes the connections of one session. It pairs the newest desktop with the newest client.
class SessionEndpoints {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    /// Returns whether this gateway is the session's primary.
    [[nodiscard]] virtual bool is_active() const = 0;
    /// Returns whether the client has reported an outcome for every frame.
    [[nodiscard]] virtual bool is_settled() const = 0;
    virtual void handle_desktop_attached(Timestamp now) = 0;
    virtual void handle_desktop_detached() = 0;
    /// Called while the client is still attached. The connection of `closing_role` caused the detachment.
    virtual void handle_client_detaching(CloseReason reason, Role closing_role, Timestamp now) = 0;
  };

  SessionEndpoints(ShardContext& context, Observer& observer, SessionId session_id, FlowId flow_id, Timestamp now)
      : maintenance_time_(now), context_(context), observer_(observer), session_id_(session_id), flow_id_(flow_id) {}

  void handle_stream_opened(StreamId stream_id, const TokenClaims& claims, const Secret& key_secret,
                            const ChannelSecrets& secrets, Timestamp now);
  void handle_stream_closed(StreamId stream_id, Timestamp now);
  void attach_endpoint(SessionEndpoint& endpoint, const Hello& hello, Timestamp now);
  /// A desktop that closes an active session stays attached until its frames have their outcomes.
  void handle_close_request(SessionEndpoint& endpoint, CloseReason reason, Timestamp now);
  void close_endpoint(SessionEndpoint& endpoint, CloseReason reason, Timestamp now);
  void close_endpoints(CloseReason reason, Timestamp now);
  /// Returns whether the closing `endpoint` may still tell the desktop the outcomes of its last frames.
  [[nodiscard]] bool may_report_end(const SessionEndpoint& endpoint) const;
  /// Closes the connections that the access policy refuses.
  void check_access(Timestamp now);
  /// Sends the fleet list to each attached endpoint whose copy is outdated.
  /// `message` is from the attached desktop.
  void defer_message(const DeferredMessage& message, Timestamp now);
  void send_membership();

  /// Sends due receipts, and removes closed connections. Call it at get_maintenance_time.
  void maintain_endpoints(Timestamp now);
  void request_maintenance(Timestamp now) { maintenance_time_ = now; }
  [[nodiscard]] Timestamp get_maintenance_time() const { return maintenance_time_; }

  [[nodiscard]] SessionEndpoint& get_endpoint(StreamId stream_id);
  /// These return null unless that end is attached.
  [[nodiscard]] SessionEndpoint* get_desktop() const { return desktop_; }
  [[nodiscard]] SessionEndpoint* get_client() const { return client_; }
  /// Returns the lower `max_rate` of the two ends' tokens. Both ends must be attached.
  [[nodiscard]] WireRate get_max_rate() const;
  [[nodiscard]] ClientConnection* get_connection() const { return connection_; }
  [[nodiscard]] bool is_empty() const { return endpoints_.empty(); }
  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  /// Returns the status without the fields of the video flow. The session must not be empty.
  [[nodiscard]] SessionStatus get_status() const;

 private:
  void send_deferred_message(SessionEndpoint& endpoint);
  /// Closes one of two endpoints in the same role, or asks `endpoint` to repeat its Hello. Returns whether `endpoint`
  /// may attach.
  [[nodiscard]] bool replace_endpoint(SessionEndpoint& current, SessionEndpoint& endpoint, Timestamp now);
  /// Closes each endpoint whose end another endpoint's token proves, because the policy may lack that end.
  void close_ended_endpoints(Timestamp now);
  /// Returns whether the end of the desktop's token applies to the client's token too.
  [[nodiscard]] bool is_client_ended() const;
  [[nodiscard]] bool open_connection(SessionEndpoint& endpoint, Timestamp now);
  void detach_desktop(CloseReason reason, Timestamp now);
  void detach_client(CloseReason reason, Role closing_role, Timestamp now);

  SessionEndpoint* desktop_ = nullptr;
  SessionEndpoint* client_ = nullptr;
  ClientConnection* connection_ = nullptr;  // Of `client_`.
  Timestamp maintenance_time_;
  ShardContext& context_;
  Observer& observer_;
  boost::container::static_vector<std::unique_ptr<SessionEndpoint>, 8> endpoints_;
  SessionId session_id_;
  FlowId flow_id_;
};

}  // namespace vuora
