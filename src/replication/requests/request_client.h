#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "replication/core/core.h"
#include "replication/rules/rule_library.h"

namespace seawall::replication {

/// Repeats this node's requests to whichever node is the primary, until one answers or the time is up.
class RequestClient {
 public:
  using Operation = decltype(Request::operation);
  using Callback = std::function<void(const RequestResult&)>;

  RequestClient(Core& core, RuleLibrary& library);

  /// `rule_set` is offered to the primary for as long as the request is open. `is_cancelled`, if set, is called
  /// before each transmission and ends the request. The primary forgets a request that is no longer repeated.
  void start(Operation operation, Duration timeout, Callback callback, std::optional<RuleSet> rule_set = std::nullopt,
             std::function<bool()> is_cancelled = {});
  void handle_response(NodeId source, const Response& response);
  void send_requests();

 private:
  struct Call {
    Request request;
    Instant deadline;
    Callback callback;
    std::optional<RuleSet> rule_set;
    std::function<bool()> is_cancelled;
    uint64_t stored_rule_version = 0;  ///< Of the log when the call started.
    Instant send_time = kNever;
    Instant first_send_time = kNever;
    View first_view;
  };

  void complete(uint64_t token, const RequestResult& result);
  [[nodiscard]] std::string describe_timeout(const Call& call) const;

  Environment& environment_;
  Clock& clock_;
  const Store& store_;
  const PeerTable& peers_;
  const ViewState& view_;
  Outbox& outbox_;
  RuleLibrary& library_;
  std::vector<Call> calls_;
};

}  // namespace seawall::replication
