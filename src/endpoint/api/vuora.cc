#include "vuora/vuora.h"

#include <cstring>
#include <mutex>

#include "core/base/error.h"
#include "core/base/invariant.h"
#include "core/protocol/monitors.h"
#include "core/session/endpoint/client/observer_access.h"
#include "endpoint/api/callback_observer.h"
#include "endpoint/api/session_thread.h"
#include "endpoint/state_file.h"
#include "endpoint/state_file_writer.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"
#include "platform/io/os.h"
#include "platform/io/random.h"

using namespace vuora;

static_assert(VUORA_MAX_FRAME_SIZE == kMaxFrameSize.count && VUORA_MAX_MESSAGE_SIZE == kMaxApplicationMessageSize);
static_assert(VUORA_CHANNEL_COUNT == kChannelCount && VUORA_CHANNEL_BUFFER_SIZE == kChannelBufferSize);
static_assert(VUORA_MAX_CURSOR_SHAPE_SIZE == kMaxCursorShapeSize && VUORA_MAX_CAMERA_FRAME_SIZE == kMaxCameraFrameSize);
static_assert(VUORA_MAX_MONITOR_COUNT == kMaxMonitorCount);
static_assert(VUORA_MAX_OBSERVER_COUNT == kMaxObserverCount);
static_assert(Permissions{VUORA_PERMISSION_WATCH}.contains(Permission::watch) &&
              Permissions{VUORA_PERMISSION_LISTEN}.contains(Permission::listen) &&
              Permissions{VUORA_PERMISSION_INPUT}.contains(Permission::input));

struct vuora_session {  // NOLINT(readability-identifier-naming): the C API names it.
  Timestamp start_time;
  std::optional<StateFileWriter> state_file;
  std::unique_ptr<EndpointObserver> observer;
  std::variant<DesktopSession*, ClientSession*> endpoint;  // The loop owns it, so only a task may use it.
  bool handles_monitor_grants = false;
  ObservedDesktop* observed_desktop = nullptr;  // `endpoint`, if it admits observers.
  SessionStatistics final_statistics;
  ChannelCallback* channel_callback = nullptr;  // Part of `observer`.
  std::shared_ptr<ReliableChannels> channels;
  std::mutex closed_channel_mutex;  // Guards `channels` once the thread has ended.
  SessionThread thread;
};

namespace {

/// Has no destructor, because mingw-w64 would run it after freeing the thread's storage.
thread_local std::array<char, 1'024> last_error{};

void set_last_error(std::string_view message) {
  last_error[message.copy(last_error.data(), last_error.size() - 1)] = '\0';
}

struct StatusError : std::runtime_error {
  StatusError(vuora_status error_status, const char* message) : std::runtime_error(message), status(error_status) {}

