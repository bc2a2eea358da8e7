// Runs one end of many sessions with nearly static screens on one thread, for fleet_faults.py.
// Prints a line for each event: the monotonic time in seconds, the session id, the event's name, a gateway id and a
// cause.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "core/base/invariant.h"
#include "core/session/endpoint/client/client_session.h"
#include "core/session/endpoint/desktop/desktop_session.h"
#include "endpoint/endpoint_loop.h"
#include "platform/io/clock.h"
#include "platform/io/key_file.h"
#include "platform/io/periodic_task.h"
#include "platform/io/process_settings.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

constexpr std::size_t kKeyframeSize = 20'000;
constexpr std::size_t kDeltaFrameSize = 1'000;
constexpr Duration kFrameInterval = 5s;
/// A posted task makes the loop read the timeout of every end, so there are few.
constexpr Duration kCaptureInterval = 1s;
constexpr Duration kFlushInterval = 100ms;
constexpr Duration kLatenessThreshold = 100ms;
/// One thread serves what would be a thousand hosts, so it batches their timers.
constexpr Duration kWakeInterval = 4ms;

struct LoadOptions {
  bool is_desktop = false;
  std::string key_file;
  std::string seed_address;
  SessionId first_id = 0;
  SessionId id_step = 1;
  SessionId end_id = 0;
  double start_time_s = 0;  // Session `i` logs in at `start_time_s + i * login_interval_s`.
  double login_interval_s = 0;
};

void print_event(Timestamp time, SessionId session_id, std::string_view name, GatewayId gateway_id,
                 std::string_view cause) {
  fmt::print("{:.4f} {} {} {} {}\n", to_seconds(time.time_since_epoch()), session_id, name, gateway_id,
             cause.empty() ? "-" : cause);
}

template <typename Observer>
class SessionLog : public Observer {
 public:
  explicit SessionLog(SessionId session_id) : session_id_(session_id) {}

  void handle_session_event(const SessionEvent& event, Timestamp now) override {
    print_event(now, session_id_, get_enum_name(event.state), event.gateway_id, event.cause);
  }
  void handle_token_expiring(Timestamp /*now*/) override {}
  void handle_audio(const AudioFrame& /*frame*/, Timestamp /*now*/) override {}

 protected:
  SessionId session_id_;
};

class StaticDesktop final : public SessionLog<DesktopObserver> {
 public:
  using SessionLog::SessionLog;

  std::unique_ptr<Endpoint> create_session(const EndpointConfig& config, EndpointIo& io, Timestamp now) {
    auto session = create_desktop_session(config, {.obeys_targets = true}, io, *this, now);
    session_ = session.get();
    return session;
  }

  void capture_frame(Timestamp now) {
    if (now >= next_frame_time_) submit_frame(kDeltaFrameSize, false, now);
  }

  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp now) override {
    submit_frame(std::min<std::size_t>(grant.byte_budget.count, kKeyframeSize), true, now);
  }
  void handle_rate_target(PayloadRate /*target*/, Timestamp /*now*/) override {}
  void handle_frames_lost(const LossNotice& /*notice*/, Timestamp /*now*/) override {}
  void handle_input(ByteView /*payload*/, Timestamp /*now*/) override {}
  void handle_input_reset(Timestamp /*now*/) override {}

 private:
  void submit_frame(std::size_t size, bool is_keyframe, Timestamp now) {
    static const ByteVector payload(kKeyframeSize);
    next_frame_time_ = now + (is_keyframe ? generate_random_delay(kFrameInterval) : kFrameInterval);
    if (session_->is_closing()) return;
    session_->submit_frame({.payload = std::span(payload).first(size), .capture_time = now, .is_keyframe = is_keyframe},
                           now);
  }

  DesktopSession* session_ = nullptr;
  Timestamp next_frame_time_ = kNever;
};

