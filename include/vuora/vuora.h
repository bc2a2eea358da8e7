/* The desktop and client ends of a Vuora session. The library knows no codec.
 *
 * Threads: each session has one thread of its own, which makes every callback. A callback must return promptly, and
 * may call any function except vuora_destroy_session. Other threads may call any function. Such a call waits for the
 * session's thread, so the caller must not hold a lock that a callback takes.
 *
 * Buffers: the library keeps no pointer that it is given, except `user_data`. A pointer that it passes to a callback
 * is valid until the callback returns. Names of causes and reasons are static strings.
 *
 * Set a `struct_size` member to the sizeof of its struct. Later releases append members to such a struct, and the
 * library reads and writes only those that the caller has. */
#ifndef VUORA_VUORA_H
#define VUORA_VUORA_H

/* NOLINTBEGIN: C++ rules do not apply to a C header. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#ifndef _WIN32
#define VUORA_API __attribute__((visibility("default")))
#elif defined(VUORA_BUILDING_LIBRARY)
#define VUORA_API __declspec(dllexport)
#else
#define VUORA_API __declspec(dllimport)
#endif

#define VUORA_MAX_FRAME_SIZE 4000000
/** The largest cursor update, input event or audio message. */
#define VUORA_MAX_MESSAGE_SIZE 1024
/** It holds 128 by 128 pixels of RGBA and a header. */
#define VUORA_MAX_CURSOR_SHAPE_SIZE 66560
#define VUORA_MAX_CAMERA_FRAME_SIZE 1000000
/** Monitors are numbered from 0. */
#define VUORA_MAX_MONITOR_COUNT 16
/** Stands for the monitor of a static tick, and of a lost frame of which the client has only the index. */
#define VUORA_UNKNOWN_MONITOR UINT32_MAX
/** Reliable channels are numbered from 0, and all are always open. */
#define VUORA_CHANNEL_COUNT 16
/** A channel holds this many unacknowledged bytes at its writer, and as many unread bytes at its reader. */
#define VUORA_CHANNEL_BUFFER_SIZE 2097152
#define VUORA_MIN_SECRET_SIZE 16
#define VUORA_MAX_OBSERVER_COUNT 4
/** The bits of an observer's permissions: frames and the cursor; both directions of audio; input and its own audio. */
#define VUORA_PERMISSION_WATCH 1U
#define VUORA_PERMISSION_LISTEN 2U
#define VUORA_PERMISSION_INPUT 4U
/** Channels and the camera. Only the user's client has it. */
#define VUORA_PERMISSION_USER 8U

typedef struct vuora_session vuora_session;

typedef enum vuora_status {
  VUORA_OK = 0,
  VUORA_ERROR_INVALID_ARGUMENT = 1, /**< Includes a function of the other role. */
  VUORA_ERROR_QUEUE_FULL = 2,
  VUORA_ERROR_CLOSED = 3, /**< The session has closed, or is closing and sends nothing new. */
  VUORA_ERROR_SYSTEM = 4,
  VUORA_ERROR_CHANNEL_RESET = 5, /**< The other end restarted or was replaced. The next call starts a new stream. */
  VUORA_ERROR_NOT_PERMITTED = 6  /**< Only an observer gets it. */
} vuora_status;

typedef enum vuora_state {
  VUORA_STATE_CONNECTING = 0, /**< At the start, and during each failover or outage. */
  VUORA_STATE_ACTIVE = 1,
  VUORA_STATE_REFUSED = 2, /**< The session keeps trying. */
  VUORA_STATE_CLOSED = 3   /**< Final. */
} vuora_state;

typedef struct vuora_session_event {
  vuora_state state;
  uint32_t gateway_id; /**< When active. */
  uint32_t epoch;      /**< Increases with each move. */
  const char* cause;   /**< Such as "gateway_silent" or "session_revoked"; may be empty. */
} vuora_session_event;

