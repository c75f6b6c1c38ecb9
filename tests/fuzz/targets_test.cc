// Runs every fuzz target on its seeds and on seeded mutations of them.

#include "targets.h"

#include <random>

#include "common/testing.h"

namespace baton::fuzz {
namespace {

constexpr int kMutationCount = 5000;

std::string mutate_input(std::string input, std::mt19937_64& random) {
  for (uint64_t count = 1 + random() % 3; count > 0 && !input.empty(); --count) {
    const size_t offset = random() % input.size();
    switch (random() % 5) {
      case 0:
        input.erase(offset, 1 + random() % 16);
        break;
      case 1:
        input.insert(offset, input.substr(random() % input.size(), random() % 16));
        break;
      case 2:
        input[offset] = '\0';
        break;
      default:
        input[offset] = static_cast<char>(random());
    }
  }
  return input;
}

using FuzzTargetTest = testing::TestWithParam<std::pair<const std::string, const Target*>>;

TEST_P(FuzzTargetTest, AcceptsSeedsAndSurvivesMutations) {
  const Target& target = *GetParam().second;
  const std::vector<std::string> seeds = target.make_seeds();
  for (const std::string& seed : seeds) ASSERT_TRUE(target.parse_input(seed)) << encode_hex(seed);

  std::mt19937_64 random(1);
  int refusal_count = 0;
  for (int iteration = 0; iteration < kMutationCount; ++iteration) {
    refusal_count += target.parse_input(mutate_input(seeds[random() % seeds.size()], random)) ? 0 : 1;
  }
  EXPECT_GT(refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(All, FuzzTargetTest, testing::ValuesIn(kTargets.begin(), kTargets.end()),
                         [](const auto& test) { return test.param.first; });

}  // namespace
}  // namespace baton::fuzz
