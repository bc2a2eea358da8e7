#pragma once

#include <deque>
#include <functional>

#include "core/policy/policy_table.h"

namespace vuora {

/// The end of a log. It is all zero for an empty one.
struct LogPosition {
  std::uint64_t log_id = 0;       // Random. A new fleet and each forced term start another log.
  std::uint64_t term = 0;         // Rises whenever a majority has moved the log to another `database_id`.
  std::uint64_t database_id = 0;  // Of the database that orders this term.
  std::uint64_t revision = 0;     // The number of blocks.
  std::uint64_t hash = 0;         // Of the members above, the last block's changes and the previous hash.

  [[nodiscard]] bool is_empty() const { return revision == 0; }
  /// A log that has reached `other` has every confirmed change that `other` has.
  [[nodiscard]] bool has_reached(const LogPosition& other) const {
    return other.is_empty() ||
           (log_id == other.log_id && std::pair(term, revision) >= std::pair(other.term, other.revision));
  }
  /// Returns whether `other` is of a log that this one cannot be compared with.
  [[nodiscard]] bool is_foreign(const LogPosition& other) const {
    return !is_empty() && !other.is_empty() && log_id != other.log_id;
  }

  bool operator==(const LogPosition&) const = default;
};

/// One revision: the changes of one commit.
struct PolicyBlock {
  LogPosition position;
  std::uint64_t previous_hash = 0;
  ByteVector changes;  // An encoded PolicyChanges.
};

/// The table at `position`.
struct PolicySnapshot {
  LogPosition position;
  ByteVector table;
};

/// What one copy of the log lacks. The database, the disk and the peers all store or exchange this.
struct LogUpdate {
  std::optional<PolicySnapshot> snapshot;
  std::vector<PolicyBlock> blocks;

  [[nodiscard]] bool is_empty() const { return !snapshot && blocks.empty(); }
  /// The update must not be empty.
  [[nodiscard]] const LogPosition& get_end_position() const {
    return blocks.empty() ? snapshot.value().position : blocks.back().position;
  }
};

/// One gateway's copy of the log: the table, and the latest blocks.
class PolicyLog {
 public:
  struct Observer {
    std::function<void(const PolicyChanges&)> handle_block = [](const PolicyChanges&) {};
    /// Gets the table that a snapshot has replaced, and its position.
    std::function<void(const PolicyTable&, const LogPosition&)> handle_snapshot = [](const auto&, const auto&) {};
  };

  PolicyLog(PolicyTable& table, Observer observer) : table_(table), observer_(std::move(observer)) {}

  /// Applies each block that continues the hash chain. If the update still ends ahead, it starts from its snapshot.
  void apply_update(const LogUpdate& update, bool accepts_foreign_snapshot = false);

  /// Returns the block that would follow the log's end. `position` gives its log, term and database.
  [[nodiscard]] PolicyBlock create_block(const PolicyChanges& changes, LogPosition position) const;
  /// Returns the blocks after `base`, or a snapshot if they are not at hand.
  [[nodiscard]] LogUpdate create_update(const LogPosition& base) const;
  [[nodiscard]] std::size_t estimate_update_size(const LogPosition& base) const;
  [[nodiscard]] LogUpdate create_snapshot() const;

  /// Returns whether `position` is the log's end, or precedes one of the latest blocks.
  [[nodiscard]] bool has_position(const LogPosition& position) const;
  [[nodiscard]] const LogPosition& get_position() const { return position_; }
  [[nodiscard]] const PolicyTable& get_table() const { return table_; }

 private:
  void apply_block(const PolicyBlock& block);

  PolicyTable& table_;
  Observer observer_;
  LogPosition position_;
  std::deque<PolicyBlock> latest_blocks_;
  std::size_t latest_byte_count_ = 0;
};

}  // namespace vuora
