#pragma once

#include "core/session/endpoint/desktop/observed_desktop.h"
#include "lab/workload/session_script.h"

namespace vuora {

/// Repeats a scripted desktop's records for each of its observers, which the checks then judge as any other session.
class ObserverRecorder {
 public:
  struct Writers {
    TableWriter<CapturedRow>& frames;
    TableWriter<MessageRow>& messages;
    TableWriter<ObserverGrantRow>& grants;
  };

  /// `scripts` are the observers', in the order of their ids.
  ObserverRecorder(std::vector<SessionScript> scripts, Writers writers);

  [[nodiscard]] bool has_observers() const { return !observers_.empty(); }
  /// `convert_time` turns a time of the protocol clock into the scenario's, and `get_time` returns the current one.
  [[nodiscard]] ObserverOptions create_options(std::function<Duration(Timestamp)> convert_time,
                                               const std::function<Duration()>& get_time);
  void record_frame(CapturedRow row);
  void record_message(MessageChannel channel, std::int64_t index, Duration time);

 private:
  struct Observer {
    SessionScript script;
    bool is_present = false;
    bool has_joined = false;  // From then on, it gets an outcome for every frame.
  };

  [[nodiscard]] Observer& get_observer(SessionId observer_id);

  std::vector<Observer> observers_;
  Writers writers_;
};

}  // namespace vuora
