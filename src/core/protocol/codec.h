#pragma once

// The binary encoding of messages and stored records, derived from their declarations:
//   unsigned integer, bool, enum   LEB128
//   signed integer, time, rate     zigzag LEB128, in nanoseconds or bytes per second
//   optional                       presence flag, then the value
//   variant                        alternative index, then the value
//   string, bytes, list, array     element count, then the elements
//   struct                         its members, in declaration order
//   struct with a type `Packed`    the value of that type that its `pack_members` returns
//   extensible struct              size in bytes, then its members without unset optionals or added fields at the end
// Each alternative of a MessageVariant is extensible, and so is a struct that declares `kIsExtensible`. The decoder
// skips members that it does not know, and leaves absent ones at their defaults.
// An array accepts fewer elements than it holds, so an EnumArray stays readable after its enumeration grows.

#include <algorithm>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <concepts>
#include <limits>
#include <optional>
#include <utility>
#include <variant>

#include "core/base/bytes.h"
#include "core/base/enum.h"
#include "core/base/units.h"
#include "core/protocol/message_variant.h"

namespace vuora {
namespace codec_detail {

template <typename T>
concept TimePoint = requires(T value) { value.time_since_epoch(); };
template <typename T>
concept Rate = requires(T value) { value.bytes_per_second; };
template <typename T>
concept Optional = requires(T value) { value.has_value(); };
template <typename T>
concept Variant = requires(T value) { value.valueless_by_exception(); };
template <typename T>
concept Sequence = requires(T value) { value.begin(); };
template <typename T>
concept Resizable = requires(T value) { value.clear(); };
template <typename T>
concept Versioned = requires { T::kFirstVersion; };
template <typename T>
concept Extensible = T::kIsExtensible;
template <typename T>
concept Packable = requires { &T::pack_members; };
template <typename T>
concept Messages = Variant<T> && std::same_as<boost::mp11::mp_back<T>, UnknownMessage>;

inline constexpr std::size_t kMaxNumberSize = 10;

/// Appends values to a vector, which has spare bytes at its end until the writer is destroyed. A push_back for each
/// byte would take three times as long.
class Writer {
 public:
  explicit Writer(ByteVector& output) : output_(output), position_(output.data() + output.size()), end_(position_) {}
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer() { output_.resize(get_offset()); }

