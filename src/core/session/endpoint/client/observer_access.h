#pragma once

// The errors that an observer's application gets for what its desktop would discard.

#include <stdexcept>
#include <string>

#include "core/base/error.h"
#include "core/session/endpoint/client/client_session.h"

namespace vuora {

class PermissionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void require_input_permission(const ClientSession& client) {
  if (!client.get_claims().has_permission(Permission::input)) {
    throw PermissionError("the observer's token lacks the permission \"input\"");
  }
}

inline void check_input_request(const ClientSession& client) {
  if (!client.get_claims().observer) throw InputError("only an observer can request the input");
  require_input_permission(client);
}

/// The user's client may always send input, so that a program that knows no observers keeps running.
inline void require_input_ownership(const ClientSession& client) {
  require_input_permission(client);
  if (client.get_claims().observer && !client.has_input()) {
    throw PermissionError("the observer does not have the input; request it first");
  }
}

/// `feature` names what only the user's client has.
inline void require_user(const ClientSession& client, const std::string& feature) {
  if (client.get_claims().observer) throw PermissionError("an observer has no " + feature);
}

}  // namespace vuora
