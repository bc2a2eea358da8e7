#include "lab/check/frame_checks.h"

#include <fmt/core.h>

#include "lab/check/loss_reasons.h"
#include "lab/check/promise_limits.h"

namespace vuora {
namespace {

class SessionFrameChecker {
 public:
  SessionFrameChecker(const CheckContext& context, const SessionRecords& session, ClauseResults& results)
      : run_(context.run),
        session_(session),
        rig_(context.rig),
        exemptions_(context.get_exemptions(session)),
        results_(results),
        states_(session.captured.size()) {}

  void check_session() {
    for (const OutcomeRow& outcome : session_.outcomes) check_outcome(outcome);
    check_outcome_counts();
    for (const SendRow& send : session_.sends) check_send(send);
  }

 private:
  struct FrameState {
    int outcome_count = 0;
    Duration decode_time = kNoTime;
  };

  FrameState& get_state(const CapturedRow& frame) { return states_[&frame - session_.captured.data()]; }

  template <typename... Argument>
  void judge_frame(Clause clause, bool is_satisfied, std::int64_t frame_index,
                   fmt::format_string<const Argument&...> problem, const Argument&... arguments) {
    results_[clause].judge_case(is_satisfied,
                                [&] { return describe_frame(frame_index, fmt::format(problem, arguments...)); });
  }

  [[nodiscard]] std::string describe_frame(std::int64_t frame_index, std::string_view problem) const {
    return fmt::format("{}: frame {} {}", run_.describe_session(session_), frame_index, problem);
  }

  void check_outcome(const OutcomeRow& outcome) {
    const CapturedRow* frame = session_.find_frame(outcome.frame_index);
    if (frame == nullptr) {
      judge_frame(Clause::one_outcome, false, outcome.frame_index, "has an outcome, but was never captured");
      return;
    }
    ++get_state(*frame).outcome_count;
    if (outcome.has_monitor_id && outcome.monitor_id != frame->monitor_id) {
      judge_frame(Clause::one_outcome, false, outcome.frame_index, "of monitor {} has an outcome for monitor {}",
                  int{frame->monitor_id}, int{outcome.monitor_id});
    }
    const bool has_reference = is_reference_decoded(*frame, outcome.time);
    if (outcome.is_shown || outcome.is_decoded) check_decoding(*frame, outcome, has_reference);
    if (outcome.is_shown) {
      check_show_time(*frame, outcome);
      return;
    }
    const std::string_view contradiction = find_contradiction({run_, session_, *frame, outcome, has_reference});
    results_[Clause::true_reason].judge_timed_case(
        contradiction.empty(),
        [&] { return rig_.explains_interruption(session_, {frame->capture_time, outcome.time}); },
        [&] {
          return describe_frame(
              frame->frame_index,
              fmt::format("(captured at {:.3f} s) was lost as {} at {:.3f} s, but {}", to_seconds(frame->capture_time),
                          get_enum_name(outcome.reason), to_seconds(outcome.time), contradiction));
        });
  }

  /// A restarted client has a new decoder, which holds no earlier frame.
  bool is_reference_decoded(const CapturedRow& frame, Duration time) {
    if (frame.is_keyframe) return true;
    const CapturedRow* reference = session_.find_frame(frame.reference_index);
    if (reference == nullptr || get_state(*reference).decode_time == kNoTime) return false;
    const Interval since_decoding{get_state(*reference).decode_time, time};
    return std::ranges::none_of(run_.get_group(session_).faults, [&](const Fault& fault) {
      return fault.event->action == Action::restart_clients &&
             since_decoding.contains(fault.interval.begin + (fault.interval.get_length() / 2));
    });
  }

