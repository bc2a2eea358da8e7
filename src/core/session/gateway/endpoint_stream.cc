#include "core/session/gateway/endpoint_stream.h"

#include "core/protocol/hex.h"
#include "core/session/gateway/policy_version.h"

namespace vuora {
namespace {

/// Per channel and direction: twice the highest Opus rate. The depth admits the messages that a stall delays.
constexpr WireRate kMessageRateLimit = WireRate::from_mbps(1);
constexpr Duration kMessageLimitDepth = 250ms;
/// A fifth of the time for which a restarted gateway accepts a resumption token.
constexpr Duration kResumptionTokenInterval = 1min;
constexpr Duration kIdleTimeout = 10s;
constexpr Duration kReceiptPollInterval = 25ms;
constexpr std::size_t kMaxPendingReceiptCount = 8;
constexpr std::size_t kMaxFingerprintCount = 4;
constexpr std::size_t kFingerprintSize = 8;

}  // namespace

EndpointStream::EndpointStream(ShardContext& context, StreamId stream_id, FlowId flow_id, TokenClaims claims,
                               const Secret& key_secret, const ChannelSecrets& datagram_secrets, Timestamp now)
    : context_(context),
      stream_id_(stream_id),
      activity_time_(now),
      claims_(std::move(claims)),
      key_(ClusterKey{claims_.key_id, key_secret}),
      peer_address_(context.io.get_peer_address(stream_id)),
      message_limits_(kEnumSize<EndToEndChannel>, TokenBucket(kMessageRateLimit, kMessageLimitDepth, now)) {
  context_.stream_flow_ids[stream_id] = flow_id;
  if (claims_.role == Role::desktop)
    desktop_channel_ = std::make_unique<DesktopChannel>(context, stream_id, claims_.session_id, datagram_secrets);
}

EndpointStream::~EndpointStream() { context_.stream_flow_ids.erase(stream_id_); }

void EndpointStream::send_message(const GatewayToDesktop& message) {
  if (is_open_) desktop_channel_->send_message(message);
}

void EndpointStream::send_message(const GatewayToClient& message) {
  if (is_open_) context_.io.send_stream_message(stream_id_, context_.encoder.encode_message(message));
}

KeyFingerprints EndpointStream::list_key_fingerprints() const {
  KeyFingerprints fingerprints;
  for (const ClusterKey& key : context_.core.get_policy().list_keys()) {
    const Secret digest =
        derive_secret(key.secret, "vuora key fingerprint", context_.encoder.encode_message(claims_.session_id));
    fingerprints.push_back(format_hex(ByteView(digest).first(kFingerprintSize)));
    if (fingerprints.size() == kMaxFingerprintCount) break;
  }
  return fingerprints;
}

void EndpointStream::report_event(ConnectionEvent event) const {
  ConnectionEventSink* const sink = context_.core.get_config().event_sink;
  if (sink == nullptr) return;
  event.claims = claims_;
  event.peer_address = peer_address_;
  sink->record_event(std::move(event));
}

void EndpointStream::close_stream() {
  if (!std::exchange(is_open_, false)) return;
  if (desktop_channel_) desktop_channel_->get_channel().close_datagram_path();
  context_.io.close_stream(stream_id_);
}

void EndpointStream::handle_hello(const Hello& hello, Timestamp now) {
  instance_id_ = hello.instance_id;
  has_hello_ = true;
  hello_age_ = hello.instance_age;
  instance_start_time_ = std::min(instance_start_time_, now - std::max(hello.instance_age, 0ns));
  membership_digest_ = hello.membership_digest;
}

void EndpointStream::handle_renewal(const TokenRenewal& renewal) {
  std::optional<Token> token = parse_token(renewal.token);
  if (!token || token->claims.session_id != claims_.session_id || token->claims.role != claims_.role ||
      token->claims.observer != claims_.observer || !is_same_account(token->claims, claims_)) {
    context_.count_rejection(Rejection::access_denied);
    return;
  }
  pending_renewal_ = std::make_unique<Token>(std::move(*token));
  apply_renewal();
}

void EndpointStream::apply_renewal() {
  const AccessPolicy& policy = context_.core.get_policy();
  const std::optional<ClusterKey> key = policy.find_key(pending_renewal_->claims.key_id);
  if (!key) return;  // The rotation may not have arrived yet.
  const bool is_authentic = verify_token(*key, *pending_renewal_);
  const std::optional<CloseReason> refusal =
      is_authentic ? policy.check_claims(pending_renewal_->claims).refusal : std::nullopt;
  if (refusal == CloseReason::gateway_not_ready) return;
  const std::unique_ptr<Token> token = std::move(pending_renewal_);
  if (!is_authentic || refusal) {
    context_.count_rejection(Rejection::access_denied);
    return;
  }
  previous_account_ = get_account();
  claims_ = token->claims;
  key_ = key;
  resumption_token_time_ = renewal_request_time_ = {};
}

void EndpointStream::send_checkpoint(const GatewayRecord& record) {
  if (key_) send_message(GatewayToClient{sign_checkpoint(*key_, record)});
}

void EndpointStream::handle_handover(const LedgerHandover& handover, Timestamp now) {
  std::vector<GatewayRecord> gateway_records = handover.gateway_records;
  bool is_authentic = (claims_.role == Role::desktop || gateway_records.empty()) &&
                      handover.signed_checkpoints.size() <= LedgerHandover::kMaxRecordCount;
  for (const SignedCheckpoint& checkpoint : handover.signed_checkpoints) {
    const std::optional<ClusterKey> key = context_.core.get_policy().find_key(checkpoint.key_id);
    if (!key) continue;  // A rotation has removed it, which must not block the other records.
    is_authentic = is_authentic && verify_checkpoint(*key, checkpoint);
    gateway_records.push_back(checkpoint.record);
  }
  const auto are_valid = [&](const auto& records) {
    return records.size() <= LedgerHandover::kMaxRecordCount && std::ranges::all_of(records, [&](const auto& record) {
             return record.identity.session_id == claims_.session_id;
           });
  };
  if (!is_authentic || !are_valid(gateway_records) || !are_valid(handover.client_records)) {
    context_.count_rejection(Rejection::invalid_stream_message);
    return;
  }
  // Without a receipt, the endpoint keeps the records and repeats the handover.
  if (pending_receipts_.size() == kMaxPendingReceiptCount) return;
  const std::optional<std::uint64_t> ticket =
      context_.core.get_ledger().store_handover(gateway_records, handover.client_records, get_account());
  if (!ticket) return;
  pending_receipts_.emplace_back(*ticket, LedgerReceipt{handover.handover_id});
  poll_receipt(now);
}

void EndpointStream::poll_receipt(Timestamp now) {
  while (!pending_receipts_.empty() && context_.core.get_ledger().is_durable(pending_receipts_.front().first)) {
    send_common_message(pending_receipts_.front().second);
    pending_receipts_.erase(pending_receipts_.begin());
  }
  receipt_poll_time_ = pending_receipts_.empty() ? kNever : now + kReceiptPollInterval;
}

void EndpointStream::send_membership() {
  const FleetTable& fleet = context_.core.get_fleet();
  const std::uint64_t version = fleet.get_member_version();
  if (std::exchange(member_version_, version) == version) return;
  Membership membership = fleet.create_membership(claims_);
  if (std::exchange(membership_digest_, membership.digest) != membership.digest)
    send_common_message(std::move(membership));
}

bool EndpointStream::admit_message(EndToEndChannel channel, std::size_t size, Timestamp now) {
  TokenBucket& limit = message_limits_[static_cast<std::size_t>(channel)];
  if (limit.get_ready_time() > now) {
    context_.count_rejection(Rejection::message_rate_limit);
    return false;
  }
  limit.charge_bytes(compute_wire_size(size, IpVersion::v6), now);
  return true;
}

std::optional<CloseReason> EndpointStream::check_access(Timestamp now) {
  if (now - activity_time_ > kIdleTimeout) return CloseReason::idle_timeout;
  if (pending_renewal_) apply_renewal();
  AccessDecision decision = context_.core.get_policy().check_claims(claims_);
  const std::optional<ClusterKey> current_key = context_.core.get_policy().find_key(claims_.key_id);
  if (key_ && (!current_key || current_key->secret != key_->secret)) key_.reset();
  if (!key_ && !decision.refusal) decision = {.refusal = CloseReason::key_retired, .weight = decision.weight};
  if (!has_hello_ && !decision.admits_new_connection && !decision.refusal)
    decision.refusal = CloseReason::gateway_not_ready;
  if (decision.refusal) context_.count_rejection(Rejection::access_denied);
  weight_ = std::clamp(decision.weight, 1U, kMaxWeight);
  if (decision.admission_time && has_hello_ && now >= resumption_token_time_) {
    resumption_token_time_ = now + kResumptionTokenInterval;
    send_token(decision.admission_time);
  } else if (!decision.admission_time && decision.is_policy_current && claims_.admission_time) {
    send_token(std::nullopt);
  }
  if (decision.remaining_key_lifetime && has_hello_ && now >= renewal_request_time_) {
    renewal_request_time_ = now + (*decision.remaining_key_lifetime / 2);
    send_common_message(RenewalRequest{claims_.key_id, claims_.issue_time});
  }
  is_policy_current_ = decision.is_policy_current;
  return decision.refusal;
}

bool EndpointStream::may_join_endpoint(const EndpointStream& other) const {
  return is_same_session(claims_, other.claims_) && claims_.observer == other.claims_.observer &&
         (is_policy_current_ || claims_.admission_time >= other.claims_.issue_time);
}

void EndpointStream::send_token(std::optional<WallTime> admission_time) {
  claims_.admission_time = admission_time;
  if (key_) send_common_message(ResumptionToken{format_token(issue_token(*key_, claims_)), list_key_fingerprints()});
}

}  // namespace vuora
