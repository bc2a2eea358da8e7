#pragma once

#include <sys/eventfd.h>

#include "platform/io/file_descriptor.h"

namespace vuora {

/// An eventfd: its descriptor is readable from signal_event, in any thread, until clear_events.
class EventCounter {
 public:
  EventCounter() : descriptor_(check_system_call(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create eventfd")) {}

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  void signal_event() { ::eventfd_write(descriptor_.get(), 1); }
  void clear_events() {
    eventfd_t event_count = 0;
    ::eventfd_read(descriptor_.get(), &event_count);
  }

 private:
  FileDescriptor descriptor_;
};

}  // namespace vuora
