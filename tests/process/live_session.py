"""A real desktop and client on libvuora. They always use the release build, which Python can load."""

import ctypes
import functools
import threading
import time
from ctypes import CFUNCTYPE, POINTER, Structure, byref, c_bool, c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p

from lab import PROJECT_ROOT, wait_until

STATE_ACTIVE = 1
STATE_REFUSED = 2
STATE_CLOSED = 3
# These are no moves, and any stall of 45 ms can cause them. A reroute that becomes a move has another event.
REROUTE_CAUSES = ("reroute", "reroute_return")
FRAME_INTERVAL_S = 1 / 30


def define_structure(**fields):
    return type("Structure", (Structure,), {"_fields_": list(fields.items())})


Event = define_structure(state=c_int, gateway_id=c_uint32, epoch=c_uint32, cause=c_char_p)
OutcomePrefix = define_structure(index=c_uint64, loss_reason=c_char_p)
Frame = define_structure(
    data=c_char_p, size=c_size_t, capture_time_ns=c_uint64, is_keyframe=c_bool, has_reference=c_bool, reference=c_uint64
)
EventHandler = CFUNCTYPE(None, c_void_p, POINTER(Event))
ExpiryHandler = CFUNCTYPE(None, c_void_p)
GrantHandler = CFUNCTYPE(None, c_void_p, c_void_p)
InputHandler = CFUNCTYPE(None, c_void_p, c_void_p, c_size_t)
FrameHandler = CFUNCTYPE(None, c_void_p, POINTER(OutcomePrefix))
SessionConfig = define_structure(
    token=c_char_p,
    gateway_addresses=POINTER(c_char_p),
    gateway_count=c_size_t,
    user_data=c_void_p,
    handle_event=EventHandler,
    handle_token_expiring=ExpiryHandler,
    handle_audio=c_void_p,
    state_file=c_char_p,
)
DesktopConfig = define_structure(
    session=SessionConfig,
    ignores_targets=c_bool,
    supports_reference_recovery=c_bool,
    handle_rate_target=c_void_p,
    handle_keyframe_grant=GrantHandler,
    handle_frames_lost=c_void_p,
    handle_input=InputHandler,
    handle_input_reset=c_void_p,
)
ClientConfig = define_structure(session=SessionConfig, handle_frame=FrameHandler, unused_handlers=c_void_p * 2)
ObserverState = define_structure(
    struct_size=c_size_t, id=c_uint64, name=c_char_p, permissions=c_uint32, is_present=c_bool, has_input=c_bool
)
ObserverHandler = CFUNCTYPE(None, c_void_p, POINTER(ObserverState))
Options = define_structure(struct_size=c_size_t, unused_members=c_void_p * 8, handle_observer=ObserverHandler)


def create_observer_options(handle_observer):
    return Options(ctypes.sizeof(Options), handle_observer=ObserverHandler(handle_observer))


@functools.cache
def load_library():
    return ctypes.CDLL(PROJECT_ROOT / "build/libvuora.so")