  vuora_status status;
};

vuora_status convert_exceptions(const auto& function) noexcept {
  try {
    function();
    return VUORA_OK;
  } catch (const std::exception& error) {
    set_last_error(error.what());
    if (const auto* status_error = dynamic_cast<const StatusError*>(&error)) return status_error->status;
    if (dynamic_cast<const PermissionError*>(&error) != nullptr) return VUORA_ERROR_NOT_PERMITTED;
    return dynamic_cast<const InputError*>(&error) != nullptr ? VUORA_ERROR_INVALID_ARGUMENT : VUORA_ERROR_SYSTEM;
  }
}

template <typename Value>
Value* require_pointer(Value* pointer, std::string_view name) {
  if (pointer == nullptr) throw InputError(std::string(name) + " must not be NULL");
  return pointer;
}

ByteView view_data(const void* data, std::size_t size) {
  return {static_cast<const std::uint8_t*>(size > 0 ? require_pointer(data, "data") : data), size};
}

Duration compute_token_age(const Token& token) { return std::max(get_wall_time() - token.claims.issue_time, 0ns); }

Token convert_token(const char* text) {
  std::optional<Token> token = parse_token(require_pointer(text, "token"));
  if (!token) throw InputError("token is malformed; expected the output of `vuora token`");
  return std::move(*token);
}

std::filesystem::path choose_state_path(const EndpointConfig& config) {
  const std::filesystem::path directory = create_state_directory();
  static std::once_flag cleanup_flag;
  std::call_once(cleanup_flag, [&] { remove_abandoned_state_files(directory, config.token.claims.issue_time); });
  return prepare_default_state_file(directory, config);
}

/// Returns how many bytes of `value` both the caller and this library know.
template <typename Struct>
std::size_t get_common_size(const Struct* value, std::string_view name) {
  if (require_pointer(value, name)->struct_size <= sizeof(value->struct_size)) {
    throw InputError(std::string(name) + "->struct_size must be the sizeof of the struct, got " +
                     std::to_string(value->struct_size));
  }
  return std::min(value->struct_size, sizeof(Struct));
}

template <typename Struct>
void write_sized_struct(Struct value, Struct* output, std::string_view name) {
  value.struct_size = get_common_size(output, name);
  std::memcpy(output, &value, value.struct_size);
}

vuora_session_options read_options(const vuora_session_options* options) {
  vuora_session_options result{};
  const std::size_t size = get_common_size(options, "options");
  std::memcpy(&result, options, size);
  return result;
}

void check_secret(const void* secret, std::size_t size) {
  if (size < VUORA_MIN_SECRET_SIZE) {
    throw InputError("secret_size must be at least " + std::to_string(VUORA_MIN_SECRET_SIZE) + ", got " +
                     std::to_string(size));
  }
  require_pointer(secret, "secret");
}

vuora_session_options create_secret_options(const void* secret, std::size_t size) {
  check_secret(secret, size);
  return {.secret = secret, .secret_size = size};
}

ByteVector convert_secret(const vuora_session_options& options) {
  if (options.secret == nullptr && options.secret_size == 0) return {};
  check_secret(options.secret, options.secret_size);
  const ByteView bytes = view_data(options.secret, options.secret_size);
  return {bytes.begin(), bytes.end()};
}

/// A frame's deadline would be wrong with another clock's time.
Timestamp convert_capture_time(std::int64_t time_ns, Timestamp now) {
  const Timestamp time = time_ns == 0 ? now : Timestamp{Duration{time_ns}};
  if (time >= Timestamp{} && time <= now + kFrameDeadline) return time;
  throw InputError("capture_time_ns must come from vuora_get_time_ns, got " + std::to_string(time_ns));
}

std::size_t require_stream(std::optional<std::size_t> size) {
  if (!size) throw StatusError(VUORA_ERROR_CHANNEL_RESET, "the other end restarted, which reset the channel");
  return *size;
}

/// Also opens the state file of `session`.
EndpointConfig convert_config(vuora_session& session, const vuora_session_config& config, Role role,
                              const vuora_session_options& options) {
  EndpointConfig result{.token = convert_token(config.token),
                        .seed = generate_random<std::uint64_t>(),
                        .broker_secret = convert_secret(options),
                        .read_clock_slew = read_clock_slew,
                        .read_suspended_duration = read_suspended_duration};
  if (result.token.claims.role != role) {
    throw InputError("token must have the role " + std::string(get_enum_name(role)) + ", got " +
                     std::string(result.token.claims.get_role_name()));
  }
  result.token_age = compute_token_age(result.token);
  result.start_wall_time = get_wall_time();
  for (const char* address :
       std::span(require_pointer(config.gateway_addresses, "gateway_addresses"), config.gateway_count)) {
    std::ignore = split_address(require_pointer(address, "a gateway address"));
    result.seed_addresses.emplace_back(address);
  }
  const std::filesystem::path state_path = config.state_file != nullptr ? config.state_file : choose_state_path(result);
  StateFileWriter& file = session.state_file.emplace(state_path, result.token.claims.session_id);
  result.record_region = file.get_region();
  if (role == Role::desktop && file.was_file_held()) {
    result.take_predecessor_region = file.watch_predecessor(result.token.claims.session_id, session.start_time);
  }
  result.handle_admission = [&file] { file.confirm_takeover(); };
  record_fleet_checksums(result);
  if (config.state_file == nullptr) {
    adopt_other_state_files(state_path, result, std::bind_front(&StateFileWriter::schedule_removal, &file));
  }
  session.thread.get_loop().set_iteration_handler([&file] { file.save_changes(); });
  // A restart must find every frame index and traffic count that a gateway has seen.
  session.thread.get_loop().set_send_handler([&file] { file.flush_changes(); });
  return result;
}

/// Runs `function(endpoint, now)` on the session's thread. Its parameter type selects the roles that it accepts.
template <typename Function>
vuora_status call_endpoint(vuora_session* session, const Function& function) {
  const auto task = [&](Timestamp now) {
    const auto call_function = [&]<typename Session>(Session* endpoint) {
      if constexpr (std::invocable<Function, Session&, Timestamp>) {
        if (endpoint->is_closed()) throw StatusError(VUORA_ERROR_CLOSED, "the session is closed");
        function(*endpoint, now);
      } else {
        throw InputError("this function belongs to the session's other role");
      }
    };
    std::visit(call_function, session->endpoint);
  };
  return convert_exceptions([&] {
    if (!require_pointer(session, "session")->thread.run_task(task)) {
      throw StatusError(VUORA_ERROR_CLOSED, "the session is closed");
    }
  });
}

/// As call_endpoint, for a function that gives the session something to send.
template <typename Function>
vuora_status call_sender(vuora_session* session, const Function& function) {
  return call_endpoint(session, [&]<typename Session>(Session& endpoint, Timestamp now)
                         requires std::invocable<Function, Session&, Timestamp>
                       {
                         if (endpoint.is_closing()) throw StatusError(VUORA_ERROR_CLOSED, "the session is closing");
                         function(endpoint, now);
                       });
}

/// Stores the frame's index in `*index`, unless that is null, once a restart would find it.
void submit_desktop_frame(vuora_session& session, DesktopSession& desktop, const EncodedFrame& frame,
                          std::uint64_t* index, Timestamp now) {
  StateFileWriter& file = session.state_file.value();
  if (file.is_replaced(session.start_time)) {
    desktop.handle_replacement(now);
    throw StatusError(VUORA_ERROR_CLOSED, "another desktop has taken over the session");
  }
  const FrameIndex frame_index = desktop.submit_frame(frame, now);
  file.flush_changes();
  if (index != nullptr) *index = frame_index;
}

MonitorMask convert_monitor_mask(const vuora_session& session, std::uint32_t mask) {
  if (mask > create_monitor_mask(kMaxMonitorCount)) {
    throw InputError("monitor_mask must have only the lowest 16 bits set, got " + std::to_string(mask));
  }
  if (mask > 1 && !session.handles_monitor_grants) throw InputError("any monitor but 0 requires handle_monitor_grant");
  return static_cast<MonitorMask>(mask);
}

/// Runs `task` where it may use the session's channels. Returns false if they have closed.
bool access_channels(vuora_session* session, const std::function<void(Timestamp now)>& task) {
  bool is_open = false;
  const auto session_task = [&](Timestamp now) {
    task(now);
    is_open = !session->channels->is_closed();
  };
  if (require_pointer(session, "session")->thread.run_task(session_task)) return is_open;
  const std::scoped_lock lock(session->closed_channel_mutex);
  task(get_monotonic_time());
  return false;
}

/// Returns false if the session's thread has ended.
bool read_statistics(vuora_session& session, SessionStatistics& statistics) {
  return session.thread.run_task([&](Timestamp /*now*/) {
    statistics = std::visit([](const auto* endpoint) { return endpoint->get_statistics(); }, session.endpoint);
  });
}

SessionStatistics get_statistics(vuora_session* session) {
  SessionStatistics statistics;
  if (read_statistics(*require_pointer(session, "session"), statistics)) return statistics;
  statistics = session->final_statistics;
  statistics.state = SessionState::closed;
  return statistics;
}

/// `get_options()` may throw. `create_endpoint(options, io, pool, observer, now)` returns the role's session.
template <typename Observer>
vuora_status open_session(const auto* config, const auto& get_options, vuora_session** handle,
                          const auto& create_endpoint) {
  const vuora_status status = convert_exceptions([&] {
    are_invariant_checks_enabled = false;  // A library must not abort its application.
    auto owner = std::make_unique<vuora_session>();
    vuora_session* session = *require_pointer(handle, "session") = owner.get();
    const auto save_statistics = [session] { read_statistics(*session, session->final_statistics); };
    require_pointer(config, "config");
    const vuora_session_options session_options = get_options();
    auto observer = std::make_unique<Observer>(*config, session_options, save_statistics);
    EndpointLoop& loop = session->thread.get_loop();
    ConnectionOptions options;
    // A desktop shares a network with the gateways, whatever proxy its host uses for the Internet.
    if constexpr (std::same_as<Observer, ClientCallbackObserver>) options.proxy = read_proxy_environment();
    loop.add_endpoint(
        [&](EndpointIo& io, Timestamp now) {
          session->start_time = now;
          auto endpoint = create_endpoint(session_options, io, loop.get_pool(), *observer, now);
          session->endpoint = endpoint.get();
          session->channels = endpoint->get_channels();
          return endpoint;
        },
        options);
    session->channel_callback = &observer->get_channel_callback();
    session->observer = std::move(observer);
    session->thread.start_thread(save_statistics, [session](const std::string& message) {
      set_last_error(message);
      session->observer->handle_session_event({.state = SessionState::closed, .cause = "system_error"}, {});
    });
    std::ignore = owner.release();
  });
  if (status != VUORA_OK && handle != nullptr) *handle = nullptr;
  return status;
}

vuora_status open_desktop(const vuora_desktop_config* config, const auto& get_options, vuora_session** session) {
  return open_session<DesktopCallbackObserver>(
      config, get_options, session,
      [&](const vuora_session_options& options, EndpointIo& io, BufferPool& /*pool*/, DesktopObserver& observer,
          Timestamp now) {
        const EncoderCapabilities encoder{.obeys_targets = !config->ignores_targets,
                                          .supports_reference_recovery = config->supports_reference_recovery};
        if (options.monitor_count > kMaxMonitorCount) {
          throw InputError("monitor_count must be at most 16, got " + std::to_string(options.monitor_count));
        }
        (*session)->handles_monitor_grants = options.handle_monitor_grant != nullptr;
        const MonitorMask monitors =
            convert_monitor_mask(**session, create_monitor_mask(std::max(options.monitor_count, 1U)));
        const EndpointConfig endpoint_config = convert_config(**session, config->session, Role::desktop, options);
        std::unique_ptr<DesktopSession> desktop;
        if (options.handle_observer != nullptr) {
          auto observed_desktop =
              create_observed_desktop(endpoint_config, encoder,
                                      convert_observer_options(options, config->session.user_data), io, observer, now);
          (*session)->observed_desktop = observed_desktop.get();
          desktop = std::move(observed_desktop);
        } else {
          desktop = create_desktop_session(endpoint_config, encoder, io, observer, now);
        }
        desktop->set_open_monitors(monitors);
        return desktop;
      });
}

vuora_status open_client(const vuora_client_config* config, const auto& get_options, vuora_session** session) {
  return open_session<ClientCallbackObserver>(config, get_options, session,
                                              [&](const vuora_session_options& options, EndpointIo& io,
                                                  BufferPool& pool, ClientObserver& observer, Timestamp now) {
                                                return create_client_session(
                                                    convert_config(**session, config->session, Role::client, options),
                                                    io, pool, observer, now);
                                              });
}

}  // namespace

