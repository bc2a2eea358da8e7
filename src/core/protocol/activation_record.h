#pragma once

// How a gateway books the activations of one connection in its record.

#include "core/protocol/ledger_records.h"

namespace vuora {

/// Books the current epoch as a start or a move. A reroute becomes one when it is confirmed.
inline void book_move(GatewayRecord& record, MoveCause cause) {
  ActivationSummary& summary = record.activations.value;
  (std::exchange(summary.is_reroute_only, false) ? record.activation_cause : summary.return_cause) = cause;
  summary.last_move_offset = 0;
}

/// `epoch` exceeds the record's. `move_cause` is unset for a reroute and for the return from one.
inline void book_activation(GatewayRecord& record, Epoch epoch, std::optional<MoveCause> move_cause) {
  ActivationSummary& summary = record.activations.value;
  const Epoch previous_epoch = std::exchange(record.identity.epoch, epoch);
  if (previous_epoch == 0) summary.is_reroute_only = true;
  if (!summary.is_reroute_only || !move_cause) ++summary.reroute_count;
  if (!summary.is_reroute_only) {
    for (std::uint16_t* offset : {&summary.first_move_offset, &summary.last_move_offset})
      *offset = std::min<std::uint64_t>(std::uint64_t{*offset} + epoch - previous_epoch, UINT16_MAX);
  }
  if (move_cause) book_move(record, *move_cause);
}

}  // namespace vuora
