"""A LiveSession whose desktop admits observers."""

from ctypes import c_size_t

from lab import wait_until
from live_session import ClientConfig, Endpoint, FrameHandler, LiveSession, create_observer_options, load_library


class Observer(Endpoint):
    def __init__(self, gateways, *arguments):
        (self.claims,) = gateways[0].run_command("token", "--session", 1, "--role", "observer", *arguments)
        self.id = self.claims["session_id"]
        self.shown_count = 0
        config = ClientConfig(handle_frame=FrameHandler(self.handle_frame))
        super().__init__("client", self.claims["token"], gateways, config)

    def handle_frame(self, _, outcome):
        self.shown_count += outcome[0].loss_reason is None

    def wait_for_frames(self):
        expected_count = self.shown_count + 5
        wait_until(lambda: self.shown_count >= expected_count)

    def send_input(self, data):
        return load_library().vuora_send_input(self.handle, data, c_size_t(len(data)), None)


class ObservedSession(LiveSession):
    def __init__(self, gateways):
        self.gateways = gateways
        self.observers = []
        self.changes = []
        options = create_observer_options(self.handle_observer)
        tokens = gateways[0].call_api("POST", "/v1/tokens", session_id=1, account="acme")
        super().__init__(tokens, gateways, 2_000, desktop_options=options)

    def handle_observer(self, _, pointer):
        state = pointer[0]
        self.changes.append((state.id, state.name.decode(), state.permissions, state.is_present, state.has_input))

    def add_observer(self, *arguments):
        self.observers.append(Observer(self.gateways, *arguments))
        self.observers[-1].wait_for_frames()
        return self.observers[-1]

    def close(self):
        super().close()
        for observer in self.observers:
            observer.close()
