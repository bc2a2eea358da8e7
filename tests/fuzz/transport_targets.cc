#include <fuzzer/FuzzedDataProvider.h>

#include "core/transport/message_parts.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {

void fuzz_message_parts(ByteView input) {
  FuzzedDataProvider provider(input.data(), input.size());
  PartAssembler assembler;
  while (provider.remaining_bytes() > 0) {
    const ByteVector part = provider.ConsumeBytes<std::uint8_t>(provider.ConsumeIntegral<std::uint8_t>());
    const std::size_t size = assembler.add_part(part).value_or(ByteVector{}).size();
    check_property(size <= PayloadPartHeader::kMaxPartCount * UINT8_MAX, "a payload exceeds the sum of its parts");
  }
}

}  // namespace vuora
