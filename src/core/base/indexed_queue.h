#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <queue>
#include <vector>

namespace vuora {

/// A minimum priority queue of small integer ids, each queued at most once. Equal keys leave in insertion order.
/// Replaced entries are skipped when they reach the top, which keeps the heap contiguous and free of back pointers.
template <typename Key>
class IndexedQueue {
 public:
  struct Entry {
    Key key{};
    std::uint64_t sequence = 0;
    std::size_t id = 0;

    auto operator<=>(const Entry&) const = default;
  };

  /// Queues `id`. If it is queued already, it keeps the smaller of the two keys.
  void lower_key(std::size_t id, Key key) {
    if (id >= current_entries_.size()) current_entries_.resize(id + 1);
    Entry& entry = current_entries_[id];
    if (entry.sequence != 0 && entry.key <= key) return;
    entry = {key, ++sequence_, id};
    heap_.push(entry);
  }

  void erase(std::size_t id) {
    if (id < current_entries_.size()) current_entries_[id].sequence = 0;
    while (!heap_.empty() && current_entries_[heap_.top().id].sequence != heap_.top().sequence) heap_.pop();
  }

  /// Changes the key of `id` if it is queued.
  void change_key(std::size_t id, Key key) {
    if (id >= current_entries_.size() || current_entries_[id].sequence == 0 || current_entries_[id].key == key) return;
    erase(id);
    lower_key(id, key);
  }

  [[nodiscard]] bool empty() const { return heap_.empty(); }
  [[nodiscard]] const Entry& top() const { return heap_.top(); }

  /// Removes the top entry and returns its id.
  std::size_t pop() {
    const std::size_t id = top().id;
    erase(id);
    return id;
  }

 private:
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap_;
  std::vector<Entry> current_entries_;  // By id. The sequence is 0 if the id is not queued.
  std::uint64_t sequence_ = 0;
};

}  // namespace vuora
