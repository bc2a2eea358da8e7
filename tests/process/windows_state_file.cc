// Opens the state file at PATH beside a running instance, which then saves frame 100, and prints a next frame index.
//
// Usage: windows_state_file PATH MODE
//   successor  The index that the second instance reads from the first one's file.
//   restart    The index of a third instance, while the other two run.
//   refused    Prints nothing, and exits as in a crash before the second instance's admission.
//   admitted   The same after its admission. It has saved frame 50, and the first instance has saved none since.
//   inactive   The same after the admission of a desktop, before its activation.
//   read       Only opens the file, and prints its index.

#include <iostream>
#include <thread>

#include "core/session/endpoint/desktop/frame_position_store.h"
#include "endpoint/state_file.h"
#include "endpoint/state_file_writer.h"

namespace vuora {
namespace {

constexpr SessionId kSessionId = 1;

void print_next_index(const MappedRegion& region) {
  std::cout << FramePositionStore(kSessionId, region).get_next_index() << '\n';
}

void run_mode(const std::filesystem::path& path, std::string_view mode) {
  if (mode == "read") return print_next_index(StateFileWriter(path, kSessionId).get_region());
  FramePositionStore predecessor(kSessionId, open_state_file(path, kSessionId));
  predecessor.save_frame(10, false);
  StateFileWriter successor(path, kSessionId);
  if (mode != "admitted") predecessor.save_frame(100, false);
  if (mode == "restart") return print_next_index(StateFileWriter(path, kSessionId).get_region());
  if (mode == "successor") return print_next_index(successor.watch_predecessor(kSessionId, {})());
  if (mode == "inactive") std::ignore = successor.watch_predecessor(kSessionId, {});
  if (mode != "refused") {
    successor.confirm_takeover();
    FramePositionStore(kSessionId, successor.get_region()).save_frame(50, false);
    successor.save_changes();
    while (exists(get_held_file_path(path))) std::this_thread::sleep_for(1ms);
  }
  std::_Exit(0);
}

}  // namespace
}  // namespace vuora

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  vuora::run_mode(arguments[1], arguments[2]);
}
