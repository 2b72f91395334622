#include "lab/traffic/model/zipf_sampler.h"

#include <cmath>
#include <numeric>

namespace seawall::lab {

ZipfSampler::ZipfSampler(uint32_t rank_count, double exponent) {
  std::vector<double> weights;
  for (uint32_t rank = 0; rank < rank_count; ++rank) {
    if (groups_.empty() || groups_.back().rank_count > groups_.back().first_rank / 16) {
      groups_.push_back({.first_rank = rank, .alias = static_cast<uint32_t>(groups_.size())});
      weights.push_back(0);
    }
    ++groups_.back().rank_count;
    weights.back() += std::pow(rank + 1.0, -exponent);
  }
  build_aliases(std::move(weights));
}

void ZipfSampler::build_aliases(std::vector<double> weights) {
  const double mean = std::reduce(weights.begin(), weights.end()) / static_cast<double>(weights.size());
  std::vector<uint32_t> below_mean;
  std::vector<uint32_t> above_mean;
  for (uint32_t index = 0; index < weights.size(); ++index) {
    weights[index] /= mean;
    (weights[index] < 1 ? below_mean : above_mean).push_back(index);
  }
  while (!below_mean.empty() && !above_mean.empty()) {
    const uint32_t index = below_mean.back();
    const uint32_t donor = above_mean.back();
    below_mean.pop_back();
    groups_[index].threshold = static_cast<uint32_t>(weights[index] * 0xffff'ffff);
    groups_[index].alias = donor;
    weights[donor] -= 1 - weights[index];
    if (weights[donor] >= 1) continue;
    above_mean.pop_back();
    below_mean.push_back(donor);
  }
}

}  // namespace seawall::lab
