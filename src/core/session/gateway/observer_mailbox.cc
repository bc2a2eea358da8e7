#include "core/session/gateway/observer_mailbox.h"

#include <utility>

namespace vuora {

void ObserverMailbox::post_notice(ObserverNotice notice) {
  const std::scoped_lock lock(mutex_);
  if (notices_.size() == kMaxNoticeCount) notices_.pop_front();
  notices_.push_back(std::move(notice));
  has_notices_ = true;
}

std::deque<ObserverNotice> ObserverMailbox::take_notices(Timestamp now) {
  const std::scoped_lock lock(mutex_);
  has_notices_ = false;
  std::erase_if(notices_, [now](const ObserverNotice& notice) { return now - notice.time > kNoticeLifetime; });
  return std::exchange(notices_, {});
}

}  // namespace vuora
