#include "lab/check/gateway_digest.h"

#include <map>

namespace vuora {
namespace {

constexpr Duration kDigestStep = 50ms;

struct DigestSample {
  std::int64_t cumulative_bytes = 0;  // At the end of the step.
  std::optional<WireRate> pacing_rate;
  AttachedLoad load;
};

struct GatewayDigest {
  std::vector<Interval> stalls;
  std::vector<Interval> hangs;
  std::vector<Interval> interruptions;
  std::vector<DigestSample> samples;
};

GatewayDigest create_digest(const RunRecords& run, GatewayId gateway_id) {
  const GatewayRecords& gateway = run.gateways[gateway_id];
  GatewayDigest digest{gateway.stalls.get_intervals(), gateway.hangs.get_intervals(),
                       gateway.interruptions.get_intervals()};
  for (Duration time{}; time <= run.scenario.duration; time += kDigestStep) {
    digest.samples.push_back({gateway.sum_wire_bytes({-kEndOfTime, time + kDigestStep}).count,
                              gateway.compute_mean_pacing_rate({time, time + kDigestStep}),
                              run.compute_load(gateway_id, time)});
  }
  return digest;
}

void apply_digest(const GatewayDigest& digest, GatewayRecords& gateway) {
  gateway.stalls = IntervalSet(digest.stalls);
  gateway.hangs = IntervalSet(digest.hangs);
  gateway.interruptions = IntervalSet(digest.interruptions);
  gateway.wire.clear();
  Duration time{};
  for (const DigestSample& sample : digest.samples) {
    const Duration middle = time + (kDigestStep / 2);
    gateway.wire.push_back({middle, sample.cumulative_bytes});
    if (sample.pacing_rate) gateway.uplink.push_back({.time = middle, .status = {.pacing_rate = *sample.pacing_rate}});
    gateway.load_samples.emplace_back(time, sample.load);
    time += kDigestStep;
  }
}

}  // namespace

void exchange_gateway_digests(RunRecords& run) {
  if (run.shard.is_whole_run()) return;
  std::map<GatewayId, GatewayDigest> digests;
  for (const GatewayId gateway : run.judged_gateways) digests[gateway] = create_digest(run, gateway);
  for (const auto& [gateway, digest] : run.shard.merge_values(std::move(digests))) {
    if (!run.shard.has_gateway(gateway)) apply_digest(digest, run.gateways.at(gateway));
  }
}

}  // namespace vuora
