#include "lab/simulator/fault_search.h"

#include <gmock/gmock.h>

#include <sstream>

#include "lab/simulator/fault_case.h"
#include "lab/workload/hashing.h"
#include "support/temporary_directory.h"

namespace vuora {
namespace {

constexpr std::uint64_t kFixedSeedCount = 40;

/// Seeds that have failed, by root cause. journal/fault-search.md has each diagnosis.
constexpr auto kRegressionSeeds = std::to_array<std::uint64_t>({
    100, 154,               // A recovery frame that the previous gateway granted was called reference_lost.
    76, 88, 183, 227,       // A drain took over 2 s.
    46, 50, 62, 85, 102,    // The unmeasured initial capacity raised the pacing rate.
    103, 116,               // A restarted desktop had no path estimate.
    96,                     // A session that ended during a failover lost the client's record.
    254,                    // An orderly close booked a reordered datagram as lost.
    77, 1094, 1954, 11782,  // A standby's record had no copy off its lost host.
    1576,                   // A session that closed after a failover lost the failed gateway's checkpoint.
    387, 404, 660, 763,     // With no standby, the client did not notice that the desktop was cut off.
    19, 312, 626,           // Loss, jitter or a slow uplink misled the capacity estimator.
    158,                    // A grant on an unmeasured path had too large a budget.
    395, 1414, 1481, 1614,  // The checker or the simulator mishandled overlapping faults.
    335, 348, 576,          // Queue delay turned a small keyframe into keyframe_too_large.
    145, 159, 390,          // The checker required a fate that only a killed client knew.
    253, 276, 298,          // The checker required a relay drop for a datagram that arrived after a reset.
    580, 743, 776,          // A datagram that arrived over 400 ms late stayed network_loss.
    93,                     // A frame with a reordered fragment at its deadline was network_loss.
    417,                    // A train that spanned a NAT rebinding lowered the capacity estimate.
    11991,                  // A silent standby's record was not handed over at the close.
    111834, 111851,         // A closed record was corrupted in the log before its upload.
    110954,                 // A desktop closed before the client had confirmed the frames that a move interrupted.
    114026,                 // Without SessionEnd, a closing client ignored the gateway's last notices.
    113577,                 // A lost fragment that was not adjacent to the received ones made its frame late.
    205487,                 // The same, for a fragment that was far from the received ones.
    206011, 206977, 209653, 209701,  // A socket overflow dropped a reordered datagram.
    208507,                          // A gateway's reset overtook a reordered datagram.
    115454, 201065, 205339,          // An isolated gateway kept sending heartbeats, and then lost its disk.
    201591,                          // The desktop was killed before it had handed over a lost host's checkpoint.
    205388,                          // With no desktop attached, the gateway's record had no copy.
    201568, 202108, 204088, 205184, 205920,  // A closing session did not hand over its last connections' records.
    204576,                                  // The only gateway that had a handed-over record lost its disk.
    207987,                                  // Records stayed in memory for seconds after a disk had failed.
    112594,                // A desktop that restarted after its close time did not report its last frames.
    206141,                // The delayed Hello of a killed client replaced its successor.
    30351, 209106,         // A lost SYN delayed a dial by seconds.
    51, 430, 734, 200347,  // An overloaded flow had nothing to send while its encoder answered, after a
                           // stall.
    200651,                // The same after a large delta was shed from a short queue.
    302469, 312090,        // A flow on a slow path lost the time that it waited for its turns.
    302570,                // A forced keyframe was taken for the answer to a grant, which delayed the next grant.
    313992, 319907,        // A keyframe within its budget was called too large after the path slowed.
    304180, 304295, 311458, 317731, 318261,  // The archive was wiped after a gateway without a disk had uploaded.
    300364, 301623, 306808, 309164,          // A new session waited 2 s for a gateway that it could not reach.
    317595,                                  // Each new link of a client without UDP searched for its route again.
    310713,                  // A frame that the gateway judged lost arrived, after its dependents were discarded.
    315234,                  // The simulator recorded no drop for a tunnelled datagram that never arrived.
    400095, 417298,          // A failed gateway called its discards session_moved.
    412962,                  // A paused client judged a frame before it had read the reordered fragment.
    403673, 412680, 420544,  // A restarted client waited 1.2 s for a dead gateway.
    402622,                  // A moved session's grant waited 500 ms for a capacity measurement.
    509109,                  // The client never reported a connection that was cut before its first echo.
    708698,                  // The client released its spare links while it waited for a dead standby.
    15, 95, 128, 144,        // Behind a slow uplink, no train refuted an estimate above the capacity.
    163, 449, 688, 694,      // The same, or a stale estimate came from the previous gateway.
    200524,                  // An MTU black hole looked like a slow link.
    205745,                  // A slow uplink divided the probes, so the path stayed unmeasured.
    404539,                  // A carried pacing limit expired before the first probe was answered.
    412,                     // The overloaded flows bore the whole debt of a stall.
    714,                     // A brief queue in the link delayed the next grant.
    1022465,                 // The first keyframe of a storm was shed, and the flow idled until its encoder answered.
    4010500, 4022595,        // Granted keyframes replaced those of a slow storm, and the flow then idled.
    4006127,                 // The lookahead followed a fall of the share late.
    173, 700888,             // The split of a stall's debt followed stale offered rates.
    1012160, 713870,         // The checker took a stall out of the window at the mean share.
    703619,                  // A flow sent under 90% of a steady link while its own queue drained.
    721792,                  // The checker counted a pause that drained an unavoidable queue beyond the deadline.
    720439, 704174,          // After a rebinding or a hold, an unresponsive flow took its own queue for a shared one.
    2005396, 2008915,        // One held start-up probe lowered the estimate to its minimum.
    2017820, 2019012,        // So did a longer route.
    717376,                  // It took a longer route for a queue.
    701391,                  // It kept pacing at the whole capacity of a shared link.
    504736,                  // One train raised a carried estimate before the new path's base delay was known.
    1013126, 1014756,        // Bursts that a queue or TCP had held renewed the pacing limit.
    717143,                  // The desktop waited for its client to return to a gateway that the client had reported.
    1002665, 1022509,        // A keyframe that had waited in the queue was called too large.
    1010366,                 // The same for one that was still raising a low estimate.
    1023685,                 // A keyframe was abandoned after its data had left, and then decoded.
    1021668,                 // A second pause came between a socket overflow and its frames' notices.
    3008527,                 // A delayed update made a killed client look younger than its successor, which was closed.
    3000788,                 // A pause outlasted its gateway's restart in the checker.
    3006152,                 // The delays of modelled TCP retransmissions added up.
    5011860,  // The link's delay rose during the client's first clock sample, and an old frame was shown.
    7002718,  // A client died, and a later drain turned its frames into gateway_failed.
    1018112,  // The link's delay fell while the client was paused.
    110698, 701473, 716679, 1019326,  // A host was lost, and each endpoint that had its count crashed.
    414187, 1021014,                  // A standby without a desktop sent its checkpoint after its client had crashed.
    705400,      // A gateway that was cut off from the desktop waited 300 ms to give the client its count.
    703347,      // The primary and the standby both failed while the session closed.
    715754,      // A standby repeated an echo after both endpoints had left.
    1017323,     // The checker missed a wipe that followed a kill during a drain.
    5003367,     // A crash lost the discards since the last send.
    6009463,     // A simulated tunnelled datagram lacked the overflow counter that a real one has.
    1004001979,  // A cut came between a new client's handshake and its Hello, and the client did not dial again.
    1004000577,  // The endpoints had forgotten a gateway that could not register again.
    6012395,     // A client's handshakes with other gateways did not count as proof that its own link works.
    1004000076, 1004000881, 1004001770,  // A frame's row held a pacing rate from before an outage.
    20000444,                            // It held the rate of a later probe, on a link that had become faster.
    1004000999,                          // The late Hello of an abandoned stream replaced its successor.
    1004001993, 1004002289, 1004002341,  // After a cut, the gateway's Close waited in TCP's back-off.
    1004000196,        // An echo from before a cut cancelled the dials, while the other direction was still stalled.
    1020000837,        // A draining gateway's echoes kept the desktop from repeating its dials.
    1020006416,        // So did the pings in a tunnel that was cut towards the gateway.
    4022770, 9004898,  // A new session did not repeat a dial that lost two SYNs.
    9001221,           // A restarted desktop repeated an epoch, and its frame was called gateway_failed.
    4015672,           // A paused client had retired a reordered datagram's gap before it saw the overflow.
    1022002957,        // A gateway's pause came between a socket overflow and its frames' notices.
    20006305, 1020006666,                // No later datagram revealed that overflow.
    1004002312, 1020005201,              // The last report counted a reordered or tunnelled datagram as lost.
    273, 4001209, 4005319, 1004002348,   // A flow found a fall of its link late, and paused while it drained the queue.
    4003573, 4003660, 4015160, 4023811,  // The same pauses, behind the queue of a session's start.
    4000697, 4004687, 4007884,           // These pass without a diagnosed fix, possibly by chance.
    4008330, 4012488, 4016998,           // The same.
    4017037, 4017614, 4020810,           // The same.
    4023280, 4023556, 4024880,           // The same.
    9002088, 9005119, 1004000241,        // The same.
});

struct OpenSeed {
  std::uint64_t seed = 0;
  std::string_view clauses;  // In the order of the promises, separated by spaces.

