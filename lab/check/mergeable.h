#pragma once

// The measurements of a run whose check is divided among hosts are plain aggregates. These functions derive their
// encoding and their merging from the declarations. The encoding is raw memory, for peers of the same build.

#include <boost/pfr/core.hpp>
#include <cstring>
#include <stdexcept>

#include "core/base/bytes.h"
#include "lab/check/clause.h"
#include "lab/check/distribution.h"

namespace vuora {
namespace mergeable_detail {

template <typename T>
concept Map = requires { typename T::mapped_type; };
template <typename T>
concept Sequence = !Map<T> && requires(T value) { value.begin(); };
template <typename T>
concept Resizable = requires(T value) { value.resize(0); };
template <typename T>
concept Optional = requires(T value) { value.has_value(); };

}  // namespace mergeable_detail

/// A Distribution loses precision, as Distribution::round_up_samples says.
template <typename T>
void pack_value(const T& value, ByteVector& output) {
  if constexpr (std::is_trivially_copyable_v<T>) {
    const std::size_t offset = output.size();
    output.resize(offset + sizeof(T));
    std::memcpy(&output[offset], &value, sizeof(T));
  } else if constexpr (std::same_as<T, Distribution>) {
    pack_value(value.round_up_samples(), output);
  } else if constexpr (mergeable_detail::Map<T>) {
    pack_value(value.size(), output);
    for (const auto& [key, element] : value) {
      pack_value(key, output);
      pack_value(element, output);
    }
  } else if constexpr (mergeable_detail::Sequence<T>) {
    pack_value(value.size(), output);
    for (const auto& element : value) pack_value(element, output);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& member) { pack_value(member, output); });
  }
}

/// Consumes one value from the start of `input`.
template <typename T>
[[nodiscard]] T unpack_value(ByteView& input) {
  T value{};
  if constexpr (std::is_trivially_copyable_v<T>) {
    if (input.size() < sizeof(T)) throw std::runtime_error("another host sent truncated measurements");
    std::memcpy(static_cast<void*>(&value), input.data(), sizeof(T));
    input = input.subspan(sizeof(T));
  } else if constexpr (std::same_as<T, Distribution>) {
    for (const auto& sample : unpack_value<std::vector<Distribution::Sample>>(input))
      value.add_sample(sample.value, sample.count);
  } else if constexpr (mergeable_detail::Map<T>) {
    for (auto count = unpack_value<std::size_t>(input); count > 0; --count) {
      const auto key = unpack_value<typename T::key_type>(input);
      value.emplace(key, unpack_value<typename T::mapped_type>(input));
    }
  } else if constexpr (mergeable_detail::Sequence<T>) {
    const auto count = unpack_value<std::size_t>(input);
    if constexpr (mergeable_detail::Resizable<T>) value.resize(std::min(count, input.size()));
    for (auto& element : value) element = unpack_value<typename T::value_type>(input);
  } else {
    boost::pfr::for_each_field(value, [&]<typename Member>(Member& member) { member = unpack_value<Member>(input); });
  }
  return value;
}

/// Numbers add up, distributions and maps unite, and lists merge by index. Of two times, optionals, flags, enumerators
/// or strings, the greater remains.
template <typename T>
void merge_value(T& total, const T& part) {
  if constexpr (std::same_as<T, Duration> || std::same_as<T, bool> || std::same_as<T, std::string> ||
                std::is_enum_v<T> || mergeable_detail::Optional<T>) {
    total = std::max(total, part);
  } else if constexpr (std::is_arithmetic_v<T>) {
    total += part;
  } else if constexpr (std::same_as<T, Distribution>) {
    total.add_samples(part);
  } else if constexpr (std::same_as<T, ClauseResult>) {
    total.add_cases(part);
  } else if constexpr (mergeable_detail::Map<T>) {
    for (const auto& [key, element] : part) {
      if (const auto [entry, is_new] = total.try_emplace(key, element); !is_new) merge_value(entry->second, element);
    }
  } else if constexpr (mergeable_detail::Sequence<T>) {
    const std::size_t common_size = std::min(total.size(), part.size());
    for (std::size_t index = 0; index < common_size; ++index) merge_value(total[index], part[index]);
    if constexpr (mergeable_detail::Resizable<T>)
      total.insert(total.end(), part.begin() + static_cast<std::ptrdiff_t>(common_size), part.end());
  } else {
    [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) {
      (merge_value(boost::pfr::get<kIndex>(total), boost::pfr::get<kIndex>(part)), ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

}  // namespace vuora