  void check_decoding(const CapturedRow& frame, const OutcomeRow& outcome, bool has_reference) {
    const std::int64_t index = frame.frame_index;
    judge_frame(Clause::frame_order, index > last_decoded_index_, index, "was decoded after frame {}",
                last_decoded_index_);
    judge_frame(Clause::checksum, outcome.checksum == frame.checksum && frame.size_bytes > 0, index,
                "has checksum {} at the client and {} at the desktop", outcome.checksum, frame.checksum);
    judge_frame(Clause::reference_chain, has_reference, index, "was decoded without its reference, frame {}",
                frame.reference_index);
    last_decoded_index_ = std::max(last_decoded_index_, index);
    get_state(frame).decode_time = outcome.time;
  }

  void check_show_time(const CapturedRow& frame, const OutcomeRow& outcome) {
    const Interval transit{frame.capture_time, outcome.time};
    const Duration age = transit.get_length() - run_.get_group(session_).link.compute_propagation_delay(transit);
    results_[Clause::show_deadline].judge_timed_case(
        age <= promise::kFrameDeadline,
        [&] { return rig_.explains_failure(session_, transit, age - promise::kFrameDeadline); },
        [&] {
          return describe_frame(frame.frame_index,
                                fmt::format("was shown at {:.3f} s, {:.2f} ms after its capture and the one-way delay",
                                            to_seconds(outcome.time), to_milliseconds(age)));
        });
    if (session_.find_sends(frame.frame_index).empty() &&
        !run_.gateways[outcome.gateway].may_lack_send_row(frame.capture_time)) {
      judge_frame(Clause::send_deadline, false, frame.frame_index, "was shown, but no gateway recorded its send times");
    }
  }

  void check_outcome_counts() {
    const IntervalSet exempt_periods = exemptions_.find_intervals(Clause::one_outcome);
    for (const CapturedRow& frame : session_.captured) {
      const int count = get_state(frame).outcome_count;
      if (count == 0 && exempt_periods.contains(frame.capture_time)) {
        ++results_[Clause::one_outcome].exempt_count;
        continue;
      }
      // An overloaded rig can cut a session off at its end, as a partition does.
      results_[Clause::one_outcome].judge_timed_case(
          count == 1, [&] { return count == 0 && rig_.is_disturbed(session_, {frame.capture_time, kEndOfTime}); },
          [&] {
            return describe_frame(frame.frame_index, fmt::format("(captured at {:.3f} s) has {} outcomes",
                                                                 to_seconds(frame.capture_time), count));
          });
    }
  }

  void check_send(const SendRow& send) {
    const CapturedRow* frame = session_.find_frame(send.frame_index);
    if (frame == nullptr) {
      judge_frame(Clause::send_deadline, false, send.frame_index, "reached a gateway, but was never captured");
      return;
    }
    if (send.last_send_time != kNoTime) {
      const Duration age = send.last_send_time - frame->capture_time;
      judge_frame(Clause::send_deadline, age <= promise::kFrameDeadline, send.frame_index,
                  "had a datagram leave gateway {} at {:.3f} s, {:.2f} ms after its capture", send.gateway,
                  to_seconds(send.last_send_time), to_milliseconds(age));
    }
    const Interval queued{send.enqueue_time, send.dequeue_time};
    Duration wait = queued.get_length();
    if (wait > promise::kFrameDeadline) {
      wait -= exemptions_.find_intervals(Clause::queue_time, send.gateway).compute_overlap(queued);
      if (wait <= promise::kFrameDeadline) {
        ++results_[Clause::queue_time].exempt_count;
        return;
      }
    }
    judge_frame(Clause::queue_time, wait <= promise::kFrameDeadline, send.frame_index,
                "stayed in the queue of gateway {} for {:.2f} ms", send.gateway, to_milliseconds(wait));
  }

  const RunRecords& run_;
  const SessionRecords& session_;
  const RigHealth& rig_;
  const ExemptionList& exemptions_;
  ClauseResults& results_;
  std::vector<FrameState> states_;  // Parallel to `session_.captured`.
  std::int64_t last_decoded_index_ = -1;
};

}  // namespace

void check_frames(const CheckContext& context, const SessionRecords& session, ClauseResults& results) {
  SessionFrameChecker(context, session, results).check_session();
}

}  // namespace vuora