  template <typename T>
  void write_value(const T& value) {
    if constexpr (std::unsigned_integral<T> || std::is_enum_v<T>) {
      write_unsigned(static_cast<std::uint64_t>(value));
    } else if constexpr (std::signed_integral<T>) {
      const auto wide = static_cast<std::int64_t>(value);
      write_unsigned((static_cast<std::uint64_t>(wide) << 1) ^ static_cast<std::uint64_t>(wide >> 63));
    } else if constexpr (std::same_as<T, Duration>) {
      write_value(value.count());
    } else if constexpr (TimePoint<T>) {
      write_value(value.time_since_epoch());
    } else if constexpr (Rate<T>) {
      write_value(static_cast<std::int64_t>(value.bytes_per_second));
    } else if constexpr (Optional<T>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (Messages<T>) {
      write_value(value.index());
      std::visit([&](const auto& message) { this->write_extensible_struct(message); }, value);
    } else if constexpr (Extensible<T>) {
      write_extensible_struct(value);
    } else if constexpr (Variant<T>) {
      write_value(value.index());
      std::visit([&](const auto& alternative) { this->write_value(alternative); }, value);
    } else if constexpr (Sequence<T>) {
      write_value(value.size());
      if constexpr (std::integral<typename T::value_type> && sizeof(typename T::value_type) == 1) {
        reserve_bytes(value.size());
        position_ = std::copy_n(value.data(), value.size(), position_);
      } else {
        for (const auto& element : value) write_value(element);
      }
    } else if constexpr (Packable<T>) {
      write_value(value.pack_members());
    } else {
      boost::pfr::for_each_field(value, [&](const auto& member) { this->write_value(member); });
    }
  }

 private:
  [[nodiscard]] std::size_t get_offset() const { return static_cast<std::size_t>(position_ - output_.data()); }

  void reserve_bytes(std::size_t size) {
    if (static_cast<std::size_t>(end_ - position_) < size) grow_output(size);
  }

  [[gnu::noinline]] void grow_output(std::size_t size) {
    constexpr std::size_t kSpareSize = 192;
    const std::size_t offset = get_offset();
    output_.resize(offset + size + kSpareSize);
    position_ = output_.data() + offset;
    end_ = output_.data() + output_.size();
  }

  void write_unsigned(std::uint64_t bits) {
    reserve_bytes(kMaxNumberSize);
    std::uint8_t* position = position_;  // A store of a byte may alias the member.
    for (; bits >= 0x80; bits >>= 7) *position++ = static_cast<std::uint8_t>(bits | 0x80);
    *position = static_cast<std::uint8_t>(bits);
    position_ = position + 1;
  }

  template <typename T>
  void write_extensible_struct(const T& value) {
    write_unsigned(0);
    const std::size_t start_offset = get_offset();
    std::size_t end_offset = start_offset;
    boost::pfr::for_each_field(value, [&]<typename Member>(const Member& member) {
      this->write_value(member);
      if constexpr (Optional<Member>) {
        if (!member) return;
      } else if constexpr (Versioned<Member>) {
        if (member == Member{}) return;
      }
      end_offset = get_offset();
    });
    write_size_prefix(start_offset, end_offset - start_offset);
  }

  /// Replaces the byte before `start_offset` with `size`, and ends the output after that many bytes.
  void write_size_prefix(std::size_t start_offset, std::size_t size) {
    position_ = output_.data() + start_offset + size;
    output_[start_offset - 1] = static_cast<std::uint8_t>(size < 0x80 ? size : size | 0x80);
    if (size < 0x80) return;
    write_unsigned(size >> 7);
    std::uint8_t* const start = output_.data() + start_offset;
    std::rotate(start, start + size, position_);
  }

  ByteVector& output_;
  std::uint8_t* position_;
  std::uint8_t* end_;
};

}  // namespace codec_detail

/// Appends the encoding of `value` to `output`.
template <typename T>
void encode_value(const T& value, ByteVector& output) {
  codec_detail::Writer(output).write_value(value);
}

/// Reads values from untrusted bytes. A decoded ByteView points into the input.
class Decoder {
 public:
  /// Decoded times and rates are limited to this magnitude (73 years), so that a sum of three cannot overflow.
  static constexpr std::int64_t kMaxMagnitude = std::int64_t{1} << 61;

  /// A field whose type has a `kFirstVersion` above `format_version` is absent, and keeps its default value.
  explicit Decoder(ByteView input, int format_version = std::numeric_limits<int>::max())
      : input_(input), format_version_(format_version) {}

  /// Returns the next value, or nothing if the input is truncated or a number is out of range for its type.
  template <typename T>
  [[nodiscard]] std::optional<T> decode_value() {
    std::optional<T> value(std::in_place);
    read_value(*value);
    if (failed_) value.reset();
    return value;
  }

  [[nodiscard]] ByteView get_remaining_bytes() const { return input_; }

 private:
  std::uint64_t read_unsigned(std::uint64_t maximum) {
    std::uint64_t value = 0;
    const ByteView input = input_.first(std::min(input_.size(), codec_detail::kMaxNumberSize));
    for (std::size_t index = 0; index < input.size(); ++index) {
      value |= std::uint64_t{input[index] & 0x7fU} << (7 * index);
      if (input[index] >= 0x80) continue;
      if (value > maximum) break;
      input_ = input_.subspan(index + 1);
      return value;
    }
    input_ = {};
    failed_ = true;
    return 0;
  }

  std::int64_t read_signed(std::int64_t maximum) {
    const std::uint64_t bits = read_unsigned((static_cast<std::uint64_t>(maximum) * 2) + 1);
    return static_cast<std::int64_t>(bits >> 1) ^ -static_cast<std::int64_t>(bits & 1);
  }

