#include "core/ledger/slot_layout.h"

#include <fmt/core.h>

#include <boost/align/align_up.hpp>

#include "core/base/double_buffer.h"
#include "core/ledger/log_storage.h"
#include "core/protocol/codec.h"

namespace vuora {
namespace {

/// Layout 1 holds records of format 2. Its id consists of the sizes of a slot and of both records.
constexpr std::uint64_t kLayout1Id = (std::uint64_t{1} << 48) | (std::uint64_t{1'488} << 32) | (384U << 16) | 264U;

struct LayoutId {
  RecordLayout records;
  std::uint8_t reserved = 0;
  std::uint16_t version = 2;
};

/// Reads values as the compiler laid them out in a release that had fewer fields and enumerators.
class LayoutReader {
 public:
  /// Reading past the end of `bytes` only advances the offset.
  LayoutReader(ByteView bytes, RecordLayout layout) : bytes_(bytes), layout_(layout) {}

  [[nodiscard]] std::size_t get_offset() const { return offset_; }

  SlotContents read_slot() {
    const std::size_t start_offset = offset_;
    SlotContents slot{.generation = load_word(start_offset)};
    offset_ += sizeof(slot.generation);
    slot.intent_tag = read_double_buffer(slot.gateway);
    read_double_buffer(slot.client);
    read_double_buffer(slot.account);
    return load_word(start_offset) == slot.generation ? slot : SlotContents{};
  }

 private:
  [[nodiscard]] std::size_t count_enumerators(DropCause /*tag*/) const { return layout_.drop_cause_count; }
  [[nodiscard]] std::size_t count_enumerators(DiscardCause /*tag*/) const { return layout_.discard_cause_count; }
  [[nodiscard]] std::size_t count_enumerators(Bottleneck /*tag*/) const { return layout_.bottleneck_count; }
  [[nodiscard]] std::size_t count_enumerators(LossReason /*tag*/) const { return layout_.loss_reason_count; }

  [[nodiscard]] std::uint64_t load_word(std::size_t offset) const {
    if (offset + sizeof(std::uint64_t) > bytes_.size()) return 0;
    return reinterpret_cast<const std::atomic<std::uint64_t>*>(&bytes_[offset])->load();
  }

  std::uint8_t read_byte() {
    std::uint8_t byte = 0;
    read_value(byte);
    return byte;
  }

  /// Reads the current value of a DoubleBuffer, and returns its tag.
  template <typename Value>
  std::uint64_t read_double_buffer(Value& value) {
    constexpr std::uint64_t kTagLimit = std::uint64_t{1} << DoubleBuffer<Value>::kTagBitCount;
    const std::size_t control_offset = offset_;
    while (true) {
      const std::uint64_t control = load_word(control_offset);
      offset_ = control_offset + sizeof(control);
      std::array<Value, 2> buffers{};
      read_value(buffers);
      value = buffers[control / kTagLimit % 2];
      if (load_word(control_offset) == control) return control % kTagLimit;
    }
  }

  template <typename Enum, typename Value>
  void read_value(EnumArray<Enum, Value>& array) {
    for (Value& value : std::span(array.values).first(count_enumerators(Enum{}))) read_value(value);
  }

  template <int Version, typename Value>
  void read_value(AddedField<Version, Value>& field) {
    if (layout_.format_version >= Version) read_value(field.value);
  }

  template <typename T>
  void read_value(T& value) {
    offset_ = boost::alignment::align_up(offset_, alignof(T));
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(std::min<std::size_t>(read_byte(), kEnumSize<T> - 1));
    } else if constexpr (std::same_as<T, bool>) {
      value = read_byte() != 0;
    } else if constexpr (std::integral<T>) {
      if (offset_ + sizeof(T) <= bytes_.size()) std::memcpy(&value, &bytes_[offset_], sizeof(T));
      offset_ += sizeof(T);
    } else if constexpr (codec_detail::Optional<T>) {
      read_value(value.emplace());
      if (read_byte() == 0) value.reset();
    } else if constexpr (codec_detail::Sequence<T>) {
      for (auto& element : value) read_value(element);
    } else {
      boost::pfr::for_each_field(value, [&](auto& member) { this->read_value(member); });
    }
    offset_ = boost::alignment::align_up(offset_, alignof(T));
  }

  ByteView bytes_;
  RecordLayout layout_;
  std::size_t offset_ = 0;
};

}  // namespace

std::uint64_t encode_layout_id(RecordLayout layout) { return std::bit_cast<std::uint64_t>(LayoutId{layout}); }

RecordLayout decode_layout_id(std::uint64_t layout_id) {
  if (layout_id == kLayout1Id) return kFormat2Layout;
  using Counts = std::array<std::uint8_t, sizeof(RecordLayout)>;
  const RecordLayout layout = std::bit_cast<LayoutId>(layout_id).records;
  if (encode_layout_id(layout) != layout_id ||
      !std::ranges::equal(std::bit_cast<Counts>(layout), std::bit_cast<Counts>(RecordLayout{}), std::less_equal{})) {
    throw StorageError(
        fmt::format("the counter slots have the layout {:#x} of a later release; start and stop that release to save "
                    "them, or delete the link ledger/slots to discard them",
                    layout_id));
  }
  return layout;
}

std::vector<SlotContents> read_slots_with_layout(ByteView slots, RecordLayout layout) {
  std::vector<SlotContents> contents;
  for (LayoutReader reader(slots, layout);;) {
    const SlotContents slot = reader.read_slot();
    if (reader.get_offset() > slots.size()) return contents;
    contents.push_back(slot);
  }
}

}  // namespace vuora
