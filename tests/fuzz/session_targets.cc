#include <fuzzer/FuzzedDataProvider.h>

#include "core/session/endpoint/common/end_to_end_messages.h"
#include "core/session/gateway/test_gateway.h"
#include "core/transport/datagram_format.h"
#include "targets.h"

namespace vuora {
namespace {

enum class Party : std::uint8_t { desktop, client, gateway };
enum class Action : std::uint8_t {
  none,
  frame,
  cursor,
  input,
  audio,
  inject,
  reroute,
  pause,
  reset,
  close,
  kMaxValue = close
};
enum class Edit : std::uint8_t { number, byte, append, truncate, repeat, drop, kMaxValue = drop };

constexpr int kStartStepCount = 30;
constexpr int kMaxStepCount = 300;

/// Reads the input as a script: what the applications do in each step, and how the bad party edits its packets.
class SessionFuzzer {
 public:
  SessionFuzzer(ByteView input, Party bad_party) : input_(input.data(), input.size()), bad_party_(bad_party) {}

  void run_script() {
    gateway_.filter_packet = [this](TestPacket& packet) {
      if (packet.is_datagram || get_sender(packet) != Party::desktop) return true;
      const auto message = Decoder(packet.bytes).decode_value<DesktopToGateway>();
      if (const auto* activation = message ? std::get_if<Activate>(&*message) : nullptr)
        connection_id_ = activation->connection_id;
      return true;
    };
    const int clean_step_count = input_.ConsumeBool() ? 1 : kStartStepCount;
    for (int step = 0; step < clean_step_count; ++step) gateway_.run_step(2ms);
    if (clean_step_count == kStartStepCount && gateway_.get_status().active_session_count != 1) {
      throw std::logic_error("the session did not start");
    }
    const int edit_threshold = 256 - (4 << input_.ConsumeIntegralInRange(0, 5));
    gateway_.filter_packet = [this, edit_threshold](TestPacket& packet) {
      return get_sender(packet) != bad_party_ || input_.ConsumeIntegral<std::uint8_t>() < edit_threshold ||
             edit_packet(packet);
    };
    for (int step = 0; step < kMaxStepCount && input_.remaining_bytes() > 0; ++step) {
      run_action(input_.ConsumeEnum<Action>(), gateway_.get_time());
      gateway_.run_step(input_.ConsumeIntegral<std::uint8_t>() * 100us);
    }
    for (const Duration duration : {1ms, 30ms, 300ms, 1000ms}) gateway_.run_step(duration);
    static_cast<void>(gateway_.get_status());
  }

 private:
  [[nodiscard]] Party get_sender(const TestPacket& packet) const {
    if (!packet.is_to_gateway) return Party::gateway;
    return packet.stream_id == session_.desktop_endpoint.stream_id ? Party::desktop : Party::client;
  }

  void run_action(Action action, Timestamp now) {
    const auto amount = input_.ConsumeIntegral<std::uint8_t>();
    const ByteVector message(std::size_t{amount} * 4);
    const TestEndpoint& end = amount % 2 == 0 ? session_.desktop_endpoint : session_.client_endpoint;
    const bool permits_disruption = amount >= 224;  // Most scripts should keep their session.
    switch (action) {
      case Action::none:
        break;
      case Action::frame:
        session_.submit_frame(std::size_t{amount} * amount, now);
        break;
      case Action::cursor:
        session_.desktop->send_cursor(message, now);
        break;
      case Action::input:
        session_.client->send_input(message, now);
        break;
      case Action::audio:
        session_.desktop->send_audio(message, now);
        session_.client->send_audio(message, now);
        break;
      case Action::inject:
        inject_message(end.stream_id);
        break;
      case Action::reroute:
        send_reroute_messages();
        break;
      case Action::pause:
        if (permits_disruption) gateway_.run_step((256 - amount) * 400ms);
        break;
      case Action::reset:
        if (permits_disruption) gateway_.reset_stream(end.stream_id);
        break;
      case Action::close:
        if (permits_disruption) end.endpoint->close_session(now);
        break;
    }
  }

  ByteVector consume_bytes() { return input_.ConsumeBytes<std::uint8_t>(input_.ConsumeIntegral<std::uint8_t>()); }

  void inject_message(StreamId stream_id) {
    const TestPacket packet{
        .stream_id = stream_id, .is_to_gateway = bad_party_ != Party::gateway, .bytes = consume_bytes()};
    if (get_sender(packet) == bad_party_) gateway_.send_packet(packet);
  }

