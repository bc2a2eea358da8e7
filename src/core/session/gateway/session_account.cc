#include "core/session/gateway/session_account.h"

#include <utility>

namespace vuora {

void SessionAccount::update_account(const std::string& name, Timestamp now) {
  if (account_ ? account_->get_name() != name : !name.empty()) {
    if (has_slot_ && account_) account_->release_slot();
    account_ = name.empty() ? nullptr : core_.get_uplink().get_accounts().find_or_create_account(name, now);
    if (has_slot_ && account_) std::ignore = account_->acquire_slot(true);
  }
  if (account_) account_->set_settings(core_.get_policy().find_account(name), now);
}

bool SessionAccount::acquire_slot() {
  has_slot_ = has_slot_ || !account_ || account_->acquire_slot(false);
  return has_slot_;
}

void SessionAccount::release_slot() {
  if (std::exchange(has_slot_, false) && account_) account_->release_slot();
}

}  // namespace vuora
