#pragma once

#include <stdexcept>

namespace vuora {

/// The peer did not answer in time, so it may still be running.
struct PeerTimeoutError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// There is no route to the peer's host, or a firewall rejects the call with an ICMP error, so it too may still be
/// running.
struct PeerUnreachableError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The peer answered with an error, so it is running.
struct PeerReplyError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct PeerClosedError : std::runtime_error {
  PeerClosedError() : std::runtime_error("the peer closed the connection") {}
};

}  // namespace vuora