class PassiveClient final : public SessionLog<ClientObserver> {
 public:
  using SessionLog::SessionLog;

  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp now) override {
    if (outcome.loss_reason) {
      print_event(now, session_id_, "lost", outcome.gateway_id, get_enum_name(*outcome.loss_reason));
    } else if (outcome.is_keyframe) {
      print_event(now, session_id_, "picture", outcome.gateway_id, {});
    }
  }
  void handle_cursor(ByteView /*payload*/, Timestamp /*now*/) override {}
  void handle_input_unconfirmed(std::uint64_t /*first_index*/, std::uint64_t /*event_count*/,
                                Timestamp /*now*/) override {}
};

class SessionLoad {
 public:
  explicit SessionLoad(const LoadOptions& options)
      : options_(options), key_(read_key_file(options.key_file).front()), next_id_(options.first_id) {}

  void run_sessions() {
    std::this_thread::sleep_until(get_login_time());
    add_due_sessions();
    loop_.set_iteration_handler([this] { add_due_sessions(); });
    loop_.set_wake_interval(kWakeInterval);
    loop_.set_lateness_handler(kLatenessThreshold, [](Duration lateness, Timestamp now) {
      print_event(now, 0, "late", 0, std::to_string(lateness / 1ms));
    });
    const PeriodicTask flusher("fleet_sessions", [] {
      std::ignore = std::fflush(stdout);
      return kFlushInterval;
    });
    const PeriodicTask capturer("fleet_sessions", [this] {
      if (options_.is_desktop) loop_.post_task([this](Timestamp now) { capture_frames(now); });
      return kCaptureInterval;
    });
    loop_.run_until_closed();
  }

 private:
  [[nodiscard]] Timestamp get_login_time() const {
    return Timestamp{from_seconds(options_.start_time_s + (static_cast<double>(next_id_) * options_.login_interval_s))};
  }

  void add_due_sessions() {
    for (; next_id_ < options_.end_id && get_login_time() <= get_monotonic_time(); next_id_ += options_.id_step)
      add_session();
  }

  void capture_frames(Timestamp now) {
    for (StaticDesktop& desktop : desktops_) desktop.capture_frame(now);
  }

  void add_session() {
    const WallTime wall_time = get_wall_time();
    const TokenClaims claims{.session_id = next_id_,
                             .account = fmt::format("account-{}", next_id_ % 300),
                             .role = options_.is_desktop ? Role::desktop : Role::client,
                             .issue_time = wall_time,
                             .expiry_time = wall_time + 8h};
    EndpointConfig config{.token = issue_token(key_, claims),
                          .seed_addresses = {options_.seed_address},
                          .seed = generate_random<std::uint64_t>(),
                          .start_wall_time = wall_time};
    config.record_dial = [session_id = next_id_](const DialRecord& dial) {
      print_event(dial.dial_time, session_id, "dial", dial.target.gateway_id.value_or(0),
                  fmt::format("{}_{}", get_enum_name(dial.purpose), get_enum_name(dial.result)));
    };
    loop_.add_endpoint([&](EndpointIo& io, Timestamp now) -> std::unique_ptr<Endpoint> {
      if (options_.is_desktop) return desktops_.emplace_back(next_id_).create_session(config, io, now);
      return create_client_session(config, io, loop_.get_pool(), clients_.emplace_back(next_id_), now);
    });
  }

  LoadOptions options_;
  ClusterKey key_;
  SessionId next_id_;
  std::deque<StaticDesktop> desktops_;
  std::deque<PassiveClient> clients_;
  EndpointLoop loop_;
};

}  // namespace
}  // namespace vuora

int main(int argument_count, char** arguments) {
  vuora::LoadOptions options;
  CLI::App program("One end of many sessions");
  program.add_flag("--desktop", options.is_desktop);
  program.add_option("--key-file", options.key_file)->required();
  program.add_option("--seed-address", options.seed_address)->required();
  program.add_option("--first-id", options.first_id)->required();
  program.add_option("--id-step", options.id_step)->required();
  program.add_option("--end-id", options.end_id)->required();
  program.add_option("--start-time-s", options.start_time_s)->required();
  program.add_option("--login-interval-s", options.login_interval_s)->required();
  CLI11_PARSE(program, argument_count, arguments);
  vuora::are_invariant_checks_enabled = false;
  vuora::raise_descriptor_limit();
  vuora::SessionLoad(options).run_sessions();
}
