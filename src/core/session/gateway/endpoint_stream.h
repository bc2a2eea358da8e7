#pragma once

#include "core/base/token_bucket.h"
#include "core/session/gateway/connection_event.h"
#include "core/session/gateway/desktop_channel.h"

namespace vuora {

/// The part of a desktop's or client's TCP connection that both roles have in common: access, membership, ledger
/// handover and message rate limits.
class EndpointStream {
 public:
  EndpointStream(ShardContext& context, StreamId stream_id, FlowId flow_id, TokenClaims claims,
                 const Secret& key_secret, const ChannelSecrets& datagram_secrets, Timestamp now);
  EndpointStream(const EndpointStream&) = delete;
  EndpointStream& operator=(const EndpointStream&) = delete;
  ~EndpointStream();

  /// Sends a message that both roles accept.
  template <typename Message>
  void send_common_message(Message message) {
    if (claims_.role == Role::desktop) {
      send_message(GatewayToDesktop{std::move(message)});
    } else {
      send_message(GatewayToClient{std::move(message)});
    }
  }
  void send_message(const GatewayToDesktop& message);
  void send_message(const GatewayToClient& message);
  [[nodiscard]] KeyFingerprints list_key_fingerprints() const;

  void handle_hello(const Hello& hello, Timestamp now);
  void handle_renewal(const TokenRenewal& renewal);
  void handle_handover(const LedgerHandover& handover, Timestamp now);
  /// Gives a client a signed copy of `record`.
  void send_checkpoint(const GatewayRecord& record);
  /// Sends the fleet list if the endpoint's copy is outdated.
  void send_membership();
  /// Sends the receipt of a handover that has become durable.
  void poll_receipt(Timestamp now);
  [[nodiscard]] Timestamp get_receipt_poll_time() const { return receipt_poll_time_; }

  /// Charges a message of `size` bytes to the rate limit of `channel`. Returns false, and counts it, if it is over.
  [[nodiscard]] bool admit_message(EndToEndChannel channel, std::size_t size, Timestamp now);
  /// Call it before handling each message.
  void record_activity(Timestamp now) {
    activity_time_ = now;
    has_answered_ = has_hello_;
  }
  /// Returns whether the endpoint was running after its first Hello arrived: until the gateway replies, it sends no
  /// more.
  [[nodiscard]] bool has_answered() const { return has_answered_; }
  /// Applies the access policy and the idle timeout, and returns why the connection must close.
  [[nodiscard]] std::optional<CloseReason> check_access(Timestamp now);
  /// Returns false if this end is from another session with the same id, or may be and the policy cannot tell.
  [[nodiscard]] bool may_join_endpoint(const EndpointStream& other) const;

  /// Closes the stream unless the endpoint has. Later messages are not sent.
  void close_stream();
  void mark_closed_by_endpoint() { is_open_ = false; }
  [[nodiscard]] bool is_open() const { return is_open_; }

  /// Adds this endpoint's claims and address to `event`, and passes it to the gateway's event sink.
  void report_event(ConnectionEvent event) const;

  [[nodiscard]] const SocketAddress& get_peer_address() const { return peer_address_; }
  /// Returns null for a client.
  [[nodiscard]] DesktopChannel* get_desktop_channel() const { return desktop_channel_.get(); }
  [[nodiscard]] StreamId get_id() const { return stream_id_; }
  [[nodiscard]] const TokenClaims& get_claims() const { return claims_; }
  /// Returns the account of the latest token that named one.
  [[nodiscard]] const std::string& get_account() const {
    return claims_.account.empty() ? previous_account_ : claims_.account;
  }
  [[nodiscard]] std::uint32_t get_weight() const { return weight_; }
  [[nodiscard]] std::uint64_t get_instance_id() const { return instance_id_; }
  /// Returns how old the instance was when it sent its Hello, which orders its streams.
  [[nodiscard]] Duration get_hello_age() const { return hello_age_; }
  [[nodiscard]] Timestamp get_instance_start_time() const { return instance_start_time_; }
  void list_hot_memory(PrefetchList& list) const { list.add_prefix(*this, previous_account_); }

 private:
  /// Sends a resumption token, or without `admission_time` the broker's token, which replaces it.
  void send_token(std::optional<WallTime> admission_time);
  /// Takes or refuses `pending_renewal_`, unless the policy cannot judge it yet.
  void apply_renewal();
  /// Sends a copy of the token with a lifetime of 0, which makes the endpoint ask its application for a new one.

  ShardContext& context_;
  StreamId stream_id_;
  std::unique_ptr<DesktopChannel> desktop_channel_;
  Timestamp activity_time_;
  Timestamp receipt_poll_time_ = kNever;
  std::uint64_t instance_id_ = 0;
  Timestamp instance_start_time_ = kNever;
  std::uint32_t weight_ = 1;
  bool is_open_ = true;
  bool has_hello_ = false;
  bool has_answered_ = false;
  TokenClaims claims_;
  std::string previous_account_;
  std::optional<ClusterKey> key_;  // Signed `claims_`. A reload may give its id to another secret.
  std::unique_ptr<Token> pending_renewal_;
  Timestamp renewal_request_time_;  // The earliest time of the next request.
  SocketAddress peer_address_;
  Duration hello_age_{};
  std::uint64_t membership_digest_ = 0;
  std::uint64_t member_version_ = 0;  // Of the FleetTable from which that digest was last computed.
  bool is_policy_current_ = true;
  Timestamp resumption_token_time_;                                        // When the next one is due.
  std::vector<std::pair<std::uint64_t, LedgerReceipt>> pending_receipts_;  // With their ledger tickets.
  std::vector<TokenBucket> message_limits_;                                // By EndToEndChannel.
};

}  // namespace vuora
