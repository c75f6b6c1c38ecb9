// libFuzzer's entry points. BATON_FUZZ_TARGET selects the target, whose seeds are written to the working
// directory's corpus/.

#include <cstdlib>

#include "common/file.h"
#include "targets.h"

namespace {

const baton::fuzz::Target* target = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer prescribes the names.
extern "C" int LLVMFuzzerInitialize(int*, char***) {
  using namespace baton;
  const char* name = std::getenv("BATON_FUZZ_TARGET");
  if (name == nullptr || !fuzz::kTargets.contains(name)) {
    for (const auto& entry : fuzz::kTargets) fmt::print("{}\n", entry.first);
    std::exit(name == nullptr ? 0 : 2);
  }
  target = fuzz::kTargets.at(name);
  BATON_CHECK(make_directories("corpus").ok());
  for (size_t index = 0; const std::string& seed : target->make_seeds()) {
    BATON_CHECK(
        write_file_atomically(fmt::format("corpus/seed-{}", index++), seed, Durability::kUnsynced).ok());
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  target->parse_input({reinterpret_cast<const char*>(data), size_bytes});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
