#include "platform/websocket/websocket_connection.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {

void fuzz_websocket(ByteView input) {
  WebSocketConnection whole(nullptr);
  whole.handle_input(input);
  WebSocketConnection divided(nullptr);
  for (std::size_t offset = 0, size = 1; offset < input.size(); offset += size, size = 1 + (size * 5 % 13)) {
    divided.handle_input(input.subspan(offset, std::min(size, input.size() - offset)));
  }
  check_property(whole.get_payload().size() <= input.size(), "the payload exceeds the input");
  check_property(whole.get_payload() == divided.get_payload() && whole.get_state() == divided.get_state(),
                 "the result depends on how the input is divided");
}

}  // namespace vuora