/** Every callback here and below may be NULL. */
typedef struct vuora_session_config {
  const char* token;
  const char* const* gateway_addresses; /**< host:port for this role. One live gateway tells the session the rest. */
  size_t gateway_count;
  void* user_data;
  void (*handle_event)(void* user_data, const vuora_session_event* event);
  /** Half of the token's lifetime has passed, or its key will retire. Repeats until vuora_renew_token succeeds. */
  void (*handle_token_expiring)(void* user_data);
  /** A gap in `index` is a lost message. */
  void (*handle_audio)(void* user_data, uint64_t index, const uint8_t* data, size_t size);
  /**
   * A 32 KiB file that keeps the ledger's counts if this process crashes together with a gateway's host. It holds no
   * secret. NULL selects one in $XDG_STATE_HOME/vuora or ~/.local/state/vuora (%LOCALAPPDATA%/vuora on Windows), which
   * a restart with the same session and account finds again, given the same token or any address of the same fleet.
   */
  const char* state_file;
} vuora_session_config;

/** Asks for one recovery frame: predicted from `reference_index` if `has_reference`, and otherwise a keyframe. */
typedef struct vuora_keyframe_grant {
  size_t byte_budget;
  bool has_reference;
  uint64_t reference_index;
} vuora_keyframe_grant;

typedef struct vuora_desktop_config {
  vuora_session_config session;
  bool ignores_targets;             /**< The encoder cannot obey rate targets and byte budgets. */
  bool supports_reference_recovery; /**< The encoder can predict from an earlier frame that a grant names. */
  void (*handle_rate_target)(void* user_data, uint64_t bits_per_second);
  /** The first grant means that a client is connected: start capturing then. */
  void (*handle_keyframe_grant)(void* user_data, const vuora_keyframe_grant* grant);
  /** The desktop or a gateway discarded these frames, or they were in transit when the session was interrupted. Each is
   *  reported once. A grant follows if the encoder must act. The reason "session_closed" means that the session ended,
   *  or its client was replaced, before that client had confirmed their outcomes. */
  void (*handle_frames_lost)(void* user_data, uint64_t first_index, uint32_t frame_count, const char* reason);
  /** Called once for each event, in order, also across a failover. */
  void (*handle_input)(void* user_data, const uint8_t* data, size_t size);
  /** The client restarted or was silent for 5 s: release every held key and button. */
  void (*handle_input_reset)(void* user_data);
} vuora_desktop_config;

typedef struct vuora_frame {
  const uint8_t* data;
  size_t size;             /**< 0 for a tick at which the screen did not change. */
  int64_t capture_time_ns; /**< From vuora_get_time_ns; 0 means now. */
  bool is_keyframe;
  bool has_reference; /**< If false, a delta frame is predicted from the last frame that was not skipped. */
  uint64_t reference_index;
} vuora_frame;

/** Decode the frame if `size` is not 0. Show it if `loss_reason` is NULL. A "late" frame is decoded, but not shown
 *  unless the application has chosen that with vuora_set_late_frame_display. */
typedef struct vuora_frame_outcome {
  uint64_t index;
  const char* loss_reason;
  const uint8_t* data;
  size_t size;
  bool is_keyframe;
  int64_t age_ns; /**< Since capture, if `size` is not 0. */
} vuora_frame_outcome;

typedef struct vuora_client_config {
  vuora_session_config session;
  /** Called exactly once for each frame index, in increasing order. */
  void (*handle_frame)(void* user_data, const vuora_frame_outcome* outcome);
  /** Never called with an older update after a newer one. */
  void (*handle_cursor)(void* user_data, const uint8_t* data, size_t size);
  /** These input events may or may not have been applied, and are never sent again. */
  void (*handle_input_unconfirmed)(void* user_data, uint64_t first_index, uint64_t event_count);
} vuora_client_config;

typedef struct vuora_statistics {
  vuora_state state;
  uint32_t gateway_id;
  uint32_t epoch;
  bool has_standby;
  bool is_tunnelled;                    /**< A client receives over TCP, because UDP is blocked. */
  int64_t round_trip_ns;                /**< The minimum to the gateway. */
  uint64_t rate_target_bits_per_second; /**< Desktop only. */
  uint64_t frame_count;                 /**< Submitted by a desktop, or shown by a client. */
  uint64_t frame_bytes;
  uint64_t lost_frame_count;
} vuora_statistics;

typedef struct vuora_audio_frame {
  size_t struct_size;
  uint64_t index; /**< A gap is a lost frame. */
  const uint8_t* data;
  size_t size;
  /** Since capture. For lip sync, compare it with the `age_ns` of video or camera frames from the same end. */
  int64_t age_ns;
} vuora_audio_frame;

