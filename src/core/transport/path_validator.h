#pragma once

#include "core/transport/datagram_arrival.h"
#include "core/transport/datagram_format.h"

namespace vuora {

/// Proves that the client receives on a new route before other traffic goes there. The route gets at most three
/// challenges, and three times the bytes, for each datagram that came from it.
class PathValidator {
 public:
  /// `seed` must be unknown to the client.
  explicit PathValidator(std::uint64_t seed) : seed_(seed) {}

  /// The client's newest datagram, of `size` bytes, came from `route`, which is not the validated route.
  void handle_candidate(const Route& route, std::size_t size, Timestamp now);
  /// Returns whether `response`, which came from `route`, validates that route. It may be an earlier candidate,
  /// because a client on a slow path alternates between UDP and the tunnel within one round trip.
  [[nodiscard]] bool accept_response(const Route& route, const PathChallenge& response);
  void record_challenge_sent(Timestamp now);

  /// Returns when the next challenge is due; kNever if there is none.
  [[nodiscard]] Timestamp get_challenge_time() const { return challenge_credit_ > 0 ? challenge_time_ : kNever; }
  [[nodiscard]] const PathChallenge& get_challenge() const { return challenge_; }
  [[nodiscard]] const Route& get_candidate_route() const { return candidate_route_; }

 private:
  std::size_t challenge_credit_ = 0;
  Timestamp challenge_time_;
  bool has_candidate_ = false;
  Route candidate_route_;
  PathChallenge challenge_{};
  std::uint64_t seed_;
  std::uint64_t candidate_count_ = 0;
  std::uint64_t validation_count_ = 0;
};

}  // namespace vuora