const char* vuora_get_version() { return VUORA_VERSION; }

int64_t vuora_get_time_ns() { return get_monotonic_time().time_since_epoch().count(); }

const char* vuora_get_last_error() { return last_error.data(); }

vuora_status vuora_open_desktop(const vuora_desktop_config* config, vuora_session** session) {
  return open_desktop(config, [] { return vuora_session_options{}; }, session);
}

vuora_status vuora_open_desktop_with_secret(const vuora_desktop_config* config, const void* secret, size_t secret_size,
                                            vuora_session** session) {
  return open_desktop(config, [&] { return create_secret_options(secret, secret_size); }, session);
}

vuora_status vuora_open_client(const vuora_client_config* config, vuora_session** session) {
  return open_client(config, [] { return vuora_session_options{}; }, session);
}

vuora_status vuora_open_client_with_secret(const vuora_client_config* config, const void* secret, size_t secret_size,
                                           vuora_session** session) {
  return open_client(config, [&] { return create_secret_options(secret, secret_size); }, session);
}

vuora_status vuora_open_desktop_with_options(const vuora_desktop_config* config, const vuora_session_options* options,
                                             vuora_session** session) {
  return open_desktop(config, [&] { return read_options(options); }, session);
}

vuora_status vuora_open_client_with_options(const vuora_client_config* config, const vuora_session_options* options,
                                            vuora_session** session) {
  return open_client(config, [&] { return read_options(options); }, session);
}

vuora_status vuora_destroy_session(vuora_session* session) {
  return convert_exceptions([&] {
    if (session == nullptr) return;
    if (session->thread.is_current_thread()) throw InputError("a callback must not call vuora_destroy_session");
    session->thread.join_thread();
    delete session;
  });
}

vuora_status vuora_submit_frame(vuora_session* session, const vuora_frame* frame, uint64_t* index) {
  return vuora_submit_monitor_frame(session, 0, frame, index);
}

vuora_status vuora_submit_monitor_frame(vuora_session* session, uint32_t monitor_id, const vuora_frame* frame,
                                        uint64_t* index) {
  return call_sender(session, [&](DesktopSession& desktop, Timestamp now) {
    require_pointer(frame, "frame");
    const Timestamp capture_time = convert_capture_time(frame->capture_time_ns, now);
    EncodedFrame encoded_frame{.payload = view_data(frame->data, frame->size),
                               .capture_time = capture_time,
                               .is_keyframe = frame->is_keyframe,
                               .monitor_id = convert_monitor_id(monitor_id)};
    if (frame->has_reference) encoded_frame.reference_index = frame->reference_index;
    submit_desktop_frame(*session, desktop, encoded_frame, index, now);
  });
}

vuora_status vuora_drop_frame(vuora_session* session, uint64_t* index) {
  return vuora_drop_monitor_frame(session, 0, index);
}

vuora_status vuora_drop_monitor_frame(vuora_session* session, uint32_t monitor_id, uint64_t* index) {
  return call_sender(session, [&](DesktopSession& desktop, Timestamp now) {
    submit_desktop_frame(*session, desktop,
                         {.capture_time = now, .is_dropped = true, .monitor_id = convert_monitor_id(monitor_id)}, index,
                         now);
  });
}

vuora_status vuora_request_keyframe(vuora_session* session) {
  return call_sender(session, [](ClientSession& client, Timestamp now) { client.request_keyframe(now); });
}

vuora_status vuora_set_open_monitors(vuora_session* session, uint32_t monitor_mask) {
  return call_sender(session, [&](DesktopSession& desktop, Timestamp /*now*/) {
    desktop.set_open_monitors(convert_monitor_mask(*session, monitor_mask));
  });
}

vuora_status vuora_request_monitor_keyframe(vuora_session* session, uint32_t monitor_id) {
  return call_sender(session,
                     [&](ClientSession& client, Timestamp now) { client.request_monitor_keyframe(monitor_id, now); });
}

vuora_status vuora_set_max_frame_rate(vuora_session* session, uint32_t frames_per_second) {
  return call_sender(session,
                     [&](ClientSession& client, Timestamp /*now*/) { client.set_max_frame_rate(frames_per_second); });
}

vuora_status vuora_set_late_frame_display(vuora_session* session, bool is_enabled) {
  return call_sender(session,
                     [&](ClientSession& client, Timestamp /*now*/) { client.set_late_frame_display(is_enabled); });
}

vuora_status vuora_get_frame_rate_target(vuora_session* session, uint32_t* frames_per_second) {
  return call_sender(session, [&](DesktopSession& desktop, Timestamp /*now*/) {
    *require_pointer(frames_per_second, "frames_per_second") = desktop.get_statistics().frame_rate_target;
  });
}

vuora_status vuora_get_frame_size_limit(vuora_session* session, uint64_t* bytes) {
  return call_sender(session, [&](DesktopSession& desktop, Timestamp /*now*/) {
    *require_pointer(bytes, "bytes") = static_cast<std::uint64_t>(desktop.get_statistics().frame_size_limit.count);
  });
}