typedef struct vuora_observer {
  size_t struct_size;
  uint64_t id;      /**< The `session_id` of its token, by which the admin API and the ledger know it. Never 0. */
  const char* name; /**< UTF-8 from the broker; may be empty. */
  uint32_t permissions;
  bool is_present; /**< False once it has left. */
  bool has_input;
} vuora_observer;

/** A member that is 0 or NULL has its default. The callbacks get the config's `user_data`. */
typedef struct vuora_session_options {
  size_t struct_size;
  const void* secret; /**< As for vuora_open_desktop_with_secret. */
  size_t secret_size;
  /** Replaces the config's `handle_audio`. */
  void (*handle_audio_frame)(void* user_data, const vuora_audio_frame* frame);
  /** Client only. Gets the desktop's newest shape, also after a restart of either end. */
  void (*handle_cursor_shape)(void* user_data, const uint8_t* data, size_t size);
  /** Desktop only. Called once for each of the client's camera frames, in order. A new client's indexes start at 0. */
  void (*handle_camera_frame)(void* user_data, const vuora_frame_outcome* outcome);
  /** Desktop only. Monitors 0 to `monitor_count - 1` are open at the start. The default is 1. */
  uint32_t monitor_count;
  /** Desktop only. Replaces the config's `handle_keyframe_grant`. Any monitor but 0 requires it. */
  void (*handle_monitor_grant)(void* user_data, uint32_t monitor_id, const vuora_keyframe_grant* grant);
  /** Client only. Replaces the config's `handle_frame`, to which other monitors' frames than 0's are "encoder_skipped".
   */
  void (*handle_monitor_frame)(void* user_data, uint32_t monitor_id, const vuora_frame_outcome* outcome);
  /** Desktop only. Admits observers, which are refused without it. Called before an observer gets anything, when it
   *  gains or loses the input, and when it has left. */
  void (*handle_observer)(void* user_data, const vuora_observer* observer);
  /** Desktop only. The voice of an observer that has VUORA_PERMISSION_INPUT. */
  void (*handle_observer_audio)(void* user_data, uint64_t observer_id, const vuora_audio_frame* frame);
  /** Desktop only. An observer on a slow link lowers the budget of the keyframe that it needs, which the user sees too,
   *  to no less than this. The default is 12,000 bytes. */
  size_t min_observer_keyframe_budget;
  /** Observer only. What the user's client sends with vuora_send_audio. The desktop's audio has the usual callback. */
  void (*handle_user_audio)(void* user_data, const vuora_audio_frame* frame);
  /** Client only. This end has gained or lost the input. At first the user's client has it, and an observer has not. */
  void (*handle_input_ownership)(void* user_data, bool has_input);
} vuora_session_options;

/** What a camera's encoder should make of its next picture. */
typedef struct vuora_camera_target {
  size_t struct_size;
  uint64_t bits_per_second; /**< If 0, skip the picture without encoding it. */
  size_t keyframe_budget;   /**< Unless 0, make a keyframe of at most this many bytes. */
} vuora_camera_target;

/** The counts are cumulative. "Incoming" audio is from the other end, which reports the "outgoing" figures. */
typedef struct vuora_link_statistics {
  size_t struct_size;
  /* These three are the client's, and are 0 or "none" while it has no gateway. */
  int64_t round_trip_ns;  /**< The current one to the gateway, with queues. */
  double loss_fraction;   /**< Of the gateway's datagrams in the last 2.5 to 5 s, before repair. */
  const char* bottleneck; /**< What limited the picture in the last second, as in `vuora status`. */
  uint64_t incoming_audio_count;
  uint64_t incoming_audio_lost_count; /**< After repair. */
  int64_t incoming_audio_jitter_ns;   /**< As in RFC 3550. */
  uint64_t outgoing_audio_count;
  uint64_t outgoing_audio_lost_count;
  int64_t outgoing_audio_jitter_ns;
} vuora_link_statistics;

VUORA_API const char* vuora_get_version(void);
/** Returns the time on the monotonic clock that the library uses. */
VUORA_API int64_t vuora_get_time_ns(void);
/** Describes the calling thread's last failure. The text is valid until its next one. */
VUORA_API const char* vuora_get_last_error(void);

/** These set `*session` before the first callback, and connect in the background. */
VUORA_API vuora_status vuora_open_desktop(const vuora_desktop_config* config, vuora_session** session);
VUORA_API vuora_status vuora_open_client(const vuora_client_config* config, vuora_session** session);
/**
 * The same, with a random secret of at least VUORA_MIN_SECRET_SIZE bytes that the broker gives to both ends and to no
 * gateway. All content is always sealed between the ends. With a secret, a gateway cannot pose as the other end either.
 * Ends with different secrets exchange nothing, and are refused with the cause "secret_mismatch".
 */