class Endpoint:
    def __init__(self, role, token, gateways, config, secret=None, options=None):
        self.token = token
        self.gateway_id = None
        self.refusal_cause = None
        self.close_cause = None
        self.activation_causes = []  # Without REROUTE_CAUSES.
        self.activations = []  # Each cause with its time.monotonic.
        self.renewal_requests = threading.Semaphore(0)
        self.handle = c_void_p()
        self.config = config  # Keeps the callbacks alive.
        addresses = [gateway.settings[f"{role}_bind"].encode() for gateway in gateways]
        address_array = (c_char_p * len(addresses))(*addresses)
        handlers = EventHandler(self.handle_event), ExpiryHandler(lambda _: self.renewal_requests.release())
        audio_handler = config.session.handle_audio
        config.session = SessionConfig(token.encode(), address_array, len(addresses), None, *handlers, audio_handler)
        suffix, arguments = ("_with_secret", (secret, c_size_t(len(secret)))) if secret else ("", ())
        if options:
            self.options = options
            suffix, arguments = "_with_options", (byref(options),)
        assert load_library()[f"vuora_open_{role}{suffix}"](byref(config), *arguments, byref(self.handle)) == 0

    def handle_event(self, _, event):
        if event[0].state == STATE_ACTIVE:
            if (cause := event[0].cause.decode()) not in REROUTE_CAUSES:
                self.activations.append((cause, time.monotonic()))
                self.activation_causes.append(cause)
            self.gateway_id = event[0].gateway_id
        if event[0].state == STATE_REFUSED:
            self.refusal_cause = event[0].cause.decode()
        if event[0].state == STATE_CLOSED:
            self.close_cause = event[0].cause.decode()

    def renew_token(self, gateway, **fields):
        self.token = gateway.call_api("POST", "/v1/tokens/renew", token=self.token, **fields)["token"]
        assert load_library().vuora_renew_token(self.handle, self.token.encode()) == 0

    def close(self):
        load_library().vuora_destroy_session(self.handle)
        self.handle = c_void_p()


class LiveSession:
    """Streams frames of a constant size, whatever the rate target."""

    def __init__(self, tokens, gateways, frame_size, secrets=(None, None), desktop_options=None):
        self.keyframe_count = 0
        self.shown_count = 0
        self.keyframe_granted = threading.Event()
        self.stopping = threading.Event()
        desktop_config = DesktopConfig(ignores_targets=True, handle_keyframe_grant=GrantHandler(self.handle_grant))
        self.inputs = []
        desktop_config.handle_input = InputHandler(lambda _, *data: self.inputs.append(ctypes.string_at(*data)))
        client_config = ClientConfig(handle_frame=FrameHandler(self.handle_frame))
        self.desktop = Endpoint("desktop", tokens[0]["token"], gateways, desktop_config, secrets[0], desktop_options)
        self.client = Endpoint("client", tokens[1]["token"], gateways, client_config, secrets[1])
        self.encoder = threading.Thread(target=self.submit_frames, args=(bytes(frame_size),))
        self.encoder.start()

    def handle_grant(self, *_):
        self.keyframe_granted.set()

    def handle_frame(self, _, outcome):
        self.shown_count += outcome[0].loss_reason is None

    def submit_frames(self, data):
        while not self.stopping.wait(FRAME_INTERVAL_S):
            if is_keyframe := self.keyframe_granted.is_set():
                self.keyframe_granted.clear()
                self.keyframe_count += 1
            load_library().vuora_submit_frame(self.desktop.handle, byref(Frame(data, len(data), 0, is_keyframe)), None)

    def wait_for_frames(self, frame_count=5):
        expected_count = self.shown_count + frame_count
        wait_until(lambda: self.shown_count >= expected_count)

    def replace_client(self, gateways):
        """Starts a second client. Returns the first one's close cause, once the second has shown a frame."""
        has_shown_frame = threading.Event()

        def handle_frame(context, outcome):
            self.handle_frame(context, outcome)
            if outcome[0].loss_reason is None:
                has_shown_frame.set()

        old_client = self.client
        config = ClientConfig(handle_frame=FrameHandler(handle_frame))
        self.client = Endpoint("client", old_client.token, gateways, config)
        wait_until(lambda: old_client.close_cause)
        load_library().vuora_destroy_session(old_client.handle)
        wait_until(has_shown_frame.is_set)
        return old_client.close_cause

    def deliver_input(self, data):
        assert load_library().vuora_send_input(self.client.handle, data, c_size_t(len(data)), None) == 0
        wait_until(lambda: data in self.inputs)

    def wait_for_close(self):
        """Returns the set of the two ends' causes."""
        wait_until(lambda: self.desktop.close_cause and self.client.close_cause)
        return {self.desktop.close_cause, self.client.close_cause}

    def close_desktop(self):
        self.stopping.set()
        self.encoder.join()
        self.desktop.close()

    def close(self):
        self.close_desktop()
        self.client.close()
