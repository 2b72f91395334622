#include "rules/lookup/customer_matcher.h"

#include <bit>

#include "base/prefetch.h"
#include "rules/formats/customer_format.h"
#include "rules/lookup/server_map.h"

namespace seawall::rules {

CustomerMatcher::CustomerMatcher(const Spec& spec, const CustomerMatcher* previous, const Spec* previous_spec) {
  link_servers(spec, previous, previous_spec, build_programs(spec, previous, previous_spec));
  index_servers(spec);
}

std::vector<uint32_t> CustomerMatcher::build_programs(const Spec& spec, const CustomerMatcher* previous,
                                                      const Spec* previous_spec) {
  const auto old_customers = previous == nullptr ? std::span<const Customer>() : previous_spec->customers;
  std::vector<uint32_t> new_indexes(old_customers.size(), kNoIndex);
  std::vector<std::vector<uint32_t>> compiled;
  std::vector<std::span<const uint32_t>> programs;
  programs.reserve(spec.customers.size());
  size_t word_count = 0;
  size_t old_index = 0;
  for (const Customer& customer : spec.customers) {
    auto order = std::strong_ordering::greater;
    for (; old_index < old_customers.size(); ++old_index) {
      order = old_customers[old_index].server_name <=> customer.server_name;
      if (std::is_gteq(order)) break;
    }
    std::span<const uint32_t>& words = programs.emplace_back();
    if (std::is_eq(order)) {
      if (!customer.encoded_rules.empty() && old_customers[old_index].encoded_rules == customer.encoded_rules)
        words = CustomerProgram(&previous->programs_[previous->program_offsets_[old_index]]).get_words();
      new_indexes[old_index++] = programs.size() - 1;
    }
    if (words.empty() && !customer.encoded_rules.empty())
      words = compiled.emplace_back(compile_customer_rules(decode_customer_rules(customer.encoded_rules)));
    program_offsets_.push_back(words.empty() ? kNoIndex : word_count);
    word_count += words.size();
  }
  programs_ = HugeArray<uint32_t>(word_count + 1);
  uint32_t* end = programs_.begin();
  for (const std::span<const uint32_t> words : programs) end = std::copy(words.begin(), words.end(), end);
  return new_indexes;
}

void CustomerMatcher::link_servers(const Spec& spec, const CustomerMatcher* previous, const Spec* previous_spec,
                                   std::span<const uint32_t> new_indexes) {
  // A search by name misses the cache several times, so only the servers that had no customer need one.
  const auto old_servers = previous == nullptr ? std::span<const Server>() : previous_spec->servers;
  customer_indexes_.reserve(spec.servers.size());
  size_t old_index = 0;
  for (const Server& server : spec.servers) {
    const auto is_same = [&] { return old_servers[old_index].get_key() == server.get_key(); };
    while (old_index < old_servers.size() && !is_same() && old_servers[old_index].get_key() < server.get_key())
      ++old_index;
    const uint32_t old_customer_index =
        old_index < old_servers.size() && is_same() ? previous->customer_indexes_[old_index++] : kNoIndex;
    if (old_customer_index != kNoIndex) {
      customer_indexes_.push_back(new_indexes[old_customer_index]);
      continue;
    }
    const Customer* customer = server.name.empty() ? nullptr : find_customer(spec, server.name);
    customer_indexes_.push_back(customer == nullptr ? kNoIndex : customer - spec.customers.data());
  }
}

void CustomerMatcher::index_servers(const Spec& spec) {
  std::vector<AddressSlot> slots;
  std::vector<uint64_t> block_keys;
  port_ranges_ = HugeArray<PortRange>(count_all_services(spec) + 1);
  uint32_t range_count = 0;
  for (size_t index = 0; index < spec.servers.size(); ++index) {
    const Server& server = spec.servers[index];
    const uint32_t program_offset =
        customer_indexes_[index] == kNoIndex ? kNoIndex : program_offsets_[customer_indexes_[index]];
    if (program_offset == kNoIndex || server.policy->services.empty()) continue;
    const uint32_t range_offset = range_count;
    // The services of a transport are sorted, and only those of one server can overlap.
    for (const Service& service : server.policy->services) {
      const PortRange range{CompiledService::get_key(service.transport, service.ports.first),
                            CompiledService::get_key(service.transport, service.ports.last), program_offset};
      if (range_count == range_offset || range.first_key > port_ranges_[range_count - 1].last_key)
        port_ranges_[range_count++] = range;
      uint32_t& last_key = port_ranges_[range_count - 1].last_key;
      last_key = std::max(last_key, range.last_key);
    }
    if (slots.empty() || slots.back().address != server.address) slots.push_back({server.address, range_offset});
    slots.back().range_count += range_count - range_offset;
    for (const uint32_t network : CustomerProgram(&programs_[program_offset]).get_blocked_networks()) {
      if (network == kAnyNetwork || (network % 2 == 0) == server.address.is_ipv4())
        block_keys.push_back(make_block_key(network, server.address));
      has_wide_blocks_ |= network == kAnyNetwork;
    }
  }
  slots_ = HugeArray<AddressSlot>(2 * slots.size() + 1);
  for (const AddressSlot& slot : slots) {
    std::ranges::sort(std::span(&port_ranges_[slot.range_offset], slot.range_count), {}, &PortRange::first_key);
    find_slot(slot.address) = slot;
  }
  has_block_rules_ = !block_keys.empty();
  block_filter_ = HugeArray<uint64_t>(std::bit_ceil(block_keys.size() / 4 + 1));
  for (const uint64_t key : block_keys) get_block_word(key) |= get_block_bits(key);
}

CustomerMatcher::AddressSlot& CustomerMatcher::find_slot(const Address& address) const {
  size_t index = get_first_slot_index(address);
  while (slots_[index].address != address && slots_[index].range_count != 0)
    index = index + 1 == slots_.size() ? 0 : index + 1;
  return slots_[index];
}

void CustomerMatcher::find_programs(std::span<const CustomerTarget> targets, CustomerProgram* programs) const {
  constexpr size_t kLineWordCount = 16;
  std::array<const AddressSlot*, kTargetCountMax> slots;  // NOLINT(*-member-init): written before it is read
  for (const CustomerTarget& target : targets) prefetch_memory(&slots_[get_first_slot_index(target.address)]);
  for (size_t index = 0; index < targets.size(); ++index) {
    slots[index] = &find_slot(targets[index].address);
    prefetch_memory(&port_ranges_[slots[index]->range_offset + slots[index]->range_count / 2]);
  }
  for (size_t index = 0; index < targets.size(); ++index) {
    const uint32_t key = CompiledService::get_key(targets[index].transport, targets[index].port);
    const PortRange* range = &port_ranges_[slots[index]->range_offset];
    for (size_t count = slots[index]->range_count; count > 1; count -= count / 2)
      range += range[count / 2].first_key <= key ? count / 2 : 0;
    programs[index] = {};
    if (slots[index]->range_count == 0 || key < range->first_key || key > range->last_key) continue;
    programs[index] = CustomerProgram(&programs_[range->program_offset]);
    for (size_t line_index = 0; line_index < 3; ++line_index)
      prefetch_memory(&programs_[std::min(range->program_offset + line_index * kLineWordCount, programs_.size() - 1)]);
  }
}

}  // namespace seawall::rules
