#pragma once

#include "core/session/endpoint/common/connection_set.h"
#include "core/session/endpoint/desktop/desktop_side_connection.h"

namespace vuora {

/// Asks a desktop's gateways where the session could go, in place of dialling the fleet to find out.
class ReferralRequester {
 public:
  explicit ReferralRequester(ConnectionSet<DesktopSideConnection>& connections) : connections_(connections) {}

  /// Call at each update. While there is a `need`, it repeats the request at a falling rate.
  void update_request(std::optional<ReferralNeed> need, const DesktopSideConnection* primary,
                      const std::string& avoided_zone, Timestamp now);
  void handle_referral(const Referral& referral, Timestamp now);

  /// Returns whether the first request for the current need has had no answer yet.
  [[nodiscard]] bool is_awaiting_answer() const { return need_ && !has_answer_; }
  /// Returns whether the last answer for the current need named no gateway.
  [[nodiscard]] bool has_empty_answer() const { return need_ && has_answer_ && is_answer_empty_; }
  [[nodiscard]] bool knows_future_slot() const {
    return need_ == ReferralNeed::future_slot && has_answer_ && !is_answer_empty_;
  }

 private:
  [[nodiscard]] std::vector<GatewayId> list_excluded_gateways(Timestamp now) const;

  ConnectionSet<DesktopSideConnection>& connections_;
  std::optional<ReferralNeed> need_;
  Timestamp need_start_time_;
  Timestamp request_time_ = Timestamp::min();
  bool has_answer_ = false;
  bool is_answer_empty_ = false;
};

}  // namespace vuora