vuora_status vuora_send_cursor(vuora_session* session, const void* data, size_t size) {
  return call_sender(session,
                     [&](DesktopSession& desktop, Timestamp now) { desktop.send_cursor(view_data(data, size), now); });
}

vuora_status vuora_send_input(vuora_session* session, const void* data, size_t size, uint64_t* index) {
  return call_sender(session, [&](ClientSession& client, Timestamp now) {
    require_input_ownership(client);
    const std::optional<std::uint64_t> event_index = client.send_input(view_data(data, size), now);
    if (!event_index) throw StatusError(VUORA_ERROR_QUEUE_FULL, "the queue of unacknowledged input events is full");
    if (index != nullptr) *index = *event_index;
  });
}

vuora_status vuora_send_audio(vuora_session* session, const void* data, size_t size) {
  return vuora_send_audio_frame(session, data, size, 0);
}

vuora_status vuora_send_audio_frame(vuora_session* session, const void* data, size_t size, int64_t capture_time_ns) {
  return call_sender(session, [&]<typename Session>(Session& endpoint, Timestamp now) {
    if constexpr (std::same_as<Session, ClientSession>) require_input_permission(endpoint);
    endpoint.send_audio(view_data(data, size), convert_capture_time(capture_time_ns, now), now);
  });
}

vuora_status vuora_set_cursor_shape(vuora_session* session, const void* data, size_t size) {
  return call_sender(
      session, [&](DesktopSession& desktop, Timestamp now) { desktop.set_cursor_shape(view_data(data, size), now); });
}

vuora_status vuora_get_camera_target(vuora_session* session, vuora_camera_target* target) {
  return call_sender(session, [&](ClientSession& client, Timestamp now) {
    require_user(client, "camera");
    const CameraTarget source = client.get_camera_target(now);
    write_sized_struct({.bits_per_second = convert_to_bits_per_second(source.rate),
                        .keyframe_budget = static_cast<std::size_t>(source.keyframe_budget.count)},
                       target, "target");
  });
}

vuora_status vuora_submit_camera_frame(vuora_session* session, const vuora_frame* frame, uint64_t* index) {
  return call_sender(session, [&](ClientSession& client, Timestamp now) {
    require_user(client, "camera");
    if (require_pointer(frame, "frame")->has_reference)
      throw InputError("a camera frame's has_reference must be false");
    const FrameIndex frame_index = client.submit_camera_frame(
        {view_data(frame->data, frame->size), convert_capture_time(frame->capture_time_ns, now), frame->is_keyframe},
        now);
    if (index != nullptr) *index = frame_index;
  });
}

vuora_status vuora_request_camera_keyframe(vuora_session* session) {
  return call_sender(session, [](DesktopSession& desktop, Timestamp now) { desktop.request_camera_keyframe(now); });
}

vuora_status vuora_get_permissions(vuora_session* session, uint32_t* permissions) {
  return call_endpoint(session, [&](ClientSession& client, Timestamp /*now*/) {
    const std::optional<ObserverClaims>& observer = client.get_claims().observer;
    *require_pointer(permissions, "permissions") =
        observer ? observer->permissions.bits : Permissions::kAllBits | VUORA_PERMISSION_USER;
  });
}

vuora_status vuora_request_input(vuora_session* session, bool is_requested) {
  return call_sender(session, [&](ClientSession& client, Timestamp now) {
    check_input_request(client);
    client.request_input(is_requested, now);
  });
}

vuora_status vuora_set_input_owner(vuora_session* session, uint64_t observer_id) {
  return call_sender(session, [&](DesktopSession& /*desktop*/, Timestamp now) {
    if (session->observed_desktop == nullptr) throw InputError("vuora_set_input_owner requires handle_observer");
    session->observed_desktop->set_input_owner(observer_id, now);
  });
}

