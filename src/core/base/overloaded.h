#pragma once

namespace vuora {

/// Combines lambdas into one visitor for std::visit.
template <typename... Handler>
struct Overloaded : Handler... {
  using Handler::operator()...;
};

template <typename... Handler>
Overloaded(Handler...) -> Overloaded<Handler...>;

}  // namespace vuora
