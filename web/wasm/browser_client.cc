// The bindings that core.d.ts declares.

#include <emscripten/bind.h>

#include <cmath>

#include "browser_io.h"
#include "browser_random.h"
#include "core/base/error.h"
#include "core/base/invariant.h"
#include "core/protocol/codec.h"
#include "core/session/endpoint/client/observer_access.h"
#include "core/session/endpoint/common/reliable_channels.h"
#include "js_observer.h"
#include "media/input_event.h"
#include "vuora/vuora.h"

namespace vuora {
namespace {

/// `code` is an ErrorCode of types.ts.
struct CodedError : std::runtime_error {
  CodedError(const char* error_code, const char* message) : std::runtime_error(message), code(error_code) {}

  const char* code;
};

const char* get_error_code(const std::exception& error) {
  if (const auto* coded_error = dynamic_cast<const CodedError*>(&error)) return coded_error->code;
  if (dynamic_cast<const PermissionError*>(&error) != nullptr) return "not_permitted";
  return dynamic_cast<const InputError*>(&error) != nullptr ? "invalid_argument" : "system";
}

/// Returns a Result of core.d.ts. A JavaScript exception would leave WebAssembly's stack pointer unrestored.
JsValue capture_result(const auto& function) {
  JsValue result = JsValue::object();
  try {
    if constexpr (std::is_void_v<decltype(function())>) {
      function();
    } else {
      result.set("value", function());
    }
  } catch (const std::exception& error) {
    result.set("code", get_error_code(error));
    result.set("message", error.what());
  }
  return result;
}

Token convert_token(const std::string& text) {
  std::optional<Token> token = parse_token(text);
  if (!token) throw InputError("token is malformed; expected the output of `vuora token`");
  if (token->claims.role == Role::desktop) throw InputError("token must have the role client, got desktop");
  return std::move(*token);
}

Duration compute_token_age(const Token& token) {
  return std::max<Duration>(get_wall_time() - token.claims.issue_time, 0ns);
}

/// A browser's monotonic clock may stop during a suspend, which then shows only as a jump of the wall clock.
Duration read_suspended_duration() {
  constexpr Duration kMinSuspendDuration = 1s;
  const Duration offset = get_wall_time().time_since_epoch() - get_browser_time().time_since_epoch();
  static Duration previous_offset = offset;
  static Duration total{};
  if (const Duration jump = offset - std::exchange(previous_offset, offset); jump >= kMinSuspendDuration) total += jump;
  return total;
}

double require_stream(std::optional<std::size_t> size) {
  if (!size) throw CodedError("channel_reset", "the other end restarted, which reset the channel");
  return static_cast<double>(*size);
}

Timestamp convert_age(double age_ms) { return get_browser_time() - from_seconds(age_ms / 1e3); }

JsValue convert_audio_counters(const AudioCounters& counters) {
  JsValue result = JsValue::object();
  result.set("count", static_cast<double>(counters.received_count));
  result.set("lostCount", static_cast<double>(counters.lost_count));
  result.set("jitterMs", counters.jitter_us / 1e3);
  return result;
}

ViewerMessage convert_viewer_message(const JsValue& message) {
  const auto type = message["type"].as<std::string>();
  if (type == "key") {
    return KeyEvent{.keysym = message["keysym"].as<std::uint32_t>(),
                    .is_pressed = message["isPressed"].as<bool>(),
                    .key_name = message["keyName"].as<std::string>()};
  }
  if (type == "button") return ButtonEvent{message["button"].as<std::uint8_t>(), message["isPressed"].as<bool>()};
  if (type == "pointer") return PointerEvent{message["x"].as<std::int32_t>(), message["y"].as<std::int32_t>()};
  if (type == "lock") return LockEvent{message["isCapsLockOn"].as<bool>(), message["isNumLockOn"].as<bool>()};
  if (type == "close") return CloseRequest{};
  if (type == "layout") {
    LayoutRequest request;
    for (const JsValue& size : emscripten::vecFromJSArray<JsValue>(message["sizes"])) {
      request.sizes.push_back({size["width"].as<std::uint16_t>(), size["height"].as<std::uint16_t>()});
    }
    return request;
  }
  throw InputError("type must be key, lock, button, pointer, layout or close, got " + type);
}

/// One client session. Embind passes a Uint8Array as a std::string.
class BrowserClient {
 public:
  BrowserClient(JsValue transport, JsValue observer)
      : io_(std::move(transport), pool_), observer_(std::move(observer)) {}

  JsValue open_session(const std::string& token, const JsValue& addresses, const JsValue& secret) {
    return capture_result([&] {
      are_invariant_checks_enabled = false;  // A library must not abort its application.
      EndpointConfig config{.token = convert_token(token),
                            .seed_addresses = emscripten::vecFromJSArray<std::string>(addresses),
                            .seed = generate_random_value<std::uint64_t>(),
                            .start_wall_time = get_wall_time(),
                            .read_suspended_duration = read_suspended_duration};
      config.token_age = compute_token_age(config.token);
      if (!secret.isUndefined()) {
        config.broker_secret = emscripten::convertJSArrayToNumberVector<std::uint8_t>(secret);
        if (config.broker_secret.size() < VUORA_MIN_SECRET_SIZE) {
          throw InputError("secret must have at least " + std::to_string(VUORA_MIN_SECRET_SIZE) + " bytes, got " +
                           std::to_string(config.broker_secret.size()));
        }
      }
      session_ = create_client_session(config, io_, pool_, observer_, get_browser_time());
    });
  }

