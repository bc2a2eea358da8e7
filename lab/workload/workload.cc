#include "lab/workload/workload.h"

#include <fmt/core.h>

#include <fstream>
#include <map>

#include "lab/records/frame_file.h"
#include "lab/records/run_directory.h"
#include "lab/workload/clip_player.h"
#include "lab/workload/idle_endpoint.h"
#include "lab/workload/monitor_encoders.h"
#include "lab/workload/scripted_client.h"
#include "lab/workload/scripted_desktop.h"
#include "lab/workload/trace_encoder.h"
#include "platform/io/file.h"

namespace vuora {
namespace {

/// The state that the endpoints of one process share. `FrameRow` is what the role records for each frame.
template <typename FrameRow>
struct ProcessState {
  ProcessState(const Scenario& run_scenario, WorkloadConfig workload_config)
      : scenario(run_scenario),
        config(std::move(workload_config)),
        resume_points(load_resume_points(scenario, config)),
        frame_writer(config.run_directory, config.get_part_name()),
        message_writer(config.run_directory, config.get_part_name()),
        channel_writer(config.run_directory, config.get_part_name()),
        connection_writer(config.run_directory, config.get_part_name()),
        state_writer(config.run_directory, config.get_part_name()) {}

  [[nodiscard]] SessionScript create_script(const SessionPlan& plan) {
    return {.scenario = scenario,
            .config = config,
            .plan = plan,
            .resume_point = resume_points.at(plan.session_id),
            .channel_writer = &channel_writer,
            .connection_writer = &connection_writer,
            .state_writer = &state_writer};
  }

  const Scenario& scenario;
  WorkloadConfig config;
  std::vector<ResumePoint> resume_points;
  TableWriter<FrameRow> frame_writer;
  TableWriter<MessageRow> message_writer;
  TableWriter<ChannelRow> channel_writer;
  TableWriter<ConnectionRow> connection_writer;
  TableWriter<StateRow> state_writer;
};

struct Clip {
  explicit Clip(const std::filesystem::path& video_path)
      : content(read_file(get_frame_file_path(video_path))), frames(parse_frame_file(view_as_bytes(content))) {}

  std::string content;
  std::vector<ClipFrame> frames;  // They point into `content`.
};

class DesktopWorkload final : public Workload {
 public:
  DesktopWorkload(const Scenario& scenario, WorkloadConfig config)
      : state_(scenario, std::move(config)), payloads_(scenario.seed) {}

  std::unique_ptr<Endpoint> create_endpoint(const SessionPlan& session, EndpointIo& io, Timestamp /*now*/) override {
    const SessionScript script = state_.create_script(session);
    // The observed session's desktop serves an observer, but each client process has a desktop process.
    if (session.observed_session_id) return std::make_unique<IdleEndpoint>(script.get_close_time());
    std::vector<SessionScript> observers;
    while (std::ssize(observers) < script.get_group().observer_count) {
      observers.push_back(state_.create_script(state_.scenario.sessions[session.first_observer_id + observers.size()]));
    }
    return create_scripted_desktop(script, create_frame_source(session), io, state_.frame_writer, state_.message_writer,
                                   {std::move(observers), {state_.frame_writer, state_.message_writer, grant_writer_}});
  }

 private:
  std::unique_ptr<FrameSource> create_frame_source(const SessionPlan& session) {
    const Group& group = state_.scenario.groups[session.group_index];
    if (group.monitor_count > 1) return std::make_unique<MonitorEncoders>(state_.scenario, session, payloads_);
    if (group.trace) return std::make_unique<TraceEncoder>(state_.scenario, session, payloads_);
    const Clip& clip = clips_.try_emplace(group.video, group.video).first->second;
    const FrameIndex first_index = state_.resume_points.at(session.session_id).next_frame_index;
    return std::make_unique<ClipPlayer>(clip.frames, first_index, session.stop_time);
  }

  ProcessState<CapturedRow> state_;
  TableWriter<ObserverGrantRow> grant_writer_{state_.config.run_directory, state_.config.get_part_name()};
  PayloadGenerator payloads_;
  std::map<std::filesystem::path, Clip> clips_;
};

class ClientWorkload final : public Workload {
 public:
  ClientWorkload(const Scenario& scenario, WorkloadConfig config, BufferPool& pool)
      : state_(scenario, std::move(config)), pool_(pool) {}

  std::unique_ptr<Endpoint> create_endpoint(const SessionPlan& session, EndpointIo& io, Timestamp /*now*/) override {
    return create_scripted_client(state_.create_script(session), create_frame_sink(session), io, pool_,
                                  state_.frame_writer, state_.message_writer);
  }

 private:
  /// A `video` session appends each frame for the decoder to its file, also after a restart of the client.
  [[nodiscard]] FrameSink create_frame_sink(const SessionPlan& session) const {
    if (state_.scenario.groups[session.group_index].trace) return {};
    const std::filesystem::path directory = state_.config.run_directory / kVideoDirectoryName;
    std::filesystem::create_directories(directory);
    const std::filesystem::path path = directory / fmt::format("{}.h264", session.session_id);
    const auto file = std::make_shared<std::ofstream>(path, std::ios::binary | std::ios::app);
    return [file, path](const FrameOutcome& outcome) {
      if (!(*file << view_as_text(outcome.payload) << std::flush)) {
        throw std::runtime_error("cannot write " + path.string());
      }
    };
  }

  ProcessState<OutcomeRow> state_;
  BufferPool& pool_;
};

}  // namespace

std::string WorkloadConfig::get_part_name() const { return fmt::format("{}-{}", get_enum_name(role), process_index); }

std::unique_ptr<Workload> create_workload(const Scenario& scenario, WorkloadConfig config, BufferPool& pool) {
  if (config.role == Role::desktop) return std::make_unique<DesktopWorkload>(scenario, std::move(config));
  return std::make_unique<ClientWorkload>(scenario, std::move(config), pool);
}

}  // namespace vuora
