#pragma once

#include <algorithm>

#include "core/protocol/messages.h"

namespace vuora {

/// Holds an endpoint's token, and decides when to ask the application for a new one.
class TokenState {
 public:
  /// `issue_time` is when the token was issued, on the endpoint's monotonic clock.
  TokenState(const Token& token, Timestamp issue_time) { set_token(token, issue_time); }

  /// Returns the token for new connections.
  [[nodiscard]] const Token& get_token() const { return token_; }
  [[nodiscard]] bool is_using_previous_token() const { return is_using_previous_token_; }
  [[nodiscard]] const Token& get_latest_token() const {
    return is_using_previous_token_ && other_token_ ? *other_token_ : token_;
  }

  void set_token(const Token& token, Timestamp issue_time) {
    token_ = token;
    renewal_time_ = issue_time + get_lifetime() / 2;
  }

  /// `age` comes from the wall clock. A clock that is ahead must not make each renewal request the next at once.
  void renew_token(const Token& token, Duration age, Timestamp now) {
    if (!other_token_ || is_using_previous_token_) other_token_ = token_;
    is_using_previous_token_ = false;
    change_time_ = now;
    set_token(token, now - age);
    renewal_time_ = std::max(renewal_time_, now + std::min(get_retry_interval(), get_lifetime() / 4));
  }

  /// Takes a gateway's resumption token or its withdrawal, unless it is for other claims, as before a renewal.
  void apply_resumption_token(std::string_view text) {
    const std::optional<Token> token = parse_token(text);
    if (!token) return;
    TokenClaims expected_claims = get_latest_token().claims;
    expected_claims.admission_time = token->claims.admission_time;
    if (token->claims == expected_claims) {
      token_ = *token;
      other_token_.reset();
      is_using_previous_token_ = false;
    }
  }

  /// Ignores a request for an earlier token.
  void handle_renewal_request(const RenewalRequest& request, Timestamp now) {
    const TokenClaims& claims = get_latest_token().claims;
    if (request.key_id == claims.key_id && request.issue_time == claims.issue_time) expedite_renewal(now);
  }

  /// A connection from `dial_time` was refused. Until a gateway has accepted a renewed token, new connections alternate
  /// between it and the previous one, and the application is asked for another.
  void switch_token(Timestamp dial_time, Timestamp now) {
    if (!other_token_ || dial_time < change_time_) return;
    std::swap(token_, *other_token_);
    is_using_previous_token_ = !is_using_previous_token_;
    change_time_ = now;
    renewal_time_ = std::min(renewal_time_, now + get_retry_interval());
  }

  /// A gateway has refused the token.
  void expedite_renewal(Timestamp now) { renewal_time_ = std::min(renewal_time_, now); }

  [[nodiscard]] Timestamp get_renewal_time() const { return renewal_time_; }

  /// Returns true at half-life, and then at intervals until the token is replaced.
  [[nodiscard]] bool poll_renewal(Timestamp now) {
    if (now < renewal_time_) return false;
    renewal_time_ = now + get_retry_interval();
    return true;
  }

 private:
  [[nodiscard]] Duration get_lifetime() const { return token_.claims.expiry_time - token_.claims.issue_time; }
  [[nodiscard]] Duration get_retry_interval() const { return std::clamp<Duration>(get_lifetime() / 16, 1s, 60s); }

  Token token_;
  std::optional<Token> other_token_;
  bool is_using_previous_token_ = false;
  Timestamp change_time_;
  Timestamp renewal_time_;
};

}  // namespace vuora