  friend std::ostream& operator<<(std::ostream& stream, const OpenSeed& open_seed) { return stream << open_seed.seed; }
};

/// Seeds that still fail. Each must fail in its clauses and in no other, so a fix must move it to kRegressionSeeds.
constexpr auto kOpenSeeds = std::to_array<OpenSeed>({
    {717, "fair_share"},  // A keyframe storm after three stalls.
    // The checker misses that a client released the link that its desktop had just activated.
    {20002180, "true_reason"},
    // The uplink limits the flow.
    {4008213, "fair_share"},
    {4011496, "fair_share"},
    // The access link limits the flow.
    {4015968, "fair_share"},
    {4016745, "fair_share"},
    {4019013, "fair_share"},
    {4019020, "fair_share"},
    {4019514, "fair_share"},
    {4019728, "fair_share"},
    {4020849, "fair_share"},
    {4022003, "fair_share"},
    {1004000103, "fair_share"},
    {1004000192, "fair_share"},
    {1004001062, "fair_share"},
    {1004001269, "fair_share"},
    {1004002433, "fair_share"},
    // Not diagnosed.
    {9000539, "fair_share"},
    {9001427, "fair_share"},
    {9001782, "fair_share"},
    {9004622, "fair_share"},
    {31000236, "true_reason"},
    {41001343, "fair_share"},
    {41002677, "pacing_rate"},
    {41004988, "fair_share"},
    {41005832, "fair_share"},
    {41007873, "fair_share"},
    {41008627, "fair_share"},
    {41011985, "fair_share"},
    {41012678, "fair_share"},
    {41013266, "fair_share"},
    {1041001777, "pacing_rate"},
    {1041001965, "pacing_rate"},
    {1041002749, "fair_share"},
    {6210409, "fair_share"},
    {6216042, "fair_share"},
    {6217477, "fair_share"},
    {1020003299, "pacing_rate"},
    {1022000304, "pacing_rate"},
    {1022003145, "resume_time"},
});

class FaultSeedTest : public testing::TestWithParam<std::uint64_t> {};
class OpenFaultSeedTest : public testing::TestWithParam<OpenSeed> {};

TEST_P(FaultSeedTest, KeepsEveryPromise) {
  const TemporaryDirectory directory;
  EXPECT_THAT(run_fault_case(GetParam(), directory.get_path()), testing::IsEmpty());
}

TEST_P(OpenFaultSeedTest, BreaksOnlyItsKnownClauses) {
  const TemporaryDirectory directory;
  std::vector<testing::Matcher<std::string>> expected_failures;
  std::istringstream clauses{std::string(GetParam().clauses)};
  for (std::string clause; clauses >> clause;) expected_failures.push_back(testing::HasSubstr(clause + ": broken"));
  EXPECT_THAT(run_fault_case(GetParam().seed, directory.get_path()), testing::ElementsAreArray(expected_failures));
}

INSTANTIATE_TEST_SUITE_P(Fixed, FaultSeedTest, testing::Range<std::uint64_t>(1, kFixedSeedCount + 1),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Wide, FaultSeedTest, testing::Range(kFirstWideSeed, kFirstWideSeed + 10),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Regression, FaultSeedTest, testing::ValuesIn(kRegressionSeeds),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Open, OpenFaultSeedTest, testing::ValuesIn(kOpenSeeds), testing::PrintToStringParamName());

std::string join_fixed_scenarios() {
  std::string text;
  for (std::uint64_t seed = 1; seed <= kFixedSeedCount; ++seed) {
    text += draw_fault_case(seed).files.at(std::string(kFaultCaseScenarioName));
  }
  return text;
}

TEST(FaultCaseTest, FixedSeedsCoverEveryActionAndHostFault) {
  const std::string text = join_fixed_scenarios();
  for (const std::string_view name : kEnumNames<Action>) EXPECT_NE(text.find(name), std::string::npos) << name;
  for (const std::string_view name : kEnumNames<HostFaultKind>) EXPECT_NE(text.find(name), std::string::npos) << name;
}

TEST(FaultCaseTest, SeedsKeepTheirScenarios) {
  EXPECT_EQ(compute_checksum(view_as_bytes(join_fixed_scenarios())), 15171488433687971842U)
      << "the generator's draws changed, so kRegressionSeeds no longer select the scenarios that failed";
}

}  // namespace
}  // namespace vuora
