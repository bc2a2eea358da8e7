#include "core/protocol/rendezvous.h"

#include <algorithm>

namespace vuora {

std::vector<std::size_t> rank_gateways(SessionId session_id, std::span<const GatewayAddresses> gateways,
                                       std::optional<std::uint32_t> preferred_zone_hash) {
  struct Candidate {
    std::uint64_t score = 0;
    std::size_t index = 0;
    std::ptrdiff_t rank_in_zone = 0;
  };
  std::vector<Candidate> candidates(gateways.size());
  for (std::size_t index = 0; index < gateways.size(); ++index) {
    candidates[index] = {compute_rendezvous_score(session_id, gateways[index].gateway_id), index};
  }
  Candidate* preferred = nullptr;
  for (Candidate& candidate : preferred_zone_hash ? std::span(candidates) : std::span<Candidate>()) {
    if (preferred != nullptr && candidate.score < preferred->score) continue;
    if (compute_zone_hash(gateways[candidate.index].zone) == preferred_zone_hash) preferred = &candidate;
  }
  if (preferred != nullptr) preferred->score = UINT64_MAX;
  const auto ranked_end = std::ranges::next(candidates.begin(), kRankedGatewayCount, candidates.end());
  std::ranges::partial_sort(candidates, ranked_end, std::greater{}, &Candidate::score);
  candidates.erase(ranked_end, candidates.end());
  for (auto candidate = candidates.begin(); candidate != candidates.end(); ++candidate) {
    candidate->rank_in_zone = std::count_if(candidates.begin(), candidate, [&](const Candidate& better) {
      return is_same_zone(gateways[better.index].zone, gateways[candidate->index].zone);
    });
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::rank_in_zone);
  std::vector<std::size_t> indexes(candidates.size());
  std::ranges::transform(candidates, indexes.begin(), &Candidate::index);
  return indexes;
}

}  // namespace vuora
