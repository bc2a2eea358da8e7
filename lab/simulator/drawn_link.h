#pragma once

#include "lab/simulator/case_writer.h"

namespace vuora {

VUORA_ENUM(AccessLinkKind, plain, shared, slow, radio, varying, lossy, bursty, policed, shaped, cross_traffic,
           short_buffer, thin_upstream, distant, small_mtu);

/// What the rest of a fault case must know about a group's access link.
struct DrawnLink {
  AccessLinkKind kind = AccessLinkKind::plain;
  int sessions_per_link = 1;
  double session_mbps = 0;     // One session's part of the sustained rate. For a capacity trace, about its median.
  bool has_deep_fade = false;  // Its capacity trace falls below the slowest link of promise 5.
  double upstream_mbps = 20;
};

/// Draws a link and writes its keys into the current group. With `must_allow_resume`, promise 5 holds on it.
[[nodiscard]] DrawnLink write_drawn_link(CaseWriter& writer, const std::string& group_name, bool must_allow_resume);

}  // namespace vuora
