#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <random>

#include "core/base/prefetch.h"
#include "core/protocol/codec.h"
#include "core/scheduler/flow_scheduler.h"
#include "core/session/gateway/deferred_message_store.h"
#include "core/session/gateway/gateway_core.h"
#include "core/session/gateway/gateway_io.h"
#include "core/session/gateway/gateway_tracer.h"

namespace vuora {

/// What the sessions of one shard share.
struct ShardContext {
  GatewayCore& core;
  GatewayIo& io;
  BufferPool& pool;
  const FlowScheduler& scheduler;
  GatewayTracer* tracer = nullptr;
  Timestamp time;                                     // Of the event that the shard is handling.
  Timestamp ingest_overflow_time = Timestamp::min();  // When the socket of the desktops last dropped a datagram.
  std::mt19937_64 random;
  Encoder encoder;
  GatewayCounters counters;
  boost::unordered_flat_map<StreamId, FlowId> stream_flow_ids;
  DeferredMessageStore deferred_messages;

  void count_rejection(Rejection rejection) { ++counters.rejection_counts[rejection]; }
};

}  // namespace vuora
