#pragma once

#include <array>
#include <boost/describe/enum.hpp>
#include <boost/describe/enumerators.hpp>
#include <boost/mp11/algorithm.hpp>
#include <cstdint>
#include <optional>
#include <string_view>

// Reflection for enumerations that are numbered from 0 and declared with VUORA_ENUM. An enumerator's identifier is
// its name in tables, JSON and metric labels. Its number is part of the wire and disk formats: only append.
#define VUORA_ENUM(name, ...) BOOST_DEFINE_FIXED_ENUM_CLASS(name, std::uint8_t, __VA_ARGS__) static_assert(true)

namespace vuora {

template <typename Enum>
inline constexpr std::size_t kEnumSize = boost::mp11::mp_size<boost::describe::describe_enumerators<Enum>>::value;

template <typename Enum>
inline constexpr auto kEnumValues = []<template <typename...> typename List, typename... Item>(List<Item...>) {
  return std::array<Enum, sizeof...(Item)>{Item::value...};
}(boost::describe::describe_enumerators<Enum>{});

template <typename Enum>
inline constexpr auto kEnumNames = []<template <typename...> typename List, typename... Item>(List<Item...>) {
  return std::array<std::string_view, sizeof...(Item)>{Item::name...};
}(boost::describe::describe_enumerators<Enum>{});

template <typename Enum>
[[nodiscard]] constexpr std::string_view get_enum_name(Enum value) {
  return kEnumNames<Enum>.at(static_cast<std::size_t>(value));
}

template <typename Enum>
[[nodiscard]] constexpr std::optional<Enum> parse_enum(std::string_view name) {
  for (const Enum value : kEnumValues<Enum>) {
    if (get_enum_name(value) == name) return value;
  }
  return std::nullopt;
}

/// One `Value` for each enumerator of `Enum`.
template <typename Enum, typename Value>
struct EnumArray {
  std::array<Value, kEnumSize<Enum>> values{};

  constexpr Value& operator[](Enum key) { return values[static_cast<std::size_t>(key)]; }
  constexpr const Value& operator[](Enum key) const { return values[static_cast<std::size_t>(key)]; }
  bool operator==(const EnumArray&) const = default;
  constexpr EnumArray& operator+=(const EnumArray& other) {
    for (const Enum key : kEnumValues<Enum>) (*this)[key] += other[key];
    return *this;
  }
};

}  // namespace vuora
