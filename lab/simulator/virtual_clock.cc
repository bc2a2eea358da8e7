#include "lab/simulator/virtual_clock.h"

namespace vuora {

void VirtualTimer::set_expiry(Timestamp time) {
  time = std::max(time, clock_.now_);
  if (time == expiry_) return;
  unlink();
  expiry_ = time;
  if (time != kNever) clock_.timers_.insert(*this);
}

void VirtualClock::fire_due_timers() {
  while (get_next_expiry() <= now_) {
    VirtualTimer& timer = *timers_.begin();
    timer.set_expiry(kNever);
    timer.handle_expiry_();
  }
}

}  // namespace vuora