VUORA_API vuora_status vuora_open_desktop_with_secret(const vuora_desktop_config* config, const void* secret,
                                                      size_t secret_size, vuora_session** session);
VUORA_API vuora_status vuora_open_client_with_secret(const vuora_client_config* config, const void* secret,
                                                     size_t secret_size, vuora_session** session);
/** The same, with a secret if `options` has one. */
VUORA_API vuora_status vuora_open_desktop_with_options(const vuora_desktop_config* config,
                                                       const vuora_session_options* options, vuora_session** session);
VUORA_API vuora_status vuora_open_client_with_options(const vuora_client_config* config,
                                                      const vuora_session_options* options, vuora_session** session);
/** Closes the session in order, which takes at most 10 s and may make callbacks, and frees it. Accepts NULL.
 *  Input and channel bytes that are not yet acknowledged get up to 3 s.
 *  No other thread may be using the session. Fails only inside one of the session's callbacks. */
VUORA_API vuora_status vuora_destroy_session(vuora_session* session);

/** Desktop only. `index` may be NULL. A frame that cannot be sent is no error: both ends learn that it is lost. */
VUORA_API vuora_status vuora_submit_frame(vuora_session* session, const vuora_frame* frame, uint64_t* index);
/** Desktop only. Replaces vuora_submit_frame for a tick at which the screen changed, but the encoder had no rate for
 *  it. Unlike a tick of size 0, it counts as a lost frame. `index` may be NULL. */
VUORA_API vuora_status vuora_drop_frame(vuora_session* session, uint64_t* index);
/** Client only. The decoder has failed: frames are lost as "reference_lost" until the keyframe that this requests. */
VUORA_API vuora_status vuora_request_keyframe(vuora_session* session);

/* Each monitor is a video stream with its own references and grants. All share the session's frame indexes and rate
 * target. The two functions above that submit a frame apply to monitor 0, and vuora_request_keyframe to all. */

/** Desktop only. A delta frame is by default predicted from the same monitor's last frame, however old that is. */
VUORA_API vuora_status vuora_submit_monitor_frame(vuora_session* session, uint32_t monitor_id, const vuora_frame* frame,
                                                  uint64_t* index);
VUORA_API vuora_status vuora_drop_monitor_frame(vuora_session* session, uint32_t monitor_id, uint64_t* index);
/** Desktop only. Bit `n` of `monitor_mask` stands for monitor `n`. A monitor that opens gets a grant. */
VUORA_API vuora_status vuora_set_open_monitors(vuora_session* session, uint32_t monitor_mask);
/** Client only. */
VUORA_API vuora_status vuora_request_monitor_keyframe(vuora_session* session, uint32_t monitor_id);

/** Client only. States how many frames per second the decoder sustains; 0 is no limit. */
VUORA_API vuora_status vuora_set_max_frame_rate(vuora_session* session, uint32_t frames_per_second);
/** Client only. States that the application also displays "late" frames that have bytes, so that the session asks for
 *  no replacement of them. Their `loss_reason` stays "late", and they still count as lost. Off by default. */
VUORA_API vuora_status vuora_set_late_frame_display(vuora_session* session, bool is_enabled);
/** Desktop only. Sets `*frames_per_second` to the most frames that the encoder should produce; 0 is no limit. */
VUORA_API vuora_status vuora_get_frame_rate_target(vuora_session* session, uint32_t* frames_per_second);
/** Desktop only. Sets `*bytes` to the largest frame that the client's link carries without a noticeable delay; 0 is no
 *  limit. It suits the encoder's rate control buffer (VBV). A keyframe grant has its own budget. */