vuora_status vuora_write_channel(vuora_session* session, uint32_t channel, const void* data, size_t size,
                                 size_t* written_size) {
  if (written_size != nullptr) *written_size = 0;
  return call_sender(session, [&]<typename Session>(Session& endpoint, Timestamp now) {
    if constexpr (std::same_as<Session, ClientSession>) require_user(endpoint, "channels");
    if (written_size == nullptr && size > kChannelBufferSize) {
      throw InputError("without written_size, size must be at most VUORA_CHANNEL_BUFFER_SIZE, got " +
                       std::to_string(size));
    }
    ReliableChannels& channels = *endpoint.get_channels();
    const bool is_refused =
        written_size == nullptr && channels.get_unacknowledged_size(channel).value_or(0) + size > kChannelBufferSize;
    const std::size_t accepted_size =
        require_stream(channels.write_bytes(channel, view_data(data, is_refused ? 0 : size), now));
    if (accepted_size == 0 && size > 0) throw StatusError(VUORA_ERROR_QUEUE_FULL, "the channel's buffer is full");
    if (written_size != nullptr) *written_size = accepted_size;
  });
}

vuora_status vuora_read_channel(vuora_session* session, uint32_t channel, void* buffer, size_t buffer_size,
                                size_t* read_size) {
  return convert_exceptions([&] {
    *require_pointer(read_size, "read_size") = 0;
    const MutableByteView output(static_cast<std::uint8_t*>(require_pointer(buffer, "buffer")), buffer_size);
    const auto read_bytes = [&](Timestamp now) {
      *read_size = require_stream(session->channels->read_bytes(channel, output, now));
    };
    if (!access_channels(session, read_bytes) && *read_size == 0)
      throw StatusError(VUORA_ERROR_CLOSED, "the session is closed");
  });
}

vuora_status vuora_get_channel_backlog(vuora_session* session, uint32_t channel, size_t* size) {
  return convert_exceptions([&] {
    const auto read_backlog = [&](Timestamp /*now*/) {
      require_pointer(size, "size");
      *size = require_stream(session->channels->poll_backlog(channel));
    };
    if (!access_channels(session, read_backlog)) throw StatusError(VUORA_ERROR_CLOSED, "the session is closed");
  });
}

vuora_status vuora_set_channel_callback(vuora_session* session,
                                        void (*handle_channel)(void* user_data, uint32_t channel)) {
  return call_endpoint(
      session, [&](auto& /*endpoint*/, Timestamp /*now*/) { session->channel_callback->set_function(handle_channel); });
}

vuora_status vuora_renew_token(vuora_session* session, const char* token) {
  return call_endpoint(session, [&](auto& endpoint, Timestamp now) {
    const Token renewed = convert_token(token);
    endpoint.renew_token(renewed, compute_token_age(renewed), now);
  });
}

vuora_status vuora_get_statistics(vuora_session* session, vuora_statistics* statistics) {
  return convert_exceptions([&] {
    const SessionStatistics source = get_statistics(session);
    *require_pointer(statistics, "statistics") = {
        .state = convert_state(source.state),
        .gateway_id = source.gateway_id,
        .epoch = source.epoch,
        .has_standby = source.has_standby,
        .is_tunnelled = source.is_tunnelled,
        .round_trip_ns = source.round_trip.count(),
        .rate_target_bits_per_second = convert_to_bits_per_second(source.rate_target),
        .frame_count = source.frame_count,
        .frame_bytes = static_cast<std::uint64_t>(source.frame_bytes.count)};
    for (const std::uint64_t count : source.lost_frame_counts.values) statistics->lost_frame_count += count;
  });
}

vuora_status vuora_get_link_statistics(vuora_session* session, vuora_link_statistics* statistics) {
  return convert_exceptions([&] {
    const SessionStatistics source = get_statistics(session);
    write_sized_struct({.round_trip_ns = source.link.round_trip.count(),
                        .loss_fraction = source.link.loss_fraction,
                        .bottleneck = convert_name(get_enum_name(source.link.bottleneck)),
                        .incoming_audio_count = source.received_audio.received_count,
                        .incoming_audio_lost_count = source.received_audio.lost_count,
                        .incoming_audio_jitter_ns = Duration{source.received_audio.jitter_us * 1us}.count(),
                        .outgoing_audio_count = source.sent_audio.received_count,
                        .outgoing_audio_lost_count = source.sent_audio.lost_count,
                        .outgoing_audio_jitter_ns = Duration{source.sent_audio.jitter_us * 1us}.count()},
                       statistics, "statistics");
  });
}