  /// One gateway alone sees no reroute, so the script sends the messages of one. The bad party may still edit them.
  void send_reroute_messages() {
    Encoder encoder;
    Encoder payload_encoder;
    const auto send_message = [&](const TestEndpoint& endpoint, ByteView bytes) {
      gateway_.send_packet({.stream_id = endpoint.stream_id, .bytes = {bytes.begin(), bytes.end()}});
    };
    const auto consume_index = [&] {
      return session_.desktop->get_next_frame_index() + 4 -
             std::min<FrameIndex>(input_.ConsumeIntegralInRange(0, 8), session_.desktop->get_next_frame_index());
    };
    const Activate activation{
        .epoch = ++epoch_,
        .cause = MoveCause::gateway_silent,
        .connection_id = connection_id_,
        .first_frame_index = consume_index(),
        .newest_change_indexes = {consume_index()},
        .continuation = {{input_.PickValueInArray(kEnumValues<ContinuationKind>), consume_index()}}};
    const EndToEndMessage probe{EndToEndChannel::control,
                                payload_encoder.encode_message(DesktopToClient{RouteProbe{}})};
    for (const DesktopToGateway& message :
         std::initializer_list<DesktopToGateway>{SuspendFlow{consume_index(), input_.ConsumeBool()}, probe, activation,
                                                 ConfirmReroute{}, ConfirmReroute{MoveCause::gateway_silent}}) {
      if (input_.ConsumeBool()) send_message(session_.desktop_endpoint, encoder.encode_message(message));
    }
    const ClientToDesktop answer = RouteAnswer{consume_index(), input_.ConsumeBool()};
    const ClientToGateway message = EndToEndMessage{EndToEndChannel::reliable, payload_encoder.encode_message(answer)};
    send_message(session_.client_endpoint, encoder.encode_message(message));
  }

  /// Replaces the LEB128 number at `position` with one near a power of two, which keeps the message well-formed.
  void replace_number(ByteVector& bytes, ByteVector::iterator position) {
    const std::uint64_t power = std::uint64_t{2} << input_.ConsumeIntegralInRange(0, 63);
    ByteVector encoding;
    encode_value(power + input_.ConsumeIntegralInRange(-4, 3), encoding);
    const auto last = std::find_if(position, bytes.end() - 1, [](std::uint8_t byte) { return byte < 0x80; });
    bytes.insert(bytes.erase(position, last + 1), encoding.begin(), encoding.end());
  }

  /// Returns false to drop the packet.
  bool edit_packet(TestPacket& packet) {
    ByteVector& bytes = packet.bytes;
    for (bool has_edit = true; has_edit && !bytes.empty(); has_edit = input_.ConsumeBool()) {
      const auto position = bytes.begin() + (input_.ConsumeIntegral<std::uint8_t>() % std::ssize(bytes));
      switch (input_.ConsumeEnum<Edit>()) {
        case Edit::number:
          replace_number(bytes, position);
          break;
        case Edit::byte:
          *position = input_.ConsumeIntegral<std::uint8_t>();
          break;
        case Edit::append:
          std::ranges::copy(consume_bytes(), std::back_inserter(bytes));
          break;
        case Edit::truncate:
          bytes.erase(position, bytes.end());
          break;
        case Edit::repeat:
          gateway_.send_packet(packet);
          break;
        case Edit::drop:
          return false;
      }
    }
    return true;
  }

  FuzzedDataProvider input_;
  Party bad_party_;
  ConnectionId connection_id_ = 0;  // Of the first activation.
  Epoch epoch_ = 1;
  TestGateway gateway_{{.scheduler = {.uplink_rate = WireRate::from_mbps(100)}}};
  TestSession& session_ = gateway_.add_session();
};

/// Even InputError is a finding here, because no exception may leave the data path.
void fuzz_session(ByteView input, Party bad_party) noexcept { SessionFuzzer(input, bad_party).run_script(); }

}  // namespace

void fuzz_bad_desktop(ByteView input) { fuzz_session(input, Party::desktop); }
void fuzz_bad_client(ByteView input) { fuzz_session(input, Party::client); }
void fuzz_bad_gateway(ByteView input) { fuzz_session(input, Party::gateway); }

}  // namespace vuora