  void handle_stream_opened(double handle) {
    io_.handle_stream_opened(*session_, static_cast<ConnectionHandle>(handle));
  }
  void handle_stream_bytes(double handle, const std::string& bytes) {
    io_.handle_stream_bytes(*session_, static_cast<ConnectionHandle>(handle), view_as_bytes(bytes));
  }
  void handle_stream_closed(double handle) {
    io_.handle_stream_closed(*session_, static_cast<ConnectionHandle>(handle));
  }

  void handle_datagram(double handle, std::string bytes) {
    io_.handle_datagram(*session_, static_cast<ConnectionHandle>(handle),
                        {reinterpret_cast<std::uint8_t*>(bytes.data()), bytes.size()});
  }

  void handle_timeout() {
    if (session_->is_closed()) return;
    io_.report_stalled_dials(*session_);
    session_->handle_timeout(get_browser_time());
  }

  double finish_event() {
    io_.flush_output();
    if (session_->is_closed()) io_.close_connections();
    const Timestamp timeout = std::min(session_->get_next_timeout(), io_.get_next_timeout());
    if (session_->is_closed() || timeout == kNever) return std::numeric_limits<double>::infinity();
    const Timestamp now = get_browser_time();
    return to_milliseconds(std::max(timeout, now) - now);
  }

  [[nodiscard]] bool is_closed() const { return session_->is_closed(); }

  JsValue send_input(const std::string& data) {
    return capture_result([&] { return send_input_bytes(view_as_bytes(data)); });
  }

  JsValue send_viewer_message(const JsValue& message) {
    return capture_result([&] { return send_input_bytes(encoder_.encode_message(convert_viewer_message(message))); });
  }

  JsValue send_audio(const std::string& data, double age_ms) {
    return capture_result([&] {
      require_input_permission(get_open_session());
      session_->send_audio(view_as_bytes(data), convert_age(age_ms), get_browser_time());
    });
  }

  JsValue get_camera_target() {
    return capture_result([&] {
      require_user(*session_, "camera");
      const CameraTarget target = get_open_session().get_camera_target(get_browser_time());
      JsValue result = JsValue::object();
      result.set("bitsPerSecond", std::floor(target.rate.bytes_per_second * 8));
      result.set("keyframeBudget", static_cast<double>(target.keyframe_budget.count));
      return result;
    });
  }

  JsValue submit_camera_frame(const std::string& data, bool is_keyframe, double age_ms) {
    return capture_result([&] {
      require_user(*session_, "camera");
      const CameraFrame frame{view_as_bytes(data), convert_age(age_ms), is_keyframe};
      return static_cast<double>(get_open_session().submit_camera_frame(frame, get_browser_time()));
    });
  }

  JsValue get_permissions() {
    return capture_result([&] {
      const TokenClaims& claims = session_->get_claims();
      JsValue result = JsValue::object();
      for (const Permission permission : kEnumValues<Permission>) {
        result.set(std::string(get_enum_name(permission)), claims.has_permission(permission));
      }
      result.set("user", !claims.observer);
      return result;
    });
  }

  JsValue request_input(bool is_requested) {
    return capture_result([&] {
      check_input_request(get_open_session());
      session_->request_input(is_requested, get_browser_time());
    });
  }

  JsValue request_keyframe() {
    return capture_result([&] { get_open_session().request_keyframe(get_browser_time()); });
  }

  JsValue request_monitor_keyframe(std::uint32_t monitor_id) {
    return capture_result([&] { get_open_session().request_monitor_keyframe(monitor_id, get_browser_time()); });
  }

  JsValue set_max_frame_rate(FrameRate frame_rate) {
    return capture_result([&] { get_open_session().set_max_frame_rate(frame_rate); });
  }

  JsValue set_late_frame_display(bool is_enabled) {
    return capture_result([&] { get_open_session().set_late_frame_display(is_enabled); });
  }

  JsValue write_channel(std::uint32_t channel, const std::string& data) {
    return capture_result([&] {
      require_user(*session_, "channels");
      return require_stream(
          get_open_session().get_channels()->write_bytes(channel, view_as_bytes(data), get_browser_time()));
    });
  }

