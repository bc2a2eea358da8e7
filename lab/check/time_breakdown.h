#pragma once

// Where the time of a run went: the phases of logins, frames and resumes, and the sessions that were last.

#include <map>

#include "lab/check/check_context.h"
#include "lab/check/group_statistics.h"
#include "lab/check/result_table.h"

namespace vuora {

inline constexpr std::size_t kPhaseCount = 4;

/// Milliseconds, each rounded as by round_up_sample.
struct PhaseTimes {
  std::array<Distribution, kPhaseCount> phases{};  // Of the cases that ended with a shown frame.
  Distribution totals;                             // Of all cases.
  Distribution limits;                             // The least that the link allows.
};

VUORA_ENUM(WaitKind, login, resume, freeze);

/// One session's wait for a picture. The longest of each kind come first.
struct WaitKey {
  WaitKind kind = WaitKind::login;
  Duration negated_length{};
  SessionId session_id = 0;

  auto operator<=>(const WaitKey&) const = default;
};

struct WaitDetails {
  Duration begin{};
  std::optional<GatewayId> gateway;
  std::string longest_phase;
  std::string evidence;
};

struct TimeBreakdown {
  PhaseTimes logins;
  PhaseTimes resumes;
  std::vector<PhaseTimes> frames;  // By group.
  std::map<WaitKey, WaitDetails> longest_waits;
};

[[nodiscard]] TimeBreakdown measure_time_breakdown(const CheckContext& context);

/// Returns the tables `phases` and `longest_waits`.
[[nodiscard]] std::vector<ResultTable> build_time_tables(const RunRecords& run, const TimeBreakdown& breakdown,
                                                         std::span<const GroupStatistics> groups);

}  // namespace vuora