VUORA_API vuora_status vuora_get_frame_size_limit(vuora_session* session, uint64_t* bytes);
/** Desktop only. The newest update is delivered. */
VUORA_API vuora_status vuora_send_cursor(vuora_session* session, const void* data, size_t size);
/** Desktop only. The newest shape is delivered, on the capacity that video leaves. A recent one is not sent again. */
VUORA_API vuora_status vuora_set_cursor_shape(vuora_session* session, const void* data, size_t size);
/** Client only. `index` may be NULL. Fails with VUORA_ERROR_QUEUE_FULL if too much input is unacknowledged. */
VUORA_API vuora_status vuora_send_input(vuora_session* session, const void* data, size_t size, uint64_t* index);
/** Sent ahead of video. On a lossy link it is repeated for 37 ms, and delivered at most once. */
VUORA_API vuora_status vuora_send_audio(vuora_session* session, const void* data, size_t size);
/** The same. `capture_time_ns` is that of the first sample, from vuora_get_time_ns; 0 means now. */
VUORA_API vuora_status vuora_send_audio_frame(vuora_session* session, const void* data, size_t size,
                                              int64_t capture_time_ns);

/** Client only. Call it before encoding each of the camera's pictures. */
VUORA_API vuora_status vuora_get_camera_target(vuora_session* session, vuora_camera_target* target);
/** Client only. `index` may be NULL. A delta frame is predicted from the previous frame, so `has_reference` must be
 *  false. A frame that would miss its deadline of 250 ms is no error: the desktop learns that it is lost, and the next
 *  target asks for a keyframe. */
VUORA_API vuora_status vuora_submit_camera_frame(vuora_session* session, const vuora_frame* frame, uint64_t* index);
/** Desktop only. The camera's decoder has failed: frames are lost as "reference_lost" until a keyframe arrives. */
VUORA_API vuora_status vuora_request_camera_keyframe(vuora_session* session);

/* An observer is a client that opens with an observer's token. It has no channels and no camera. The desktop applies
 * the input of one end at a time, discards the others', and calls `handle_input_reset` at each handover. */

/** Client only. Sets `*permissions` to an observer's, or to all for the user's client. */
VUORA_API vuora_status vuora_get_permissions(vuora_session* session, uint32_t* permissions);
/** Observer only, with VUORA_PERMISSION_INPUT. Takes the input, or returns it to the user. Until
 *  `handle_input_ownership` confirms the former, vuora_send_input fails with VUORA_ERROR_NOT_PERMITTED. */
VUORA_API vuora_status vuora_request_input(vuora_session* session, bool is_requested);
/** Desktop only. Gives the input to a present observer that has the permission, or with 0 to the user. */
VUORA_API vuora_status vuora_set_input_owner(vuora_session* session, uint64_t observer_id);

/* Reliable channels are ordered two-way byte streams that use the capacity that video leaves. Each byte arrives exactly
 * once, also across a failover. If the other end restarts or another device takes over, a channel that was in use fails
 * once in each used direction with VUORA_ERROR_CHANNEL_RESET: a write at once, and a read after the last byte of the
 * old stream. */

/** Accepts the first `*written_size` bytes. Fails with VUORA_ERROR_QUEUE_FULL if it can accept none. If `written_size`
 *  is NULL, it accepts all bytes or none. */
VUORA_API vuora_status vuora_write_channel(vuora_session* session, uint32_t channel, const void* data, size_t size,
                                           size_t* written_size);
/** Does not wait: `*read_size` is 0 if no bytes have arrived. Once the session has closed, it returns the remaining
 *  bytes and then VUORA_ERROR_CLOSED. */
VUORA_API vuora_status vuora_read_channel(vuora_session* session, uint32_t channel, void* buffer, size_t buffer_size,
                                          size_t* read_size);
/** Sets `*size` to the number of written bytes that the other end has not acknowledged. It fails once after a reset,
 * and the next write still fails. After the close it gives VUORA_ERROR_CLOSED, and `*size` is what may not have
 * arrived. */
VUORA_API vuora_status vuora_get_channel_backlog(vuora_session* session, uint32_t channel, size_t* size);
/** `handle_channel` is called with the session's `user_data` whenever bytes of `channel` arrive or are acknowledged, or
 *  it is reset, or the session closes before its bytes are acknowledged. Setting it calls it once for each channel that
 *  has changed before. It may be NULL. */
VUORA_API vuora_status vuora_set_channel_callback(vuora_session* session,
                                                  void (*handle_channel)(void* user_data, uint32_t channel));

VUORA_API vuora_status vuora_renew_token(vuora_session* session, const char* token);
/** These two also work after the session has closed. */
VUORA_API vuora_status vuora_get_statistics(vuora_session* session, vuora_statistics* statistics);
VUORA_API vuora_status vuora_get_link_statistics(vuora_session* session, vuora_link_statistics* statistics);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif
