#include <cstring>
#include <future>
#include <thread>

#include "core/session/endpoint/client/client_session.h"
#include "endpoint/endpoint_loop.h"
#include "endpoints.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/random.h"

namespace vuora {
namespace {

/// How soon a session that waits for its first grant is examined again.
constexpr Duration kMaxCaptureInterval = 10ms;

/// Connects either end of a product session to its MeasuredSession.
class SessionAdapter final : public DesktopObserver, public ClientObserver {
 public:
  explicit SessionAdapter(MeasuredSession& session) : session_(session) {}

  std::unique_ptr<Endpoint> create_endpoint(const EndpointConfig& config, EndpointIo& io, BufferPool& pool,
                                            Timestamp now) {
    if (config.token.claims.role == Role::client) return create_client_session(config, io, pool, *this, now);
    auto desktop =
        create_desktop_session(config, {.obeys_targets = false, .supports_reference_recovery = false}, io, *this, now);
    desktop_ = desktop.get();
    return desktop;
  }

  Timestamp capture_frame(Timestamp now) {
    return session_.capture_frame(now, [&](const EncodedFrame& frame) { desktop_->submit_frame(frame, now); });
  }

  void handle_keyframe_grant(const KeyframeGrant& grant, Timestamp now) override {
    session_.grant_keyframe(grant, now);
  }

  void handle_frame_outcome(const FrameOutcome& outcome, Timestamp) override {
    if (outcome.loss_reason) return;
    FrameStamp stamp;
    std::memcpy(&stamp, outcome.payload.data(), sizeof(stamp));
    session_.record_arrival(stamp);
  }

  void handle_session_event(const SessionEvent&, Timestamp) override {}
  void handle_token_expiring(Timestamp) override {}
  void handle_audio(const AudioFrame&, Timestamp) override {}
  void handle_rate_target(PayloadRate, Timestamp) override {}
  void handle_frames_lost(const LossNotice&, Timestamp) override {}
  void handle_input(ByteView, Timestamp) override {}
  void handle_input_reset(Timestamp) override {}
  void handle_cursor(ByteView, Timestamp) override {}
  void handle_input_unconfirmed(std::uint64_t, std::uint64_t, Timestamp) override {}

 private:
  MeasuredSession& session_;
  DesktopSession* desktop_ = nullptr;
};

EndpointConfig create_endpoint_config(const PeerOptions& options, SessionId session_id, Role role) {
  const TokenClaims claims{.session_id = session_id,
                           .account = "benchmark",
                           .role = role,
                           .issue_time = get_wall_time(),
                           .expiry_time = get_wall_time() + 1h};
  return {.token = issue_token(options.key, claims),
          .seed_addresses = {format_address(options.addresses[role])},
          .seed = generate_random<std::uint64_t>()};
}

/// Submits frames from outside the loop, as an application's encoder thread does.
void submit_frames(EndpointLoop& loop, std::deque<SessionAdapter>& adapters, Timestamp end_time) {
  while (get_monotonic_time() < end_time) {
    const auto next_capture_time = std::make_shared<std::promise<Timestamp>>();
    loop.post_task([&adapters, next_capture_time](Timestamp now) {
      Timestamp wake_time = now + kMaxCaptureInterval;
      for (SessionAdapter& adapter : adapters) wake_time = std::min(wake_time, adapter.capture_frame(now));
      next_capture_time->set_value(wake_time);
    });
    std::this_thread::sleep_until(next_capture_time->get_future().get());
  }
}

}  // namespace

void run_product_endpoints(const PeerOptions& options, std::size_t shard_index, Role role, MeasuredSessions& sessions,
                           const StartBarrier& wait_for_start) {
  const Timestamp end_time = wait_for_start();  // The sessions connect during the warm-up.
  std::deque<SessionAdapter> adapters;
  EndpointLoop loop;
  for (const SessionId session_id : options.list_sessions(shard_index)) {
    loop.add_endpoint([&](EndpointIo& io, Timestamp now) {
      return adapters.emplace_back(sessions[session_id])
          .create_endpoint(create_endpoint_config(options, session_id, role), io, loop.get_pool(), now);
    });
  }
  const std::jthread loop_thread([&] { loop.run_until_closed(); });
  if (role == Role::desktop) submit_frames(loop, adapters, end_time);
  std::this_thread::sleep_until(end_time);
  loop.stop_loop();
}

}  // namespace vuora