  /// Every element takes at least one byte, so the input size bounds the count.
  std::size_t read_count(std::size_t maximum) {
    const std::size_t count = read_unsigned(maximum);
    failed_ = failed_ || count > input_.size();
    return failed_ ? 0 : count;
  }

  ByteView read_bytes(std::size_t size) { return std::exchange(input_, input_.subspan(size)).first(size); }

  template <typename T>
  void read_sequence(T& sequence) {
    const std::size_t count = read_count(sequence.max_size());
    if constexpr (std::integral<typename T::value_type> && sizeof(typename T::value_type) == 1) {
      if constexpr (codec_detail::Resizable<T>) sequence.resize(count);
      std::copy_n(read_bytes(count).begin(), count, sequence.begin());
    } else {
      for (std::size_t index = 0; index < count && !failed_; ++index) {
        if constexpr (codec_detail::Resizable<T>) sequence.emplace_back();
        read_value(sequence[index]);
      }
    }
  }

  template <typename T>
  void read_extensible_struct(T& value) {
    const ByteView members = read_bytes(read_count(input_.size()));
    const ByteView rest = std::exchange(input_, members);
    boost::pfr::for_each_field(value, [&](auto& member) {
      if (!input_.empty()) this->read_value(member);
    });
    input_ = rest;
  }

  template <typename T>
  void read_value(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(read_unsigned(kEnumSize<T> - 1));
    } else if constexpr (std::unsigned_integral<T>) {
      value = static_cast<T>(read_unsigned(std::numeric_limits<T>::max()));
    } else if constexpr (std::signed_integral<T>) {
      value = static_cast<T>(read_signed(std::numeric_limits<T>::max()));
    } else if constexpr (std::same_as<T, Duration> || codec_detail::TimePoint<T>) {
      value = T{Duration{read_signed(kMaxMagnitude)}};
    } else if constexpr (codec_detail::Rate<T>) {
      value.bytes_per_second = static_cast<double>(read_signed(kMaxMagnitude));
    } else if constexpr (codec_detail::Optional<T>) {
      if (read_unsigned(1) == 1) read_value(value.emplace());
    } else if constexpr (codec_detail::Messages<T>) {
      constexpr std::size_t kCount = std::variant_size_v<T>;
      boost::mp11::mp_with_index<kCount>(
          std::min<std::uint64_t>(read_unsigned(UINT32_MAX), kCount - 1),
          [&](auto index) { this->read_extensible_struct(value.template emplace<index>()); });
    } else if constexpr (codec_detail::Extensible<T>) {
      read_extensible_struct(value);
    } else if constexpr (codec_detail::Variant<T>) {
      constexpr std::size_t kCount = std::variant_size_v<T>;
      boost::mp11::mp_with_index<kCount>(read_unsigned(kCount - 1),
                                         [&](auto index) { this->read_value(value.template emplace<index>()); });
    } else if constexpr (std::same_as<T, ByteView>) {
      value = read_bytes(read_count(input_.size()));
    } else if constexpr (codec_detail::Sequence<T>) {
      read_sequence(value);
    } else if constexpr (codec_detail::Packable<T>) {
      typename T::Packed packed{};
      read_value(packed);
      value = T::unpack_members(packed);
    } else if constexpr (codec_detail::Versioned<T>) {
      if (format_version_ >= T::kFirstVersion) read_value(value.value);
    } else {
      boost::pfr::for_each_field(value, [&](auto& member) { this->read_value(member); });
    }
  }

  ByteView input_;
  int format_version_;
  bool failed_ = false;
};

/// Encodes values into one reused buffer.
class Encoder {
 public:
  /// The result is valid until the next call.
  template <typename T>
  [[nodiscard]] ByteView encode_message(const T& message) {
    buffer_.clear();
    encode_value(message, buffer_);
    return buffer_;
  }

 private:
  ByteVector buffer_;
};

}  // namespace vuora
