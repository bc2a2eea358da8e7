#pragma once

#include "core/base/units.h"

namespace vuora {

class Account;

/// A small integer that the caller assigns, and may reuse after FlowScheduler::remove_flow.
using FlowId = std::size_t;

enum class FlowActivity : std::uint8_t {
  idle,     // It has nothing to send.
  starved,  // It is owed its share, but waits for its desktop to send a frame.
  blocked,  // It has a backlog, but may not send it yet.
  ready,
};

enum class FlowClass : std::uint8_t {
  normal,
  light,         // The uplink is overloaded, and the encoder has offered well under its share for some seconds.
  path_limited,  // The path is at most a little faster than the share, so it cannot make up for a late turn.
  background,    // It has only data of a reliable channel to send.
  overloaded,    // The encoder offers more than the share.
};

/// The frame that a flow is sending.
struct StartedFrame {
  WireBytes unsent_size;        // With the repairs that precede it.
  Timestamp deadline = kNever;  // kNever if there is no such frame.
  WireRate rate;                // What the flow's share gives it.
  bool may_borrow = false;      // It may get service ahead of the share to meet `deadline`.
};

struct FlowState {
  FlowActivity activity = FlowActivity::idle;
  bool has_urgent_traffic = false;
  Account* account = nullptr;  // Set while the flow shares as part of an account.
  // The fields below apply to a flow that is ready.
  FlowClass flow_class = FlowClass::normal;
  bool is_path_under_share = false;  // Its path alone keeps it under its share, so it needs no tokens.
  std::uint32_t weight = 1;
  WireBytes backlog;          // Repairs, the rest of the current frame and the queued frames.
  WireBytes path_burst_size;  // The most that the path takes in one turn.
  Duration ingest_delay{};    // How much longer than usual the newest frame took to reach the scheduler.
  Duration batch_delay{};     // Its bucket also holds this much of its share, so that a batch leaves at once.
  StartedFrame frame;
  Timestamp enqueue_time;  // Of the current frame.
};

}  // namespace vuora
