#include "core/transport/path_validator.h"

#include <algorithm>

#include "core/protocol/codec.h"
#include "core/protocol/crypto.h"

namespace vuora {
namespace {

constexpr std::size_t kAmplificationLimit = 3;
constexpr std::size_t kChallengeDatagramSize = kControlOverhead + sizeof(PathChallenge);
/// The picture is frozen during a change of route, so those challenges are repeated without waiting for a round trip.
constexpr Duration kFirstRouteRetryInterval = 100ms;
constexpr Duration kRouteChangeRetryInterval = 8ms;

/// A one-way function keeps a client from predicting the challenge to an address where it does not receive.
PathChallenge derive_challenge(std::uint64_t seed, std::uint64_t index, const Route& route) {
  ByteVector input;
  encode_value(std::array{seed, index}, input);
  encode_value(route, input);
  return load_header<PathChallenge>(compute_sha256(input));
}

}  // namespace

void PathValidator::handle_candidate(const Route& route, std::size_t size, Timestamp now) {
  if (!has_candidate_ || route != candidate_route_) {
    has_candidate_ = true;
    candidate_route_ = route;
    ++candidate_count_;
    challenge_ = derive_challenge(seed_, validation_count_, route);
    challenge_time_ = now;
  }
  challenge_credit_ = std::min(kAmplificationLimit, kAmplificationLimit * size / kChallengeDatagramSize);
}

bool PathValidator::accept_response(const Route& route, const PathChallenge& response) {
  if (!has_candidate_ || response != derive_challenge(seed_, validation_count_, route)) return false;
  ++validation_count_;
  has_candidate_ = false;
  challenge_credit_ = 0;
  return true;
}

void PathValidator::record_challenge_sent(Timestamp now) {
  --challenge_credit_;
  challenge_time_ = now + (candidate_count_ == 1 ? kFirstRouteRetryInterval : kRouteChangeRetryInterval);
}

}  // namespace vuora
