#include "replication/model/view_chain.h"

#include <ranges>

namespace seawall::replication {

bool ViewChain::contains(const Version& version) const {
  uint64_t last_index = tip.index;
  for (const Link& link : std::views::reverse(links)) {
    if (link.view == version.view) return link.first_index <= version.index && version.index <= last_index;
    last_index = link.first_index - 1;
  }
  return false;
}

void ViewChain::extend(const Version& next) {
  if (links.empty() || links.back().view != next.view) {
    if (links.size() >= kLinkCountMax) links.erase(links.begin());
    links.push_back({next.view, next.index});
  }
  tip = next;
}

}  // namespace seawall::replication
