#include "lab/workload/observer_recorder.h"

namespace vuora {

ObserverRecorder::ObserverRecorder(std::vector<SessionScript> scripts, Writers writers) : writers_(writers) {
  for (SessionScript& script : scripts) {
    const bool has_joined = script.resume_point.next_frame_index > 0;
    observers_.push_back({.script = std::move(script), .has_joined = has_joined});
  }
}

ObserverRecorder::Observer& ObserverRecorder::get_observer(SessionId observer_id) {
  return observers_.at(observer_id - observers_.front().script.plan.session_id);
}

ObserverOptions ObserverRecorder::create_options(std::function<Duration(Timestamp)> convert_time,
                                                 const std::function<Duration()>& get_time) {
  ObserverOptions options;
  options.handle_change = [this](const ObserverState& state, Timestamp /*now*/) {
    Observer& observer = get_observer(state.id);
    observer.is_present = state.is_present;
    observer.has_joined = true;
  };
  options.record_grants = [this, get_time] {
    for (const Observer& observer : observers_) {
      writers_.grants.append_row({static_cast<std::uint32_t>(observer.script.plan.session_id), get_time()});
    }
  };
  options.record_dial = [this, convert_time = std::move(convert_time)](SessionId observer_id, const DialRecord& dial) {
    get_observer(observer_id).script.record_dial(dial, convert_time(dial.dial_time));
  };
  options.record_event = [this, get_time](SessionId observer_id, const SessionEvent& event) {
    Observer& observer = get_observer(observer_id);
    observer.script.record_state(event, get_time());
    // Its outcomes begin at its activation, also if its key share is late.
    if (event.state == SessionState::active) observer.has_joined = true;
  };
  return options;
}

void ObserverRecorder::record_frame(CapturedRow row) {
  for (const Observer& observer : observers_) {
    const bool may_return = row.capture_time < observer.script.plan.stop_time + kDesktopCloseDelay;
    if (!observer.is_present && !(observer.has_joined && may_return)) continue;
    row.session_id = static_cast<std::uint32_t>(observer.script.plan.session_id);
    writers_.frames.append_row(row);
  }
}

void ObserverRecorder::record_message(MessageChannel channel, std::int64_t index, Duration time) {
  for (const Observer& observer : observers_) {
    if (!observer.has_joined || time >= observer.script.plan.stop_time) continue;
    writers_.messages.append_row({.session_id = static_cast<std::uint32_t>(observer.script.plan.session_id),
                                  .channel = channel,
                                  .stage = MessageStage::sent,
                                  .message_index = index,
                                  .time = time});
  }
}

}  // namespace vuora
