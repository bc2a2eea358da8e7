#pragma once

#include <stdexcept>

namespace vuora {

/// A file, flag or request is invalid. The message names the location, the value and the valid range.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace vuora