  JsValue read_channel(std::uint32_t channel, std::size_t max_size) {
    return capture_result([&] {
      read_buffer_.resize(std::max(read_buffer_.size(), std::min<std::size_t>(max_size, kChannelBufferSize)));
      const MutableByteView output = MutableByteView(read_buffer_).first(std::min(max_size, read_buffer_.size()));
      ReliableChannels& channels = *session_->get_channels();
      const auto size =
          static_cast<std::size_t>(require_stream(channels.read_bytes(channel, output, get_browser_time())));
      if (size == 0 && channels.is_closed()) throw CodedError("closed", "the session is closed");
      return view_as_js_array(output.first(size)).call<JsValue>("slice");
    });
  }

  JsValue get_channel_backlog(std::uint32_t channel) {
    return capture_result([&] { return require_stream(session_->get_channels()->poll_backlog(channel)); });
  }

  JsValue renew_token(const std::string& text) {
    return capture_result([&] {
      if (session_->is_closed()) throw CodedError("closed", "the session is closed");
      const Token token = convert_token(text);
      session_->renew_token(token, compute_token_age(token), get_browser_time());
    });
  }

  JsValue get_statistics() {
    return capture_result([&] {
      const SessionStatistics statistics = session_->get_statistics();
      JsValue lost_frame_counts = JsValue::object();
      for (std::size_t index = 0; index < kEnumSize<LossReason>; ++index) {
        const auto reason = static_cast<LossReason>(index);
        if (const std::uint64_t count = statistics.lost_frame_counts[reason]; count > 0) {
          lost_frame_counts.set(std::string(get_enum_name(reason)), static_cast<double>(count));
        }
      }
      JsValue result = JsValue::object();
      result.set("state", std::string(get_enum_name(statistics.state)));
      result.set("gatewayId", statistics.gateway_id);
      result.set("epoch", statistics.epoch);
      result.set("hasStandby", statistics.has_standby);
      result.set("isTunnelled", statistics.is_tunnelled);
      result.set("roundTripMs", to_milliseconds(statistics.round_trip));
      result.set("currentRoundTripMs", to_milliseconds(statistics.link.round_trip));
      result.set("bottleneck", std::string(get_enum_name(statistics.link.bottleneck)));
      result.set("incomingAudio", convert_audio_counters(statistics.received_audio));
      result.set("outgoingAudio", convert_audio_counters(statistics.sent_audio));
      result.set("frameCount", static_cast<double>(statistics.frame_count));
      result.set("frameBytes", static_cast<double>(statistics.frame_bytes.count));
      result.set("lostFrameCounts", lost_frame_counts);
      return result;
    });
  }

  JsValue close_session() {
    return capture_result([&] {
      if (!session_->is_closing()) session_->close_session(get_browser_time());
    });
  }

 private:
  ClientSession& get_open_session() {
    if (session_->is_closing()) throw CodedError("closed", "the session is closing or closed");
    return *session_;
  }

  double send_input_bytes(ByteView bytes) {
    require_input_ownership(get_open_session());
    const std::optional<std::uint64_t> index = session_->send_input(bytes, get_browser_time());
    if (!index) throw CodedError("queue_full", "the queue of unacknowledged input events is full");
    return static_cast<double>(*index);
  }

  BufferPool pool_;
  BrowserIo io_;
  JsObserver observer_;
  Encoder encoder_;
  ByteVector read_buffer_;
  std::unique_ptr<ClientSession> session_;
};

}  // namespace

EMSCRIPTEN_BINDINGS(vuora) {
  emscripten::class_<BrowserClient>("CoreClient")
      .constructor<JsValue, JsValue>()
      .function("openSession", &BrowserClient::open_session)
      .function("handleStreamOpened", &BrowserClient::handle_stream_opened)
      .function("handleStreamBytes", &BrowserClient::handle_stream_bytes)
      .function("handleStreamClosed", &BrowserClient::handle_stream_closed)
      .function("handleDatagram", &BrowserClient::handle_datagram)
      .function("handleTimeout", &BrowserClient::handle_timeout)
      .function("finishEvent", &BrowserClient::finish_event)
      .function("isClosed", &BrowserClient::is_closed)
      .function("sendInput", &BrowserClient::send_input)
      .function("sendViewerMessage", &BrowserClient::send_viewer_message)
      .function("sendAudio", &BrowserClient::send_audio)
      .function("getCameraTarget", &BrowserClient::get_camera_target)
      .function("submitCameraFrame", &BrowserClient::submit_camera_frame)
      .function("getPermissions", &BrowserClient::get_permissions)
      .function("requestInput", &BrowserClient::request_input)
      .function("requestKeyframe", &BrowserClient::request_keyframe)
      .function("requestMonitorKeyframe", &BrowserClient::request_monitor_keyframe)
      .function("setMaxFrameRate", &BrowserClient::set_max_frame_rate)
      .function("setLateFrameDisplay", &BrowserClient::set_late_frame_display)
      .function("writeChannel", &BrowserClient::write_channel)
      .function("readChannel", &BrowserClient::read_channel)
      .function("getChannelBacklog", &BrowserClient::get_channel_backlog)
      .function("renewToken", &BrowserClient::renew_token)
      .function("getStatistics", &BrowserClient::get_statistics)
      .function("closeSession", &BrowserClient::close_session);
}

}  // namespace vuora
